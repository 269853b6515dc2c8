"""Plays a world with faults, and checks what its clients saw. Exits with 1 if a promise broke, and
2 if it could not tell.
"""

import argparse
import shutil
import signal
import sys
import traceback
from pathlib import Path

from . import disturbances, hardships, network, operations, record, verdict
from .play import Play
from .processes import Baton


def play(
    program,
    folder,
    seed,
    seconds,
    port=None,
    only=(),
    crowd=0,
    keep_disks=False,
    splits=True,
    commands_min=0,
):
    program, folder = Path(shutil.which(program) or program).resolve(), folder.resolve()
    isolated = splits and network.isolate()
    if splits and not isolated:
        print("There will be no network splits: they need root, `nft` and `ip`.")
    (folder / "logs").mkdir(parents=True)
    baton = Baton(program, folder, record.Recorder(folder / "record.jsonl"), isolated)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that our processes are ended too
    Play(baton, seed, seconds, port or network.free_ports(), only, crowd, commands_min).run()
    for disk in [] if keep_disks else list(folder.glob("*/*data")):
        shutil.rmtree(disk)


def main():
    names = [it.__name__ for it in [*operations.WEIGHTS, *hardships.WEIGHTS, *disturbances.WEIGHTS]]
    parser = argparse.ArgumentParser(prog="python3 -m lab.witness", description=__doc__)
    parser.add_argument(
        "folder", type=Path, help="a new folder for the world, its logs and the record"
    )
    parser.add_argument(
        "--baton", help="the program; without it, the folder's record is checked again"
    )
    parser.add_argument(
        "--seed", type=int, default=1, help="chooses the world's shape and the rounds"
    )
    parser.add_argument("--seconds", type=int, default=120, help="no round begins later than this")
    parser.add_argument("--port", type=int, help="the first of 100 ports; by default, free ones")
    parser.add_argument(
        "--only",
        action="append",
        default=[],
        choices=names,
        metavar="NAME",
        help=f"repeatable: {', '.join(names)}",
    )
    parser.add_argument(
        "--crowd",
        type=int,
        default=0,
        help="load this many more entities of 2 KB; 3000 make checkpoints of several chunks",
    )
    parser.add_argument(
        "--keep-disks",
        action="store_true",
        help="keep the servers' disks, which take about 50 MB each",
    )
    args = parser.parse_args()
    if args.baton:
        play(
            args.baton,
            args.folder,
            args.seed,
            args.seconds,
            args.port,
            args.only,
            args.crowd,
            args.keep_disks,
        )
    return verdict.report(record.read(args.folder / "record.jsonl"))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
