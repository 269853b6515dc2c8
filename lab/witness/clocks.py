"""A wall clock for each party, which can be set wrong. The machine's own is never touched."""

import shutil
import struct
import subprocess
from pathlib import Path

from . import network


class Clocks:
    @staticmethod
    def are_possible():
        return shutil.which("rustc") is not None

    def __init__(self, folder):
        self._folder, self._library = folder, folder / "wrong_clock.so"
        folder.mkdir()
        source = Path(__file__).with_name("wrong_clock.rs")
        options = ["--edition=2024", "--crate-type=cdylib", "-O", "-Cstrip=symbols"]
        subprocess.run(["rustc", source, *options, "-o", self._library], check=True)
        for party in network.PARTIES:
            self._file(party).write_bytes(bytes(8))

    def _file(self, party):
        return self._folder / f"party-{party}"

    def variables(self, party):
        """What a process needs in its environment to go by this party's clock."""
        if party not in network.PARTIES:
            return {}
        return {"LD_PRELOAD": str(self._library), "WITNESS_CLOCK": str(self._file(party))}

    def set(self, party, ahead_s):
        # In place, since running processes have the file mapped.
        with open(self._file(party), "r+b") as file:
            file.write(struct.pack("q", round(ahead_s * 1e6)))
