"""Writes a small town as MATSim would: a grid of streets, two ways out, and a fire to the west."""

import gzip
import math
import random
from itertools import pairwise, product
from pathlib import Path

from pyproj import Transformer

CRS, CORNER = "EPSG:32610", (615_000, 4_400_000)
RESIDENTS, BLOCKS, BLOCK_M, CELL_M = 600, 12, 250, 150
FIRE_MPS, IGNITION = 0.5, (-3_000, 2_000)

Point = tuple[int, int]


def write(folder: Path) -> Path:
    folder.mkdir(parents=True)
    (folder / "network.xml.gz").write_bytes(gzip.compress(_network().encode()))
    (folder / "plans.xml").write_text(_population())
    (folder / "fire.csv").write_text(_fire())
    return folder


def _xy(x: float, y: float) -> str:
    return f'x="{CORNER[0] + x:.1f}" y="{CORNER[1] + y:.1f}"'


def _network() -> str:
    lines, side = range(0, BLOCKS * BLOCK_M + 1, BLOCK_M), BLOCKS * BLOCK_M
    streets = [[(x, y) for x in lines] for y in lines] + [[(x, y) for y in lines] for x in lines]
    highways = [
        [(side, side // 2), (5_000, 2_200), (8_000, 1_000), (12_000, 2_000)],
        [(side // 2, 0), (2_500, -2_000), (7_000, -1_500), (12_000, 2_000)],
        [(0, side // 2), (-1_200, 1_900), (-2_400, 1_200)],
    ]
    links: dict[tuple[Point, Point], float] = {}
    for roads, speed in ((streets, 11), (highways, 22)):
        for a, b in (pair for road in roads for pair in pairwise(road)):
            links[a, b] = links[b, a] = speed
    nodes = [f'<node id="{node}" {_xy(*node)}/>' for node in sorted({a for a, _ in links})]
    edges = [
        f'<link id="{n}" from="{a}" to="{b}" length="{math.dist(a, b):.1f}" freespeed="{speed}" '
        'capacity="600" permlanes="1" modes="car"/>'
        for n, ((a, b), speed) in enumerate(links.items())
    ]
    crs = f'<attribute name="coordinateReferenceSystem" class="java.lang.String">{CRS}</attribute>'
    parts = [f"<attributes>{crs}</attributes>", "<nodes>", *nodes, "</nodes>", "<links>", *edges]
    return "\n".join(["<network>", *parts, "</links>", "</network>\n"])


def _population() -> str:
    dice, side = random.Random(0), BLOCKS * BLOCK_M
    people = [
        f'<person id="{n}"><plan selected="yes"><activity type="home" '
        f"{_xy(dice.triangular(0, side), dice.triangular(0, side))}/></plan></person>"
        for n in range(RESIDENTS)
    ]
    return "\n".join(["<population>", *people, "</population>\n"])


def _fire() -> str:
    """It runs east before the wind, three times as fast as it spreads sideways."""
    to_degrees = Transformer.from_crs(CRS, "EPSG:4326", always_xy=True)
    rows = ["lon,lat,arrival_s"]
    for east, north in product(range(0, 4_000, CELL_M), range(-1_500, 1_501, CELL_M)):
        x, y = CORNER[0] + IGNITION[0] + east, CORNER[1] + IGNITION[1] + north
        lon, lat = to_degrees.transform(x, y)
        rows.append(f"{lon:.6f},{lat:.6f},{math.hypot(east, 3 * north) / FIRE_MPS:.0f}")
    return "\n".join(rows) + "\n"
