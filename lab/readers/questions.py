"""What is asked of the gateway and of the others, and how their answers are timed."""

import random
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
import pandas as pd

from .stage import RefusedError

T = TypeVar("T")
Figures = dict[str, object]

BOX_M = 200
# Each kind of question is asked for at most this long.
ASKING_S = 2


@dataclass(frozen=True)
class Box:
    west: int
    south: int
    east: int
    north: int

    def __str__(self) -> str:
        return f"bbox_m={self.west},{self.south},{self.east},{self.north}"

    def sides(self) -> list[tuple[int, int]]:
        return [(self.west, self.east), (self.south, self.north)]

    def cut(self, frame: pd.DataFrame) -> pd.DataFrame:
        x, y = frame.x_m.to_numpy(), frame.y_m.to_numpy()
        return frame.loc[(self.west <= x) & (x < self.east) & (self.south <= y) & (y < self.north)]


@dataclass(frozen=True)
class Questions:
    ids: list[int]
    boxes: list[Box]

    @staticmethod
    def about(frame: pd.DataFrame, dice: random.Random) -> "Questions":
        ids = [int(frame.index[dice.randrange(len(frame))]) for _ in range(2_000)]
        east, north = int(frame.x_m.max()) - BOX_M, int(frame.y_m.max()) - BOX_M
        corners = [(dice.randrange(east), dice.randrange(north)) for _ in range(2_000)]
        return Questions(ids, [Box(x, y, x + BOX_M, y + BOX_M) for x, y in corners])


def spread(values: Sequence[float]) -> Figures:
    if not values:
        return {"count": 0}
    p50, p99, most = np.percentile(values, [50, 99, 100]).round(2).tolist()
    return {"p50": p50, "p99": p99, "max": most, "count": len(values)}


def timed_ms(ask: Callable[[T], object], questions: Iterable[T]) -> Figures:
    """It rests between questions, or few would be asked while a gateway waits for a block."""
    times, refused, ends = [], 0, time.perf_counter() + ASKING_S
    for question in questions:
        time.sleep(random.uniform(0, 0.005))
        began = time.perf_counter()
        try:
            ask(question)
        except RefusedError:
            refused += 1
        times.append(1e3 * (time.perf_counter() - began))
        if time.perf_counter() > ends:
            break
    return spread(times) | ({"refused": refused} if refused else {})


def timed_s(work: Callable[[], T]) -> tuple[float, T]:
    began = time.perf_counter()
    result = work()
    return round(time.perf_counter() - began, 3), result


def check(holds: object, what: str) -> None:
    if not holds:
        raise SystemExit(f"WRONG: {what}")
