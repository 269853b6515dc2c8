"""The package, as someone meets it who has no copy of the source."""

import os
import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from conftest import BATON, MAP, PATIENCE_S, ROOT, lacking, need
from operating import check

# The README's ports are free there, and all that it starts ends with the script.
APART = ["--map-root-user", "--net", "--mount", "--pid", "--kill-child"]
SCRIPT = """
exec >said 2>&1
ip link set lo up
mount -t tmpfs nothing "$SOURCE"
{commands}
until grep -q '^the live map' said; do sleep 0.1; done
python readme.py
for file in "$@"; do
    curl -fsSk --noproxy '*' --create-dirs -o "served/$file" "https://127.0.0.1:8400/$file"
done
"""


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    if not (MAP / "index.html").exists():
        lacking("the map is not built: run `make web`")
    folder = tmp_path_factory.mktemp("package")
    check(sys.executable, ROOT / "deploy" / "package.py", need(BATON), folder)
    [archive] = folder.iterdir()
    with tarfile.open(archive) as tar:
        assert {(it.uid, it.mode) for it in tar} == {(0, 0o644), (0, 0o755)}
    check("tar", "-xf", archive, "-C", folder)
    return folder / archive.name.removesuffix(".tar.gz")


def test_it_has_the_services_the_monitoring_the_manual_and_the_libraries_notices(package):
    assert sorted(it.name for it in (package / "deploy").iterdir()) == [
        "alerts.yml",
        "baton-gateway.service",
        "baton-recorder.service",
        "baton-server.service",
        "dashboard.json",
        "prometheus.yml",
    ]
    check("diff", "-r", package / "docs", ROOT / "docs")
    notices = (package / "THIRD-PARTY-NOTICES").read_text(errors="replace")
    for library in ["tokio", "preact"]:
        assert "Permission is hereby" in notices.split(f"==== {library} v")[1].split("\n==== ")[0]


def test_it_runs_the_readmes_world_with_its_map_while_the_source_is_hidden(package, tmp_path):
    if subprocess.run([need("unshare"), *APART, "true"]).returncode:
        lacking("namespaces cannot be made")
    check(Path(sys.executable).resolve(), "-m", "venv", tmp_path / "venv")
    check(tmp_path / "venv/bin/pip", "install", *package.glob("python/*.whl"))
    readme = (package / "README.md").read_text()
    (tmp_path / "readme.py").write_text(re.search(r"```python\n(.*?)```", readme, re.DOTALL)[1])
    script = SCRIPT.format(commands="\n".join(re.findall(r"^baton .*", readme, re.MULTILINE)))
    files = [it.relative_to(MAP) for it in MAP.rglob("*") if it.is_file()]
    settings = {
        "PATH": f"{package}/bin:{tmp_path}/venv/bin:{os.environ['PATH']}",
        "SOURCE": ROOT,
        "BATON_RUN_FOLDER": tmp_path / "run",
        "BATON_TIMEOUT": str(PATIENCE_S),
    }
    command = ["unshare", *APART, "bash", "-ec", script, "readme", *files]
    ran = subprocess.run(command, cwd=tmp_path, env=os.environ | settings, timeout=3 * PATIENCE_S)
    shutil.rmtree(tmp_path / "town" / "data", ignore_errors=True)

    said = (tmp_path / "said").read_text()
    assert ran.returncode == 0, said
    assert re.findall(r"^tick \d+: (.*)", said, re.MULTILINE)[-1] == "region 3, 2 handoffs"
    check("diff", "-r", tmp_path / "served", MAP)


def test_a_program_without_the_map_is_not_packed(tmp_path):
    program = tmp_path / "baton"
    program.write_text("#!/bin/sh\necho baton 0.0.0\n")
    program.chmod(0o700)
    command = [sys.executable, ROOT / "deploy" / "package.py", program, tmp_path]
    ran = subprocess.run(command, capture_output=True, text=True)
    assert (ran.returncode, list(tmp_path.iterdir())) == (1, [program])
    assert "lacks the map" in ran.stderr
