"""A snapshot as a data frame, made from the gateway's columns. Only this module needs pandas."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .entities import KINDS, STATES
from .v1.gateway_pb2 import Columns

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


def frame(parts: Sequence[Columns], agencies: Sequence[str]) -> pd.DataFrame:
    def column(name: str, dtype: str) -> NDArray[Any]:
        return np.concatenate([np.frombuffer(getattr(part, name), dtype) for part in parts])

    def named(name: str, dtype: str, names: Mapping[int, str]) -> object:
        numbers = pd.Categorical(column(name, dtype), categories=list(names))
        return numbers.rename_categories(names)

    vehicle = column("vehicle", "<i8")
    columns = {
        "kind": named("kind", "u1", KINDS),
        "agency": named("agency", "<u2", dict(enumerate(agencies))),
        "state": named("state", "u1", STATES),
        **{name: column(name, dtype) for name, dtype in NUMBERS.items()},
        "vehicle": pd.arrays.IntegerArray(vehicle, mask=vehicle < 0),
        "attributes": np.array([each for part in parts for each in _attributes(part)], object),
    }
    # Ids are below 2^48, and pandas joins signed with unsigned integers badly.
    table = pd.DataFrame(columns, index=pd.Index(column("id", "<i8"), name="id"))
    table.attrs["tick"] = parts[0].tick
    return table


def _attributes(part: Columns) -> list[bytes]:
    joined, ends = part.attributes, np.frombuffer(part.attribute_ends, "<u4").tolist()
    return [joined[start:end] for start, end in pairwise([0, *ends])]
