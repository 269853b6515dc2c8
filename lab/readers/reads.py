"""Finds and snapshots through a gateway."""

import json
import subprocess
from contextlib import suppress
from pathlib import Path

import baton
import pandas as pd

from .questions import Box, Figures, Questions, check, timed_ms, timed_s
from .stage import Gateway


def whole_frame(gateway: Gateway, tick: int | None = None) -> pd.DataFrame:
    """A snapshot that times out is asked for again, which counts in its time."""
    with gateway.python() as python:
        for _ in range(5):
            with suppress(baton.UnavailableError):
                return python.snapshot(tick=tick)
        return python.snapshot(tick=tick)


def first_bytes(gateway: Gateway) -> None:
    with gateway.opener()("/v1/snapshot") as answer:
        check(b'"entities"' in answer.read(100), "a snapshot does not begin")


def check_against_command_line(frame: pd.DataFrame, program: Path, world: Path) -> None:
    """`baton snapshot` replays a checkpoint for itself, and uses nothing of the gateway's."""
    region, tick = int(frame.region.iloc[len(frame) // 2]), frame.attrs["tick"]
    asked = ["snapshot", "--json", f"--world={world}", str(region), f"--tick={tick}"]
    listed = json.loads(subprocess.check_output([program, *asked]))["entities"]
    ours = frame[frame.region == region]
    places = set(zip(ours.index, ours.x_m, ours.y_m, strict=True))
    check({(it["id"], *it["at_m"]) for it in listed} == places, f"region {region} differs")
    check(frame.index.is_unique, "a snapshot lists an entity twice")


def small_reads(gateway: Gateway, questions: Questions, agency: str) -> Figures:
    get = gateway.caller()

    def find(entity: int) -> None:
        check(get(f"/v1/entities/{entity}?handoffs=0")["entity"]["id"] == entity, "a find")

    return {
        "find_ms": timed_ms(find, questions.ids),
        "box_ms": timed_ms(lambda box: get(f"/v1/snapshot?{box}"), questions.boxes),
        # A box with nobody in it takes only the call itself, and the round trip for "now".
        "now_alone_ms": timed_ms(
            lambda it: get(f"/v1/snapshot?{Box(it.west, it.south, it.west + 1, it.south + 1)}"),
            questions.boxes,
        ),
        "fleet_ms": timed_ms(get, [f"/v1/snapshot?kind=aircraft&agency={agency}"] * 30),
    }


def large_reads(gateway: Gateway, questions: Questions) -> Figures:
    get, before = gateway.caller(), gateway.memory_mb("VmRSS")
    answer = get(f"/v1/snapshot?{questions.boxes[0]}")
    truth = questions.boxes[0].cut(whole_frame(gateway, answer["tick"]))
    check({it["id"] for it in answer["entities"]} == set(truth.index), "a box")
    return {
        "first_bytes_s": timed_s(lambda: first_bytes(gateway))[0],
        "frame_s": [timed_s(lambda: whole_frame(gateway))[0] for _ in range(2)],
        "memory_mb": {"before": before, "after": gateway.memory_mb("VmRSS")},
    }
