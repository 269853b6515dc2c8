"""The turns that lead into closed roads, and the classes that may not take them.

No lane's permissions are changed. SUMO would end at a vehicle that it then cannot route or insert,
or with `--ignore-route-errors` drop it, and would no longer report a scenario's own broken routes.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

from .closure_log import Entry
from .notices import say
from .roads import Roads

# SUMO's vehicle classes that drive on roads. No closure stops a walker, a train or a ship.
ON_ROADS = frozenset(
    [
        *("passenger", "private", "hov", "taxi", "evehicle", "vip", "custom1", "custom2"),
        *("emergency", "authority", "army", "bus", "coach", "tram"),
        *("delivery", "truck", "trailer", "motorcycle", "moped", "bicycle", "scooter"),
    ]
)
# Besides the closed roads, such as the dead ends behind them.
ENCLAVE_ROADS_MAX = 200
NEVER_BARRED = frozenset({"person", "pedestrian", "aircraft"})


def barred_by(properties: Mapping[str, Any]) -> list[str]:
    """The classes that a closure stops. Its `exempt` is a list, or text with any separator."""
    given = [str(it) for name, it in properties.items() if name.strip().lower() == "exempt" and it]
    text = ",".join(given).lower()
    exempt = set(re.findall(r"\w+", text))
    if unknown := exempt - ON_ROADS - NEVER_BARRED - {"vehicle", "vehicles", "and"}:
        say(
            f"warning: {properties['baton_name']} exempts {', '.join(sorted(unknown))}, which SUMO "
            f"does not know. Its vehicle classes are {', '.join(sorted(ON_ROADS))}"
        )
    # By itself it is Baton's kind, but "emergency vehicle" does not open a road to all.
    items = {" ".join(re.findall(r"\w+", it)) for it in re.split(r"[,;]", text)}
    return [] if items & {"vehicle", "vehicles"} else sorted(ON_ROADS - exempt)


class Gates:
    def __init__(self, roads: Roads) -> None:
        self._roads = roads
        self.turns: dict[tuple[str, str], set[str]] = {}
        """The classes that may not go from one road to another."""
        self._closed_roads = 0
        self._enclaves: dict[tuple[str, str], frozenset[str] | None] = {}

    def set_for(self, closures: Iterable[Entry]) -> bool:
        """Returns whether any has changed. A vehicle must be exempt from each that it enters."""
        turns: dict[tuple[str, str], set[str]] = defaultdict(set)
        self._closed_roads = 0
        for closure in closures:
            inside = set(closure.roads or ())
            self._closed_roads += len(inside)
            for road in closure.roads or ():
                for turn in self._roads.turns_into.get(road, ()):
                    if turn.source not in inside:
                        turns[turn.source, road].update(closure.barred)
        has_changed = turns != self.turns
        self.turns = dict(turns)
        self._enclaves.clear()
        return has_changed

    def cut_off(self, start: str, end: str, kind: str) -> bool:
        """Whether a short search back from the end shows that there is no way. SUMO's router would
        search the whole network to find that out, for each vehicle that is bound for a closure."""
        if (end, kind) not in self._enclaves:
            self._enclaves[end, kind] = self._leading_to(end, kind)
        enclave = self._enclaves[end, kind]
        return enclave is not None and start not in enclave

    def _leading_to(self, end: str, kind: str) -> frozenset[str] | None:
        found, to_search = {end}, [end]
        while to_search:
            road = to_search.pop()
            for source, *_ in self._roads.turns_into.get(road, ()):
                if source not in found and kind not in self.turns.get((source, road), ()):
                    found.add(source)
                    to_search.append(source)
            if len(found) > self._closed_roads + ENCLAVE_ROADS_MAX:
                return None
        return frozenset(found)
