"""Reads of the whole world, each from a gateway that has just started."""

import json
import random
import subprocess
import time
from collections.abc import Callable
from statistics import mean
from urllib.parse import quote

import baton
import pandas as pd

from ..questions import Figures, check, spread, timed_s
from ..reads import check_against_command_line
from ..stage import Gateway, RefusedError
from .meter import Meter
from .world import AGENCIES, ENGINE_IN, World

# A read that has had no answer for this long counts as having none.
PATIENCE_S = 90
CHECKED_REGIONS_MAX = 1_024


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
    exact: list[bool] = []

    def is_whole() -> bool:
        grid = get("/v1/density?cell_m=256&max_age_s=60")
        lacking = world.entities - sum(grid["counts"]) - sum(grid["fire"])
        error = max(-lacking, lacking - world.latecomers) - world.turnover
        check(len({it["tick"] for it in grid["regions"]}) <= 1, "the density mixes ticks")
        exact.append(not grid["loading"])
        check(grid["loading"] or error <= 0, f"the density is out by {error}")
        return not grid["loading"]

    first, meter, times = until_answered(gateway, is_whole), Meter(gateway), []
    for _ in range(seconds):
        times.append(1e3 * timed_s(is_whole)[0])
        time.sleep(1)
    after = meter.read()
    return {"first": first, "after": after, "again_ms": spread(times), "exact": mean(exact)}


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

    def find(number: int | None = None) -> bool:
        number = random.randrange(0, len(ids), ENGINE_IN) if number is None else number
        found = get(f"/v1/entity?handoffs=0&name={quote(f'Engine 0-{number}')}")
        check(found["entity"]["id"] == ids[number], f"engine {number} is another")
        return True

    def miss() -> None:
        found = get("/v1/snapshot?name=Nobody")["entities"]
        check(not found, "an entity has a name that was never given")

    first = until_answered(gateway, find)
    again = [] if "failed" in first else [1e3 * timed_s(find)[0] for _ in range(5)]

    def where() -> None:
        number = random.randrange(0, len(ids), ENGINE_IN)
        ask = [str(world.program), "where", f"engine 0-{number}", "--handoffs=0", "--json"]
        said = subprocess.run([*ask, f"--world={world.folder}"], check=True, capture_output=True)
        found = json.loads(said.stdout)["entity"]["id"]
        check(found == ids[number], f"`baton where` has another engine {number}")

    wheres = [1e3 * timed_s(where)[0] for _ in range(5)]
    misses = [1e3 * timed_s(miss)[0] for _ in range(10)]
    loaded = [1e3 * timed_s(lambda: find(0))[0] for _ in range(11)][1:]
    times = {"again_ms": again, "where_ms": wheres, "absent_ms": misses, "loaded_ms": loaded}
    return {"first": first} | {key: spread(each) for key, each in times.items()}


def watch(gateway: Gateway, world: World, seconds: int) -> Figures:
    return watch_class(gateway, ("kind=aircraft", world.aircraft), world.side, seconds)


def engines(gateway: Gateway, world: World, seconds: int) -> Figures:
    each = len(range(0, world.entities // AGENCIES, ENGINE_IN))
    return watch_class(gateway, ("agency=agency-0&type=fire%20engine", each), world.side, seconds)


def watch_class(gateway: Gateway, wanted: tuple[str, int], side: int, seconds: int) -> Figures:
    """`wanted` is a filter, and how many entities pass it."""
    query, count = wanted
    table: dict[int, int] = {}
    get, lags, stale = gateway.caller(), [], []
    tick = get("/v1/time")["tick_due"]
    due_ms = get(f"/v1/time?tick={tick}")["unix_ms"]
    meter, first, ends = Meter(gateway), None, time.monotonic() + PATIENCE_S
    try:
        for update in gateway.lines(f"/v1/watch?{query}"):
            if update["reset"]:
                table.clear()
            table.update({it["id"]: it["region"] for it in update["entities"]})
            for gone in update["gone"]:
                del table[gone]
            lag_ms = 1e3 * time.time() - due_ms - 50 * (update["tick"] - tick)
            is_whole = not update["more"] and not update["stale"]
            if first:
                lags.append(lag_ms)
                stale.append(len(update["stale"]) / side**2)
            elif is_whole:
                first, meter, ends = meter.read(), Meter(gateway), time.monotonic() + seconds
            if time.monotonic() > ends and not first:
                return meter.read() | {"failed": "it never caught up"}
            if time.monotonic() > ends and is_whole:
                break
    except RefusedError as refusal:
        return {"failed": str(refusal)}
    after = meter.read()
    check(len(table) == count, f"a watch has {len(table)} entities, and not {count}")
    some = checked_regions(side)
    path = f"/v1/snapshot?{query}&tick={update['tick']}&region={','.join(map(str, some))}"
    truth = {it["id"]: it["region"] for it in gateway.caller()(path)["entities"]}
    shown = {entity: region for entity, region in table.items() if region in some}
    check(shown == truth, "a watch differs from a snapshot")
    seconds_taken, now = timed_s(lambda: gateway.caller()(f"/v1/snapshot?{query}")["entities"])
    check(len(now) == count, f"a snapshot has {len(now)} entities, and not {count}")
    figures = {"first": first, "after": after, "lag_ms": spread(lags)}
    return figures | {"stale_share": mean(stale), "snapshot_ms": round(1e3 * seconds_taken)}


def checked_regions(side: int) -> range:
    """A snapshot of the past loads its regions whole, so a larger world is checked in two rows."""
    if side * side <= CHECKED_REGIONS_MAX:
        return range(side * side)
    first = side * random.randrange(side - 1)
    return range(first, first + 2 * side)
