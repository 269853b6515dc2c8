"""Plays a world with faults, and checks what its clients saw. Exits with 1 if a promise broke, and
2 if it could not tell.
"""

import argparse
import os
import shutil
import signal
import sys
import traceback
from pathlib import Path

from . import (
    agencies,
    disturbances,
    errands,
    hardships,
    mishaps,
    network,
    operations,
    pileups,
    power_cuts,
    record,
    splits,
    stalls,
    standbys,
    strains,
    verdict,
)
from .clocks import Clocks
from .play import Play, are_drawn
from .processes import Baton


def _python_clients():
    """The module, if the Python package is installed."""
    # Our children run other programs at once, and gRPC's care for them can hang a fork.
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    try:
        from . import python_clients
    except ImportError:
        return None
    return python_clients


def play(
    program,
    folder,
    seed,
    seconds,
    port=None,
    only=(),
    crowd=0,
    keep_disks=False,
    with_splits=True,
    commands_min=0,
    with_python=False,
):
    program, folder = Path(shutil.which(program) or program).resolve(), folder.resolve()
    isolated = with_splits and network.isolate()
    (folder / "logs").mkdir(parents=True)
    baton = Baton(program, folder, record.Recorder(folder / "record.jsonl"), isolated)
    has_strains = are_drawn(strains, seed, only)
    if has_strains and Clocks.are_possible():
        baton.clocks = Clocks(folder / "clocks")
    python = (with_python or has_strains) and _python_clients()
    for is_missing, text in [
        (with_splits and not isolated, "network splits: they need root, `nft` and `ip`"),
        (has_strains and not baton.clocks, "wrong clocks: they need `rustc`"),
        (python is None, "gRPC and the Python package: run this with `.venv/bin/python`"),
    ]:
        if is_missing:
            print(f"This run is without {text}.")
            baton.record.add("without", text=text)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that our processes are ended too
    port = port or network.free_ports()
    Play(baton, seed, seconds, port, only, crowd, commands_min, python).run()
    for disk in [] if keep_disks else list(folder.glob("*/*data")):
        shutil.rmtree(disk)


def main():
    kinds = operations, hardships, strains, mishaps, errands, pileups, splits, power_cuts, stalls
    kinds += agencies, standbys, disturbances
    names = [it.__name__ for rounds in kinds for it in rounds.WEIGHTS]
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
        choices=[*names, "reports", "quitters", "densities"],
        metavar="NAME",
        help=f"repeatable: {', '.join(names)}; or reports, quitters or densities, which add load",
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
