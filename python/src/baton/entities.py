"""What lives in the world."""

from collections.abc import Iterable
from typing import Literal, NamedTuple, get_args

from .errors import InvalidError, encoding
from .labels import PRIORITIES, LabelFilter, Priority, encode_label_filter
from .places import LonLat, Metres, Where, encode_where
from .v1 import entity_pb2 as wire

Kind = Literal["person", "vehicle", "aircraft", "fire"]
State = Literal["free", "crossing", "held", "refused", "aboard", "set_aside"]

# By their numbers on the wire.
KINDS: dict[int, Kind] = {wire.Kind.Value(f"KIND_{k.upper()}"): k for k in get_args(Kind)}
STATES: dict[int, State] = {wire.State.Value(f"STATE_{s.upper()}"): s for s in get_args(State)}


class Entity(NamedTuple):
    """An entity as it was at `tick`. It keeps its velocity until it is next reported."""

    id: int
    kind: Kind
    agency: str
    """Who commands it. That never changes."""
    region: int
    """Who owns it."""
    tick: int
    x_m: float
    y_m: float
    lon: float
    lat: float
    vx_mps: float
    vy_mps: float
    state: State
    to: int | None
    """The region beyond the border, if it is crossing, held or refused."""
    vehicle: int | None
    """What it is aboard."""
    hops: int
    """Handoffs so far."""
    attributes: bytes
    key: str | None = None
    """What its agency calls it."""
    report_tick: int | None = None
    """This and the next two are from its newest position report."""
    altitude_m: float | None = None
    heading_deg: float | None = None
    name: str | None = None
    """The name that it was given, or else its attributes if they are text."""
    type: str | None = None
    priority: Priority = "normal"
    tags: tuple[str, ...] = ()
    offered_to: str | None = None
    lent_to: str | None = None
    """The agency that has borrowed it, and so commands it."""

    @property
    def metres(self) -> Metres:
        return Metres(self.x_m, self.y_m)

    @property
    def lon_lat(self) -> LonLat:
        return LonLat(self.lon, self.lat)

    @property
    def is_moving(self) -> bool:
        return bool(self.vx_mps or self.vy_mps)


def decode_entity(entity: wire.Entity) -> Entity:
    report_tick, altitude_m, heading_deg = (
        _decode_report(entity) if entity.HasField("report_tick") else (None, None, None)
    )
    return Entity(
        entity.id,
        KINDS[entity.kind],
        entity.agency,
        entity.region,
        entity.tick,
        entity.x_m,
        entity.y_m,
        entity.lon,
        entity.lat,
        entity.vx_mps,
        entity.vy_mps,
        STATES[entity.state],
        entity.to if entity.HasField("to") else None,
        entity.vehicle if entity.HasField("vehicle") else None,
        entity.hops,
        entity.attributes,
        entity.key or None,
        report_tick,
        altitude_m,
        heading_deg,
        entity.name or None,
        entity.type or None,
        PRIORITIES.get(entity.priority, "normal"),
        tuple(tags) if (tags := entity.tags) else (),
        entity.offered_to or None,
        entity.lent_to or None,
    )


def _decode_report(entity: wire.Entity) -> tuple[int, float | None, float | None]:
    return (
        entity.report_tick,
        entity.altitude_m if entity.HasField("altitude_m") else None,
        entity.heading_deg if entity.HasField("heading_deg") else None,
    )


def encode_kind(kind: Kind) -> wire.Kind.ValueType:
    if kind not in KINDS.values():
        raise InvalidError(f"{kind!r} is not a kind: there are {', '.join(KINDS.values())}")
    return wire.Kind.Value(f"KIND_{kind.upper()}")


def encode_filter(
    area: Where | None,
    regions: Iterable[int],
    kinds: Iterable[Kind],
    agencies: Iterable[str],
    label: LabelFilter,
) -> wire.Filter:
    if isinstance(kinds, str) or isinstance(agencies, str):
        raise InvalidError('kinds and agencies are lists, such as kinds=["vehicle"]')
    with encoding("area, regions or agencies"):
        wanted = wire.Filter(regions=regions, kinds=map(encode_kind, kinds), agencies=agencies)
        wanted.MergeFrom(encode_where(area))
    wanted.MergeFrom(encode_label_filter(**label))
    return wanted
