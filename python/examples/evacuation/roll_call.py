"""Accounts for every resident at every tick, from what a watch shows."""

from collections.abc import Iterable
from dataclasses import dataclass

from baton import Update


@dataclass
class Roll:
    ticks: int = 0
    """From the first roll call to the last."""
    ticks_with_all: int = 0
    """Those at which the roll was called, and every resident was there, once."""
    ticks_stale: int = 0
    """Those at which some region was not being heard from."""
    most_waiting: int = 0
    """The most residents who were held at borders at once."""
    rider_handoffs: int = 0


class RollCall:
    def __init__(self, residents: Iterable[int]) -> None:
        self.roll = Roll()
        self._residents = frozenset(residents)
        self._last_tick: int | None = None
        self._held: set[int] = set()
        self._riders_hops: dict[int, int] = {}

    def call(self, update: Update) -> None:
        roll = self.roll
        changed = [entity for entity in update.changed if entity.id in self._residents]
        is_new = self._last_tick is None or update.tick > self._last_tick
        each_once = len({entity.id for entity in changed}) == len(changed)
        roll.ticks += 1 if self._last_tick is None else max(update.tick - self._last_tick, 1)
        roll.ticks_with_all += is_new and each_once and self._residents <= update.entities.keys()
        roll.ticks_stale += bool(update.stale)
        self._last_tick = update.tick
        for entity in changed:
            if entity.state == "held":
                self._held.add(entity.id)
            else:
                self._held.discard(entity.id)
            roll.rider_handoffs += entity.hops - self._riders_hops.pop(entity.id, entity.hops)
            if entity.state == "aboard":
                self._riders_hops[entity.id] = entity.hops
        roll.most_waiting = max(roll.most_waiting, len(self._held))
