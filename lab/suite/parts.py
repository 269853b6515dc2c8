"""Runs the parts of `make test` side by side. Each is a target of the Makefile.

A part's output is printed in one piece, and kept in target/test-logs. Every part is run whatever
becomes of the others, unless it needs one that failed.
"""

import argparse
import shutil
import sys
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass

from lab.suite.timing import LOGS, SLOWNESS, Outcome, conclude, log_of, run, show

# After this long with no news, say what is still running, so that a run that hangs shows where.
SILENCE_S = 180
# Longer than the deadlines of the tests and programs in a part, which can say more of a hang.
DEADLINE_S = 45 * 60 * SLOWNESS


@dataclass(frozen=True)
class Part:
    # The parts that must have passed first.
    needs: tuple[str, ...] = ()
    # It only computes, so it takes the CPU that the tests on real servers leave.
    yields: bool = False
    # A busy machine can keep it from a verdict, so it waits until nothing else runs.
    runs_alone: bool = False


# A part comes after those that it needs. All that run cargo wait for the build, since they share
# its lock and would hold it up.
PARTS = {
    "map": Part(),
    "test-venv": Part(),
    "test-build": Part(needs=("map",)),
    "test-web": Part(needs=("map",), yields=True),
    "test-lints": Part(needs=("test-build", "test-venv"), yields=True),
    "test-docs": Part(needs=("test-build",), yields=True),
    "test-product": Part(needs=("test-build",), yields=True),
    "test-simulated": Part(needs=("test-build",), yields=True),
    "test-processes": Part(needs=("test-build",)),
    "test-clients": Part(needs=("test-build", "test-venv")),
    "test-bridges": Part(needs=("test-build", "test-venv")),
    "test-witness": Part(needs=("test-build", "test-venv")),
    "test-outsider": Part(needs=("test-build",), runs_alone=True),
}


def run_part(name: str, deadline_s: float) -> Outcome:
    nice = ["nice", "-n", "15"] if PARTS[name].yields else []
    done = [f"--old-file={it}" for it in PARTS if it != name]
    return run(name, [*nice, "make", "--no-print-directory", *done, name], deadline_s)


def with_needs(names: list[str]) -> list[str]:
    wanted = set(names)
    for name in reversed(PARTS):
        if name in wanted:
            wanted.update(PARTS[name].needs)
    return [it for it in PARTS if it in wanted]


def last_line(name: str) -> str:
    return log_of(name).read_text(errors="replace").rstrip().rpartition("\n")[2]


def run_parts(names: list[str], deadline_s: float) -> dict[str, Outcome]:
    """The outcome of each part that could be run."""
    waiting = list(names)
    running: dict[Future[Outcome], str] = {}
    outcomes: dict[str, Outcome] = {}
    with ThreadPoolExecutor(len(names)) as pool:
        while True:
            passed = {name for name, outcome in outcomes.items() if outcome.passed}
            for name in [it for it in waiting if passed.issuperset(PARTS[it].needs)]:
                if PARTS[name].runs_alone and running:
                    continue
                print(f"==== started {name}", flush=True)
                waiting.remove(name)
                running[pool.submit(run_part, name, deadline_s)] = name
            if not running:
                return outcomes
            ended, _ = wait(running, SILENCE_S, FIRST_COMPLETED)
            for future in ended:
                outcome = outcomes[running.pop(future)] = future.result()
                if outcome.passed:
                    show(outcome)
                else:
                    print(f"==== {outcome}: see {log_of(outcome.name)}", flush=True)
            if not ended:
                for name in running.values():
                    print(f"==== still running {name}: {last_line(name)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs the parts of `make test` side by side.")
    parser.add_argument("parts", nargs="*", help="by default, all")
    parser.add_argument("--deadline", type=float, default=DEADLINE_S, help="seconds for each part")
    options = parser.parse_args()
    asked = options.parts or list(PARTS)
    if unknown := [it for it in asked if it not in PARTS]:
        parser.error(f"there is no part {unknown[0]}. There are: {' '.join(PARTS)}")
    names = with_needs(asked)
    shutil.rmtree(LOGS, ignore_errors=True)
    outcomes = run_parts(names, options.deadline)
    passed = conclude(outcomes.values())
    for name in names:
        if name not in outcomes:
            print(f"NOT RUN {name}")
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
