"""The archive, for any Linux."""

import platform
import sys
import tarfile
from pathlib import Path


def pack(contents: Path, version: str, into: Path) -> Path:
    name = f"baton-{version}-{platform.machine()}-{sys.platform}"
    package = into / f"{name}.tar.gz"
    with tarfile.open(package, "w:gz", compresslevel=6) as tar:
        tar.add(contents, name, filter=as_roots)
    return package


def as_roots(member: tarfile.TarInfo) -> tarfile.TarInfo:
    """Root's tar keeps owners and modes, and the builder's might let another user write there."""
    member.uid, member.gid, member.uname, member.gname = 0, 0, "root", "root"
    member.mode = 0o755 if member.mode & 0o100 else 0o644
    return member
