"""The same entities in Redis and behind Arrow Flight, on the gateway's cores.

Both have an easier job: their entities stand still, and they use no TLS and check no signature.
"""

import json
import sys
from dataclasses import astuple
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import redis
from pyarrow import feather, flight

from .questions import BOX_M, Box, Figures, Questions, check, timed_ms, timed_s
from .stage import free_port, listens, running, wait_until

BATCH = 10_000
# In Redis's own model of the Earth. Its places are ours, laid out from 0 N, 0 E.
METRES_IN_A_DEGREE = 6_372_797.560856 * np.pi / 180


class Redis:
    """A key for each entity, with its packed row, and one geospatial set."""

    def __init__(self, port: int, frame: pd.DataFrame) -> None:
        self.line: Any = redis.Redis("127.0.0.1", port, protocol=2)
        codes = {name: frame[name].cat.codes for name in ("kind", "agency", "state")}
        plain = frame.assign(**codes, vehicle=frame.vehicle.fillna(-1).astype("int64"))
        rows = plain.select_dtypes("number").assign(attributes=frame.attributes)
        packed = rows.to_records(column_dtypes={"attributes": "S64"})
        self.layout = packed.dtype
        for start in range(0, len(packed), BATCH):
            part = packed[start : start + BATCH]
            ids, values = part["id"].tolist(), np.frombuffer(part, f"V{part.itemsize}").tolist()
            self.line.mset(dict(zip(ids, values, strict=True)))
            lon, lat = ((it / METRES_IN_A_DEGREE).tolist() for it in (part["x_m"], part["y_m"]))
            self.line.geoadd(
                "places", [it for row in zip(lon, lat, ids, strict=True) for it in row]
            )

    def rows(self, keys: list[Any]) -> Any:
        return np.frombuffer(b"".join(self.line.mget(keys) if keys else []), self.layout)

    def find(self, entity: int) -> list[int]:
        return list(self.rows([entity])["id"])

    def box(self, box: Box) -> list[int]:
        lon, lat = ((it + BOX_M / 2) / METRES_IN_A_DEGREE for it in (box.west, box.south))
        # Redis rounds places, so it is asked for a little more.
        size = {"width": BOX_M + 2, "height": BOX_M + 2}
        rows = self.rows(self.line.geosearch("places", longitude=lon, latitude=lat, **size))
        x, y = rows["x_m"], rows["y_m"]
        inside = (box.west <= x) & (x < box.east) & (box.south <= y) & (y < box.north)
        return list(rows["id"][inside])

    def frame(self) -> pd.DataFrame:
        starts = range(0, self.line.zcard("places"), BATCH)
        parts = [self.rows(self.line.zrange("places", n, n + BATCH - 1)) for n in starts]
        return pd.DataFrame(np.concatenate(parts))


class Flight:
    def __init__(self, port: int) -> None:
        self.line = flight.connect(f"grpc://127.0.0.1:{port}")

    def get(self, **question: object) -> Any:
        return self.line.do_get(flight.Ticket(json.dumps(question))).read_all()

    def find(self, entity: int) -> list[int]:
        return list(self.get(id=entity)["id"].to_numpy())

    def box(self, box: Box) -> list[int]:
        return list(self.get(box=astuple(box))["id"].to_numpy())

    def frame(self) -> pd.DataFrame:
        return pd.DataFrame(self.get().to_pandas())


def measure(service: Redis | Flight, frame: pd.DataFrame, questions: Questions) -> Figures:
    for entity, box in zip(questions.ids[:5], questions.boxes, strict=False):
        check(service.find(entity) == [entity], f"{service}'s find")
        check(set(service.box(box)) == set(box.cut(frame).index), f"{service}'s box")
    frame_s, whole = timed_s(service.frame)
    check(len(whole) == len(frame), f"{service}'s frame")
    find_ms, box_ms = timed_ms(service.find, questions.ids), timed_ms(service.box, questions.boxes)
    return {"find_ms": find_ms, "box_ms": box_ms, "frame_s": frame_s}


def in_redis(frame: pd.DataFrame, questions: Questions, cores: list[int], folder: Path) -> Figures:
    port = free_port()
    serve = ["redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", folder]
    with running(cores, folder / "redis.log", *serve) as process:
        wait_until(lambda: listens(port), process)
        return measure(Redis(port, frame), frame, questions)


def in_flight(frame: pd.DataFrame, questions: Questions, cores: list[int], folder: Path) -> Figures:
    port, table = free_port(), folder / "entities.arrow"
    feather.write_feather(pa.Table.from_pandas(frame.reset_index()), table, "uncompressed")
    serve = [sys.executable, "-m", f"{__package__}.flight_server", port, table]
    with running(cores, folder / "flight.log", *serve) as process:
        wait_until(lambda: listens(port), process)
        return measure(Flight(port), frame, questions)
