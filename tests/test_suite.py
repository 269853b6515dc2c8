"""The runner of `make test`, on a Makefile and test programs that only say their names."""

import json
import re
import shutil
import subprocess
import sys

import pytest

from conftest import ROOT

RULES = re.findall(r"^(test-[a-z -]+):", (ROOT / "Makefile").read_text(), re.MULTILINE)
PARTS = sorted(["map", *" ".join(RULES).split()])


@pytest.fixture
def tree(tmp_path):
    shutil.copytree(ROOT / "lab" / "suite", tmp_path / "lab" / "suite")
    return tmp_path


def run(tree, module, *arguments):
    command = [sys.executable, "-m", f"lab.suite.{module}", *arguments]
    return subprocess.run(command, cwd=tree, capture_output=True, text=True)


def run_parts(tree, failing, *asked):
    recipe = f"@echo said $@; test $@ != {failing}"
    (tree / "Makefile").write_text(f"{' '.join(PARTS)}:\n\t{recipe}\n")
    ran = run(tree, "parts", *asked)
    return ran, sorted(re.findall(r"^said (.*)", ran.stdout, re.MULTILINE))


def test_every_test_target_of_the_makefile_is_run_once(tree):
    ran, said = run_parts(tree, "none")
    assert (ran.returncode, said) == (0, PARTS)


@pytest.mark.parametrize("part", PARTS)
def test_a_part_that_fails_fails_the_run_and_is_shown_last(tree, part):
    ran, said = run_parts(tree, part)
    assert ran.returncode == 1
    assert re.findall(r"^said (.*)", ran.stdout, re.MULTILINE)[-1] == part
    left_out = re.findall(r"^NOT RUN (.*)", ran.stdout, re.MULTILINE)
    assert sorted(said + left_out) == PARTS
    assert bool(left_out) == (part in ["map", "test-build", "test-venv"])


def test_a_part_is_run_with_what_it_needs_and_an_unknown_one_is_refused(tree):
    assert run_parts(tree, "none", "test-product")[1] == ["map", "test-build", "test-product"]
    ran, said = run_parts(tree, "none", "test-prodcut")
    assert (ran.returncode, said) == (2, [])
    assert "there is no part test-prodcut" in ran.stderr


@pytest.mark.parametrize(("ending", "code"), [("true", 0), ("exit 101", 1), ("kill -9 $$", 1)])
@pytest.mark.parametrize(("group", "package"), [("simulated", "region"), ("processes", "new")])
def test_each_program_of_a_group_is_run_and_any_can_fail_it(tree, group, package, ending, code):
    lines = []
    for folder in (tree / "region", tree / "new"):
        folder.mkdir()
        for name, end in [("first", ending), ("second", "true")]:
            (folder / name).write_text(f'#!/bin/sh\necho "said {name} in ${{PWD##*/}}"\n{end}\n')
            (folder / name).chmod(0o755)
            artifact = {
                "reason": "compiler-artifact",
                "manifest_path": str(folder / "Cargo.toml"),
                "target": {"name": name, "kind": ["test"]},
                "profile": {"test": True},
                "executable": str(folder / name),
            }
            lines.append(json.dumps(artifact))
    (tree / "target").mkdir()
    (tree / "target" / "test-build.json").write_text("\n".join(lines))
    ran = run(tree, "programs", group)
    said = sorted(re.findall(r"^said (.*)", ran.stdout, re.MULTILINE))
    assert (ran.returncode, said) == (code, [f"first in {package}", f"second in {package}"])
