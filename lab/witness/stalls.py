"""A gateway's links to single groups stall in turn, while its entities keep crossing between them.

The servers are left alone. So commands take effect that the gateway does not hear of, and it must
not send those again, nor call them failed.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import network
from .clients import GatewayUser
from .disturbances import heal
from .processes import Process
from .stage import Stage
from .world import SIDE_M

FIRST_SEED = 100_000
SHUTTLES = 40


def _shuttle(user: GatewayUser, east: int, ends: threading.Event) -> None:
    """Commands a vehicle that patrols over the western border of region `east`."""
    row, column = divmod(east, user.world.shape.columns)
    y_m, reach_m = (row + user.rng.uniform(0.2, 0.8)) * SIDE_M, user.rng.uniform(4, 14)
    a, b = ({"x_m": column * SIDE_M + it, "y_m": y_m} for it in (-reach_m, reach_m))
    spawn = {"kind": "vehicle", "at": a, "speed_mps": 40, "plan": {"patrol": {"a": a, "b": b}}}
    if (vehicle := user.send(("spawn", None, spawn))[0]["entity"]) is not None:
        while not ends.wait(0.05):
            user.send(("set", vehicle, {}))
        user.retire(vehicle)


def _stall(stage: Stage, gateway: Process, servers: set[Process], seconds: float) -> None:
    network.cut((gateway.party, it.port) for it in servers)
    links = " ".join(sorted(f"{gateway.name}/{it.name}" for it in servers))
    stage.record.add("fault", what="cut links", name=links, victims=[gateway.name])
    time.sleep(seconds)


def stall_groups_in_turn(stage: Stage, rng: random.Random) -> None:
    stage.calm.wait()
    stage.settle()
    world, ends = stage.world, threading.Event()
    groups = {region: set(servers) for region, servers in stage.groups.items()}
    easts = [it for it in world.regions if it % world.shape.columns]
    east = min(easts, key=lambda it: len(groups[it] & groups[it - 1]))
    gateway = rng.choice(world.gateways)
    names = [f"{gateway.name}-shuttle-{rng.random()}" for _ in range(SHUTTLES)]
    users = [GatewayUser(stage, random.Random(it), it, gateway) for it in names]
    stage.change_clock("speed 10")
    with ThreadPoolExecutor(SHUTTLES) as pool:
        shuttles = [pool.submit(_shuttle, it, east, ends) for it in users]
        try:
            # The second is long enough for the servers to drop blocks that it has not read.
            for stall_s in (rng.uniform(2, 8), world.keep_ticks / 200 + rng.uniform(6, 10)):
                time.sleep(2)
                first, second = rng.sample([groups[east], groups[east - 1]], 2)
                _stall(stage, gateway, first, stall_s)
                _stall(stage, gateway, first | second, rng.uniform(1, 1.5))
                _stall(stage, gateway, second, 3)
                heal(stage)
        finally:
            ends.set()
    for shuttle in shuttles:
        shuttle.result()
    stage.eventually(44, "change of speed", lambda: stage.change_clock("speed 1"))


WEIGHTS = {stall_groups_in_turn: 6}
NEED_ISOLATION = {stall_groups_in_turn}
