"""Packs a built `baton` with all that an agency needs beside it. `make package` runs this."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from deploy.packaging import archive, contents, debian


def main() -> None:
    parser = argparse.ArgumentParser(description="Makes the packages, and prints their paths.")
    parser.add_argument("program", type=Path, help="a built `baton`")
    parser.add_argument("into", type=Path, help="the folder to put the packages in")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        version = contents.gather(arguments.program.resolve(), folder)
        arguments.into.mkdir(parents=True, exist_ok=True)
        print(archive.pack(folder, version, arguments.into))
        if all(map(shutil.which, debian.TOOLS)):
            print(debian.pack(folder, version, arguments.into))
        else:
            print("SKIPPED the Debian package: it needs dpkg-dev", file=sys.stderr)


main()
