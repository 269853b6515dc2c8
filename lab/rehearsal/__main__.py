"""Plays a scenario on many machines, with recorders and gateways, and says where the time went."""

import argparse
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from . import table
from .part import Part, stop
from .plan import Plan, Scenario, read_machines
from .results import Results


def play(given: argparse.Namespace) -> int:
    machines = read_machines(given.machines)
    if not 0 <= given.index < len(machines):
        raise SystemExit(f"{given.machines} has machines 0 to {len(machines) - 1}")
    plan = Plan(Scenario.read(given.scenario), machines, given.start, given.programs.absolute())
    me = machines[given.index]
    with tempfile.TemporaryDirectory(prefix="rehearsal-", dir=given.scratch) as scratch:
        part = Part(plan, me, Path(scratch).absolute(), (given.results / me.name).absolute())
        return part.play(given.set_clock)


def play_all(given: argparse.Namespace) -> int:
    """The servers are stopped as soon as all the others have ended."""
    machines, start = read_machines(given.machines), int(time.time()) + given.head_start
    files = [str(it) for it in (given.scenario, given.machines, given.results)]
    shared = [sys.executable, "-m", str(__package__), "play", *files, f"--start={start}"]
    shared.append(f"--programs={given.programs}")
    parts = {it: subprocess.Popen([*shared, f"--index={it.index}"]) for it in machines}
    try:
        codes = [part.wait() for machine, part in parts.items() if machine.role != "servers"]
    finally:
        for part in parts.values():
            stop(part)
    print(table.markdown(Results.read([given.results])))
    return int(any(codes))


def print_table(given: argparse.Namespace) -> int:
    print(table.markdown(Results.read(given.results)))
    return 0


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m lab.rehearsal", description=__doc__)
    verbs = parser.add_subparsers(required=True)
    one = verbs.add_parser("play", help="play one machine's part")
    every = verbs.add_parser(
        "play-all", help="play every part on this machine, and print the table"
    )
    for verb, action in [(one, play), (every, play_all)]:
        verb.set_defaults(action=action)
        add = verb.add_argument
        add("scenario", type=Path)
        add("machines", type=Path, help="a file with ROLE HOST or ROLE HOST:PORT on each line")
        add("results", type=Path, help="a folder, in which each machine makes one of its own")
        add("--programs", type=Path, default="target/release", help="has baton and baton-lab")
    add = one.add_argument
    add("--index", type=int, required=True, help="this machine's place in the list, from 0")
    add("--start", type=int, required=True, help="when the world starts, in Unix seconds")
    add("--scratch", type=Path, help="a folder for disks and recordings, which are not kept")
    # Drivers have been 40 to 78 ms behind, which came off every figure. It is off because it needs
    # root, and moves the whole machine's clock. Turn it on wherever clocks are not already within a
    # millisecond. See journal/rehearsal.md.
    add("--set-clock", action="store_true", help="step this machine's clock to the judge's")
    every.add_argument("--head-start", type=int, default=10, help="seconds until the world starts")
    last = verbs.add_parser("table", help="say where the time went")
    last.set_defaults(action=print_table)
    last.add_argument("results", type=Path, nargs="+", help="folders with all machines' results")
    given = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    return int(given.action(given))


if __name__ == "__main__":
    sys.exit(main())
