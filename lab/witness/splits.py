"""Rounds that outlast what the others heal within: long splits, and a closure across an outage."""

import time
from collections.abc import Callable
from random import Random
from typing import Any

from . import clients, disturbances
from .check_strains import TICK_HZ
from .hardships import await_health
from .processes import Process, Server
from .stage import STUCK_S, Stage
from .world import LEASE_S, OUTAGE_S, SIDE_M

FIRST_SEED = 80_000  # lower seeds keep the plans that they drew before these rounds existed
TIMEOUT_S = 10  # of a command
MARGIN_S = 10  # by which a split outlasts the lease: so much that it is an outage too
CLOSED_TO = ["person"]  # no other round closes a region to this kind, so it is a mark

Json = dict[str, Any]


def _first(attempt: Callable[[], Any]) -> Any:
    """Its first true result in a minute. Unlike `Stage.eventually`, it leaves the clock alone."""
    ends = time.monotonic() + STUCK_S
    while not (result := attempt()) and time.monotonic() < ends:
        time.sleep(0.3)
    return result


def _clock(stage: Stage) -> Json:
    return stage.operate("clock --timeout 2").value


def _quorum_to_cut_off(stage: Stage, rng: Random, council: list[int]) -> list[Server]:
    """A group's quorum. It is usually the one that leaves most of the council on the other side."""
    size = 2 * stage.world.shape.f + 1
    groups = [rng.sample(it, len(it)) for it in stage.groups.values()]
    if rng.random() < 0.25:
        return rng.choice(groups)[:size]
    quorums = [sorted(group, key=lambda it: it.number in council)[:size] for group in groups]
    return min(quorums, key=lambda quorum: sum(it.number in council for it in quorum))


def _regions_with_a_quorum(stage: Stage, servers: list[Server]) -> list[int]:
    seats = {region: set(group) & set(servers) for region, group in stage.groups.items()}
    return [region for region, here in seats.items() if len(here) > 2 * stage.world.shape.f]


def _set_speed_to_outlast_keep_ticks(stage: Stage, seconds: float) -> None:
    speed = max(1, round(1.2 * stage.world.keep_ticks / TICK_HZ / seconds, 1))
    stage.change_clock(f"speed {speed}")
    stage.settle()


def _pause(stage: Stage) -> Json:
    """What the operators are told, who are on the near side of the split."""
    stage.record.add("clock", runs=False)
    ran = stage.operate("clock pause", stage.world.command_line_party)
    if ran.ok:
        stage.schedule_told = max(stage.schedule_told, ran.value["schedule"])
    told = {it: ran.value.get(it) for it in ("last_tick", "unreached")}
    return {"code": ran.code, "error": ran.error[-300:], **told}


def _is_level(stage: Stage) -> bool:
    """Whether the regions are at one tick, or all within a second of a clock that runs."""
    clock = _clock(stage)
    if clock.get("state") != "running":
        return set(stage.ticks.values()) == {clock.get("tick")}
    ticks = stage.ticks.values()
    return all(abs(it - clock["tick"]) < TICK_HZ * clock["speed"] for it in ticks)


def _unserved(stage: Stage, rng: Random, gateway: Process) -> list[Json]:
    """Where a gateway of a healthy world fails to have a command applied, or to watch."""
    user = clients.GatewayUser(stage, rng, f"after-a-split#{stage.record.now()}", gateway)
    failures = []
    for region in stage.world.regions:
        row, column = divmod(region, stage.world.shape.columns)
        centre = {"x_m": (column + 0.5) * SIDE_M, "y_m": (row + 0.5) * SIDE_M}
        [spawn] = user.send(("spawn", None, {"kind": "person", "at": centre}))
        if spawn["outcome"] != "applied":
            failures.append({"region": region, "what": "command", "code": spawn["code"]})
            continue
        watcher = clients.Watcher(stage, rng, f"{user.name}/{region}", [region])
        watcher.watch(gateway, 0.2)
        if not watcher.cursor:
            failures.append({"region": region, "what": "watch", "code": "silent"})
        user.retire(spawn["entity"])
    return failures


def _split(stage: Stage, rng: Random, seconds: float, pauses: bool) -> None:
    """A quorum and one gateway are cut off for so long. The operators may pause the rest."""
    world, record = stage.world, stage.record
    await_health(stage)
    if seconds > 2 * TIMEOUT_S:
        _set_speed_to_outlast_keep_ticks(stage, seconds)
    council = stage.eventually(46, "answer about the clock", lambda: _clock(stage))["council"]
    far, gateway = _quorum_to_cut_off(stage, rng, council), rng.choice(world.gateways)
    near = [it for it in world.servers if it not in far]
    facts = {
        "far": _regions_with_a_quorum(stage, far),
        "near": _regions_with_a_quorum(stage, near),
        "council_is_near": 3 * sum(it.number in council for it in near) > 2 * len(council),
        "speed": stage.speed,
        "since": record.now(),
    }
    disturbances.cut_off(stage, far, [gateway.party])
    pause = _pause(stage) if pauses else None
    time.sleep(max(0, facts["since"] + seconds - record.now()))
    disturbances.heal(stage)
    facts |= {"healed": record.now(), "is_level": _first(lambda: _is_level(stage))}
    for each in world.gateways:  # one look at the whole map, as a user would have
        clients.call(record, each, "entities.geojson")
    snapshot = stage.operate("snapshot")
    facts |= {"unread": snapshot.error[-300:] if not snapshot.ok else None, "clock": _clock(stage)}
    record.add("long_split", pause=pause, reached=max(stage.ticks.values()), **facts)
    stage.settle()
    if failures := _unserved(stage, rng, gateway):
        record.add("unserved", gateway=gateway.name, failures=failures)


def split_for_long(stage: Stage, rng: Random) -> None:
    """For longer than a command's timeout, than ticks are kept, or than the lease too."""
    _split(stage, rng, _length_s(rng), pauses=False)


def pause_across_a_long_split(stage: Stage, rng: Random) -> None:
    _split(stage, rng, _length_s(rng), pauses=True)


def _length_s(rng: Random) -> float:
    return rng.choice([TIMEOUT_S + 5, LEASE_S - MARGIN_S, LEASE_S + MARGIN_S])


def _close(stage: Stage, gateway: Process, region: int, kinds: list[str]) -> bool:
    """Records the answer, and says whether it applied. With no kinds, it opens the region."""
    sent, order = stage.record.now(), {"close": {"region": region, "kinds": kinds}}
    answer = clients.call(stage.record, gateway, "command", order)
    code = answer.get("error", answer).get("code") or None
    stage.record.add(
        "closure", region=region, kinds=kinds, sent=sent, code=code, tick=answer.get("tick")
    )
    return code is None


def close_across_an_outage(stage: Stage, rng: Random) -> None:
    """A steward's gateway closes a region as the world stops, and opens it after the resume.

    Too few of that region's servers stay up to commit the closure, but they keep it.
    """
    world = stage.world
    await_health(stage)
    gateways = {it.agency: it for it in world.gateways}
    region = rng.choice([it for it in world.regions if world.stewards[it] in gateways])
    gateway = gateways[world.stewards[region]]
    keepers = rng.sample(stage.groups[region], 2 * world.shape.f)
    stopped = [it for it in world.servers if it not in keepers]
    stage.record.add("fault", what="kill", name=[it.name for it in stopped])
    for server in stopped:
        server.kill()
    ends = time.monotonic() + OUTAGE_S + 4
    time.sleep(rng.uniform(0.5, 1.8))
    _close(stage, gateway, region, CLOSED_TO)
    time.sleep(max(0, ends - time.monotonic()))
    for server in stopped:
        server.start()
    _first(lambda: _clock(stage).get("state") == "interrupted")
    _first(lambda: stage.change_clock("resume") or _clock(stage).get("state") == "running")
    stage.eventually(30, "answer to a steward", lambda: _close(stage, gateway, region, []))
    time.sleep(3)


WEIGHTS = {split_for_long: 8, pause_across_a_long_split: 12, close_across_an_outage: 8}
NEED_ISOLATION = {split_for_long, pause_across_a_long_split}
