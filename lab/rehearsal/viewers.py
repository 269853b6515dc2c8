"""Aims the timings of `lab.readers.whole` at a gateway of a run that is under way.

It is a program of its own, because only these roles need the Python package and pandas.
"""

import json
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from urllib.parse import quote

import baton
import pandas as pd

from ..readers import stage
from ..readers.questions import Figures, check, spread, timed_s
from ..readers.reads import check_against_command_line
from ..readers.whole import pages, reads, world, writes
from .plan import Scenario

# The pages stop so long before the run, which leaves time to check what they show.
CHECKING_S = 10
READING_S = 5
SNAPSHOT_SIDE_MAX = 32


@dataclass(frozen=True)
class Exercise(world.World):
    scenario: Scenario

    @staticmethod
    def of(scenario: Scenario, folder: Path, programs: Path) -> "Exercise":
        tables = scenario.tables
        columns, rows = tables["world"]["regions"]
        if columns != rows or tables["world"].get("region_size_m") != world.REGION_M:
            raise SystemExit(f"viewers need a square world, of regions of {world.REGION_M} m")
        entities = sum(it["count"] for it in tables["crowd"])
        entities += sum(round(it["per_s"] * it["for_s"]) for it in tables.get("stampede", []))
        return Exercise(folder, programs / "baton", columns, entities, [], scenario)

    @property
    def latecomers(self) -> int:
        fed = {it["crowd"] for it in self.scenario.tables.get("feed", [])}
        return sum(it["count"] for it in self.scenario.tables["crowd"] if it["name"] in fed)

    @property
    def turnover(self) -> float:
        flows = [
            (it["per_s"], it.get("mix", {})) for it in self.scenario.tables.get("commands", [])
        ]
        per_s = sum(rate * max(mix.get("spawn", 0), mix.get("retire", 0)) for rate, mix in flows)
        return float(per_s * self.scenario.end_s)

    @property
    def aircraft(self) -> int:
        return sum(it["count"] for it in self.scenario.tables["crowd"] if it["kind"] == "aircraft")

    def some_name(self) -> str:
        crowd = random.choice([it for it in self.scenario.tables["crowd"] if it.get("named")])
        return f"{crowd['name']} {random.randrange(crowd['count'])}"


def name(gateway: stage.Gateway, exercise: Exercise, _: int) -> Figures:
    get = gateway.caller()

    def find() -> bool:
        wanted = exercise.some_name()
        found = get(f"/v1/entity?handoffs=0&name={quote(wanted)}")["entity"]
        check(found["name"] == wanted, f"{wanted} is another")
        return True

    first = reads.until_answered(gateway, find)
    again = [] if "failed" in first else [1e3 * timed_s(find)[0] for _ in range(5)]
    return {"first": first, "again_ms": spread(again)}


def snapshot(gateway: stage.Gateway, exercise: Exercise, _: int) -> Figures:
    """Of a corner of the world, since all of it would take a gateway 20 GB."""
    sides = [range(min(exercise.side, SNAPSHOT_SIDE_MAX))] * 2
    regions = [row * exercise.side + column for row, column in product(*sides)]
    frames: list[pd.DataFrame] = []
    with gateway.python() as python:

        def take() -> bool:
            frames.append(python.snapshot(regions=regions))
            return True

        first = reads.until_answered(gateway, take)
    for frame in frames:
        check_against_command_line(frame, exercise.program, exercise.folder)
    return {"first": first, "regions": len(regions), "entities": sum(map(len, frames))}


def feed(gateway: stage.Gateway, exercise: Exercise, seconds: int) -> Figures:
    """It sends no commands, which the judge would take for forgeries."""
    per_s = round(writes.REPORTS_PER_S * exercise.share)
    first_s, _ = timed_s(lambda: writes.reports(gateway, exercise, per_s, 0, 0))
    return {"first_s": first_s} | writes.reports(gateway, exercise, per_s, seconds, time.time() + 1)


Timing = Callable[[stage.Gateway, Exercise, int], Figures]
ROLES: dict[str, list[Timing]] = {
    "pages": [pages.pages],
    "reader": [reads.density, name, reads.watch, snapshot, feed],
}


def time_one(timing: Timing, exercise: Exercise, end: float) -> Figures:
    """With a new gateway. A wrong answer ends the program, and no answer is only a figure."""
    cores = sorted(os.sched_getaffinity(0))
    with stage.gateway(exercise.program.parent, exercise.folder, cores) as gateway:
        left_s = end - time.time() - CHECKING_S
        seconds = left_s - pages.opening_s(exercise) if timing is pages.pages else READING_S
        if min(left_s, seconds) < 1:
            return {"failed": "the run was over"}
        try:
            return timing(gateway, exercise, int(seconds))
        except (OSError, EOFError, baton.BatonError) as error:
            return {"failed": repr(error)[:200]}


def main(role: str, start: str, *paths: str) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    scenario, programs, folder, results = map(Path, paths)
    exercise = Exercise.of(Scenario.read(scenario), folder, programs)
    begins = int(start) + (exercise.scenario.warmup_s if role == "reader" else 0)
    time.sleep(max(0, begins - time.time()))
    figures: Figures = {}
    for timing in ROLES[role]:
        at_s = {"at_s": round(time.time() - int(start))}
        figures[timing.__name__] = at_s | time_one(
            timing, exercise, int(start) + exercise.scenario.end_s
        )
        (results / "report.json").write_text(json.dumps(figures))


if __name__ == "__main__":
    main(*sys.argv[1:])
