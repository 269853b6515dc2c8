"""How far the world has really come. Ticks stay due in an outage, and the clock then goes back."""

import time
from typing import Any

from ..errors import plainly
from ..line import Line
from ..v1.gateway_pb2 import GetStatusRequest
from ..v1.world_pb2 import HEALTH_LAGGING, HEALTH_OK
from .calls import attempt

ASK_EVERY_S = 0.5


class Progress:
    def __init__(self, line: Line) -> None:
        self.frontier = 0
        """A tick that some region has reached. The clock never goes back beyond it."""
        self.sound_regions: frozenset[int] = frozenset()
        self._line = line
        self._status: Any = None
        self._asked_at = -ASK_EVERY_S
        self.refresh()

    def refresh(self) -> None:
        """It does not wait, since the status takes a second while any server is down."""
        if self._status is not None and self._status.done():
            attempt(self._read)
            self._status = None
        if self._status is None and time.monotonic() >= self._asked_at + ASK_EVERY_S:
            self._ask()

    def _ask(self) -> None:
        line, self._asked_at = self._line, time.monotonic()
        self._status = line.stub.GetStatus.future(GetStatusRequest(), metadata=line.metadata)

    def _read(self) -> None:
        with plainly(self._line.address):
            regions = self._status.result().regions
        self.frontier = max(self.frontier, *(it.tick for it in regions))
        sound = (it.region for it in regions if it.health in (HEALTH_OK, HEALTH_LAGGING))
        self.sound_regions = frozenset(sound)
