"""A network's roads: which of them lie under a shape, and how they join."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
import shapely
from shapely.geometry import shape
from shapely.ops import substring

from .ground import Ground
from .scenario import libsumo

# A line that is drawn along a road misses its lanes by a few metres.
BESIDE_M = 10
# That line passes as near to the ends of the side streets, which stay open.
END_M = 15


class Turn(NamedTuple):
    """A way from one road's lane into another road."""

    source: str
    source_lane: str


class Roads:
    """A road is what SUMO calls an edge, and so has one direction."""

    def __init__(self, ground: Ground) -> None:
        self._ground = ground
        lanes = [it for it in libsumo.lane.getIDList() if not it.startswith(":")]
        self._roads = [libsumo.lane.getEdgeID(it) for it in lanes]
        ways = [libsumo.lane.getShape(it) for it in lanes]
        points = ground.metres(np.array([point for way in ways for point in way]))
        owners = np.repeat(np.arange(len(ways)), list(map(len, ways)))
        self._lanes = shapely.STRtree(shapely.linestrings(points, indices=owners))
        self.turns_into: dict[str, list[Turn]] = defaultdict(list)
        for lane, road in zip(lanes, self._roads, strict=True):
            for target, *_ in libsumo.lane.getLinks(lane):
                self.turns_into[libsumo.lane.getEdgeID(target)].append(Turn(road, lane))

    def within(self, reach_m: float, of: Iterable[str]) -> list[str]:
        """These roads, and those that end no further than that before one of theirs does."""
        left_m = dict.fromkeys(of, reach_m)
        to_search = list(left_m)
        while to_search:
            road = to_search.pop()
            rest_m = left_m[road] - libsumo.lane.getLength(f"{road}_0")
            for source, _ in self.turns_into.get(road, ()):
                if rest_m > left_m.get(source, 0):
                    left_m[source] = rest_m
                    to_search.append(source)
        return sorted(left_m)

    def under(self, geometry: Mapping[str, Any]) -> list[str]:
        """Those that a GeoJSON polygon or line touches, and those that a line runs along."""
        drawn = shapely.transform(shape(geometry), self._ground.metres_of_degrees)
        # One at a time, so that polygons which overlap add up.
        parts = shapely.get_parts(drawn)
        found = set(self._lanes.query(parts, "intersects")[1].tolist())
        if shapely.get_dimensions(drawn) == 1:
            shapely.prepare(drawn)
            near = set(self._lanes.query(drawn, "dwithin", BESIDE_M).tolist()) - found
            found.update(it for it in near if drawn.dwithin(self._middle_of(it), BESIDE_M))
        return sorted({self._roads[it] for it in found})

    def _middle_of(self, lane: int) -> Any:
        way = self._lanes.geometries[lane]
        end_m = min(END_M, way.length / 2)
        return substring(way, end_m, way.length - end_m)
