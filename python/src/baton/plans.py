"""How an entity moves by itself, with no further commands."""

from collections.abc import Sequence
from dataclasses import dataclass

from .errors import InvalidError
from .places import Place, encode_place
from .v1 import command_pb2 as wire


@dataclass(frozen=True)
class Stop:
    """Stand still."""


@dataclass(frozen=True)
class Goto:
    """Straight there, then stop."""

    place: Place


@dataclass(frozen=True)
class Route:
    """Through 1 to 1,024 waypoints, then stop."""

    waypoints: Sequence[Place]


@dataclass(frozen=True)
class Coast:
    """Straight on for good, clockwise from north. The world's edge turns it back."""

    heading_deg: float


@dataclass(frozen=True)
class Wander:
    """Straight lines, with a new heading every `turn_s` seconds on average."""

    turn_s: float


@dataclass(frozen=True)
class Patrol:
    """To and fro."""

    a: Place
    b: Place


@dataclass(frozen=True)
class Orbit:
    """Round and round."""

    centre: Place
    radius_m: float


Plan = Stop | Goto | Route | Coast | Wander | Patrol | Orbit


def encode_plan(plan: Plan) -> wire.Plan:
    match plan:
        case Stop():
            return wire.Plan(stop=wire.Stop())
        case Goto(place):
            return wire.Plan(goto=encode_place(place))
        case Route(waypoints):
            return wire.Plan(route=wire.Route(waypoints=map(encode_place, waypoints)))
        case Coast(heading_deg):
            return wire.Plan(coast=wire.Coast(heading_deg=heading_deg))
        case Wander(turn_s):
            return wire.Plan(wander=wire.Wander(turn_s=turn_s))
        case Patrol(a, b):
            return wire.Plan(patrol=wire.Patrol(a=encode_place(a), b=encode_place(b)))
        case Orbit(centre, radius_m):
            return wire.Plan(orbit=wire.Orbit(centre=encode_place(centre), radius_m=radius_m))
    raise InvalidError(f"{plan!r} is not a plan, such as Goto(place) or Route(waypoints)")
