"""Ways to falsify shapes and counts. See `doctorings.py`."""

from typing import Any

from .check_reports import Record


def _reads(record: Record) -> list[dict[str, Any]]:
    return [it for it in record["shapes"] if it["checksums"]]


def show_half_of_a_drawing(record: Record) -> int:
    first, *_, last = _reads(record)
    last["checksums"]["zone"] = first["checksums"]["zone"]
    return 78


def show_shapes_that_were_replaced(record: Record) -> int:
    first, *_, last = _reads(record)
    last.update(checksums=first["checksums"], since=first["since"])
    return 78


def show_shapes_that_were_refused(record: Record) -> int:
    for drawing in record["drawing"]:
        drawing.update(code="unavailable", tick=None)
    return 78


def date_a_shape_wrongly(record: Record) -> int:
    for drawing in (it for it in record["drawing"] if it["tick"]):
        drawing["tick"] -= 1
    return 78


def count_one_too_many(record: Record) -> int:
    for read in _reads(record):
        read["counts"]["zone"] += 1
    return 79


OF_SHAPES = [
    show_half_of_a_drawing,
    show_shapes_that_were_replaced,
    show_shapes_that_were_refused,
    date_a_shape_wrongly,
    count_one_too_many,
]
