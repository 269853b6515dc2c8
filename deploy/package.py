"""Packs a built `baton` with all that an agency needs beside it. `make package` runs this.

The package is laid out like the source, so the manual's paths hold in both.
"""

import argparse
import json
import platform
import shutil
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SHIPPED = [
    "CHANGELOG.md",
    "LICENSE",
    "README.md",
    "SECURITY.md",
    "deploy/*.service",
    "deploy/alerts.yml",
    "deploy/dashboard.json",
    "deploy/prometheus.yml",
    "docs/**/*.*",
    "proto/**/*.proto",
    "python/README.md",
]
NOTICES = ("licen", "copying", "copyright", "notice")


def output(*command: str | Path) -> str:
    return subprocess.check_output(command, cwd=ROOT, text=True)


def add_program(program: Path, folder: Path) -> None:
    page = ROOT / "web/dist/index.html"
    if not page.exists() or page.read_bytes() not in program.read_bytes():
        sys.exit(f"{program} lacks the map: run `make web`, and build it again")
    (folder / "bin").mkdir()
    # Its line tables are most of its size. A panic still names its line.
    output("strip", "--strip-debug", "-o", folder / "bin/baton", program)


def add_files(folder: Path) -> None:
    for pattern in SHIPPED:
        for file in sorted(ROOT.glob(pattern)) or sys.exit(f"there is no {pattern}"):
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


def as_roots(member: tarfile.TarInfo) -> tarfile.TarInfo:
    """Root's tar keeps owners and modes, and the builder's might let another user write there."""
    member.uid, member.gid, member.uname, member.gname = 0, 0, "root", "root"
    member.mode = 0o755 if member.mode & 0o100 else 0o644
    return member


def main() -> None:
    parser = argparse.ArgumentParser(description="Makes a package, and prints its path.")
    parser.add_argument("program", type=Path, help="a built `baton`")
    parser.add_argument("into", type=Path, help="the folder to put the package in")
    arguments = parser.parse_args()
    program = arguments.program.resolve()
    version = output(program, "--version").split()[1]
    name = f"baton-{version}-{platform.machine()}-{sys.platform}"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        add_program(program, folder)
        add_files(folder)
        add_wheel(folder)
        add_notices(folder)
        arguments.into.mkdir(parents=True, exist_ok=True)
        package = arguments.into / f"{name}.tar.gz"
        with tarfile.open(package, "w:gz", compresslevel=6) as tar:
            tar.add(folder, name, filter=as_roots)
    print(package)


if __name__ == "__main__":
    main()
