"""The package for Debian and Ubuntu. It puts the services in place, and starts none of them."""

import shutil
import subprocess
import tempfile
from pathlib import Path
from string import Template

TOOLS = ["dpkg", "dpkg-deb", "dpkg-shlibdeps"]
TEMPLATES = Path(__file__).with_name("debian-files")


def pack(contents: Path, version: str, into: Path) -> Path:
    architecture = subprocess.check_output(["dpkg", "--print-architecture"], text=True).strip()
    package = into / f"baton_{version}_{architecture}.deb"
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch)
        lay_out(contents, root)
        control = root / "DEBIAN/control"
        fields = {
            "version": version,
            "architecture": architecture,
            "libraries": libraries_of(root / "usr/bin/baton"),
            "kib": sum(it.stat().st_size for it in root.rglob("*")) // 1024,
        }
        control.write_text(Template(control.read_text()).substitute(fields))
        subprocess.run(["chmod", "-R", "u+w,go-w,a+rX", root], check=True)
        build = ["dpkg-deb", "--root-owner-group", "-Zgzip", "--build", str(root), str(package)]
        subprocess.run(build, check=True, stdout=subprocess.DEVNULL)
    return package


def lay_out(contents: Path, root: Path) -> None:
    """All but the program and the services goes to /usr/share/baton, as it is in the archive."""
    shared = root / "usr/share/baton"
    shutil.copytree(contents, shared)
    shutil.copytree(TEMPLATES, root / "DEBIAN")
    (shared / "bin").rename(root / "usr/bin")
    services = root / "lib/systemd/system"
    services.mkdir(parents=True)
    for service in [*shared.glob("deploy/*.service"), *shared.glob("deploy/*.timer")]:
        text = service.read_text().replace("/usr/local/bin/baton", "/usr/bin/baton")
        (services / service.name).write_text(text)
        service.unlink()
    (root / "usr/share/doc/baton").mkdir(parents=True)
    (root / "usr/share/doc/baton/copyright").symlink_to("../../baton/LICENSE")
    (root / "usr/share/doc/baton/manual").symlink_to("../../baton/docs")


def libraries_of(program: Path) -> str:
    """The packages that the program links to, with their least versions."""
    with tempfile.TemporaryDirectory() as scratch:
        # The tool wants to be run in a package's source.
        Path(scratch, "debian").mkdir()
        Path(scratch, "debian/control").touch()
        said = subprocess.check_output(["dpkg-shlibdeps", "-O", program], cwd=scratch, text=True)
    return said.strip().removeprefix("shlibs:Depends=")
