"""Ends every process that a command has started.

One that is orphaned, or starts a session of its own, is known by a mark in its environment. One
that was given another environment is known by its parent.
"""

import contextlib
import os
import signal
import uuid
from collections import defaultdict
from pathlib import Path


class Offspring:
    def __init__(self) -> None:
        self._mark = f"BATON_TEST_{uuid.uuid4().hex}"
        # The command must be started with this.
        self.environment = {**os.environ, self._mark: "1"}

    def kill(self) -> None:
        killed: set[int] = set()
        while left := self._processes() - killed:
            for process in left:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process, signal.SIGKILL)
            killed |= left

    def _processes(self) -> set[int]:
        found, children = [], defaultdict(list)
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                parent = (folder / "stat").read_bytes().rpartition(b")")[2].split()[1]
                children[int(parent)].append(int(folder.name))
                if self._mark.encode() in (folder / "environ").read_bytes():
                    found.append(int(folder.name))
        processes = set()
        while found:
            processes.add(process := found.pop())
            found += children.pop(process, [])
        return processes
