"""The quickest way by road, around the fire. Roads flow freely: there is no congestion."""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra
from scipy.spatial import KDTree

from baton import LonLat

from .fire import Fire
from .geo import Floats, Indices, globe, length_m
from .matsim import Network

WAYPOINTS_MAX = 1_024
# A road is closed from before the fire comes this near until after it has passed.
CLOSED_WITHIN_M, CLOSED_BEFORE_S, CLOSED_AFTER_S = 250, 1_800, 3_600
CLOSURES_EVERY_S = 600
# A trip's mean speed is kept between these, whatever a file says of its links.
SPEED_MPS_MIN, SPEED_MPS_MAX = 1, 40


@dataclass(frozen=True)
class Trip:
    waypoints: list[LonLat]
    speed_mps: float


class Roads:
    def __init__(self, network: Network, fire: Fire, box: Floats | None = None) -> None:
        """Takes the links inside `box`, and of those the largest set that all reach each other."""
        self.nodes = nodes = network.nodes
        # Quickest first, so that of links that are side by side the first is the one to take.
        order = np.argsort(network.link_s)
        self._links, self._link_s = network.links[order], network.link_s[order]
        usable = np.ones(len(order), bool)
        if box is not None:
            usable = ((box[0] < nodes) & (nodes < box[1]))[self._links].all(axis=(1, 2))
        _, parts = connected_components(self._backwards(usable), connection="strong")
        connected = parts == np.bincount(parts).argmax()
        self._usable = usable & connected[self._links].all(axis=1)
        self.junctions: Indices = np.flatnonzero(connected)
        self._tree = KDTree(globe(nodes[self.junctions]))
        self._places = [LonLat(lon, lat) for lon, lat in nodes.tolist()]
        start, end = nodes[self._links[:, 0]], nodes[self._links[:, 1]]
        along = (start + share * (end - start) for share in np.linspace(0, 1, 5))
        self._burns_s = np.min([fire.comes_within(CLOSED_WITHIN_M, at) for at in along], axis=0)
        self._towards = lru_cache(maxsize=64)(self._search)

    def nearest(self, places: ArrayLike) -> Indices:
        return self.junctions[np.atleast_1d(self._tree.query(globe(places))[1])]

    def place(self, node: int) -> LonLat:
        return self._places[node]

    def path(self, start: int, end: int, now_s: float | None) -> list[int] | None:
        """`None` if the fire has cut every way. With no time given, no road is closed."""
        left_s, onward = self._towards(end, _period(now_s))
        if np.isinf(left_s[start]):
            return None
        path = [start]
        while path[-1] != end:
            path.append(onward[path[-1]])
        return path

    def trip(self, start: int, end: int, now_s: float | None) -> Trip | None:
        if (path := self.path(start, end, now_s)) is None:
            return None
        takes_s = self._towards(end, _period(now_s))[0][start]
        speed = np.clip(length_m(self.nodes[path]) / max(takes_s, 1), SPEED_MPS_MIN, SPEED_MPS_MAX)
        return Trip([self._places[node] for node in self._thinned(path)], float(speed))

    def _search(self, end: int, period: int | None) -> tuple[Floats, list[int]]:
        """From every node at once: how long it takes to `end`, and which node comes next."""
        usable = self._usable
        if period is not None:
            ahead_s = self._burns_s - period * CLOSURES_EVERY_S
            usable = usable & ((ahead_s > CLOSED_BEFORE_S) | (ahead_s < -CLOSED_AFTER_S))
        left_s, onward = dijkstra(self._backwards(usable), indices=[end], return_predecessors=True)
        return left_s[0], onward[0].tolist()

    def _backwards(self, usable: NDArray[np.bool_]) -> "csr_array[np.float64]":
        # A sparse matrix would add up links that are side by side, and takes zero for no link.
        count, links = len(self.nodes), self._links[usable]
        _, first = np.unique(links[:, 0] * count + links[:, 1], return_index=True)
        seconds = np.maximum(self._link_s[usable][first], 1e-3)
        return csr_array((seconds, (links[first, 1], links[first, 0])), shape=(count, count))

    def _thinned(self, path: list[int]) -> list[int]:
        """Leaves out the slightest bends, a few at a time, until a route can hold the rest."""
        while len(path) > WAYPOINTS_MAX:
            legs = np.diff(globe(self.nodes[path]), axis=0)
            bends = np.linalg.norm(np.cross(legs[:-1], legs[1:]), axis=1)
            slightest = np.argsort(bends[::2])[: min(len(path) - WAYPOINTS_MAX, len(path) // 8)]
            path = np.delete(path, 2 * slightest + 1).tolist()
        return path


def _period(now_s: float | None) -> int | None:
    return None if now_s is None else int(now_s // CLOSURES_EVERY_S)
