"""Reads of the whole world, each from a gateway that has just started."""

import random
import time
from collections.abc import Callable
from urllib.parse import quote

import baton
import pandas as pd

from ..questions import Figures, check, spread, timed_s
from ..reads import check_against_command_line
from ..stage import Gateway, RefusedError
from .meter import Meter
from .world import ENGINE_IN, World

# A read that has had no answer for this long counts as having none.
PATIENCE_S = 90


def until_answered(gateway: Gateway, ask: Callable[[], object]) -> Figures:
    meter, deadline, problem = Meter(gateway), time.monotonic() + PATIENCE_S, "not whole"
    while time.monotonic() < deadline:
        try:
            if ask():
                return meter.read()
        except (RefusedError, baton.UnavailableError) as refusal:
            problem = str(refusal)[:80]
        time.sleep(0.2)
    return meter.read() | {"failed": problem}


def density(gateway: Gateway, world: World, seconds: int) -> Figures:
    get = gateway.caller()

    def is_whole() -> bool:
        grid = get("/v1/density?columns=240&rows=135")
        # Regions are counted at different ticks, so those who cross count twice or not at all.
        lacking = world.entities - sum(grid["counts"]) - sum(grid["fire"])
        error = max(-lacking, lacking - world.latecomers) / world.entities
        check(grid["loading"] or error < 0.02, f"the density is out by {error:.1%}")
        return not grid["loading"]

    first, meter, times = until_answered(gateway, is_whole), Meter(gateway), []
    for _ in range(seconds):
        times.append(1e3 * timed_s(is_whole)[0])
        time.sleep(1)
    return {"first": first, "after": meter.read(), "again_ms": spread(times)}


def snapshot(gateway: Gateway, world: World, seconds: int) -> Figures:
    frames: list[pd.DataFrame] = []
    with gateway.python() as python:

        def take() -> bool:
            frames.append(python.snapshot())
            return True

        first = until_answered(gateway, take)
    for frame in frames:
        check(len(frame) == world.entities, f"a snapshot has {len(frame)} entities")
        check_against_command_line(frame, world.program, world.folder)
    meter = Meter(gateway)
    time.sleep(min(seconds, 5))
    return {"first": first, "following": meter.read()}


def name(gateway: Gateway, world: World, _: int) -> Figures:
    get, ids = gateway.caller(), world.ids()

    def find() -> bool:
        number = random.randrange(0, len(ids), ENGINE_IN)
        found = get(f"/v1/entity?handoffs=0&name={quote(f'Engine 0-{number}')}")
        check(found["entity"]["id"] == ids[number], f"engine {number} is another")
        return True

    first = until_answered(gateway, find)
    again = [] if "failed" in first else [1e3 * timed_s(find)[0] for _ in range(5)]
    return {"first": first, "again_ms": spread(again)}


def watch(gateway: Gateway, world: World, seconds: int) -> Figures:
    table: dict[int, int] = {}
    now, lags = gateway.caller()("/v1/time"), []
    meter, first, ends = Meter(gateway), None, time.monotonic() + PATIENCE_S
    try:
        for update in gateway.lines("/v1/watch?kind=aircraft"):
            if update["reset"]:
                table.clear()
            table.update({it["id"]: it["region"] for it in update["entities"]})
            for gone in update["gone"]:
                del table[gone]
            lag_ms = 1e3 * time.time() - now["unix_ms"] - 50 * (update["tick"] - now["tick_due"])
            is_whole = not update["more"] and not update["stale"]
            if first:
                lags.append(lag_ms)
            elif is_whole and lag_ms < 250:
                first, meter, ends = meter.read(), Meter(gateway), time.monotonic() + seconds
            if time.monotonic() > ends and not first:
                return meter.read() | {"failed": "it never caught up"}
            if time.monotonic() > ends and is_whole:
                break
    except RefusedError as refusal:
        return {"failed": str(refusal)}
    after = meter.read()
    truth = gateway.caller()(f"/v1/snapshot?kind=aircraft&tick={update['tick']}")["entities"]
    check(table == {it["id"]: it["region"] for it in truth}, "a watch differs from a snapshot")
    check(len(table) == world.aircraft, f"a watch has {len(table)} aircraft")
    return {"first": first, "after": after, "lag_ms": spread(lags)}
