"""Rounds in which servers lose their counters, as in a power cut, and so doubt their disks."""

import os
import time
from pathlib import Path
from random import Random

from . import mishaps, operations
from .hardships import await_health
from .processes import Server
from .stage import Stage
from .strains import spell
from .world import OUTAGE_S

FIRST_SEED = 90_000  # lower seeds keep the plans that they drew before these rounds existed
HALT_S = 5  # a replica reports a stall after 3 s


def _switch_off(stage: Stage, servers: list[Server]) -> None:
    """The counter in memory is lost. The one beside the key stays, and gives us the name."""
    stage.record.add("fault", what="power cut", name=[it.name for it in servers])
    memory = Path(f"/dev/shm/baton-{os.geteuid()}")
    for server in servers:  # frozen first, so that all stop within a millisecond
        server.freeze()
    for server in servers:
        with server.lock:
            server.kill()
            [lasting] = stage.world.folder.glob(f"operator/keys/counter-*-{server.name}")
            [volatile] = memory.glob(f"{lasting.name}-*")
            volatile.unlink()


def _switch_on(servers: list[Server]) -> None:
    for server in servers:
        server.start()


def _let_a_halt_show(stage: Stage, cut: list[Server]) -> None:
    stage.eventually(31, "start after a power cut", lambda: all(it.standings() for it in cut))
    time.sleep(HALT_S)


def _vouch_for(stage: Stage, servers: list[Server]) -> None:
    for server in servers:
        stage.record.note(f"vouched for the disk of {server.name}")
        server.kill()
        stage.baton.must(f"trust-disk --moved {server.files}")
        server.start()


def cut_the_power(stage: Stage, rng: Random) -> None:
    """Of some servers or all, during the disturbance. All come back, so nobody has to vouch."""
    servers = stage.world.servers
    cut = rng.sample(servers, rng.choice([rng.randint(1, len(servers)), len(servers)]))
    _switch_off(stage, cut)
    time.sleep(rng.choice([0, 2, OUTAGE_S + 3]))
    _switch_on(cut)


def _halt_in_doubt(stage: Stage, region: int, dead: list[Server], cut: list[Server]) -> None:
    """Records how far the region gets with these dead and those in doubt, and what is said."""
    record = stage.record
    since = record.now()
    stage.settle()  # which notes the tick that is due
    for server in dead:
        record.add("fault", what="kill", name=server.name)
        server.kill()
    _switch_off(stage, cut)
    cut_after_s = record.now() - since
    _switch_on(cut)
    _let_a_halt_show(stage, cut)
    status = stage.baton.run("status --world operator --timeout 2")
    record.add(
        "halt_in_doubt",
        region=region,
        tick_due=stage.tick_due,
        cut_after_s=cut_after_s,
        speed=stage.speed,
        reached=stage.ticks[region],
        health={it.number: it.page("healthz") for it in cut},
        code=status.code,
        advice=[it for it in status.text.splitlines() if it.startswith("DOUBTFUL")],
    )


def cut_the_power_with_f_dead(stage: Stage, rng: Random) -> None:
    """The group halts until one of the dead returns, or the doubtful disks are vouched for."""
    await_health(stage)
    region, f = rng.choice(stage.world.regions), stage.world.shape.f
    group = rng.sample(stage.groups[region], 3 * f + 1)
    dead, cut = group[:f], group[f : f + rng.randint(1, 2 * f + 1)]
    _halt_in_doubt(stage, region, dead, cut)
    if one_returns := rng.random() < 0.5:
        dead[0].start()
    else:
        _vouch_for(stage, cut)
    with spell(stage, f"{'a server back' if one_returns else 'trusted disks'} after a power cut"):
        pass


def old_disk_in_a_power_cut(stage: Stage, rng: Random) -> None:
    """No counter shows that the disk is old. Its mates may lose power too."""

    def times_warned() -> int:
        doubts = server.log.read_text().count("so this server is doubtful")
        return doubts + operations.times_noticed(server)

    await_health(stage)
    server = rng.choice(stage.world.servers)
    mishaps.roll_back_in_place(stage, rng, server)
    cut, warned = rng.choice([[server], stage.world.servers]), times_warned()
    _switch_off(stage, cut)
    _switch_on(cut)
    # Once a mate has exposed it, 3f servers vote. At f = 1 that is too few, if they are doubtful.
    if len(cut) > 1 and stage.world.shape.f == 1:
        _let_a_halt_show(stage, cut)
        if "rejoining" in server.standings():
            named = {it["server"] for it in stage.status().value["halted_by_doubt"]}
            if named:
                stage.record.complain(30, "known issue O30: one old disk has halted its group")
            _vouch_for(stage, [it for it in cut if it.number in named and it is not server])
    await_health(stage)
    stage.record.add("rollback", name=server.name, has_rejoined=times_warned() > warned)


WEIGHTS = {cut_the_power: 8, cut_the_power_with_f_dead: 8, old_disk_in_a_power_cut: 5}
