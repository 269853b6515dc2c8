"""Plants the bugs of bugs.toml, one at a time, and shows that the simulator catches each.

It works on a copy of the tree under target/. A bug counts as caught only by a seed that passes
without it. Usage: plant.py [--jobs N] [part of a bug's name]
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SCRATCH = ROOT / "target" / "planted"
TREE = SCRATCH / "tree"
SEEDS_AT_ONCE = 200
SEEDS_MAX = 10_000


def read_sources():
    listed = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    files = subprocess.check_output(listed, cwd=ROOT, text=True).splitlines()
    return {file: (ROOT / file).read_bytes() for file in files}


def planted(bug, sources):
    """The sources with the bug in them. Exits if an edit no longer applies."""
    sources = dict(sources)
    for edit in bug["edit"]:
        name = edit["file"]
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["old"])))
        text, matches = re.subn(pattern, lambda _: edit["new"], sources[name].decode())
        sources[name] = text.encode()
        if matches != 1:
            sys.exit(f"cannot plant {bug['name']}: {name} has {matches} of `{edit['old']}`")
    return sources


def build(sources, name):
    """Builds these sources, and gives the program."""
    for file, wanted in sources.items():
        copy = TREE / file
        # A file that is left alone is not compiled again.
        if not copy.exists() or copy.read_bytes() != wanted:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(wanted)
    quick = {"CARGO_PROFILE_RELEASE_LTO": "off", "CARGO_PROFILE_RELEASE_DEBUG": "false"}
    built = subprocess.run(
        ["cargo", "build", "--release", "--locked", "-p", "baton", "--target-dir", SCRATCH],
        cwd=TREE,
        env=os.environ | quick,
        capture_output=True,
        text=True,
    )
    if built.returncode != 0:
        sys.exit(f"{built.stderr}\nthe {name} tree does not build")
    return shutil.copy(SCRATCH / "release" / "baton", SCRATCH / name)


def failures(program, first, end, jobs):
    command = [program, "simulate", "--json", "--seeds", f"{first}..{end}", "--jobs", str(jobs)]
    run = subprocess.run(command, capture_output=True, text=True)
    if run.returncode not in (0, 1):
        sys.exit(f"{run.stderr}\nthe simulator did not finish")
    return {int(seed): why for seed, why in json.loads(run.stdout)["failed"].items()}


def hunt(program, sound, jobs):
    """Says how the simulator catches the bug in this program, or gives None."""
    for first in range(0, SEEDS_MAX, SEEDS_AT_ONCE):
        end = first + SEEDS_AT_ONCE
        failed = failures(program, first, end, jobs)
        for seed, why in sorted(failed.items()):
            if not failures(sound, seed, seed + 1, 1):
                return f"{len(failed)} of the first {end} seeds fail; seed {seed}: {why}"
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="?", default="")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    bugs = tomllib.loads((ROOT / "planted" / "bugs.toml").read_text())["bug"]
    sources = read_sources()
    plants = {bug["name"]: planted(bug, sources) for bug in bugs if options.only in bug["name"]}
    if not plants:
        sys.exit(f"no bug's name has `{options.only}` in it")
    sound = build(sources, "sound")
    missed = 0
    for name, changed in plants.items():
        catch = hunt(build(changed, "planted"), sound, options.jobs)
        missed += catch is None
        print(f"caught  {name}\n        {catch}" if catch else f"MISSED  {name}", flush=True)
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
