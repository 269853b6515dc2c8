"""An entity's name, type, priority and tags, and choosing entities by them."""

from collections.abc import Iterable
from typing import Literal, TypedDict, get_args

from .errors import InvalidError, encoding
from .v1 import entity_pb2 as wire

Priority = Literal["low", "normal", "high", "critical"]

# By their numbers on the wire.
PRIORITIES: dict[int, Priority] = {
    wire.Priority.Value(f"PRIORITY_{word.upper()}"): word for word in get_args(Priority)
}


class LabelFilter(TypedDict, total=False):
    """An entity must pass each that is given. Text matches in any letter case."""

    names: Iterable[str]
    """Its name is one of these."""
    search: str
    """Its name has this in it."""
    types: Iterable[str]
    """Its type is one of these."""
    tags: Iterable[str]
    """It has all of these."""
    min_priority: Priority


def as_list(texts: Iterable[str]) -> list[str]:
    """One string stands for itself, and not for its letters."""
    return [texts] if isinstance(texts, str) else list(texts)


def encode_priority(priority: Priority | None) -> wire.Priority.ValueType:
    if priority is None:
        return wire.PRIORITY_UNSPECIFIED
    if priority not in PRIORITIES.values():
        words = ", ".join(PRIORITIES.values())
        raise InvalidError(f"{priority!r} is not a priority: there are {words}")
    return wire.Priority.Value(f"PRIORITY_{priority.upper()}")


def encode_label_filter(
    *,
    names: Iterable[str] = (),
    search: str = "",
    types: Iterable[str] = (),
    tags: Iterable[str] = (),
    min_priority: Priority | None = None,
) -> wire.Filter:
    with encoding("names, search, types or tags"):
        return wire.Filter(
            names=as_list(names),
            search=search,
            types=as_list(types),
            tags=as_list(tags),
            min_priority=encode_priority(min_priority),
        )
