"""Rounds that ask for just what one promise says, once the round's disturbance has ended."""

import resource
import shutil
import signal
import subprocess
import threading
import time

from . import clients, operations
from .hardships import await_health
from .stage import says_whole
from .strains import spell
from .world import OUTAGE_S

FIRST_SEED = 50_000  # lower seeds keep the plans that they drew before these rounds existed


def _restart(stage, processes, seconds=0):
    stage.record.add("fault", what="kill", name=[it.name for it in processes])
    for step in ("freeze", "kill"):  # frozen first, so that all stop within a millisecond
        for process in processes:
            getattr(process, step)()
    time.sleep(seconds)
    for process in processes:
        process.start()


def _await(condition, seconds=20):
    """Unlike `Stage.eventually`, this leaves the clock alone. The checks say what was missing."""
    ends = time.monotonic() + seconds
    while not condition() and time.monotonic() < ends:
        time.sleep(0.3)


def _phase(stage, gateway):
    return clients.call(stage.record, gateway, "time").get("clock", {}).get("phase")


def _ask_while_it_stands(stage, rng, state, last):
    """Records what a gateway and the command line answer in a world that should be in `state`."""
    world, record = stage.world, stage.record
    user = clients.GatewayUser(stage, rng, f"asker#{record.now()}", rng.choice(world.gateways))
    _await(lambda: stage.common_tick() >= last)
    _await(lambda: _phase(stage, user.gateway) == state)
    time.sleep(2)
    sent, place = record.now(), {"x_m": 5, "y_m": 5}
    [command] = user.send(("spawn", None, {"kind": "person", "at": place}))
    record.add(
        "standstill",
        state=state,
        last=last,
        refusal=command.get("code"),
        refused_in_s=record.now() - sent,
        reads=[
            user.read(f"snapshot?{clients.FILTER}").get("tick"),
            stage.operate("snapshot").value.get("tick"),
            stage.operate(f"where {stage.loaded[0]}").value.get("tick"),
        ],
        told=stage.operate("clock").value.get("state"),
        reached=max(stage.ticks.values()),
    )


def ask_in_a_pause(stage, rng):
    """Servers and gateways may be switched off meanwhile, for longer than an outage."""
    await_health(stage)
    world = stage.world
    if not (clock := stage.change_clock("pause")):
        return stage.record.complain(44, "a healthy world could not be paused")
    _await(lambda: stage.common_tick() >= clock["last_tick"])
    off = rng.choice([[], world.servers, world.servers + world.gateways])
    _restart(stage, off, rng.choice([0, OUTAGE_S + 2]) if off else 0)
    _await(lambda: all(it.is_healthy() for it in world.servers))
    _ask_while_it_stands(stage, rng, "paused", clock["last_tick"])


def ask_after_an_outage(stage, rng):
    """The world waits, and when it is resumed it does not play the ticks that it missed."""
    await_health(stage)
    record = stage.record
    _restart(stage, stage.world.servers, OUTAGE_S + 4)
    before = max(stage.ticks.values())
    _await(lambda: stage.operate("clock").value.get("state") == "interrupted", seconds=10)
    time.sleep(2)
    clock = stage.operate("clock").value
    if is_interrupted := clock.get("state") == "interrupted":
        _ask_while_it_stands(stage, rng, "interrupted", clock["tick"])
    resumed = record.now()
    if is_interrupted:
        stage.eventually(45, "resume", lambda: stage.change_clock("resume") or stage.is_well())
    stage.settle()
    record.add(
        "outage",
        is_interrupted=is_interrupted,
        ran_s=record.now() - resumed,
        ticks=stage.tick_due - before,
        speed=stage.speed,
    )


def resume_a_watch(stage, rng):
    """On each gateway, of which one has restarted."""
    await_health(stage)
    first, second = rng.sample(stage.world.gateways, 2)
    watcher = clients.Watcher(stage, rng, f"resumed#{stage.record.now()}", None)
    watcher.watch(first, 1)
    _restart(stage, [first])
    watcher.watch(second, 1, must_go_on=True)
    _await(lambda: _phase(stage, first) == "running")
    watcher.watch(first, 1, must_go_on=True)


def stop_f_once_it_is_safe(stage, rng):
    """The moment that `/healthz` or `baton status` says so, after a restart or a lost disk."""
    await_health(stage)
    first, *mates = rng.sample(
        stage.groups[rng.choice(stage.world.regions)], stage.world.shape.f + 1
    )
    _restart(stage, [first], rng.choice([0, 3]))
    if rng.random() < 0.6:
        operations.give_an_empty_disk(stage, first)
    is_well = rng.choice([first.is_healthy, lambda: says_whole(stage.status())])
    stage.eventually(33, "`ok`", is_well)
    for mate in mates:
        stage.record.add("fault", what="kill", name=mate.name)
        mate.kill()
    with spell(stage, f"f servers stopped as soon as {first.name} was said to be well"):
        pass


def move_too_many_disks(stage, rng):
    """More than f of a group are copied at once, and are said to be whole, as operating.md says."""
    await_health(stage)
    group = stage.groups[rng.choice(stage.world.regions)]
    moved = rng.sample(group, rng.randint(stage.world.shape.f + 1, len(group)))
    stage.record.add("fault", what="moved disks", name=[it.name for it in moved])
    for server in moved:
        server.kill()
    for server in moved:
        original = server.data.rename(server.home / "original")
        shutil.copytree(original, server.data)
        shutil.rmtree(original)
    for server in moved if rng.random() < 0.5 else ():  # it may be said after the first start
        server.start()
    time.sleep(2)
    for server in moved:
        server.kill()
        stage.baton.must(f"trust-disk --moved {server.files}")
        server.start()
    stage.eventually(36, "healthy world after disks were moved", stage.is_well)


def direct_twice_at_once(stage, rng):
    """Two operators ask for different speeds. One that is told of a failure has changed nothing."""
    await_health(stage)
    before, told = stage.speed, []

    def order(speed, after_s):
        time.sleep(after_s)
        stage.record.add("speed_asked", speed=speed)
        told.append([speed, stage.operate(f"clock speed {speed}").code])

    first, second = rng.sample([it for it in (1, 1.5, 2, 3) if it != before], 2)
    rival = threading.Thread(target=order, args=[second, rng.choice([0, 0, 0.05, 0.5, 1.9])])
    rival.start()
    order(first, 0)
    rival.join()
    time.sleep(4)  # a change takes effect in two seconds
    stage.settle()
    stage.record.add("rivals", before=before, told=told, after=stage.speed)


def _files_of_clients(stage):
    """A part that the second recorder appends to, and the player's file."""
    folder, recorder = stage.world.folder, stage.recorders[1]
    parts = (folder / recorder.name).glob("*.part")
    return {
        recorder: max(parts, key=lambda it: it.stat().st_mtime_ns),
        stage.player: folder / f"first/injects/{stage.world.agencies[3]}/journal.jsonl",
    }


def _stop_clients(stage, rng):
    """Stops those two. Gives a size of file that each will soon pass."""
    recorder, player, is_killed = stage.recorders[1], stage.player, rng.random() < 0.5
    recorder.kill(signal.SIGKILL if is_killed else signal.SIGTERM)
    player.kill()
    sizes = {process: file.stat().st_size for process, file in _files_of_clients(stage).items()}
    # One that was killed first adds an index to its parts. One that was stopped begins new ones.
    room = sizes[recorder] + rng.randrange(60) if is_killed else rng.randrange(1500)
    return {recorder: room, player: sizes[player] + rng.randrange(1500)}


def fill_the_clients_disks(stage, rng):
    """A write of the recorder and of the player is cut short. Each must later go on."""
    await_health(stage)
    rooms, children = _stop_clients(stage, rng), {}
    # As in `fill_the_disks`, they ignore SIGXFSZ and log to a pipe.
    options = {"restore_signals": False, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    for process, room in rooms.items():
        children[process] = child = stage.baton.popen(process.line.split(), **options)
        resource.prlimit(child.pid, resource.RLIMIT_FSIZE, (room, room))
    _await(lambda: None not in [it.poll() for it in children.values()], seconds=5)
    codes = {process.name: child.poll() for process, child in children.items()}
    stage.record.add("full_clients", codes=codes)
    for process, child in children.items():
        child.kill()
        with open(process.log, "a") as log:
            log.write(child.communicate()[0])
        process.start()


def cut_the_clients_power(stage, rng):
    """Their files had grown, but the last write had not reached the disk."""
    await_health(stage)
    for process, file in _files_of_clients(stage).items():
        stage.record.add("fault", what="power cut", name=process.name)
        process.kill()
        with open(file, "ab") as end:
            end.write(bytes(rng.choice([1, 100, 4096])))
        process.start()


WEIGHTS = {
    ask_in_a_pause: 6, ask_after_an_outage: 6, resume_a_watch: 4, stop_f_once_it_is_safe: 6,
    move_too_many_disks: 5, direct_twice_at_once: 4,
    fill_the_clients_disks: 4, cut_the_clients_power: 4,
}  # fmt: skip
