"""What a gateway says of its world."""

from dataclasses import dataclass

from .places import LonLat, Metres
from .v1 import entity_pb2, world_pb2


@dataclass(frozen=True)
class World:
    id: str
    """The hash of the world file."""
    name: str
    agency: str
    """The agency that this gateway acts for."""
    agencies: tuple[str, ...]
    """As of `connect`, or of the last snapshot that had an agency which was admitted since."""
    first_tick: int
    """0, unless the world is a branch."""
    tick_hz: int
    """Ticks in a second of the exercise. `Gateway.clock` has the wall time of a tick."""
    speed_max: float
    regions: tuple[tuple[Metres, Metres], ...]
    """Each region's south-west and north-east corners."""
    corners: tuple[LonLat, LonLat]
    """The whole world's. Between them, longitude is linear in x and latitude in y."""
    recorded_ticks: tuple[int, int] | None = None
    """The first and the last, if the gateway replays a recording."""


def decode_world(world: world_pb2.World) -> World:
    def corners(area: entity_pb2.Area) -> tuple[Metres, Metres]:
        low, high = area.south_west, area.north_east
        return Metres(low.x_m, low.y_m), Metres(high.x_m, high.y_m)

    near, far = world.bounds.south_west, world.bounds.north_east
    recorded = world.recording.first_tick, world.recording.last_tick
    return World(
        id=world.id,
        name=world.name,
        agency=world.agency,
        agencies=tuple(world.agencies),
        first_tick=world.first_tick,
        speed_max=world.speed_max,
        tick_hz=world.tick_hz,
        regions=tuple(corners(region.bounds) for region in world.regions),
        corners=(LonLat(near.lon, near.lat), LonLat(far.lon, far.lat)),
        recorded_ticks=recorded if world.HasField("recording") else None,
    )
