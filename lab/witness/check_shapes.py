"""Holds the shapes that were read against those drawn (78), and counts against the export (79)."""

from typing import Any

from .check_reports import Complain, Record
from .history import History

# At the equator a degree of latitude is longer than the first, and one of longitude is shorter than
# the second. An entity that is within that doubt of an edge may be counted or not.
DEGREE_M_MIN, DEGREE_M_MAX = 110_500, 111_400


def _wrong_with(read: dict[str, Any], drawings: list[dict[str, Any]]) -> str | None:
    """`drawings` are those that had ended before the read. One client makes all of them in turn."""
    confirmed = max((it["tick"] for it in drawings if not it["code"]), default=None)
    shown = next((it for it in drawings if it["checksums"] == read["checksums"]), None)
    if not shown:
        return "they were not drawn together" if confirmed or read["checksums"] else None
    if shown["code"] not in (None, "unknown", "lost"):
        return f"their drawing had failed as {shown['code']}"
    if read["since"] > read["tick"] or shown["tick"] not in (None, read["since"]):
        return f"they are dated {read['since']}, and were confirmed at {shown['tick']}"
    if read["since"] < (confirmed or 0):
        return f"others had been confirmed at tick {confirmed}"
    return None


def _count(places: list[list[float]], box: list[float], low_m: int, high_m: int) -> int:
    west, south, east, north = box
    return sum(
        west * low_m <= x <= east * high_m and south * low_m <= y <= north * high_m
        for x, y in places
    )


def check(record: Record, history: History, complain: Complain) -> None:
    for read in record["shapes"]:
        tick, drawings = read["tick"], [it for it in record["drawing"] if it["at"] <= read["at"]]
        if wrong := _wrong_with(read, drawings):
            complain(78, f"shapes were read at tick {tick}, but {wrong}", read)
        elif tick <= history.last_known:
            places = [row[4:] for row in history.exported[tick].values()]
            boxes = (it["boxes"] for it in drawings if it["checksums"] == read["checksums"])
            for name, box in next(boxes, {}).items():
                least = _count(places, box, DEGREE_M_MAX, DEGREE_M_MIN)
                most = _count(places, box, DEGREE_M_MIN, DEGREE_M_MAX)
                if not least <= (count := read["counts"].get(name, -1)) <= most:
                    complain(79, f"{name} holds {least} to {most} at {tick}, not {count}", read)
