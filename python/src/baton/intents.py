"""Calls are written down before they leave, so that a program's doubts outlive it.

A process that writes has a file of its own in `STATE/baton/calls/WORLD-AGENCY`, and holds an
exclusive `flock` on it while it lives. Each call that may yet take effect has a line there:

    LAST_TICK [RUN CALLER [ROWS_TICK]]

Rows from `ROWS_TICK` on cannot be undone by it. The lines of a file that nobody holds are calls
that were given up. So a process that gives a call up and lives on copies its line to such a file,
whose name ends with a dot and its process group. Only that group heeds it, which is the program's
workers and the commands that it runs. `baton send` keeps the same files: see
`crates/baton/src/intents.rs`.

Nothing is synced, since the kernel outlives the process. Threads share all this with no lock, which
a fork could copy while held.
"""

import logging
import os
import secrets
import sys
import weakref
from contextlib import closing, suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from urllib.parse import quote

from .doubts import DatedRows, Doubt
from .tokens import state_folder

if sys.platform != "win32":
    import fcntl

# A line never spans two pages, so a kill cannot cut it short.
LINE_BYTES = 256
KEPT = 64
"""So many files, or lines, outlast their last ticks, since an outage can bring those back."""

log = logging.getLogger("baton")


@dataclass
class Orphan:
    """A call of a program that has died, or one that another process of this one has given up."""

    file: Path
    doubt: Doubt
    run: str | None = None
    caller: str = ""
    is_fenced: bool = False


class _OwnFile:
    def __init__(self, folder: Path, suffix: str = "") -> None:
        self.free_lines: list[int] = []
        self.new_lines = count()
        # The last tick of each line whose call was given up.
        self.given_up: dict[int, int] = {}
        self.fd: int | None = None
        # Until it is locked, another program may take it for a dead one's, and remove it.
        while self.fd is None:
            self.name = secrets.token_hex(8) + suffix
            for each in (folder.parent.parent, folder.parent, folder):
                each.mkdir(0o700, parents=True, exist_ok=True)
            with suppress(FileNotFoundError):
                self.fd = os.open(folder / self.name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
                self._lock_or_close(self.fd)

    def _lock_or_close(self, fd: int) -> None:
        is_ours = False
        try:
            is_ours = _try_lock(fd, is_shared=False) and os.fstat(fd).st_nlink > 0
        finally:
            if not is_ours:
                self.close()

    def take_line(self) -> int:
        try:
            return self.free_lines.pop()
        except IndexError:
            return next(self.new_lines)

    def free_lines_before(self, now: int) -> None:
        if len(self.given_up) > KEPT:
            for last_tick, line in sorted((t, n) for n, t in self.given_up.copy().items())[:-KEPT]:
                if last_tick < now and self.given_up.pop(line, None) is not None:
                    self.free_lines.append(line)

    def write(self, line: int, text: bytes) -> None:
        if self.fd is not None:
            os.pwrite(self.fd, text.ljust(LINE_BYTES - 1) + b"\n", line * LINE_BYTES)

    def close(self) -> None:
        fd, self.fd = self.fd, None
        if fd is not None:
            os.close(fd)


class Intent:
    """One call's line."""

    def __init__(self, intents: "Intents", rest: str) -> None:
        self._intents, self._rest, self._last_tick = intents, rest.encode(), 0
        self._place: tuple[_OwnFile, int] | None = None

    def write(self, last_tick: int) -> None:
        """Call it before a gateway is given that last tick."""
        self._last_tick = last_tick
        try:
            if self._place is None:
                file = self._intents.own_file()
                self._place = (file, file.take_line())
            file, line = self._place
            file.write(line, self._text())
        except OSError as error:
            self._intents.warn(error)

    def erase(self) -> None:
        if self._place:
            file, line = self._place
            with suppress(OSError):
                file.write(line, b"")
            file.free_lines.append(line)

    def give_up(self) -> None:
        if self._place:
            file, line = self._place
            file.given_up[line] = self._last_tick
            self._intents.tell_the_group(self._text())

    def _text(self) -> bytes:
        tick = b"%d" % self._last_tick
        return tick + self._rest if len(tick + self._rest) < LINE_BYTES else tick


class Intents:
    """The calls of one agency's programs in one world."""

    def __init__(self, world: str, agency: str | None) -> None:
        self._name = quote(f"{world}-{agency}", safe="")
        self._folder: Path | None = None
        self._own: list[_OwnFile] = []
        # A dead program's file never changes, so it is read once.
        self._dead: dict[str, list[Orphan]] = {}
        # The files in which this process has told its group.
        self._told: set[str] = set()
        self._has_warned = False
        _all.add(self)

    def begin(self, run: str, caller: str, rows: DatedRows | None) -> Intent:
        # A removal beats a report of its own tick.
        dated = f" {rows.newest + bool(rows.removed)}" if rows else ""
        return Intent(self, f" {run} {caller}{dated}" if run else "")

    def of_the_dead(self, now: int) -> list[Orphan]:
        """It also clears away what is no longer needed at the tick `now`."""
        for own in self._own:
            own.free_lines_before(now)
        try:
            folder = self._find_folder()
            names = {it.name for it in folder.iterdir()} - {it.name for it in self._own}
        except OSError:
            return []
        known = self._dead
        dead = {it: calls for it in names if (calls := known.get(it) or self._read(folder / it))}
        if len(dead) > KEPT:
            ends = sorted((max(it.doubt.last_tick for it in dead[name]), name) for name in dead)
            for name in (name for last_tick, name in ends[:-KEPT] if last_tick < now):
                with suppress(OSError):
                    (folder / name).unlink()
        self._dead = dead
        self._told.intersection_update(names)
        heeded = (it for it in dead.keys() - self._told if Path(it).suffix in ("", _group_suffix()))
        return [call for name in heeded for call in dead[name]]

    def tell_the_group(self, line: bytes) -> None:
        try:
            with closing(_OwnFile(self._find_folder(), _group_suffix())) as file:
                self._told.add(file.name)
                file.write(0, line)
        except OSError as error:
            self.warn(error)

    def own_file(self) -> _OwnFile:
        # Threads that begin at once may each make one.
        if not self._own:
            self._own.append(_OwnFile(self._find_folder()))
        return self._own[0]

    def disown(self) -> None:
        """A fork must let go of its parent's lock, or that parent would seem alive for as long."""
        self._told.clear()
        while self._own:
            self._own.pop().close()

    def warn(self, error: OSError) -> None:
        if not self._has_warned:
            self._has_warned = True
            log.warning(
                "calls cannot be written down (%s): set XDG_STATE_HOME to a folder of your own. "
                "Otherwise, if a program is killed, let the world play for 15 s before the next",
                error,
            )

    def _find_folder(self) -> Path:
        if sys.platform == "win32":
            raise OSError("Windows has no flock")
        self._folder = self._folder or state_folder() / "calls" / self._name
        return self._folder

    def _read(self, path: Path) -> list[Orphan]:
        """It gives no calls if their program lives."""
        try:
            with path.open("rb", buffering=0) as file:
                if not _try_lock(file.fileno(), is_shared=True):
                    return []
                lines = file.read().replace(b"\0", b" ").decode(errors="replace").splitlines()
                calls = [call for line in lines if (call := _parse(path, line.split()))]
                if not calls:
                    # While it is locked, so that a program which has only just made it notices.
                    path.unlink()
                return calls
        except FileNotFoundError:
            return []
        except OSError as error:
            self.warn(error)
            return []


def _group_suffix() -> str:
    return f".{os.getpgrp()}"


def _parse(file: Path, words: list[str]) -> Orphan | None:
    if not words or not all(it.isdecimal() and int(it) < 2**32 for it in words[::3]):
        return None
    doubt = Doubt(int(words[0]), int(words[3]) if len(words) > 3 else None)
    return Orphan(file, doubt, words[1], words[2]) if len(words) > 2 else Orphan(file, doubt)


def _try_lock(fd: int, is_shared: bool) -> bool:
    try:
        fcntl.flock(fd, fcntl.LOCK_NB | (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX))
    except BlockingIOError:
        return False
    return True


def _disown_all() -> None:
    for intents in list(_all):
        intents.disown()


_all: weakref.WeakSet[Intents] = weakref.WeakSet()
if sys.platform != "win32":
    os.register_at_fork(after_in_child=_disown_all)
