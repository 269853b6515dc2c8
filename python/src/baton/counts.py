"""How many entities there are at one tick, by shape, kind, agency, type or tag."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal, get_args

from .entities import KINDS
from .errors import InvalidError
from .labels import as_list
from .v1 import gateway_pb2 as wire

Grouping = Literal["shape", "kind", "agency", "type", "tag"]


@dataclass(frozen=True, slots=True)
class Counts:
    tick: int
    total: int
    """Each entity once, though it may be in several shapes or have several tags."""
    rows: list[dict[str, str | int]]
    """Each has the fields that were asked for, and `count`. `pandas.DataFrame` takes them.

    One that depends on a stale region also has `stale`.
    """
    stale: dict[int, int | None]
    """The regions that are behind, each with its last known tick. It is exact if there are none."""


def encode_groupings(by: Iterable[str]) -> list[wire.Grouping.ValueType]:
    words, known = as_list(by), get_args(Grouping)
    if unknown := [word for word in words if word not in known]:
        raise InvalidError(f"cannot count by {unknown[0]!r}: there are {', '.join(known)}")
    return [wire.Grouping.Value(f"GROUPING_{word.upper()}") for word in words]


def decode_counts(counts: wire.Counts) -> Counts:
    stale = {it.region: it.tick if it.HasField("tick") else None for it in counts.stale}
    return Counts(counts.tick, counts.total, [_decode_row(row) for row in counts.counts], stale)


def _decode_row(row: wire.CountRow) -> dict[str, str | int]:
    fields = {field.name: value for field, value in row.ListFields()}
    if row.kind:
        fields["kind"] = KINDS[row.kind]
    return {**fields, "count": row.count}
