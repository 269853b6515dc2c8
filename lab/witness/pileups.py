"""Rounds in which faults pile up: a liar, a lost disk or a pause comes in the midst of another.

Only the last leaves a group with more than f faulty servers.
"""

import contextlib
import shutil
import threading
import time

from . import operations
from .hardships import LIES, await_health, founders, lying
from .world import OUTAGE_S

FIRST_SEED = 50_000  # lower seeds keep the plans that they drew before these rounds existed
ANYONES_LIES = ["replay", "forge", "mislead"]  # the others take a leader


def lie_through_a_disturbance(stage, rng):
    """Up to f servers lie. A split that begins later spares them, so both sides may hear them."""
    candidates = founders(stage)
    with contextlib.ExitStack() as liars:
        for liar in rng.sample(candidates, min(stage.world.shape.f, len(candidates))):
            liars.enter_context(lying(stage, liar, rng.choice(LIES)))
        stage.calm.wait()
        time.sleep(4)


def lie_through_an_amendment(stage, rng):
    """The server that is replaced is the liar, or another."""
    liar, leaver = rng.choice(founders(stage)), operations.any_but_the_first(stage, rng)
    leaver = liar if liar.number and rng.random() < 0.4 else leaver
    stage.calm.wait()
    with lying(stage, liar, rng.choice(LIES)):
        operations.begin_to_replace(stage, leaver)
        time.sleep(6)
    operations.await_whole(stage)
    leaver.retire()


def lose_a_disk_in_an_amendment(stage, rng):
    """The newcomer's, the leaver's or any other, while the seats change hands."""
    leaver = operations.any_but_the_first(stage, rng)
    newcomer = operations.begin_to_replace(stage, leaver)
    time.sleep(rng.choice([0, 0.3, 0.6, 1, 2]))
    loser = rng.choice([newcomer, leaver, rng.choice(stage.world.servers)])
    operations.give_an_empty_disk(stage, loser)
    operations.await_whole(stage)
    leaver.retire()


def pause_in_an_amendment(stage, rng):
    """The world is paused while the seats change hands, and every server restarts."""
    leaver = operations.any_but_the_first(stage, rng)
    newcomer = operations.begin_to_replace(stage, leaver)
    newcomer.freeze()
    revives_s = rng.choice([0, 1, 1.5, 2])  # a pause takes effect in two seconds
    threading.Timer(revives_s, newcomer.revive).start()
    stage.change_clock("pause")
    stage.record.add("fault", what="kill all")
    for step in ("kill", "start"):
        for server in stage.world.servers:
            getattr(server, step)()
    operations.await_whole(stage)  # which resumes the world
    leaver.retire()


def lie_with_a_retired_key(stage, rng):
    """A server that was replaced returns, with its old disk and the first world file, and lies.

    It is no member, so another server may be down meanwhile, and every region must go on.
    """
    await_health(stage)
    if not (candidates := founders(stage)[1:]):
        return
    leaver = rng.choice(candidates)
    old = leaver.home / "before-it-left"
    leaver.kill()
    shutil.copytree(leaver.data, old)
    leaver.start()
    operations.begin_to_replace(stage, leaver)
    operations.await_whole(stage)
    leaver.retire()
    stage.settle()
    shutil.rmtree(leaver.data)
    old.rename(leaver.data)
    world = stage.world.folder / f"retired-{leaver.number}"
    world.mkdir()
    shutil.copy(leaver.home / "world.toml", world)
    (world / "keys").symlink_to(stage.world.folder / "operator/keys")
    down = rng.choice(stage.world.servers[1:])
    stage.record.add("fault", what="kill", name=down.name)
    down.kill()
    with lying(stage, leaver, rng.choice(ANYONES_LIES), is_alone=True, world=world.name):
        time.sleep(8)
    down.start()


def lose_too_many_disks_in_an_outage(stage, rng):
    operations.lose_too_many_disks(stage, rng, outage_s=OUTAGE_S + 2)


WEIGHTS = {
    lie_through_a_disturbance: 14, lie_through_an_amendment: 8, lose_a_disk_in_an_amendment: 10,
    pause_in_an_amendment: 8, lie_with_a_retired_key: 6, lose_too_many_disks_in_an_outage: 5,
}  # fmt: skip
