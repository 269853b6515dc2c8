"""What a map holds after answers of `/v1/view/changes`. It shares no code with the map."""

import json
from collections.abc import Iterator
from io import BytesIO
from itertools import accumulate
from typing import Any

TICK_HZ = 20
CHANGES, WHOLE, LOOSE = range(3)

# x, y, vx, vy, since, until, hops
Leg = list[int]
Places = dict[int, tuple[int, int]]


def number(source: BytesIO) -> int:
    value, shift, byte = 0, 0, 128
    while byte >= 128:
        (byte,) = source.read(1)
        value, shift = value | (byte & 127) << shift, shift + 7
    return value >> 1 ^ -(value & 1)


def table(source: BytesIO, width: int) -> Iterator[tuple[int, ...]]:
    count = number(source)
    ids, *rest = ([number(source) for _ in range(count)] for _ in range(width))
    return zip(accumulate(ids), *rest, strict=True)


def place(leg: Leg, tick: int) -> tuple[int, int]:
    x, y, vx, vy, since, until, _ = leg
    ticks = max(0, min(tick, until) - since)
    return x + int(vx * ticks / TICK_HZ), y + int(vy * ticks / TICK_HZ)


def head_of(answer: bytes) -> Any:
    return json.loads(answer[: answer.index(b"\n")])


class Screen:
    """It keeps what a map would drop."""

    def __init__(self) -> None:
        self.tiles: dict[int, dict[int, Leg]] = {}
        self.parts: list[tuple[int, dict[int, Leg]]] = []
        self.head: Any = None

    def apply(self, answer: bytes) -> None:
        source, self.parts = BytesIO(answer), []
        self.head = json.loads(source.readline())
        while source.tell() < len(answer):
            region, tick, form, west, south, _, _ = (number(source) for _ in range(7))
            tile = self.tiles[region] if form == CHANGES else {}
            for (gone,) in table(source, 1):
                del tile[gone]
            for entity, _, x, y, vx, vy, since, until in table(source, 8):
                from_x, from_y = place(tile[entity], tick + since)
                tile[entity][:6] = from_x + x, from_y + y, vx, vy, tick + since, tick + until
            for entity, _, x, y, vx, vy, since, until, *_, hops, name in table(source, 14):
                tile[entity] = [west + x, south + y, vx, vy, tick + since, tick + until, hops]
                source.read(name)
            if form != LOOSE:
                self.tiles[region] = tile
            self.parts.append((tick, tile))

    def drawn(self) -> Places:
        """The places after the last answer, in millimetres."""
        legs = ((tick, *entry) for tick, tile in self.parts for entry in tile.items())
        copies = sorted((leg[6], it, place(leg, tick)) for tick, it, leg in legs)
        west, south, east, north = self.head["box_mm"]
        return {it: (x, y) for _, it, (x, y) in copies if west <= x < east and south <= y < north}


def drawn(answers: list[bytes]) -> Places:
    screen = Screen()
    for answer in answers:
        screen.apply(answer)
    return screen.drawn()
