"""The step at which each closure came into SUMO, kept so that a restart gives the same traffic.

The world cannot say that: it keeps no erased shape, and a bridge hears of a change a little late.
"""

import json
import os
from dataclasses import asdict, dataclass
from pathlib import Path

from ..tokens import state_folder
from ..world import World
from .closures import Key
from .notices import warn


@dataclass(frozen=True)
class Entry:
    time_s: float
    """SUMO's, of the first step that had it."""
    agency: str
    name: str
    tick: int
    """That of the world's change."""
    roads: list[str] | None
    """None if the closure was erased."""
    barred: list[str]
    """Vehicle classes."""

    @property
    def key(self) -> Key:
        return self.agency, self.name


class ClosureLog:
    """A file of JSON lines in the state folder. Without one the bridge works, and says so."""

    def __init__(self, world: World, name: str, offset_s: float) -> None:
        self._name = Path("sumo", world.id, f"{world.agency}.{name}.{offset_s:.12g}.jsonl")

    def read(self) -> list[Entry]:
        try:
            written = (path := state_folder() / self._name).read_bytes()
        except (FileNotFoundError, NotADirectoryError):
            return []
        # A line with no end was never played.
        whole = written[: written.rfind(b"\n") + 1]
        if whole != written:
            os.truncate(path, len(whole))
        try:
            return [Entry(**json.loads(line)) for line in whole.splitlines()]
        except (ValueError, TypeError):
            raise OSError(f"{path} is damaged: remove it, and the traffic may differ") from None

    def append(self, entries: list[Entry]) -> None:
        try:
            (path := state_folder() / self._name).parent.mkdir(0o700, parents=True, exist_ok=True)
            with path.open("a") as file:
                file.writelines(json.dumps(asdict(it)) + "\n" for it in entries)
                file.flush()
                os.fsync(file.fileno())
        except OSError as error:
            warn(ClosureLog, f"closures are not noted, so a restart gives other traffic: {error}")
