"""A snapshot as a data frame, made from the gateway's columns. Only this module needs pandas."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .entities import KINDS, STATES
from .labels import PRIORITIES
from .v1.entity_pb2 import PRIORITY_NORMAL
from .v1.gateway_pb2 import Columns

LOANS = ("offered_to", "lent_to")
NUMBERS = {
    "region": "<u2",
    "x_m": "<f8",
    "y_m": "<f8",
    "lon": "<f8",
    "lat": "<f8",
    "vx_mps": "<f4",
    "vy_mps": "<f4",
    "hops": "<u4",
}


def agencies_needed(parts: Sequence[Columns]) -> int:
    """How long a list of agencies must be to name those of all the rows."""
    dtypes = {"agency": "<u2"} | dict.fromkeys(LOANS, "<i4")
    columns = (np.frombuffer(getattr(part, it), dtypes[it]) for part in parts for it in dtypes)
    return 1 + max(int(column.max(initial=0)) for column in columns)


def frame(parts: Sequence[Columns], agencies: Sequence[str]) -> pd.DataFrame:
    def column(name: str, dtype: str) -> NDArray[Any]:
        return np.concatenate([np.frombuffer(getattr(part, name), dtype) for part in parts])

    def named(name: str, dtype: str, names: Mapping[int, str]) -> object:
        numbers = pd.Categorical(column(name, dtype), categories=list(names))
        return numbers.rename_categories(names)

    def sparse(name: str, dtype: str, missing: float) -> NDArray[Any]:
        """A column that a message leaves out if none of its rows has a value."""
        given = [(np.frombuffer(getattr(part, name), dtype), part.count) for part in parts]
        return np.concatenate([it if len(it) else np.full(n, missing, dtype) for it, n in given])

    def text(joined: str, ends: str) -> NDArray[np.object_]:
        return np.concatenate([_texts(part, joined, ends) for part in parts])

    def borrower(name: str) -> object:
        return pd.Categorical.from_codes(sparse(name, "<i4", -1), pd.Index(agencies))

    vehicle, report_tick = column("vehicle", "<i8"), sparse("report_tick", "<i8", -1)
    priority = pd.Categorical(
        sparse("priority", "u1", PRIORITY_NORMAL), list(PRIORITIES), ordered=True
    )
    columns = {
        "kind": named("kind", "u1", KINDS),
        "agency": named("agency", "<u2", dict(enumerate(agencies))),
        "state": named("state", "u1", STATES),
        **{name: column(name, dtype) for name, dtype in NUMBERS.items()},
        "vehicle": pd.arrays.IntegerArray(vehicle, mask=vehicle < 0),
        "attributes": np.array([each for part in parts for each in _attributes(part)], object),
        "key": text("keys", "key_ends"),
        "report_tick": pd.arrays.IntegerArray(report_tick, mask=report_tick < 0),
        "altitude_m": sparse("altitude_m", "<f4", np.nan),
        "heading_deg": sparse("heading_deg", "<f4", np.nan),
        "name": text("names", "name_ends"),
        "type": text("types", "type_ends"),
        "priority": priority.rename_categories(PRIORITIES),
        "tags": text("tags", "tag_ends"),
        **{name: borrower(name) for name in LOANS},
    }
    # Ids are below 2^48, and pandas joins signed with unsigned integers badly.
    table = pd.DataFrame(columns, index=pd.Index(column("id", "<i8"), name="id"))
    table.attrs["tick"] = parts[0].tick
    return table


def _attributes(part: Columns) -> list[bytes]:
    return _split(part.attributes, part.attribute_ends)


def _texts(part: Columns, joined: str, ends: str) -> NDArray[np.object_]:
    texts = [text.decode() or None for text in _split(getattr(part, joined), getattr(part, ends))]
    return np.array(texts, object) if texts else np.full(part.count, None)


def _split(joined: bytes, ends: bytes) -> list[bytes]:
    return [joined[start:end] for start, end in pairwise([0, *np.frombuffer(ends, "<u4").tolist()])]
