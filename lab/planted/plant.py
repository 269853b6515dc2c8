"""Plants the bugs of lab/planted/*.toml, one at a time, and shows that each is caught.

    make planted                       every bug
    make planted AREA=protocol         those of lab/planted/protocol.toml
    make planted BUG="one seat"        those with these words in their name
    make planted JOBS=10 TREES=5       on ten cores, five bugs at once (4 to 7 GB of disk each)
    make planted RESUME=1              skips the bugs that the log has as caught
    make planted-check                 builds nothing; checks that every bug still fits the source

A bug says what must catch it: ordinary tests, the simulator, or both.

    [[bug]]
    name = "one seat counts again if its seal differs"
    tests = ["baton-protocol: a_seat_counts_once"]  # A package, and a test function's name.
    simulator = true                                # One of 10,000 seeds must fail.
    first_seed = 10_000_000_000                     # The first of those, if it is not 0.
    [[bug.edit]]                                    # As many as it takes.
    file = "crates/protocol/src/verifier.rs"
    old = "a.0 < b.0"                               # Must match exactly once, white space apart.
    new = "a < b"

Every test that is named must pass without the bug and fail with it, and so must the simulator's
seed. A bug is `caught`, `MISSED`, `TIMEOUT` (no answer within the time limit), `UNBUILT` (it does
not compile) or `UNSOUND` (its test does not pass without it). All but the first fail the run.
The work is done on copies of the tree, under target/planted, where the log is too.
"""

import argparse
import json
import os
import re
import shutil
import sys
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from lab.planted.trees import ROOT, read_sources, write_tree
from lab.planted.workbench import TIMED_OUT, DoesNotBuild, Run, Test, Workbench

SCRATCH = ROOT / "target" / "planted"
LOG = SCRATCH / "log.jsonl"
SOUND_SIMULATOR = SCRATCH / "sound"
SEEDS_AT_ONCE = 20
SEEDS_MAX = 10_000
# A test that needs more than this without optimisation is cheaper with it.
UNOPTIMISED_CPU_SECONDS = 30
# Neighbours in the order of work rebuild the same programs, so a tree takes several in a row.
BUGS_IN_A_ROW = 5

Bug = dict[str, Any]
Outcome = tuple[str, str]  # A verdict, and what happened.


def read_bugs(area):
    files = sorted((ROOT / "lab" / "planted").glob(f"{area}.toml"))
    return [bug for file in files for bug in tomllib.loads(file.read_text())["bug"]]


def tests_of(bug):
    """Each test that the bug names, as its package and its function."""
    return [tuple(test.split(": ")) for test in bug.get("tests", [])]


def pattern_of(edit):
    return r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["old"])))


def planted(bug, sources):
    """The sources with the bug in them, and what is wrong with the bug's description."""
    sources, problems = dict(sources), []
    for edit in bug["edit"]:
        name = edit["file"]
        new = edit["new"].replace("\\", r"\\")
        text, matches = re.subn(pattern_of(edit), new, sources.get(name, b"").decode())
        sources[name] = text.encode()
        if matches != 1:
            problems.append(f"{name} has {matches} of `{edit['old']}`")
    if not (bug.get("tests") or bug.get("simulator")):
        problems.append("it names nothing that must catch it")
    for _, test in tests_of(bug):
        if not any(f"fn {test}(".encode() in text for text in sources.values()):
            problems.append(f"there is no test called {test}")
    return sources, problems


def outcome_of(test: Test, run: Run) -> Outcome:
    name = f"{test.package}: {test.path}"
    if run.returncode == 0:
        return "MISSED", f"{name} still passes"
    if run.returncode == TIMED_OUT:
        return "TIMEOUT", f"{name} does not end"
    why = re.search(r"panicked at (.*\n.*)", run.stdout)
    return (
        "caught",
        f"{name} fails: {' '.join((why[1] if why else run.stderr).split())[:300]}",
    )


def failures(
    bench: Workbench, program: Path, seeds: range, seconds: int
) -> dict[int, str]:
    command = [
        str(program),
        "simulate",
        "--json",
        f"--seeds={seeds.start}..{seeds.stop}",
    ]
    run = bench.run("timeout", str(seconds), *command, f"--jobs={bench.cores}")
    if run.returncode not in (0, 1):
        raise TimeoutError(f"the simulator did not finish {seeds}: {run.stderr[-300:]}")
    return {int(seed): why for seed, why in json.loads(run.stdout)["failed"].items()}


def hunt(bench: Workbench, start: int, seconds: int) -> Outcome:
    """Looks for a seed that fails with the bug in the tree, and passes without it."""
    program, deadline = bench.build_simulator(), time.monotonic() + seconds
    for first in range(start, start + SEEDS_MAX, SEEDS_AT_ONCE):
        if time.monotonic() > deadline:
            return "TIMEOUT", f"the first {first - start} seeds pass"
        end = first + SEEDS_AT_ONCE
        failed = failures(bench, program, range(first, end), seconds)
        for seed, why in sorted(failed.items()):
            if not failures(bench, SOUND_SIMULATOR, range(seed, seed + 1), seconds):
                return (
                    "caught",
                    f"{len(failed)} of {end - start} seeds fail; seed {seed}: {why}",
                )
    return "MISSED", f"the first {SEEDS_MAX} seeds pass"


class Baseline:
    """Where the bugs' tests are, and how each fares with no bug planted."""

    def __init__(self, bugs: list[Bug], bench: Workbench, seconds: int) -> None:
        packages = sorted({package for bug in bugs for package, _ in tests_of(bug)})
        self.listed = [
            test for package in packages for test in bench.list_tests(package)
        ]

        def failing(
            tests: list[Test], optimised: bool, cpu: int | None
        ) -> dict[Test, Run]:
            with ThreadPoolExecutor(bench.cores) as pool:
                runs = pool.map(
                    lambda test: bench.test(test, optimised, seconds, cpu), tests
                )
                return {
                    test: run
                    for test, run in zip(tests, runs, strict=True)
                    if run.returncode
                }

        tests = sorted({test for bug in bugs for test in self.tests(bug)})
        self.heavy = list(failing(tests, False, UNOPTIMISED_CPU_SECONDS))
        self.unsound = failing(self.heavy, True, None)
        print(f"{len(self.heavy)} of {len(tests)} tests need optimisation.", flush=True)

    def tests(self, bug: Bug) -> list[Test]:
        named = tests_of(bug)
        return [
            it for it in self.listed if (it.package, it.path.split("::")[-1]) in named
        ]

    def place(self, bug: Bug) -> tuple[bool, bool, list[tuple[str, str]], str]:
        """Sorts cheap bugs first, and those that rebuild the same programs together."""
        tests = self.tests(bug)
        heavy = any(test in self.heavy for test in tests)
        programs = sorted({(test.package, test.program) for test in tests})
        return bug.get("simulator", False), heavy, programs, bug["edit"][0]["file"]


def attempts(
    bug: Bug, bench: Workbench, baseline: Baseline, seconds: int
) -> Iterator[Outcome]:
    """The outcome of each thing that must catch the bug in the tree."""

    def attempt(test: Test) -> Outcome:
        if test in baseline.unsound:
            return (
                "UNSOUND",
                f"with no bug, {outcome_of(test, baseline.unsound[test])[1]}",
            )
        return outcome_of(test, bench.test(test, test in baseline.heavy, seconds))

    try:
        for name in bug.get("tests", []):
            # Of several tests with one name, one must fail.
            outcomes = map(attempt, baseline.tests({"tests": [name]}))
            absent = "UNSOUND", f"{name} is not a test"
            yield max(outcomes, key=lambda it: it[0] == "caught", default=absent)
        if bug.get("simulator"):
            yield hunt(bench, bug.get("first_seed", 0), 5 * seconds)
    except DoesNotBuild as error:
        yield "UNBUILT", str(error)
    except TimeoutError as error:
        yield "TIMEOUT", str(error)


def report(bug: Bug, outcomes: list[Outcome]) -> str:
    verdict = next(
        (verdict for verdict, _ in outcomes if verdict != "caught"), "caught"
    )
    stories = [story for _, story in outcomes]
    print(
        "\n        ".join([f"{verdict:<7} {bug['name']}", *stories]) + "\n",
        end="",
        flush=True,
    )
    with LOG.open("a") as log:
        log.write(
            json.dumps({"verdict": verdict, "bug": bug, "stories": stories}) + "\n"
        )
    return verdict


def try_bugs(
    bugs: list[Bug], sources: dict[str, bytes], jobs: int, trees: int, seconds: int
) -> list[str]:
    """Each bug's verdict."""
    first = Workbench(SCRATCH / "0", jobs)
    write_tree(first.tree, sources)
    baseline = Baseline(bugs, first, seconds)
    if any(bug.get("simulator") for bug in bugs):
        shutil.copy(first.build_simulator(), SOUND_SIMULATOR)
    idle: SimpleQueue[Workbench] = SimpleQueue()
    for number in range(trees):
        bench = Workbench(SCRATCH / str(number), max(1, jobs // trees))
        bench.copy_dependencies(first)
        idle.put(bench)

    def try_row(row: list[Bug]) -> list[str]:
        bench, verdicts = idle.get(), []
        try:
            for bug in row:
                write_tree(bench.tree, planted(bug, sources)[0])
                verdicts.append(
                    report(bug, list(attempts(bug, bench, baseline, seconds)))
                )
        finally:
            idle.put(bench)
        return verdicts

    tested = sorted((it for it in bugs if not it.get("simulator")), key=baseline.place)
    length = min(BUGS_IN_A_ROW, 1 + len(tested) // (4 * trees))
    rows = [tested[at : at + length] for at in range(0, len(tested), length)]
    # A search of seeds can be long, so no other bug waits behind one.
    rows += [[bug] for bug in bugs if bug.get("simulator")]
    with ThreadPoolExecutor(trees) as pool:
        return [verdict for verdicts in pool.map(try_row, rows) for verdict in verdicts]


def main():
    parser = argparse.ArgumentParser(
        description="Plants bugs, and shows that each is caught."
    )
    parser.add_argument("only", nargs="?", default="", help="part of a bug's name")
    parser.add_argument(
        "--area", default="*", help="a file of lab/planted/, without .toml"
    )
    parser.add_argument(
        "--check", action="store_true", help="only check that the bugs fit"
    )
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="cores in all")
    parser.add_argument("--trees", type=int, default=1, help="bugs at once")
    limit = "the time limit of a test; a search of seeds has five times as long"
    parser.add_argument("--seconds", type=int, default=300, help=limit)
    # This saves trying the bugs that an interrupted run caught. It is off because it misses a test
    # that has since become weaker. Turn it on to finish a run. See journal/planted.md.
    parser.add_argument(
        "--resume", action="store_true", help="skip what the log has as caught"
    )
    options = parser.parse_args()
    bugs = [bug for bug in read_bugs(options.area) if options.only in bug["name"]]
    if not bugs:
        sys.exit(
            f"no bug in lab/planted/{options.area}.toml has `{options.only}` in its name"
        )
    sources = read_sources()
    problems = [
        f"{bug['name']}: {it}" for bug in bugs for it in planted(bug, sources)[1]
    ]
    if problems:
        sys.exit(
            "\n".join(
                ["These bugs in lab/planted/ no longer fit the source.", *problems]
            )
        )
    if options.check:
        print(f"All {len(bugs)} planted bugs fit the source.")
        return

    if not options.resume:
        LOG.unlink(missing_ok=True)
    logged = map(json.loads, LOG.read_text().splitlines() if LOG.exists() else [])
    caught = [entry["bug"] for entry in logged if entry["verdict"] == "caught"]
    left = [bug for bug in bugs if bug not in caught]
    counts = Counter(caught=len(bugs) - len(left))
    try:
        if left:
            counts.update(
                try_bugs(left, sources, options.jobs, options.trees, options.seconds)
            )
    except DoesNotBuild as error:
        sys.exit(f"{error}\nThe tree does not build with no bug planted.")
    print(
        f"Of {len(bugs)} bugs:",
        ", ".join(f"{n} {verdict}" for verdict, n in counts.items()),
    )
    sys.exit(0 if counts["caught"] == len(bugs) else 1)


if __name__ == "__main__":
    main()
