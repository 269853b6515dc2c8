"""The runner of `make test`, on a Makefile and test programs that only say their names."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import PATIENCE_S, ROOT, eventually

RULES = re.findall(r"^(test-[a-z -]+):", (ROOT / "Makefile").read_text(), re.MULTILINE)
PARTS = sorted(["map", *" ".join(RULES).split()])


@pytest.fixture
def tree(tmp_path):
    shutil.copytree(ROOT / "lab" / "suite", tmp_path / "lab" / "suite")
    return tmp_path


def run(tree, module, *arguments):
    command = [sys.executable, "-m", f"lab.suite.{module}", *arguments]
    return subprocess.run(command, cwd=tree, capture_output=True, text=True, timeout=PATIENCE_S)


def run_parts(tree, failing, *asked):
    recipe = f"@echo said $@; test $@ != {failing}"
    (tree / "Makefile").write_text(f"{' '.join(PARTS)}:\n\t{recipe}\n")
    ran = run(tree, "parts", *asked)
    return ran, sorted(re.findall(r"^said (.*)", ran.stdout, re.MULTILINE))


def build_programs(tree, scripts):
    lines = []
    for path, script in scripts.items():
        path.parent.mkdir(exist_ok=True)
        path.write_text(f"#!/bin/sh\n{script}\n")
        path.chmod(0o755)
        artifact = {
            "reason": "compiler-artifact",
            "manifest_path": str(path.parent / "Cargo.toml"),
            "target": {"name": path.name, "kind": ["test"]},
            "profile": {"test": True},
            "executable": str(path),
        }
        lines.append(json.dumps(artifact))
    (tree / "target").mkdir()
    (tree / "target" / "test-build.json").write_text("\n".join(lines))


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
    scripts = {
        tree / folder / name: f'echo "said {name} in ${{PWD##*/}}"\n{end}'
        for folder in ("region", "new")
        for name, end in [("first", ending), ("second", "true")]
    }
    build_programs(tree, scripts)
    ran = run(tree, "programs", group)
    said = sorted(re.findall(r"^said (.*)", ran.stdout, re.MULTILINE))
    assert (ran.returncode, said) == (code, [f"first in {package}", f"second in {package}"])


# An orphan in a session of its own, which has written its id by the time that the line ends.
STRAY = "setsid -f sh -c 'echo $$ >stray; exec sleep 600'; until test -s stray; do sleep 0.1; done"


def await_end_of_stray(folder):
    command_line = Path("/proc", (folder / "stray").read_text().strip(), "cmdline")

    def has_ended():
        try:
            return not command_line.read_bytes()
        except OSError:
            return True

    eventually(has_ended, "the stray process to end")


def test_a_rust_test_that_hangs_is_named_and_leaves_no_process(tree):
    script = """
        echo test slow has been running for over 60 seconds
        echo test stuck::for_good has been running for over 60 seconds
        echo test slow - should panic ... ok
        env -i sleep 600 &
        echo $! >stray
        wait
    """
    build_programs(tree, {tree / "new" / "all": script})
    ran = run(tree, "programs", "processes", "--deadline", "10")
    assert (ran.returncode, re.findall("HUNG (.*)", ran.stdout)) == (1, ["stuck::for_good"])
    await_end_of_stray(tree / "new")


@pytest.mark.parametrize(("ending", "code"), [("true", 0), ("sleep 600", 1)])
def test_a_part_ends_by_its_deadline_and_leaves_no_process(tree, ending, code):
    (tree / "Makefile").write_text(f"map:\n\t{STRAY.replace('$', '$$')}; {ending}\n")
    ran = run(tree, "parts", "map", "--deadline", "10")
    assert (ran.returncode, "passed its deadline of 10 s" in ran.stdout) == (code, bool(code))
    await_end_of_stray(tree)


def test_a_python_test_that_hangs_is_named_and_leaves_no_process(tree, pytestconfig):
    assert float(pytestconfig.getini("timeout")) > 0
    hangs = f"import os, time\ndef test_stuck():\n os.system({STRAY!r})\n time.sleep(600)\n"
    (tree / "test_it.py").write_text(hangs)
    (tree / "Makefile").write_text(f"map:\n\t{sys.executable} -m pytest -o timeout=5 test_it.py\n")
    ran = run(tree, "parts", "map")
    assert ran.returncode == 1
    assert "FAILED test_it.py::test_stuck" in ran.stdout
    await_end_of_stray(tree)
