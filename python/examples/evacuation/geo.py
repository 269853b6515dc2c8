"""Distances between longitudes and latitudes, near enough for traffic."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]
Indices = NDArray[np.intp]

EARTH_RADIUS_M = 6_371_000


def globe(lon_lat: ArrayLike) -> Floats:
    """Points in space, in metres, so that straight lines and k-d trees give true distances."""
    radians = np.radians(np.asarray(lon_lat, float))
    lon, lat = radians[..., 0], radians[..., 1]
    unit = [np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]
    return np.asarray(EARTH_RADIUS_M * np.stack(unit, axis=-1))


def length_m(lon_lat: ArrayLike) -> float:
    return float(np.linalg.norm(np.diff(globe(lon_lat), axis=0), axis=1).sum())


def box_around(lon_lat: Floats, margin_m: float) -> Floats:
    """The south-west and north-east corners."""
    north = np.degrees(margin_m / EARTH_RADIUS_M)
    margin = [north / np.cos(np.radians(np.abs(lon_lat[:, 1]).max())), north]
    return np.array([lon_lat.min(axis=0) - margin, lon_lat.max(axis=0) + margin])
