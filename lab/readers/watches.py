"""Many watches of one gateway, over TLS, each on a connection of its own."""

import asyncio
import json
import multiprocessing
import random
import ssl
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import product
from typing import Any

import numpy as np
import pandas as pd

from .questions import Box, Figures, check, spread
from .stage import Gateway

ENTITIES_EACH = 100
WATCHES_IN_A_PROCESS = 250
REGION_M = 1_000
TICK_HZ = 20


@dataclass
class Watcher:
    box: Box
    kind: str
    agency: str | None
    table: dict[int, dict[str, Any]] = field(default_factory=dict)
    cursor: int = 0
    tick: int = 0

    def passing(self, frame: pd.DataFrame) -> pd.DataFrame:
        inside = self.box.cut(frame)
        return inside[inside.agency == self.agency] if self.agency else inside


@dataclass
class Outcome:
    watcher: Watcher
    lags_ms: list[float] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    # When it was first whole, and less than a quarter of a second behind.
    level_at: float | None = None


@dataclass(frozen=True)
class Span:
    """The ticks that are timed, and when tick 0 was due."""

    first: int
    last: int
    zero_s: float

    def due_s(self, tick: int) -> float:
        return self.zero_s + tick / TICK_HZ


def choose(frame: pd.DataFrame, count: int, dice: random.Random) -> list[Watcher]:
    """Each has a box round one region, whose edge runs through all eight of its neighbours.

    It watches one agency's vehicles there, unless those are far too many, and then the fires.
    """
    columns, rows = (int(frame[it].max() // REGION_M) + 1 for it in ("x_m", "y_m"))
    fires, vehicles = (
        frame[frame.kind == it][["x_m", "y_m", "agency"]] for it in ("fire", "vehicle")
    )
    fleets = {str(agency): fleet for agency, fleet in vehicles.groupby("agency", observed=True)}
    corners = list(product(range(1, columns - 1), range(1, rows - 1)))

    def around(crowd: pd.DataFrame, x: int, y: int) -> tuple[Box, int]:
        half = REGION_M / 2
        away = np.maximum(
            abs(crowd.x_m.to_numpy() - x - half), abs(crowd.y_m.to_numpy() - y - half)
        )
        margin = int(np.clip(np.partition(away, ENTITIES_EACH)[ENTITIES_EACH] - half, 10, 990))
        box = Box(x - margin, y - margin, x + REGION_M + margin, y + REGION_M + margin)
        return box, int((away < half + margin).sum())

    def one() -> Watcher:
        (x, y), agency = (REGION_M * n for n in dice.choice(corners)), dice.choice(list(fleets))
        box, inside = around(fleets[agency], x, y)
        if inside <= 2.5 * ENTITIES_EACH:
            return Watcher(box, "vehicle", agency)
        return Watcher(around(fires, x, y)[0], "fire", None)

    return [one() for _ in range(count)]


async def follow(gateway: Gateway, trust: ssl.SSLContext, span: Span, it: Watcher) -> Outcome:
    outcome, text = Outcome(it), b""
    query = f"{it.box}&kind={it.kind}&resume={it.cursor}" + (
        f"&agency={it.agency}" * bool(it.agency)
    )
    reader, writer = await asyncio.open_connection(
        "127.0.0.1", gateway.port, ssl=trust, server_hostname="localhost"
    )
    head = f"Host: localhost\r\nAuthorization: Bearer {gateway.token()}\r\n"
    writer.write(f"GET /v1/watch?{query} HTTP/1.1\r\n{head}\r\n".encode())
    is_open = b" 200 " in await reader.readuntil(b"\r\n\r\n")
    outcome.counts["served" if is_open else "refused"] += 1
    while is_open and time.time() < span.due_s(span.last) + 5:
        text += (await reader.readexactly(int(await reader.readline(), 16) + 2))[:-2]
        *lines, text = text.split(b"\n")
        for update in map(json.loads, lines):
            note(outcome, update, span)
            is_open = update["tick"] < span.last or update["more"]
    writer.transport.abort()
    return outcome


def note(outcome: Outcome, update: dict[str, Any], span: Span) -> None:
    watcher, lag_s = outcome.watcher, time.time() - span.due_s(update["tick"])
    check(update["reset"] or update["tick"] - watcher.tick in (0, 1), "a watch has left out a tick")
    if update["reset"]:
        watcher.table.clear()
    watcher.table.update((entity["id"], entity) for entity in update["entities"])
    for entity in update["gone"]:
        del watcher.table[entity]
    watcher.tick, watcher.cursor = update["tick"], update["cursor"]
    outcome.counts["resets"] += update["reset"]
    if not outcome.level_at and watcher.cursor and lag_s < 0.25:
        outcome.level_at = time.time()
    if time.time() >= span.due_s(span.first):
        outcome.lags_ms.append(1e3 * lag_s)
        outcome.counts["stale_updates"] += bool(update["stale"])


def follow_all(gateway: Gateway, span: Span, watchers: list[Watcher]) -> list[Outcome]:
    async def together() -> list[Outcome]:
        trust = gateway.trust()
        return await asyncio.gather(*(follow(gateway, trust, span, it) for it in watchers))

    return asyncio.run(together())


def play(
    gateway: Gateway, watchers: list[Watcher], warmup_s: int, timed_s: int
) -> tuple[Figures, list[Watcher]]:
    """Lag is from when a tick was due until its update has been read and parsed."""
    now, began = gateway.caller()("/v1/time"), time.time()
    due_s = gateway.caller()(f"/v1/time?tick={now['tick_due']}")["unix_ms"] / 1e3
    first = now["tick_due"] + warmup_s * TICK_HZ
    span = Span(first, first + timed_s * TICK_HZ, due_s - now["tick_due"] / TICK_HZ)
    processes = -(-len(watchers) // WATCHES_IN_A_PROCESS)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        shares = [watchers[n::processes] for n in range(processes)]
        results = pool.map(partial(follow_all, gateway, span), shares)
        time.sleep(max(0, span.due_s(span.first) - time.time()))
        cpu_s = gateway.cpu_s()
        time.sleep(timed_s)
        cores = round((gateway.cpu_s() - cpu_s) / timed_s, 2)
        outcomes = [outcome for share in results for outcome in share]
    served = [it.watcher for it in outcomes if it.counts["served"]]
    figures: Figures = {
        **sum((it.counts for it in outcomes), Counter[str]()),
        "kinds": Counter(it.kind for it in served),
        "entities_each": spread([len(it.table) for it in served]),
        "level_after_s": spread([it.level_at - began for it in outcomes if it.level_at]),
        "lag_ms": spread([lag for it in outcomes for lag in it.lags_ms]),
        "cores": cores,
        "peak_mb": gateway.memory_mb("VmHWM"),
    }
    return figures, served


def check_tables(watchers: list[Watcher], frame: pd.DataFrame) -> int:
    """Holds each table that is whole at the frame's tick against it. Returns how many are."""
    tick, kinds = frame.attrs["tick"], dict(list(frame.groupby("kind", observed=True)))
    whole = [it for it in watchers if it.tick == tick and it.cursor]
    for watcher in whole:
        truth = watcher.passing(kinds[watcher.kind])
        # One that has left the watch's regions stays until its source has the verdict.
        others = {id for id, it in watcher.table.items() if it["to"] is None} - set(truth.index)
        check(not others and set(truth.index) <= watcher.table.keys(), f"who is in {watcher.box}")
        for entity, x_m, y_m in zip(truth.index, truth.x_m, truth.y_m, strict=True):
            told = watcher.table[entity]
            seconds = (tick - told["tick"]) / TICK_HZ
            east = told["x_m"] + told["vx_mps"] * seconds - x_m
            north = told["y_m"] + told["vy_mps"] * seconds - y_m
            check(abs(east) + abs(north) < 0.01, f"where {entity} is")
    return len(whole)
