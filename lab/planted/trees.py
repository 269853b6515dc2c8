"""Copies of the source tree, in which bugs can be planted while the real one is being edited."""

import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def read_sources():
    """The content of every file that git does not ignore, by its path."""
    listed = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    files = subprocess.check_output(listed, cwd=ROOT, text=True).splitlines()
    return {
        file: (ROOT / file).read_bytes() for file in files if (ROOT / file).is_file()
    }


def write_tree(tree, sources):
    """Makes the folder hold exactly these sources."""
    for copy in list(tree.rglob("*")):
        if copy.is_file() and str(copy.relative_to(tree)) not in sources:
            copy.unlink()
    for file, wanted in sources.items():
        copy = tree / file
        # A file that is left alone is not compiled again.
        if not copy.exists() or copy.read_bytes() != wanted:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(wanted)
