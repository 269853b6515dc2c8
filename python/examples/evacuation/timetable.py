"""Who leaves when, and who takes which bus. The order to leave is given as the fire starts."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from .geo import Floats, globe
from .town import Rules, Town

# For people of whom the file does not say: most leave within the hour, and a few much later.
LAG_MEDIAN_S, LAG_SIGMA = 1_500, 0.7
# Even those who meant to stay go, this long before the fire comes this near.
ALARM_BEFORE_S, ALARM_WITHIN_M = 2_700, 1_000
SEATS, WALK_M_MAX = 40, 600


@dataclass(frozen=True)
class Busload:
    stop: int
    refuge: int
    riders: list[int]


@dataclass(frozen=True)
class Timetable:
    leave_s: Floats
    """For each resident; infinity for one who stays."""
    busloads: list[Busload]


def draw_up(town: Town, rules: Rules) -> Timetable:
    people, dice = town.people, np.random.default_rng(0)
    count = len(people.names)
    drawn_s = dice.lognormal(np.log(LAG_MEDIAN_S), LAG_SIGMA, count)
    lag_s = np.where(np.isnan(people.lag_s), drawn_s, people.lag_s)
    alarm_s = town.fire.comes_within(ALARM_WITHIN_M, people.homes) - ALARM_BEFORE_S
    leave_s = np.minimum(np.where(people.will_stay, np.inf, lag_s), np.maximum(alarm_s, 0))
    leave_s[leave_s > rules.end_s] = np.inf
    by_bus = (people.has_no_car | (dice.random(count) < rules.bus_share)) & np.isfinite(leave_s)
    return Timetable(leave_s, _busloads(town, np.flatnonzero(by_bus).tolist()))


def _busloads(town: Town, riders: list[int]) -> list[Busload]:
    """A bus stops by the first rider who has none, and takes neighbours who go the same way."""
    homes = KDTree(globe(town.people.homes[riders]))
    loads, left = [], set(riders)
    for first in riders:
        if first in left:
            stop, refuge = int(town.starts[first]), int(town.refuges[first])
            near = homes.query_ball_point(globe(town.roads.nodes[stop]), WALK_M_MAX)
            others = sorted(left.intersection(riders[n] for n in near) - {first})
            load = [first, *(n for n in others if town.refuges[n] == refuge)][:SEATS]
            left.difference_update(load)
            loads.append(Busload(stop, refuge, load))
    return loads
