"""Reports and commands through Python and gRPC, all over the map."""

import multiprocessing
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import baton
import numpy as np

from ..questions import Figures, check, spread
from ..stage import Gateway
from .meter import Meter
from .world import ENTITIES, World

# For the whole of `ENTITIES`. Each key is reported, and each entity steered, every `ROUND_S`.
REPORTS_PER_S = 83_000
COMMANDS_PER_S = 33_000
ROUND_S = 4
CALLS_PER_S = 20
TICK_HZ = 20
# The calls of the first rounds are not timed: they find the entities, and spawn those of the keys.
FIRST_ROUNDS = 2

Call = Callable[[slice], int]


def paced(call: Call, per_s: int, seconds: int, start: float) -> Figures:
    """Each call is timed from when it was due, whether or not the last has been answered."""
    size, calls = per_s // CALLS_PER_S, []

    def timed(number: int) -> tuple[int, float]:
        first = number % (ROUND_S * CALLS_PER_S) * size
        done = call(slice(first, first + size))
        return done, 1e3 * (time.time() - start - number / CALLS_PER_S)

    with ThreadPoolExecutor(100) as pool:
        for number in range(seconds * CALLS_PER_S):
            time.sleep(max(0, start + number / CALLS_PER_S - time.time()))
            calls.append(pool.submit(timed, number))
    done, times = zip(*(it.result() for it in calls), strict=True)
    return {"per_s": per_s, "not_applied": size * len(calls) - sum(done), "ms": spread(times)}


def reports(gateway: Gateway, world: World, per_s: int, seconds: int, start: float) -> Figures:
    """Each key keeps to one line, whichever process or gateway reports it."""
    dice, count = np.random.default_rng(world.entities), per_s * ROUND_S
    keys = np.array([f"car {number}" for number in range(count)], dtype=object)
    origin = dice.uniform(200, world.side_m - 200, (2, count))
    velocity = dice.uniform(-1, 1, (2, count))
    with gateway.python("command") as python:

        def report(rows: slice) -> int:
            tick = python.tick_due()
            x, y = (origin[:, rows] + velocity[:, rows] * tick / TICK_HZ).clip(1, world.side_m - 1)
            table = {"x_m": x, "y_m": y, "vx_mps": velocity[0, rows], "vy_mps": velocity[1, rows]}
            return len(x) - len(
                python.report(table, key=keys[rows], tick=tick, check=False).failures
            )

        if not start:
            return {"applied": sum(report(slice(None)) for _ in range(FIRST_ROUNDS))}
        return paced(report, per_s, seconds, start)


def commands(gateway: Gateway, world: World, per_s: int, seconds: int, start: float) -> Figures:
    ids = world.ids()[: per_s * ROUND_S]
    with gateway.python("command") as python:

        def steer(rows: slice) -> int:
            heading = time.time() * 100 % 360
            return len(python.send_all(baton.Steer(it, heading) for it in ids[rows]))

        if not start:
            return {"applied": sum(steer(slice(None)) for _ in range(FIRST_ROUNDS))}
        return paced(steer, per_s, seconds, start)


def feed(gateway: Gateway, world: World, seconds: int) -> Figures:
    share = world.entities / ENTITIES
    feeders = {reports: round(REPORTS_PER_S * share), commands: round(COMMANDS_PER_S * share)}
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
        meter = Meter(gateway)
        for it in [pool.submit(it, gateway, world, n, 0, 0) for it, n in feeders.items()]:
            it.result()
        first, start = meter.read(), time.time() + 2
        calls = {
            it: pool.submit(it, gateway, world, n, seconds, start) for it, n in feeders.items()
        }
        time.sleep(max(0, start - time.time()))
        meter = Meter(gateway)
        figures: Figures = {it.__name__: call.result() for it, call in calls.items()}
    return {"first": first, **figures, **meter.read()}


def steer_until(gateway: Gateway, ids: list[int], stop: Event, ready: Event) -> list[float]:
    post, times = gateway.caller("command"), []
    while not stop.wait(0.013):
        for entity in ids:
            began = time.perf_counter()
            answer = post("/v1/command", {"steer": {"id": entity, "heading_deg": began * 99 % 360}})
            check(answer["outcome"] == "applied", f"a command was {answer['outcome']}")
            if ready.is_set():
                times.append(1e3 * (time.perf_counter() - began))
            time.sleep(np.random.uniform(0, 0.05))
        ready.set()
    return times


@contextmanager
def one_by_one(gateway: Gateway, ids: list[int], figures: Figures, name: str) -> Iterator[None]:
    """Times single commands over HTTP for as long as something else is done."""
    spawn = multiprocessing.get_context("spawn")
    with spawn.Manager() as manager, ProcessPoolExecutor(1, spawn) as pool:
        stop, ready = manager.Event(), manager.Event()
        times = pool.submit(steer_until, gateway, ids, stop, ready)
        while not ready.wait(0.1) and not times.done():
            pass
        try:
            yield
        finally:
            stop.set()
        figures[name] = spread(times.result())
