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


def planted(bug):
    """Each file that the bug changes, with its new text. Exits if an edit no longer applies."""
    texts = {}
    for edit in bug["edit"]:
        name = edit["file"]
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["old"])))
        text = texts.get(name) or (ROOT / name).read_text()
        texts[name], matches = re.subn(pattern, lambda _: edit["new"], text)
        if matches != 1:
            sys.exit(f"cannot plant {bug['name']}: {name} has {matches} of `{edit['old']}`")
    return texts


def build(changes, name):
    """Builds the tree with these changes, and gives the program."""
    listed = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    for file in subprocess.check_output(listed, cwd=ROOT, text=True).splitlines():
        wanted = changes[file].encode() if file in changes else (ROOT / file).read_bytes()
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
    plants = {bug["name"]: planted(bug) for bug in bugs if options.only in bug["name"]}
    if not plants:
        sys.exit(f"no bug's name has `{options.only}` in it")
    sound = build({}, "sound")
    missed = 0
    for name, changes in plants.items():
        catch = hunt(build(changes, "planted"), sound, options.jobs)
        missed += catch is None
        print(f"caught  {name}\n        {catch}" if catch else f"MISSED  {name}", flush=True)
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
