"""One agency redraws two shapes at once, again and again, and counts who is in them."""

from typing import Any
from zlib import crc32

from .clients import FILTER, Client, call
from .world import DEGREE_M, SIDE_M

FIRST_SEED = 97_200
POINTS_OF_A_SIDE = 100


def _checksum(geometry: dict[str, Any]) -> int:
    """Of a ring's points to a millionth of a degree, wherever it starts and however it turns."""
    points = {(round(x * 1e6), round(y * 1e6)) for x, y in geometry["coordinates"][0]}
    return crc32(repr(sorted(points)).encode())


class Drawer(Client):
    def act(self) -> None:
        self.draw()
        for _ in range(2):
            self.stage.load_ends.wait(self.rng.uniform(0, 0.3))
            self.read()

    def box(self) -> list[float]:
        """West, south, east and north in degrees, around a corner of four regions."""
        reaches = [sign * self.rng.uniform(20, 600) for sign in (-1, -1, 1, 1)]
        return [round((SIDE_M + it) / DEGREE_M, 6) for it in reaches]

    def polygon(self, west: float, south: float, east: float, north: float) -> dict[str, Any]:
        def side() -> list[float]:
            stops = {round(self.rng.uniform(west, east), 6) for _ in range(POINTS_OF_A_SIDE)}
            return sorted(stops | {west, east})

        ring = [[x, south] for x in side()] + [[x, north] for x in reversed(side())]
        return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}

    def draw(self) -> None:
        boxes = {name: self.box() for name in ("zone", "perimeter")}
        polygons = {name: self.polygon(*box) for name, box in boxes.items()}
        features = [
            {"type": "Feature", "geometry": it, "properties": {"name": name}}
            for name, it in polygons.items()
        ]
        body = {"type": "FeatureCollection", "features": features}
        told = call(self.record, self.world.gateways[0], "shapes", body)
        self.record.add(
            "drawing",
            boxes=boxes,
            checksums={name: _checksum(it) for name, it in polygons.items()},
            tick=told.get("tick"),
            **told.get("error", {"code": None}),
        )

    def read(self) -> None:
        """Counts, and then asks either gateway for the shapes of that tick."""
        counter, reader = self.rng.choices(self.world.gateways, k=2)
        counted = call(self.record, counter, f"counts?by=shape&{FILTER}")
        if "error" in counted:
            return
        told = call(self.record, reader, f"shapes.geojson?tick={counted['tick']}")
        if "error" in told or told["stale"]:
            return
        shown = {it["properties"]["baton_name"]: it for it in told["features"]}
        self.record.add(
            "shapes",
            tick=counted["tick"],
            counts={it["shape"]: it["count"] for it in counted["counts"]},
            checksums={name: _checksum(it["geometry"]) for name, it in shown.items()},
            since=max((it["properties"]["baton_tick"] for it in shown.values()), default=None),
        )
