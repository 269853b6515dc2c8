"""Brings the world's closures into SUMO, each at the step of its tick or as soon as it is known."""

from collections import deque
from functools import cached_property

from .closure_log import ClosureLog, Entry
from .closures import Change, Key
from .detours import Detours
from .gates import Gates, barred_by
from .ground import Ground
from .notices import say, warn
from .roads import Roads
from .scenario import libsumo


class Roadblocks:
    def __init__(self, ground: Ground, log: ClosureLog) -> None:
        self._ground, self._log = ground, log
        self._played_before = deque(log.read())
        self.earlier = {it.key: (it.tick, it.roads is not None) for it in self._played_before}
        """What `Closures` need not tell of again."""
        self._to_come: list[Change] = []
        self._closures: dict[Key, Entry] = {}
        self._has_stepped = False

    def prepare(self, time_s: float, tick: int, changes: list[Change]) -> None:
        """Call it before each step, with that step's time and tick."""
        if changes and libsumo.simulation.getOption("mesosim") == "true":
            warn(Roadblocks, "no road is closed, since --mesosim cannot restart a parked vehicle")
            return
        self._to_come += changes
        again = []
        while self._played_before and self._played_before[0].time_s <= time_s:
            again.append(self._played_before.popleft())
        # The vehicles of a saved state have had their detours.
        has_changed = self._set_gates(again) and self._has_stepped
        # A change that came earlier than in the last run would alter the traffic that it reported.
        if not self._played_before:
            has_changed |= self._set_gates(self._take_due(time_s, tick))
        if has_changed:
            self._detours.review_all()
        # Also once all are lifted, since a vehicle may have been teleporting then.
        elif self._closures and self._has_stepped:
            self._detours.review_new_routes()
        self._has_stepped = True

    def _take_due(self, time_s: float, tick: int) -> list[Entry]:
        due = [self._entry(it, time_s) for it in self._to_come if it.tick <= tick]
        if due:
            self._to_come = [it for it in self._to_come if it.tick > tick]
            self._log.append(due)
        for entry in due:
            what = "is lifted" if entry.roads is None else f"closes {len(entry.roads)} edges"
            say(f"at {time_s:.12g} s, {entry.agency}'s {entry.name} {what}")
        return due

    def _entry(self, change: Change, time_s: float) -> Entry:
        if (feature := change.feature) is None:
            return Entry(time_s, *change.key, change.tick, None, [])
        roads, barred = self._roads.under(feature["geometry"]), barred_by(feature["properties"])
        return Entry(time_s, *change.key, change.tick, roads, barred)

    def _set_gates(self, entries: list[Entry]) -> bool:
        self._closures.update((it.key, it) for it in entries)
        return bool(entries) and self._gates.set_for(self._closures.values())

    # A scenario that meets no closure never has its network read.
    @cached_property
    def _roads(self) -> Roads:
        return Roads(self._ground)

    @cached_property
    def _gates(self) -> Gates:
        return Gates(self._roads)

    @cached_property
    def _detours(self) -> Detours:
        return Detours(self._roads, self._gates)
