"""A town as the exercise needs it: its people, roads and fire, on a map just big enough."""

from dataclasses import dataclass
from pathlib import Path
from typing import Self

import numpy as np

from baton import Drive, Route

from .fire import Fire
from .geo import Floats, Indices, box_around
from .matsim import People, read_network, read_population
from .reading import FileError
from .roads import Roads, Trip

MARGIN_M = 3_000
WORLD_SPEED_MPS_MAX = 10_000


@dataclass(frozen=True)
class Rules:
    """The world keeps real time, so to play faster, all things move faster and happen sooner."""

    speed_up: float
    end_s: float
    """The fire goes no further, and nobody else leaves home. Those on their way finish it."""
    bus_share: float

    def speed(self, real_mps: float) -> float:
        return min(real_mps * self.speed_up, WORLD_SPEED_MPS_MAX)

    def drive(self, entity: int, trip: Trip) -> Drive:
        return Drive(entity, self.speed(trip.speed_mps), Route(trip.waypoints))


@dataclass(frozen=True)
class TownFiles:
    network: Path
    population: Path
    fire: Path

    @classmethod
    def find(
        cls,
        folder: Path,
        network: Path | None = None,
        population: Path | None = None,
        fire: Path | None = None,
    ) -> Self:
        def only(option: str, *patterns: str) -> Path:
            found = {path for pattern in patterns for path in folder.glob(pattern)}
            if len(found) != 1:
                like = " or ".join(patterns)
                raise FileError(folder, f"{len(found)} files are like {like}: give {option}")
            return found.pop()

        return cls(
            network or only("--network", "*network*.xml*"),
            population or only("--population", "*population*.xml*", "*plans*.xml*"),
            fire or only("--fire", "*.csv*"),
        )


@dataclass(frozen=True)
class Town:
    people: People
    fire: Fire
    roads: Roads
    box: Floats
    starts: Indices
    """Where each resident joins the roads,"""
    refuges: Indices
    """and where they leave them."""
    depot: int

    @classmethod
    def read(
        cls, files: TownFiles, crs: str | None = None, refuge: tuple[float, float] | None = None
    ) -> Self:
        network = read_network(files.network, crs)
        people = read_population(files.population, crs, network)
        fire = Fire(files.fire)
        everywhere = Roads(network, fire)
        junctions = network.nodes[everywhere.junctions]
        furthest = junctions[fire.distance_m(junctions).argmax()]
        goals = np.where(np.isnan(people.refuges), furthest, people.refuges)
        goals[:] = refuge or goals
        # A network may reach far beyond any road that is needed.
        starts, ends = everywhere.nearest(people.homes), everywhere.nearest(goals)
        ways = sorted(set(zip(ends.tolist(), starts.tolist(), strict=True)))
        needed = {node for end, start in ways for node in everywhere.path(start, end, None) or []}
        inside = np.vstack([people.homes, fire.cells, network.nodes[list(needed)]])
        box = box_around(inside, MARGIN_M)
        roads = Roads(network, fire, box)
        depot = int(roads.nearest(np.median(people.homes, axis=0))[0])
        return cls(
            people, fire, roads, box, roads.nearest(people.homes), roads.nearest(goals), depot
        )
