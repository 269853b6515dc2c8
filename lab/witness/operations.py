"""What operators do, by the documents' procedures, while a disturbance goes on.

A world is healthy before each, and only `lose_too_many_disks` leaves a group with more than f
faulty servers.
"""

import shutil
import time

from . import network
from .clients import request
from .stage import SLOW_S

REJOIN_S = 8


def none(stage, rng):
    pass


# The clock


def _clock_if_level(stage):
    """A pause that a group has missed moves up to that group's tick, and the others follow."""
    clock = stage.operate("clock").value
    is_level = set(stage.ticks.values()) == {clock.get("tick")}
    return clock if is_level or clock.get("state") != "paused" else None


def pause_and_step(stage, rng):
    clock = stage.change_clock("pause")
    for _ in range(2):
        if not clock:
            return
        time.sleep(rng.uniform(0, 3))
        stage.calm.wait()
        last = clock["last_tick"]
        stage.eventually(
            41,
            f"arrival of every region at the pause's tick {last}",
            lambda last=last: stage.common_tick() >= last,
            in_a_pause=True,
        )
        if stage.schedule_told > clock["schedule"]:
            return  # an outage came before the pause, and the world has been resumed
        now = stage.eventually(41, "level world", lambda: _clock_if_level(stage), in_a_pause=True)
        if now["state"] != "paused" or now["tick"] < last:
            stage.record.complain(
                42, f"the world was paused at tick {last}, and now the clock is {now}"
            )
        elif now["tick"] > last:
            stage.record.add(
                "moved_pause", told=last, tick=now["tick"], speed=now["speed"],
                keeps_a_quorum=stage.keeps_a_quorum,
            )  # fmt: skip
            last = now["tick"]
        ticks = rng.choice([1, 3, 20])
        clock = stage.change_clock(f"step {ticks}")
        if clock and clock["last_tick"] != last + ticks:
            stage.record.complain(
                41, f"a step of {ticks} from tick {last} ends at {clock['last_tick']}"
            )


def change_speed(stage, rng):
    stage.change_clock(f"speed {rng.choice([0.5, 1, 1, 2, 3, 5])}")


def overreach(stage, rng):
    """One agency tries to change the clock and the members alone, and tokens are tried on what they
    do not allow.
    """
    world = stage.world
    if stage.baton.run(f"clock pause --timeout 3 {world.client_of(world.agencies[1])}").ok:
        stage.record.complain(43, "one agency alone paused the clock")
    file, server = f"alone-{stage.record.now()}.toml", world.servers[-1]
    stage.operate(
        f"amend draft {file} --agency {server.agency} address {server.number} 127.0.0.1:9"
    )
    stage.operate(f"amend sign {file} --agency {server.agency}")
    if stage.operate(f"amend submit {file} --no-wait").ok:
        stage.record.complain(50, "one agency alone amended the members")
    stage.calm.wait()
    tries = [
        (None, "snapshot", None),
        ("view", "command", {"retire": {"id": 0}}),
        ("command", "clock", {"change": "pause"}),
    ]
    for role, path, body in tries:
        try:
            if (status := request(world.gateways[0], path, body, role).status) not in (401, 403):
                stage.record.complain(66, f"the token {role} got {status} from {path}")
        except ConnectionError:
            pass


def close_a_region(stage, rng):
    """Vehicles are refused for a while, and the aircraft must still be let in."""
    region = rng.choice(stage.world.regions)

    def send(line):
        return stage.operate(f"send --agency {stage.world.stewards[region]} {line}").ok

    stage.record.note(f"closing region {region}: {send(f'close {region} vehicle')}")
    time.sleep(2)
    stage.eventually(30, "answer to a steward", lambda: send(f"open {region}"))


# Disks


def _swap_disk(stage, server, what, change):
    with server.lock:
        server.kill()
        stage.record.add("fault", what=what, name=server.name)
        change()
        server.start()


def _await_rejoin(stage, promise, server):
    """Every server here has seats, so an `ok` from one that hosts nothing is false."""

    def votes():
        if not server.is_healthy():
            return False
        metrics = server.page("metrics")
        if "server_healthy 1" in metrics and "region_standing{" not in metrics:
            return stage.record.complain(
                39, f"{server.name} says `ok`, and votes in none of its regions"
            )
        return True

    time.sleep(0.5)
    stage.eventually(promise, f"`ok` from {server.name}", votes)


def _only_waits_to_rejoin(server):
    page = server.page("healthz")
    return "rejoining" in page and "catching" not in page


def _has_caught_up(stage, server, stood):
    """Groups that had yet to reach the pause may have let it rejoin on their way. Then each of its
    regions has committed since it `stood` at these ticks.
    """
    regions = [region for region, group in stage.groups.items() if server in group]
    have_moved = all(stage.ticks[region] > stood[region] for region in regions)
    standings = {it.replace("restoring", "voting") for it in server.standings()}
    return _only_waits_to_rejoin(server) or (have_moved and standings == {"voting"})


def give_an_empty_disk(stage, server):
    def empty():
        # A newcomer that is killed at once has yet to make its folder.
        if server.data.exists():
            shutil.rmtree(server.data)

    _swap_disk(stage, server, "empty disk", empty)


def empty_disk(stage, rng):
    servers = rng.sample(stage.world.servers, stage.world.shape.f)
    for server in servers:
        give_an_empty_disk(stage, server)
    for server in servers:
        _await_rejoin(stage, 33, server)


def empty_disk_in_a_pause(stage, rng):
    """clock.md says that it rejoins with no tick played. It then fetches its history."""
    server = rng.choice(stage.world.servers)
    if stage.change_clock("pause"):
        stood = dict(stage.ticks)
        give_an_empty_disk(stage, server)
        stage.calm.wait()
        stage.eventually(
            33,
            f"catching up by {server.name}",
            lambda: _has_caught_up(stage, server, stood),
            in_a_pause=True,
        )
        time.sleep(2 + REJOIN_S)
        standings = server.standings()
        ends = time.monotonic() + SLOW_S - REJOIN_S
        while not (page := server.page("healthz")).startswith("ok") and time.monotonic() < ends:
            time.sleep(0.3)
        stage.record.add("emptied in a pause", name=server.name, standings=standings, health=page)


def every_disk_in_turn(stage, rng):
    """Each as soon as the last says `ok`, which operating.md calls safe."""
    region = rng.choice(stage.world.regions)
    for server in stage.groups[region]:
        give_an_empty_disk(stage, server)
        _await_rejoin(stage, 35, server)
    stage.calm.wait()
    stage.settle()
    stage.read_again(region, stage.world.keep_ticks // 2)


def times_noticed(server):
    return server.log.read_text().count("so it will rejoin")


def old_disk(stage, rng, twice=False):
    """A copy from a second ago, or from an earlier round. The server must notice, and rejoin."""
    server = rng.choice(stage.world.servers)
    copy = server.home / "old-data"
    if not copy.exists():
        with server.lock:
            server.kill()
            shutil.copytree(server.data, copy)
            server.start()
        _await_rejoin(stage, 31, server)
        time.sleep(2)
    noticed = times_noticed(server)
    with server.lock:
        party = server.party
        if twice:  # the first time, before its network is up
            server.party = network.OFFLINE
        _swap_disk(
            stage,
            server,
            "old disk",
            lambda: (shutil.rmtree(server.data), shutil.copytree(copy, server.data)),
        )
        server.party = party
        if twice:
            time.sleep(rng.choice([0.05, 0.3, 1]))
            _swap_disk(stage, server, "restart", lambda: None)
    _await_rejoin(stage, 34, server)
    stage.calm.wait()
    stage.settle()
    if times_noticed(server) == noticed:
        stage.record.complain(34, f"{server.name} votes from an old disk, and has not rejoined")
    if rng.random() < 0.5:
        shutil.rmtree(copy)


def old_disk_restarted_twice(stage, rng):
    old_disk(stage, rng, twice=True)


def damage_a_disk(stage, rng):
    """One file is deleted, cut short or has a byte changed. A server that refuses to start gets an
    empty disk.
    """
    server = rng.choice(stage.world.servers)

    def damage():
        file = rng.choice(sorted(it for it in server.data.iterdir() if it.stat().st_size))
        content, how = (
            bytearray(file.read_bytes()),
            rng.choice(["delete", "cut", "change", "change"]),
        )
        at = rng.randrange(max(1, len(content.rstrip(b"\0"))))
        content[at] ^= 0x10
        file.unlink() if how == "delete" else file.write_bytes(
            content[:at] if how == "cut" else content
        )
        stage.record.note(f"{how} {file.name} of {server.name} at byte {at}")

    with server.lock:
        stage.record.add("may_refuse", name=server.name)
        _swap_disk(stage, server, "damaged disk", damage)
        time.sleep(1)
        if not server.is_running():
            give_an_empty_disk(stage, server)
    _await_rejoin(stage, 37, server)


def lose_too_many_disks(stage, rng, outage_s=0):
    """f+1 disks of a group are lost at once, and one server is trusted, as operating.md says."""
    stage.calm.wait()
    stage.settle()
    groups = stage.groups
    lost = rng.sample(groups[rng.choice(stage.world.regions)], stage.world.shape.f + 1)
    halted = [region for region, group in groups.items() if set(lost) <= set(group)]
    for server in stage.world.servers if outage_s else lost:
        server.kill()
    time.sleep(outage_s)
    for server in lost:
        give_an_empty_disk(stage, server)
    for server in stage.world.servers:
        server.start()
    stage.eventually(
        36, "catching up by the lost servers", lambda: all(map(_only_waits_to_rejoin, lost))
    )
    stage.excused.add(lost[0].number)
    trust = f"trust-disk {' '.join(map(str, halted))} --agreed {lost[0].files}"
    _swap_disk(stage, lost[0], "trusted disk", lambda: stage.baton.must(trust))
    for server in lost:
        _await_rejoin(stage, 36, server)


# The members


def _amend(stage, agency, change, first_try=None):
    """Drafts an amendment, has every agency sign it, and has it enacted.

    `first_try` is given the signed file, to submit it in a way of its own.
    """
    file = f"amendment-{stage.record.now()}.toml"
    stage.eventually(
        48,
        f"draft of `{change}`",
        lambda: stage.operate(f"amend draft {file} --agency {agency} {change}").ok,
    )
    for signer in stage.world.agencies:
        stage.operate(f"amend sign {file} --agency {signer}")
    if first_try:
        first_try(file)
    stage.eventually(
        48, f"enactment of `{change}`", lambda: stage.operate(f"amend submit {file} --no-wait").ok
    )
    stage.record.add("amendment", change=change)


def _hand_over_amendments(stage, server):
    stage.operate("amend status")
    shutil.copytree(
        stage.world.folder / "operator/amendments", server.home / "amendments", dirs_exist_ok=True
    )


def start_newcomer(stage, agency, key, port):
    server = stage.world.add_server(agency, key, port)
    _hand_over_amendments(stage, server)
    stage.world.enlist(server)
    server.start()
    return server


def await_whole(stage):
    stage.eventually(48, "whole groups", lambda: stage.operate("amend status --timeout 3").ok)


def any_but_the_first(stage, rng):
    """Server 0 stays where the first world file says, so that new clients can find the world."""
    return rng.choice(stage.world.servers[1:])


def begin_to_replace(stage, leaver):
    """Has the amendment enacted, and gives the newcomer, which has just been started."""
    port, key = next(stage.world.ports), stage.world.next_key(leaver.agency)
    _amend(stage, leaver.agency, f"replace {leaver.number} --address 127.0.0.1:{port}")
    return start_newcomer(stage, leaver.agency, key, port)


def replace_a_server(stage, rng):
    leaver = any_but_the_first(stage, rng)
    if rng.random() < 0.4:
        stage.record.add("fault", what="dead for good", name=leaver.name)
        leaver.retire()
    begin_to_replace(stage, leaver)
    await_whole(stage)
    leaver.retire()


def replace_mates_in_an_absence(stage, rng):
    """A server and a gateway miss several amendments, which do not wait for whole groups. The
    leavers stay until the end.
    """
    stage.calm.wait()
    stage.settle()
    group = [it for it in stage.groups[rng.choice(stage.world.regions)] if it.number]
    absent, *leavers = rng.sample(group, 3)
    stage.record.add("fault", what="long absence", name=absent.name)
    absent.kill()
    stage.record.add("fault", what="freeze", name=stage.world.gateways[0].name)
    stage.world.gateways[0].freeze()
    for leaver in leavers:
        begin_to_replace(stage, leaver)
    time.sleep(rng.uniform(0, 15))
    absent.start()
    stage.world.gateways[0].revive()
    await_whole(stage)
    for leaver in leavers:
        leaver.retire()


def add_a_server(stage, rng):
    """It takes one seat of a server of its agency that has more."""
    giver, groups = any_but_the_first(stage, rng), stage.groups
    seats = [region for region, group in groups.items() if giver in group]
    if len(seats) > 1:
        port, key = next(stage.world.ports), stage.world.next_key(giver.agency)
        _amend(stage, giver.agency, f"add-server {giver.agency} 127.0.0.1:{port}")
        taker = start_newcomer(stage, giver.agency, key, port)
        _amend(
            stage,
            giver.agency,
            f"move {rng.choice(seats)} --from {giver.number} --to {taker.number}",
        )
        await_whole(stage)


def move_a_seat(stage, rng):
    """To a server that is running already, and may have had that seat before."""
    groups, servers = stage.groups, stage.world.servers
    moves = [
        (region, giver, taker)
        for region, group in groups.items()
        for giver in group
        for taker in servers
        if taker not in group
        and all(it.agency != taker.agency for it in group if it is not giver)
        and sum(giver in it for it in groups.values()) > 1
    ]
    if moves:
        region, giver, taker = rng.choice(moves)
        _amend(stage, giver.agency, f"move {region} --from {giver.number} --to {taker.number}")
        await_whole(stage)


def change_an_address(stage, rng, first_try=None):
    server, port = any_but_the_first(stage, rng), next(stage.world.ports)
    _amend(stage, server.agency, f"address {server.number} 127.0.0.1:{port}", first_try)
    _hand_over_amendments(stage, server)
    with server.lock:
        server.kill()
        server.port = port
        server.start()
    await_whole(stage)


WEIGHTS = {
    none: 4,
    pause_and_step: 4,
    change_speed: 4,
    overreach: 1,
    close_a_region: 1,
    empty_disk: 2,
    empty_disk_in_a_pause: 1,
    every_disk_in_turn: 1,
    old_disk: 2,
    old_disk_restarted_twice: 2,
    damage_a_disk: 2,
    lose_too_many_disks: 1,
    replace_a_server: 3,
    replace_mates_in_an_absence: 2,
    add_a_server: 2,
    move_a_seat: 2,
    change_an_address: 2,
}
LEAVE_A_QUORUM = {none, pause_and_step, change_speed, overreach, close_a_region}
PAUSE_THE_CLOCK = {pause_and_step, empty_disk_in_a_pause}
