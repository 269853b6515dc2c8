"""Mutation testing: cargo-mutants makes one small change at a time, and some test must fail.

    make mutants                             every crate that has a file in lab/mutants/
    make mutants CRATES="group server"       only these crates
    make mutants CRATES=group FILES="catch_up.rs chain/*.rs"   only these files of its src/
    make mutants ITERATE=1                   skip what an earlier run caught, even if it has moved
    make mutants JOBS=8                      this many mutants at once, about a core each (default 4)

It prints each crate's figures, and fails if a mutant survives that lab/mutants/CRATE.toml does not list.

    files = ["fetch.rs", "feed/*.rs"]   # What to mutate, under src/. Default: everything.
    skip = ["testing.rs"]               # What not to.
    skip_functions = ["Clock::warn"]    # Nor these, in any file.
    also_test = ["baton-server"]        # Packages whose tests run beside the crate's own.
    targets = ["--lib", "--test=fast"]  # Which of those. Default: ["--tests"].
    skip_tests = ["a_slow_test"]        # Parts of the names of tests to leave out.
    opt_level = 1                       # For this crate and those packages. Default: 0.

    [[survivors]]
    reason = "Why no promise depends on these."
    mutants = ["verifier.rs: replace > with >= in Verifier::remember", "prefetch.rs: "]

A mutant's name is `FILE: CHANGE | ITS LINE OF SOURCE`, with no line number. An entry covers every
name that starts with it, and `...` in an entry stands for any text.

The tests run once for each mutant, so keep them to a few seconds. Each job has its own copy of the
tree under target/mutants, so you can go on editing, but only one run at a time can use a checkout.
Survivors are printed as they are found, and each mutant's log is in target/mutants/job-*/mutants.out.
"""

import argparse
import fcntl
import json
import os
import re
import shutil
import subprocess
import sys
import time
import tomllib
from collections import Counter

from lab.planted.trees import ROOT, read_sources, write_tree

SCRATCH = ROOT / "target" / "mutants"
# A mutant can turn a loop into one that allocates for ever.
MEMORY_KIB_MAX = 4 << 20
# One failing test is enough. Stable Rust's test harness takes `--fail-fast` only with this variable.
RUN_TESTS = 'RUSTC_BOOTSTRAP=1 RUST_BACKTRACE=0 exec "$0" -Zunstable-options --fail-fast "$@"'
# A mutant that hangs its tests counts as caught, so a busy machine must not be mistaken for a hang.
TIMEOUT = ["--timeout-multiplier=6", "--minimum-test-timeout=30"]
OUTCOMES = ["caught", "timeout", "unviable", "missed"]


class Job:
    """One copy of the tree with its own build folder, which is kept from run to run."""

    def __init__(self, number):
        self.folder = SCRATCH / f"job-{number}"
        self.tree = self.folder / "tree"
        self.target = self.folder / "target"
        self.results = self.folder / "mutants.out"

    def cargo(self, *arguments, threads=2, **how):
        settings = {"CARGO_TARGET_DIR": str(self.target), "RUST_TEST_THREADS": "2"}
        settings |= {"CARGO_BUILD_JOBS": str(threads), "RAYON_NUM_THREADS": "2"}
        command = ["cargo", *arguments]
        return subprocess.Popen(command, cwd=self.tree, env=os.environ | settings, text=True, **how)

    def outcomes(self):
        """What has become of each mutant so far, by cargo-mutants' name for it."""
        files = [self.results / f"{outcome}.txt" for outcome in OUTCOMES]
        lines = {file.stem: file.read_text().splitlines() for file in files if file.exists()}
        return {mutant: outcome for outcome, mutants in lines.items() for mutant in mutants}


class Crate:
    def __init__(self, name, only_files):
        self.name, self.package, self.src = name, f"baton-{name}", f"crates/{name}/src/"
        self.config = tomllib.loads((ROOT / "lab" / "mutants" / f"{name}.toml").read_text())
        self.files = only_files or self.config.get("files", [])
        self.others = self.config.get("also_test", [])
        self.listed = {}
        for group in self.config.get("survivors", []):
            if not group.get("reason"):
                sys.exit(f"lab/mutants/{name}.toml lists survivors without a reason")
            for entry in group["mutants"]:
                self.listed[entry] = re.compile(".*".join(map(re.escape, entry.split("..."))))

    def is_listed(self, name):
        return any(pattern.match(name) for pattern in self.listed.values())

    def selection(self):
        files = [f"--file={self.src}{file}" for file in self.files]
        skipped = [f"--exclude={self.src}{file}" for file in self.config.get("skip", [])]
        functions = self.config.get("skip_functions", [])
        skipped += [rf"--exclude-re=\b{re.escape(function)}\b" for function in functions]
        return [f"--package={self.package}", *files, *skipped]

    def cargo_arguments(self):
        level = self.config.get("opt_level", 0)
        rebuilt = [self.package, *self.others]
        settings = [f"profile.mutants.package.{package}.opt-level={level}" for package in rebuilt]
        limited = ["sh", "-c", f'ulimit -d {MEMORY_KIB_MAX}; ulimit -c 0; {RUN_TESTS}']
        settings.append(f"target.'cfg(unix)'.runner={json.dumps(limited)}")
        targets = self.config.get("targets", ["--tests"])
        targets = [*targets, *(f"--package={package}" for package in self.others)]
        return ["--locked", *targets, *(f"--config={setting}" for setting in settings)]

    def mutants(self, job, sources):
        """Our name for each mutant, which outlives a change of line number, by cargo-mutants'."""
        listing = job.cargo("mutants", "--list", *self.selection(), stdout=subprocess.PIPE)
        names, seen = {}, Counter()
        for mutant in listing.communicate()[0].splitlines():
            file, line, _column, change = mutant.split(":", 3)
            source = sources[file].decode().splitlines()[int(line) - 1].strip()
            name = f"{file.removeprefix(self.src)}:{change} | {source}"
            seen[name] += 1
            names[mutant] = name if seen[name] == 1 else f"{name} #{seen[name]}"
        if listing.returncode != 0:
            sys.exit("cargo-mutants failed. To install it: cargo install --locked cargo-mutants")
        return names


def build_dependencies(crate, jobs):
    """Builds in the first job's folder, and gives the other jobs what they lack of it."""
    build = ["test", "--quiet", "--no-run", "--profile=mutants", f"--package={crate.package}"]
    if jobs[0].cargo(*build, *crate.cargo_arguments(), threads=2 * len(jobs)).wait() != 0:
        sys.exit(f"the tests of {crate.name} do not build")

    def ours(_folder, names):
        return [name for name in names if name == "incremental" or "baton" in name]

    def copy_if_missing(source, copy):
        return os.path.exists(copy) or shutil.copy2(source, copy)

    for job in jobs[1:]:
        how = {"ignore": ours, "copy_function": copy_if_missing, "dirs_exist_ok": True}
        shutil.copytree(jobs[0].target, job.target, **how)


def start(crate, job, shard, skipped):
    shutil.rmtree(job.results, ignore_errors=True)
    job.results.mkdir()
    # This is where `--iterate` looks for the mutants that it need not try.
    (job.results / "caught.txt").write_text("".join(f"{mutant}\n" for mutant in skipped))
    command = ["mutants", "--in-place", "--iterate", "--profile=mutants", *TIMEOUT]
    command += [f"--output={job.folder}", f"--shard={shard}", "--sharding=round-robin"]
    command += crate.selection()
    command += [f"--cargo-arg={argument}" for argument in crate.cargo_arguments()]
    command += ["--", "--", *(f"--skip={test}" for test in crate.config.get("skip_tests", []))]
    with open(job.folder / "output.log", "w") as log:
        return job.cargo(*command, stdout=log, stderr=log)


def try_mutants(crate, jobs, names, skipped):
    """Gives our name and the outcome for each mutant that is not skipped, as they finish."""
    jobs = jobs[: len(names) - len(skipped)]
    if not jobs:
        return
    build_dependencies(crate, jobs)
    runs = [start(crate, job, f"{n}/{len(jobs)}", skipped) for n, job in enumerate(jobs)]
    done, running = set(skipped), True
    while running:
        time.sleep(2)
        running = any(run.poll() is None for run in runs)
        for job in jobs:
            for mutant, outcome in job.outcomes().items():
                if mutant in names and mutant not in done:
                    done.add(mutant)
                    yield names[mutant], outcome
    if len(done) < len(names):
        sys.exit(f"{len(names) - len(done)} mutants were not tried: see {SCRATCH}/*/output.log")


def measure(crate, jobs, sources, iterate):
    """The outcome of each of the crate's mutants. They are saved one by one, for `--iterate`."""
    names = crate.mutants(jobs[0], sources)
    saved = SCRATCH / f"{crate.name}.json"
    known = json.loads(saved.read_text()) if saved.exists() else {}
    skipped = [it for it in names if iterate and known.get(names[it], "missed") != "missed"]
    print(f"{crate.name}: trying {len(names) - len(skipped)} of {len(names)} mutants", flush=True)
    for name, outcome in try_mutants(crate, jobs, names, skipped):
        known[name] = outcome
        saved.write_text(json.dumps(known, indent=0))
        if outcome == "missed" and not crate.is_listed(name):
            print(f"SURVIVED  {name}", flush=True)
    return {name: known[name] for name in names.values()}


def main():
    parser = argparse.ArgumentParser(description="Mutation testing, crate by crate.")
    every_crate = sorted(file.stem for file in (ROOT / "lab" / "mutants").glob("*.toml"))
    parser.add_argument("crates", nargs="*", default=every_crate)
    parser.add_argument("--files", type=str.split, default=[])
    # This saves building and testing the mutants that an earlier run caught. The time saved was not
    # measured. It is off because it misses a test that has since become weaker. Turn it on while
    # you add tests for the survivors. See journal/mutants.md.
    parser.add_argument("--iterate", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    if unknown := set(options.crates) - set(every_crate):
        sys.exit(f"lab/mutants/ has no file for {', '.join(unknown)}")
    os.nice(10)
    SCRATCH.mkdir(parents=True, exist_ok=True)
    try:
        fcntl.flock(os.open(SCRATCH, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(f"another run is using {SCRATCH}")
    sources, jobs = read_sources(), [Job(n) for n in range(options.jobs)]
    for job in jobs:
        write_tree(job.tree, sources)

    rows = [["crate", "mutants", "do not build", "caught", "hang", "listed", "UNLISTED"]]
    for crate in [Crate(name, options.files) for name in options.crates]:
        outcomes = measure(crate, jobs, sources, options.iterate)
        survivors = [name for name, outcome in outcomes.items() if outcome == "missed"]
        for entry, pattern in crate.listed.items():
            if not options.files and not any(map(pattern.match, survivors)):
                print(f"lab/mutants/{crate.name}.toml need no longer list: {entry}")
        count, listed = Counter(outcomes.values()), sum(map(crate.is_listed, survivors))
        figures = [count["unviable"], count["caught"], count["timeout"], listed]
        rows.append([crate.name, len(outcomes), *figures, len(survivors) - listed])
    for name, *figures in rows:
        print(f"{name:<10}" + "".join(f"{figure:>14}" for figure in figures))
    if not any(row[1] for row in rows[1:]):
        sys.exit("no file matched, so nothing was mutated")
    sys.exit(1 if any(row[-1] for row in rows[1:]) else 0)


if __name__ == "__main__":
    main()
