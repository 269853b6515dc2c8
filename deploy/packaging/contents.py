"""Gathers what every package holds, laid out like the source so that the manual's paths hold."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SHIPPED = [
    "CHANGELOG.md",
    "LICENSE",
    "README.md",
    "SECURITY.md",
    "deploy/*.json",
    "deploy/*.nft",
    "deploy/*.timer",
    "deploy/*.service",
    "deploy/alerts.yml",
    "deploy/dashboard.json",
    "deploy/prometheus.yml",
    "docs/**/*.*",
    "proto/**/*.proto",
    "python/README.md",
]
NOTICES = ("licen", "copying", "copyright", "notice")


def gather(program: Path, folder: Path) -> str:
    """Fills the folder, and returns the package's version."""
    add_program(program, folder)
    add_files(folder)
    add_wheel(folder)
    add_notices(folder)
    return version_of(program)


def output(*command: str | Path) -> str:
    return subprocess.check_output(command, cwd=ROOT, text=True)


def version_of(program: Path) -> str:
    """Such as `0.1.0+20270110.033000.1a2b3c4d`. The commit's time makes a later one sort higher."""
    said = output(program, "--version")
    version, commit = re.findall(r"baton (\S+) \(commit (\w+),", said)[0]
    if commit == "unknown":
        return str(version)
    when = ["env", "TZ=UTC", "git", "show", "--no-patch", "--date=format-local:%Y%m%d.%H%M%S"]
    return f"{version}+{output(*when, '--format=%cd', commit).strip()}.{commit}"


def add_program(program: Path, folder: Path) -> None:
    page = ROOT / "web/dist/index.html"
    if not page.exists() or page.read_bytes() not in program.read_bytes():
        sys.exit(f"{program} lacks the map: run `make web`, and build it again")
    (folder / "bin").mkdir()
    # A panic still names its file and line.
    output("strip", "-o", folder / "bin/baton", program)


def add_files(folder: Path) -> None:
    for pattern in SHIPPED:
        for file in sorted(ROOT.glob(pattern)):
            copy = folder / file.relative_to(ROOT)
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, copy)


def add_wheel(folder: Path) -> None:
    """It is built from a copy, since a build rewrites modules that others may be importing."""
    with tempfile.TemporaryDirectory() as copy:
        built = shutil.ignore_patterns("v1", "__pycache__", ".*")
        shutil.copytree(ROOT / "python", f"{copy}/python", ignore=built)
        shutil.copytree(ROOT / "proto", f"{copy}/proto")
        output(sys.executable, "-m", "venv", copy)
        output(f"{copy}/bin/pip", "wheel", "--no-deps", "-w", folder / "python", f"{copy}/python")


def libraries() -> Iterator[tuple[str, str, Path]]:
    """The name, licence and folder of each library that `baton` or its map is built from."""
    tree = output("cargo", "tree", "--locked", "-p", "baton", "-e", "normal", "--prefix", "none")
    linked = {" ".join(line.split()[:2]) for line in tree.splitlines()}
    host = output("rustc", "--print", "host-tuple").strip()
    known = output("cargo", "metadata", "--locked", "--format-version=1", "--filter-platform", host)
    for crate in json.loads(known)["packages"]:
        if crate["source"] and (name := f"{crate['name']} v{crate['version']}") in linked:
            yield name, crate["license"], Path(crate["manifest_path"]).parent
    lock = json.loads((ROOT / "web/package-lock.json").read_text())
    for path, module in lock["packages"].items():
        if path and not module.get("dev") and (ROOT / "web" / path).is_dir():
            name = f"{path.rpartition('node_modules/')[2]} v{module['version']}"
            yield name, module.get("license", "see below"), ROOT / "web" / path


def add_notices(folder: Path) -> None:
    """The libraries' licences ask that these go with every copy."""
    with (folder / "THIRD-PARTY-NOTICES").open("wb") as notices:
        for name, licence, source in sorted(libraries()):
            notices.write(f"==== {name}: {licence}\n\n".encode())
            for file in sorted(source.iterdir()):
                if file.is_file() and file.name.lower().startswith(NOTICES):
                    notices.write(file.read_bytes() + b"\n")
