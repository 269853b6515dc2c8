"""Plants the bugs of lab/planted/*.toml, one at a time, and shows that each is caught.

    make planted                       every bug
    make planted AREA=protocol         those of lab/planted/protocol.toml
    make planted BUG="one seat"        those with these words in their name
    make test-planted                  builds nothing; checks that every bug still fits the source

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
seed. The work is done on a copy of the tree, under target/planted.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib

from lab.planted.trees import ROOT, read_sources, write_tree

SCRATCH = ROOT / "target" / "planted"
TREE = SCRATCH / "tree"
SEEDS_AT_ONCE = 200
SEEDS_MAX = 10_000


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


def cargo(verb, *arguments):
    quick = {
        "CARGO_PROFILE_RELEASE_LTO": "off",
        "CARGO_PROFILE_RELEASE_DEBUG": "false",
        "CARGO_PROFILE_DEV_DEBUG": "false",
    }
    command = ["cargo", verb, "--locked", "--target-dir", SCRATCH, *arguments]
    return subprocess.run(command, cwd=TREE, env=os.environ | quick, capture_output=True, text=True)


def build(verb, *arguments):
    built = cargo(verb, *arguments)
    if built.returncode != 0:
        sys.exit(f"{built.stderr}\n{TREE} does not build")


def passes(package, test):
    """Runs one test in the tree as it is now."""
    build("test", "--package", package, "--tests", "--no-run")
    listed = cargo("test", "--package", package, "--tests", "--", "--list").stdout
    paths = re.findall(rf"^((?:\w+::)*{test}): test$", listed, re.MULTILINE)
    if not paths:
        sys.exit(f"{package} has no test called {test}")
    return cargo("test", "--package", package, "--tests", "--", "--exact", *paths).returncode == 0


def build_simulator(name):
    build("build", "--release", "--package", "baton-lab")
    return shutil.copy(SCRATCH / "release" / "baton-lab", SCRATCH / name)


def failures(program, first, end, jobs):
    command = [program, "simulate", "--json", "--seeds", f"{first}..{end}", "--jobs", str(jobs)]
    run = subprocess.run(command, capture_output=True, text=True)
    if run.returncode not in (0, 1):
        sys.exit(f"{run.stderr}\nthe simulator did not finish")
    return {int(seed): why for seed, why in json.loads(run.stdout)["failed"].items()}


def hunt(program, sound, start, jobs):
    """Whether the simulator catches the bug in this program, and how."""
    for first in range(start, start + SEEDS_MAX, SEEDS_AT_ONCE):
        end = first + SEEDS_AT_ONCE
        failed = failures(program, first, end, jobs)
        for seed, why in sorted(failed.items()):
            if not failures(sound, seed, seed + 1, 1):
                return True, f"{len(failed)} of {end - start} seeds fail; seed {seed}: {why}"
    return False, f"the first {SEEDS_MAX} seeds pass"


def attempts(bug, sound, jobs):
    """For each thing that must catch the bug in the tree: whether it did, and what happened."""
    for package, test in tests_of(bug):
        caught = not passes(package, test)
        yield caught, f"{package}: {test} {'fails' if caught else 'still passes'}"
    if bug.get("simulator"):
        yield hunt(build_simulator("planted"), sound, bug.get("first_seed", 0), jobs)


def main():
    parser = argparse.ArgumentParser(description="Plants bugs, and shows that each is caught.")
    parser.add_argument("only", nargs="?", default="", help="part of a bug's name")
    parser.add_argument("--area", default="*", help="a file of lab/planted/, without .toml")
    parser.add_argument("--check", action="store_true", help="only check that the bugs fit")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    bugs = [bug for bug in read_bugs(options.area) if options.only in bug["name"]]
    if not bugs:
        sys.exit(f"no bug in lab/planted/{options.area}.toml has `{options.only}` in its name")
    sources = read_sources()
    problems = [f"{bug['name']}: {it}" for bug in bugs for it in planted(bug, sources)[1]]
    if problems:
        sys.exit("\n".join(["These bugs in lab/planted/ no longer fit the source.", *problems]))
    if options.check:
        print(f"All {len(bugs)} planted bugs fit the source.")
        return

    write_tree(TREE, sources)
    for package, test in sorted({test for bug in bugs for test in tests_of(bug)}):
        if not passes(package, test):
            sys.exit(f"{package}: {test} fails with no bug planted")
    sound = build_simulator("sound") if any(bug.get("simulator") for bug in bugs) else None
    missed = 0
    for bug in bugs:
        write_tree(TREE, planted(bug, sources)[0])
        catches, stories = zip(*attempts(bug, sound, options.jobs), strict=True)
        missed += not all(catches)
        verdict = "caught" if all(catches) else "MISSED"
        print(f"{verdict}  {bug['name']}", *stories, sep="\n        ", flush=True)
    print(f"{len(bugs) - missed} of {len(bugs)} bugs were caught.")
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
