"""Brings the world into line with the newest step, without making SUMO wait for it.

No report is sent twice, since the next step says all that it did. A removal is sent with each step
until it is confirmed. What an earlier bridge left is found by a *sweep*: a snapshot of our keys.
"""

import time
from collections.abc import Set
from concurrent.futures import Future, ThreadPoolExecutor

from ..errors import InvalidError
from ..gateway import Gateway
from ..tally import Tally
from ..v1.report_pb2 import Removals, Reports
from .calls import RETRY_S, Calls, attempt
from .rows import Step

SWEEP_EVERY_S = 20


class Sender:
    def __init__(self, gateway: Gateway, prefix: str, tolerance_m: float) -> None:
        self._gateway, self._prefix, line = gateway, prefix, gateway._line
        self._reports = Calls(line, line.stub.Report, lambda: Reports(tolerance_m=tolerance_m))
        self._removals = Calls(line, line.stub.Remove, Removals)
        self._keys: Set[str] = frozenset()
        self._gone: dict[str, int] = {}
        """Keys that may still have an entity, each with the tick from which it should have none."""
        self._sweeper = ThreadPoolExecutor(1)
        self._sweeping: Future[set[str] | None] | None = None
        self._swept: Set[int] = frozenset()
        self._sweep_at = 0.0

    def send(self, step: Step, sound_regions: Set[int]) -> None:
        self._reports.take_answers()
        self._reports.start(step.columns | {"tick": step.tick})
        self._forget_the_removed()
        gone = (self._keys | self._sweep(sound_regions)) - step.keys
        gone_before = {key: tick for key, tick in self._gone.items() if key not in step.keys}
        self._keys, self._gone = step.keys, dict.fromkeys(gone, step.tick) | gone_before
        if self._gone:
            self._removals.start({"key": list(self._gone), "tick": step.tick})

    def clear(self, tick: int, sound_regions: Set[int]) -> bool:
        """Removes every entity, even one that is still being made. False if that is unconfirmed."""

        def remove(keys: Set[str]) -> bool:
            tally = attempt(lambda: self._gateway.remove(keys, tick=tick, check=False))
            if tally is None:
                return False
            attempt(tally.check)
            return not _left_by(tally)

        known = self._keys | self._gone.keys()
        if len(sound_regions) < len(self._gateway.world.regions):
            remove(known | (self._live(sound_regions) or set()))
        live = self._live()
        return remove(known | (live or set())) and live is not None

    def _forget_the_removed(self) -> None:
        for columns, tally in self._removals.take_answers():
            for key in set(columns["key"]) - _left_by(tally):
                if key in self._gone and self._gone[key] <= columns["tick"]:
                    del self._gone[key]

    def _sweep(self, regions: Set[int]) -> Set[str]:
        """The keys that a sweep has just found. A region that has come back is swept at once."""
        now = time.monotonic()
        if self._sweeping is None:
            if regions and (now >= self._sweep_at or regions - self._swept):
                self._sweeping, self._swept = self._sweeper.submit(self._live, regions), regions
        elif self._sweeping.done():
            live, self._sweeping = self._sweeping.result(), None
            self._sweep_at = now + (RETRY_S if live is None else SWEEP_EVERY_S)
            return live or set()
        return set()

    def _live(self, regions: Set[int] = frozenset()) -> set[str] | None:
        """Our keys in these regions, or by default in all. None if they cannot be read."""
        gateway, ours = self._gateway, [self._gateway.world.agency]

        def read() -> list[str | None]:
            if len(regions) in (0, len(gateway.world.regions)):
                return list(gateway.snapshot(agencies=ours).key.dropna())
            # A snapshot is quicker, but waits for a halted region that a car is crossing to.
            with gateway.watch(regions=regions, agencies=ours, patience_s=0) as watch:
                return [entity.key for entity in next(watch).changed]

        if (keys := attempt(read)) is None:
            return None
        return {key for key in keys if key and key.startswith(self._prefix)}


def _left_by(removal: Tally) -> set[str]:
    """The keys that may still have an entity. One that is no valid key never had any."""
    return {
        failure.key
        for failure in removal.failures
        if not (isinstance(failure.error, InvalidError) and str(failure.error).startswith("key:"))
    }
