"""Follows the world's shapes of class `closure`, and says what has changed."""

import json
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from queue import SimpleQueue
from typing import Any, Self

from ..errors import BatonError, plainly
from ..line import Line
from ..places import Inside, encode_choice
from ..v1.shape_pb2 import GetShapesRequest
from .notices import warn

ASK_EVERY_S = 0.25
# A gateway waits about two seconds for a region that has halted.
CURRENT_FOR_S = 5

Key = tuple[str, str]
"""A shape's agency and its name."""


@dataclass(frozen=True)
class Change:
    key: Key
    tick: int
    """When it was drawn, or when it was first missed, since an erasure leaves no tick."""
    feature: dict[str, Any] | None
    """None if it has been erased."""


class Closures:
    """It asks on a thread of its own, since the answer is slow while a region is down."""

    def __init__(self, line: Line, earlier: Mapping[Key, tuple[int, bool]]) -> None:
        """`earlier` has the tick of each closure's last known change, and whether it stands."""
        self._line, self._newest = line, dict(earlier)
        self._version = 0
        self._changes: SimpleQueue[Change] = SimpleQueue()
        self._current_until = 0.0
        self._is_stopped = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._follow, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()

    @property
    def are_current(self) -> bool:
        return time.monotonic() < self._current_until

    def take_changes(self) -> list[Change]:
        return [self._changes.get() for _ in range(self._changes.qsize())]

    def refresh(self) -> None:
        version, features = self._ask(self._version)
        listed = {_key_of(it): it for it in features}
        for key, feature in listed.items():
            drawn = feature["properties"]["baton_tick"]
            # A gateway that has just started may know less than the last one did.
            if feature["geometry"] and drawn > self._newest.get(key, (-1, False))[0]:
                self._tell(Change(key, drawn, feature))
        missed = [key for key, (_, stands) in self._newest.items() if stands and key not in listed]
        for agency in dict.fromkeys(agency for agency, _ in missed):
            self._look_for_erasures(agency, [key for key in missed if key[0] == agency])
        self._version = version

    def _look_for_erasures(self, agency: str, missed: list[Key]) -> None:
        """A list lacks the shapes of a region that cannot be read. Its version says how far it is
        complete, and one that is for a single agency does not depend on the others' regions."""
        version, features = self._ask(self._version, [agency])
        listed = set(map(_key_of, features))
        for key in missed:
            if key not in listed and self._newest[key][0] < version:
                self._tell(Change(key, version - 1, None))

    def _tell(self, change: Change) -> None:
        self._newest[change.key] = change.tick, change.feature is not None
        self._changes.put(change)

    def _ask(self, known: int, agencies: Sequence[str] = ()) -> tuple[int, list[Any]]:
        """The tick of the list's version, and its features."""
        line, choice = self._line, encode_choice(Inside(classes=["closure"], agencies=agencies))
        request = GetShapesRequest(shapes=choice, known=known)
        with plainly(line.address):
            parts = list(line.stub.GetShapes(request, metadata=line.metadata))
        features = [json.loads(text) for part in parts for text in part.features]
        return parts[0].version % 2**32, features

    def _follow(self) -> None:
        while not self._is_stopped.is_set():
            try:
                self.refresh()
                self._current_until = time.monotonic() + CURRENT_FOR_S
            except BatonError as error:
                self._current_until = 0
                if not self._is_stopped.is_set():
                    warn(Closures, f"the closures cannot be read: {error}")
            self._is_stopped.wait(ASK_EVERY_S)


def _key_of(feature: Mapping[str, Any]) -> Key:
    return feature["properties"]["baton_agency"], feature["properties"]["baton_name"]
