"""A fire that was modelled beforehand: when it reaches each cell of a grid."""

from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from .geo import Floats, globe
from .reading import opened


class Fire:
    """The cells that burn, in the order in which they do. The first catches at time zero."""

    def __init__(self, path: Path) -> None:
        with opened(path) as file:
            rows = [line.decode().replace(",", " ").split() for line in file if line.strip()]
            if rows and rows[0][0].strip('"')[:1].isalpha():
                del rows[0]
            if any(len(row) != 3 for row in rows):
                raise ValueError("each row must be a longitude, a latitude and a time in seconds")
            grid = np.array(rows, float).reshape(-1, 3)
            grid = grid[np.isfinite(grid[:, 2]) & (grid[:, 2] >= 0)]
            if not len(grid):
                raise ValueError("no cell burns")
            if not (np.abs(grid[:, :2]) <= [180, 90]).all():
                raise ValueError("its first two columns must be longitude and latitude")
        grid = grid[np.argsort(grid[:, 2], kind="stable")]
        self.cells: Floats = grid[:, :2]
        self.arrival_s: Floats = grid[:, 2] - grid[0, 2]
        self._tree = KDTree(globe(self.cells))

    def burnt_by(self, now_s: float) -> int:
        return int(np.searchsorted(self.arrival_s, now_s, side="right"))

    def comes_within(self, reach_m: float, places: Floats) -> Floats:
        """When it first comes so near to each place; infinity for never."""
        near = np.asarray(self._tree.query_ball_point(globe(places), reach_m))
        return np.array([self.arrival_s[min(cells)] if cells else np.inf for cells in near])

    def distance_m(self, places: Floats) -> Floats:
        return np.asarray(self._tree.query(globe(places))[0])
