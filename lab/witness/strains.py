"""Rounds with wrong clocks, overload, and operators who are cut off.

Most end in a *spell*: a stretch with no other fault, in which the world must serve its clients.
"""

import contextlib
import socket
import threading
import time

from . import disturbances, network
from .clients import FILTER, GatewayUser, authorization, connection_to
from .hardships import await_health

FIRST_SEED = 30_000  # lower seeds keep the plans that they drew before these rounds existed
ERRORS_S = [0.7, 3, 40, 3600, 400 * 86_400]
# With more than f wrong clocks a group ticks early or late, so this stays well within an outage.
ERROR_OF_MANY_S = 3
SPELL_S = 8


@contextlib.contextmanager
def spell(stage, what):
    """Waits for the round's disturbance to end, and for the regions to be on time again."""

    def runs():
        # After an outage the regions may finish one block, and then rightly wait to be resumed.
        return (
            stage.ticks_everywhere()
            and stage.operate("clock --timeout 2").value.get("state") == "running"
        )

    stage.calm.wait()
    stage.eventually(30, f"ticks in every region with {what}", runs)
    since = stage.record.now()
    yield
    time.sleep(max(0, since + SPELL_S - stage.record.now()))
    stage.record.add("spell", what=what, since=since)


@contextlib.contextmanager
def _wrong_clocks(stage, errors_s, early_s=0):
    """Steps these parties' clocks, and steps them back. Ticks may come `early_s` too soon."""
    clocks = stage.baton.clocks
    stage.record.add("fault", what="wrong clocks", errors_s=errors_s)
    for party, error_s in errors_s.items():
        clocks.set(party, error_s)
    yield
    for party in errors_s:
        clocks.set(party, 0)
    time.sleep(early_s + 2)
    stage.record.add("clocks_mended", early_s=early_s)


def _any_error(rng):
    return rng.choice(ERRORS_S) * rng.choice([-1, 1])


def _restart_some(stage, rng, processes):
    """So that a clock is wrong from the start, as well as stepped."""
    for process in (it for it in processes if rng.random() < 0.4):
        stage.record.add("fault", what="kill", name=process.name)
        with process.lock:
            process.kill()
            process.start()


def wrong_clocks_on_f_servers(stage, rng):
    servers = rng.sample(stage.world.servers, stage.world.shape.f)
    with _wrong_clocks(stage, {it.party: _any_error(rng) for it in servers}):
        _restart_some(stage, rng, servers)
        with spell(stage, "wrong clocks on f servers"):
            pass


def wrong_clocks_on_many_servers(stage, rng):
    """No answer may be wrong or old, though some regions tick early or late."""
    await_health(stage)
    servers = stage.world.servers
    servers = rng.sample(servers, rng.randint(stage.world.shape.f + 1, len(servers)))
    errors_s = {it.party: rng.choice([-1, 1]) * ERROR_OF_MANY_S for it in servers}
    with _wrong_clocks(stage, errors_s, early_s=max(0, *errors_s.values())):
        time.sleep(SPELL_S)


def wrong_clocks_on_clients(stage, rng):
    """Both gateways and the command line, from which the operators then change the speed."""
    world = stage.world
    parties = [it.party for it in world.gateways] + [world.command_line_party]
    errors_s = {it: _any_error(rng) for it in parties}
    with _wrong_clocks(stage, errors_s):
        _restart_some(stage, rng, world.gateways)
        stage.calm.wait()
        stage.settle()
        seen_s = stage.status(party=world.command_line_party).value.get("clock_error_s")
        if seen_s is not None and abs(seen_s - errors_s[world.command_line_party]) > 2:
            raise RuntimeError(f"clocks were set wrong by {errors_s}, and `baton` sees {seen_s} s")
        with spell(stage, "wrong clocks on clients"):
            direct(stage, rng, lambda speed: _order_speed(stage, speed), may_fail=False)


def direct(stage, rng, order, may_fail):
    """Records what the operators were told of a new speed, and the speed before and afterwards.

    `order` asks for a speed, and gives the exit status and the error.
    """
    before = stage.speed
    asked = rng.choice([it for it in (1, 1.5, 2) if it != before])
    stage.record.add("speed_asked", speed=asked)
    code, error = order(asked)
    time.sleep(4)  # a change takes effect in two seconds
    stage.settle()
    told = {"code": code, "error": error[-300:], "may_fail": may_fail}
    stage.record.add("direction", before=before, asked=asked, after=stage.speed, **told)


def _order_speed(stage, words):
    ran = stage.operate(f"clock speed {words}", stage.world.command_line_party)
    return ran.code, ran.error


def cut_off_the_operators(stage, rng):
    """They reach only some servers, which may reach no others. Gives one that they do not reach."""
    world, party = stage.world, stage.world.command_line_party
    near = rng.sample(world.servers, rng.randint(0, len(world.servers) - 1))
    far = [it for it in world.servers if it not in near]
    if rng.random() < 0.5:
        disturbances.cut_off(stage, near, [party])
    else:
        network.cut((party, it.port) for it in far)
        names = [it.name for it in far]
        stage.record.add("fault", what="operators cut off", name=names, victims=["command-line"])
    return far[0]


def direct_while_cut_off(stage, rng):
    """What the operators are told of the world and of their change must be true."""

    def order(speed):
        told = _order_speed(stage, f"{speed} --timeout 3")
        time.sleep(rng.choice([0, 0, 3]))
        disturbances.heal(stage)
        return told

    await_health(stage)
    away = {"name": cut_off_the_operators(stage, rng).name, "how": "cut off", "seconds": 0}
    if rng.random() < 0.5:
        stage.status(away, stage.world.command_line_party)
    direct(stage, rng, order, may_fail=True)


def starve(stage, rng):
    """Servers seldom get the processor. They are frozen in between, so no core is kept busy."""
    await_health(stage)
    servers = rng.choice([stage.world.servers, stage.groups[rng.choice(stage.world.regions)]])
    waits_s, ends = rng.choice([0.1, 0.3, 0.9]), time.monotonic() + 20
    stage.record.add("fault", what="starve", name=[it.name for it in servers], waits_s=waits_s)
    while time.monotonic() < ends:
        for server in rng.sample(servers, len(servers)):
            server.revive()
            time.sleep(waits_s / len(servers))
            server.freeze()
    for server in servers:
        server.revive()


def flood_with_commands(stage, rng):
    """Batches of thousands, for entities that keep crossing. Each gets a true answer, in order."""
    gateway = rng.choice(stage.world.gateways)
    user = GatewayUser(stage, rng, f"flood#{stage.record.now()}", gateway)

    def send_batches(count):
        for _ in range(4):
            user.spawn()
        for _ in range(count if user.vehicles else 0):
            user.send(*[("set", rng.choice(user.vehicles), {}) for _ in range(3000)])

    send_batches(1)
    with spell(stage, "a flood of commands"):
        send_batches(3)
    user.send(*[("retire", it, {}) for it in user.vehicles + user.people])


def _hang_up(gateway, path, after_s):
    connection = connection_to(gateway, 5)
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", f"/v1/{path}", headers=authorization(gateway, "view"))
        time.sleep(after_s)


def flood_with_callers(stage, rng):
    """Strangers keep connections idle, and callers hang up on snapshots, searches and watches."""
    gateway = rng.choice(stage.world.gateways)
    unborn = 2**40  # so the search goes through every region
    paths = [f"snapshot?{FILTER}", f"entities/{unborn}", f"entities/{stage.loaded[0]}", "watch"]

    def call_and_hang_up(path):
        ends = time.monotonic() + SPELL_S
        while time.monotonic() < ends:
            _hang_up(gateway, path, rng.uniform(0.01, 0.2))

    with spell(stage, "callers that hang up"), contextlib.ExitStack() as strangers:
        for _ in range(500):
            stranger = strangers.enter_context(socket.socket())
            stranger.connect_ex(("127.0.0.1", gateway.port))
        callers = [threading.Thread(target=call_and_hang_up, args=[it]) for it in paths]
        for caller in callers:
            caller.start()
        for caller in callers:
            caller.join()


WEIGHTS = {
    wrong_clocks_on_f_servers: 6, wrong_clocks_on_many_servers: 4, wrong_clocks_on_clients: 5,
    direct_while_cut_off: 6, starve: 4, flood_with_commands: 4, flood_with_callers: 3,
}  # fmt: skip
NEED_ISOLATION = {direct_while_cut_off}
NEED_CLOCKS = {wrong_clocks_on_f_servers, wrong_clocks_on_many_servers, wrong_clocks_on_clients}
