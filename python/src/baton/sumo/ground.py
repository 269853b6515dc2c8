"""Where a SUMO network lies in a world."""

import numpy as np

from ..world import World
from .scenario import Points, Scenario

# Lanes and car parks reach beyond a network's boundary, which goes through its outer junctions.
MARGIN_M = 100
# No degree is longer, so a size that is reckoned by this is never too small.
DEGREE_M = 111_700


class Ground:
    """A network with no projection is put a margin from the world's south-west corner."""

    def __init__(self, scenario: Scenario, world: World) -> None:
        self._scenario, self._is_on_earth = scenario, scenario.is_on_earth
        self._size = np.max([(far.x, far.y) for _, far in world.regions], axis=0)
        self._origin, far = np.array([(corner.lon, corner.lat) for corner in world.corners])
        self._metres_per_degree = self._size / _wrapped(far - self._origin)

    def metres(self, places: Points) -> Points:
        """From the network's metres to the world's."""
        if not self._is_on_earth:
            return np.asarray(places - self._scenario.corners[0] + MARGIN_M)
        return self.metres_of_degrees(self._scenario.lon_lat(places))

    def metres_of_degrees(self, degrees: Points) -> Points:
        return np.asarray(_wrapped(degrees - self._origin) * self._metres_per_degree)

    def holds(self, metres: Points) -> list[bool]:
        rounded = metres.round(3)
        return list(((rounded >= 0) & (rounded < self._size)).all(axis=1).tolist())

    def meets_the_world(self) -> bool:
        rim = self.metres(_rim(self._scenario))
        return bool((rim.max(axis=0) > 0).all() and (rim.min(axis=0) < self._size).all())


def extent(scenario: Scenario) -> str:
    """The options of `baton init` for a world that holds the network."""
    rim = _rim(scenario)
    if not scenario.is_on_earth:
        return "--size={:.0f}x{:.0f}".format(*np.ptp(rim, axis=0))
    degrees = scenario.lon_lat(rim)
    degrees = degrees[0] + _wrapped(degrees - degrees[0])
    west, south = _wrapped(degrees.min(axis=0))
    width, height = np.ptp(degrees, axis=0) * DEGREE_M * [np.cos(np.radians(south)), 1]
    return f"--origin={west:.6f},{south:.6f} --size={width:.0f}x{height:.0f}"


def _rim(scenario: Scenario) -> Points:
    """Points all round the network, since a projection bends its sides."""
    (west, south), (east, north) = scenario.corners + np.array([[-MARGIN_M], [MARGIN_M]])
    corners = np.array([(west, south), (east, south), (east, north), (west, north)])
    return np.linspace(corners, np.roll(corners, 1, axis=0), 16).reshape(-1, 2)


def _wrapped(degrees: Points) -> Points:
    return (degrees + 180) % 360 - 180
