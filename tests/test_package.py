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
PACK = [sys.executable, "-m", "deploy.packaging"]
SERVICES = [f"baton-{it}.service" for it in ["firewall", "gateway", "recorder", "server"]]


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    if not (MAP / "index.html").exists():
        lacking("the map is not built: run `make web`")
    folder = tmp_path_factory.mktemp("packages")
    subprocess.run([*PACK, need(BATON), folder], cwd=ROOT, check=True)
    yield folder
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def package(packages):
    """The archive, unpacked."""
    [archive] = packages.glob("*.tar.gz")
    with tarfile.open(archive) as tar:
        assert {(it.uid, it.mode) for it in tar} == {(0, 0o644), (0, 0o755)}
    check("tar", "-xf", archive, "-C", packages)
    return packages / archive.name.removesuffix(".tar.gz")


def test_the_program_is_stripped_and_names_its_commit_and_format(package, tmp_path):
    program = package / "bin/baton"
    assert "no symbols" in check("nm", program)
    said = re.fullmatch(r"baton \S+ \(commit (\w+), format (\d+)\)\n", check(program, "--version"))
    head = subprocess.run(["git", "rev-parse", "HEAD"], cwd=ROOT, capture_output=True, text=True)
    assert (head.stdout or "unknown").startswith(said[1])
    check(program, "init", tmp_path / "town")
    assert f"format = {said[2]}\n" in (tmp_path / "town/world.toml").read_text()


def test_the_debian_package_has_the_same_and_puts_the_services_in_place(package, tmp_path):
    need("dpkg-shlibdeps")
    [deb] = package.parent.glob("*.deb")
    assert "libc6 (>=" in check("dpkg-deb", "--field", deb, "Depends")
    for line in check("dpkg-deb", "--contents", deb).splitlines():
        assert re.match(r"(drwxr-xr-x|-rwxr-xr-x|-rw-r--r--|lrwxrwxrwx) root/root ", line)
    check("dpkg-deb", "--extract", deb, tmp_path)
    check("cmp", package / "bin/baton", tmp_path / "usr/bin/baton")
    moved = ["-x", "bin", "-x", "*.service", "-x", "*.timer"]
    check("diff", "-r", *moved, package, tmp_path / "usr/share/baton")
    assert (tmp_path / "lib/systemd/system/baton-firewall.timer").exists()
    for name in SERVICES:
        assert "\nExecStart=/usr/bin/baton " in (tmp_path / "lib/systemd/system" / name).read_text()


def test_it_has_the_services_the_monitoring_the_manual_and_the_libraries_notices(package):
    shipped = {it.name for it in (package / "deploy").iterdir()}
    assert shipped >= {*SERVICES, "alerts.yml", "dashboard.json", "firewall.nft", "prometheus.yml"}
    assert {it.name for it in (ROOT / "deploy").glob("*.*") if it.is_file()} - shipped == {
        "alerts.test.yml",
        "ruff.toml",
    }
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
    ran = subprocess.run([*PACK, program, tmp_path], cwd=ROOT, capture_output=True, text=True)
    assert (ran.returncode, list(tmp_path.iterdir())) == (1, [program])
    assert "lacks the map" in ran.stderr
