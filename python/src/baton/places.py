"""Where things are. A place says which kind it is, so degrees are never taken for metres."""

from collections.abc import Iterable
from dataclasses import KW_ONLY, dataclass

from .errors import InvalidError
from .labels import as_list
from .v1 import entity_pb2 as wire


@dataclass(frozen=True, slots=True)
class Metres:
    """East and north of the world's south-west corner."""

    x: float
    y: float


@dataclass(frozen=True, slots=True)
class LonLat:
    """Degrees, on WGS 84."""

    lon: float
    lat: float


Place = Metres | LonLat


@dataclass(frozen=True, slots=True)
class Area:
    """A rectangle. It holds its south and west edges, and not the others."""

    south_west: Place
    north_east: Place


@dataclass(frozen=True, slots=True)
class Circle:
    centre: Place
    radius_m: float


@dataclass(frozen=True, slots=True)
class Inside:
    """In any shape that passes each part that is given, on its edge, or `within_m` of it."""

    names: Iterable[str] = ()
    _: KW_ONLY
    classes: Iterable[str] = ()
    agencies: Iterable[str] = ()
    within_m: float | None = None


Where = Area | Circle | Inside


def encode_place(place: Place) -> wire.Place:
    if isinstance(place, LonLat):
        return wire.Place(lon=place.lon, lat=place.lat)
    if isinstance(place, Metres):
        return wire.Place(x_m=place.x, y_m=place.y)
    raise InvalidError(f"{place!r} is not a place: write Metres(x, y) or LonLat(lon, lat)")


def encode_area(area: Area) -> wire.Area:
    if not isinstance(area, Area):
        raise InvalidError(f"{area!r} is not an area: write Area(south_west, north_east)")
    corners = encode_place(area.south_west), encode_place(area.north_east)
    return wire.Area(south_west=corners[0], north_east=corners[1])


def encode_choice(shapes: Inside) -> wire.ShapeChoice:
    names, classes, agencies = map(as_list, (shapes.names, shapes.classes, shapes.agencies))
    return wire.ShapeChoice(names=names, classes=classes, agencies=agencies)


def encode_where(where: Where | None) -> wire.Filter:
    if isinstance(where, Circle):
        return wire.Filter(near=encode_place(where.centre), within_m=where.radius_m)
    if isinstance(where, Inside):
        return wire.Filter(shapes=encode_choice(where), within_m=where.within_m)
    return wire.Filter(area=encode_area(where) if where else None)
