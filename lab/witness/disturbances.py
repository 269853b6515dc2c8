"""Crashes, pauses and cuts. None is a fault in the sense of the promises, so any number is allowed.

Each undoes itself before it returns.
"""

import time

from . import network
from .world import OUTAGE_S


def _names(processes):
    return ", ".join(it.name for it in processes)


def _stop(stage, rng, processes, seconds):
    for process in processes:
        how = rng.choice(["kill", "kill", "freeze"])
        stage.record.add("fault", what=how, name=process.name)
        getattr(process, how)()
    time.sleep(seconds)
    for process in processes:
        process.revive()
    stage.record.note(f"revived {_names(processes)}")


def nothing(stage, rng):
    time.sleep(2)


def stop_f(stage, rng):
    _stop(stage, rng, rng.sample(stage.world.servers, stage.world.shape.f), rng.uniform(1, 12))


def stop_many(stage, rng):
    servers = stage.world.servers
    _stop(stage, rng, rng.sample(servers, rng.randint(2, len(servers))), rng.uniform(1, 12))


def long_halt(stage, rng):
    """A group has no quorum for longer than blocks are kept, if the clock is fast, and another
    server restarts meanwhile.
    """
    group = stage.groups[rng.choice(stage.world.regions)]
    stopped = rng.sample(group, stage.world.shape.f + 1)
    for server in stopped:
        stage.record.add("fault", what="kill", name=server.name)
        server.kill()
    for _ in range(3):
        time.sleep(9)
        _stop(
            stage, rng, [rng.choice([it for it in stage.world.servers if it not in stopped])], 0.5
        )
    for server in stopped:
        server.start()


def flap(stage, rng):
    """Many short stops, so that servers are hit while they start."""
    for _ in range(12):
        _stop(stage, rng, rng.sample(stage.world.servers, rng.randint(1, 2)), rng.uniform(0, 0.4))
        time.sleep(rng.uniform(0, 0.5))


def kill_all(stage, rng):
    stage.record.add("fault", what="kill all")
    servers = stage.world.servers
    for step in ("freeze", "kill"):  # frozen first, so that all stop within a millisecond
        for server in servers:
            getattr(server, step)()
    time.sleep(rng.choice([0, 2, OUTAGE_S + 3]))
    for server in servers:
        server.start()
    stage.record.note("started them all")


def slow_outage(stage, rng):
    """Power fails agency by agency, and returns so. The operators may resume the clock before all
    are back.
    """
    servers = stage.world.servers
    early = rng.sample(servers, len(servers) // 2 + rng.randint(0, 1))
    if rng.random() < 0.5:
        early = servers[: len(early)] if rng.random() < 0.5 else servers[-len(early) :]
    late = [it for it in servers if it not in early]
    for action, some, seconds in [
        ("kill", early, 3),
        ("kill", late, OUTAGE_S + 1),
        ("start", early, 3),
        ("start", late, 0),
    ]:
        if action == "start" and some is late and rng.random() < 0.5:
            stage.change_clock("resume --timeout 3")
        stage.record.add("fault" if action == "kill" else "note", what=action, name=_names(some))
        for server in some:
            getattr(server, action)()
        time.sleep(seconds)


def cut_off(stage, side, clients_too=()):
    """Cuts these servers and clients' parties off from all other servers, and from the other
    clients of the load.
    """
    world = stage.world
    parties = [it.party for it in world.servers + world.gateways] + [world.command_line_party]
    inside = {it.party for it in side} | set(clients_too)
    network.cut(
        (party, it.port)
        for party in parties
        for it in world.servers
        if (party in inside) != (it in side)
    )
    names = {it.party: it.name for it in world.gateways}
    names[world.command_line_party] = "command-line"
    whom = {} if side else {"victims": [names[it] for it in clients_too if it in names]}
    stage.record.add("fault", what="split", name=_names(side), clients=list(clients_too), **whom)


def heal(stage):
    network.cut([])
    stage.record.note("healed the network")


def split(stage, rng):
    """From one server to a half of them, with any of the clients."""
    world = stage.world
    clients = [it.party for it in world.gateways] + [world.command_line_party]
    size = rng.randint(0, len(world.servers) // 2)
    side = rng.sample(world.servers, size) if rng.random() < 0.6 else world.servers[:size]
    cut_off(stage, side, [it for it in clients if rng.random() < 0.4 or not side])
    time.sleep(rng.uniform(2, 14))
    heal(stage)


def cut_links(stage, rng):
    """Single links fail, so that A reaches B and B reaches C, but A does not reach C."""
    world = stage.world
    for _ in range(3):
        pairs = [
            (a, b)
            for a in world.servers + world.gateways
            for b in world.servers
            if a.party > b.party and rng.random() < 0.3
        ]
        network.cut(
            [(a.party, b.port) for a, b in pairs]
            + [(b.party, a.port) for a, b in pairs if a in world.servers]
        )
        stage.record.add(
            "fault", what="cut links", name=" ".join(f"{a.name}/{b.name}" for a, b in pairs)
        )
        time.sleep(rng.uniform(1, 4))
    heal(stage)


def split_and_flap(stage, rng):
    cut_off(stage, rng.sample(stage.world.servers, rng.randint(1, len(stage.world.servers) // 2)))
    flap(stage, rng)
    heal(stage)


def pause_and_restart(stage, rng):
    """The director pauses the world in the middle of the operation, and some servers are switched
    off for the night.
    """
    stage.change_clock("pause --timeout 4")
    _stop(
        stage,
        rng,
        rng.sample(stage.world.servers, rng.randint(0, len(stage.world.servers))),
        rng.uniform(0, 3),
    )
    time.sleep(rng.uniform(0, 2))
    stage.change_clock("resume")


def stop_clients(stage, rng):
    """Gateways, the player of the event list, and one of the two recorders."""
    for _ in range(4):
        some = rng.sample(stage.world.gateways + [stage.player, stage.recorders[1]], 2)
        _stop(stage, rng, some, rng.uniform(0, 1.5))
        time.sleep(rng.uniform(0.2, 1))


WEIGHTS = {
    nothing: 2, stop_f: 3, stop_many: 3, long_halt: 1, flap: 3, kill_all: 3, slow_outage: 2,
    split: 4, cut_links: 2, split_and_flap: 2, pause_and_restart: 2, stop_clients: 3,
}  # fmt: skip
NEED_ISOLATION = {split, cut_links, split_and_flap}
LEAVE_A_QUORUM = {nothing, stop_f}
