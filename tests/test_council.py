"""A group misses a change of the clock, because its servers are down while the council orders it.

Each story is played twice. In a world of two groups, half of the servers are down, so the council
may lack its quorum and refuse the change. In a world of three, it keeps its quorum and must not.
"""

import contextlib
import json
import subprocess
import threading
import time
from dataclasses import dataclass

import pytest

from conftest import BATON, PATIENCE_S, eventually

AGENCIES = 4
TICK_HZ = 20
KEEP_TICKS = 2400
# A group may finish the block that it had begun.
BLOCK_TICKS = 40
REFUSED = 2
UNKNOWN = 3
# More ticks than `PATIENCE_S` holds at real time, so no test can just wait for a group's lead to
# pass. Such a group runs at ten times real time, and some 400 of these ticks come before the pause.
LEAD_TICKS = (PATIENCE_S + 40) * TICK_HZ


@dataclass
class Answer:
    code: int
    value: dict
    error: str


class Town:
    """A row of regions, each on four servers of its own, of the same four agencies.

    The region `east` is the one that will miss a change, and `west` is next to it.
    """

    def __init__(self, make_world, groups, *options):
        shape = ["--grid", f"{groups}x1", "--agencies", AGENCIES, "--servers", AGENCIES * groups]
        self.world = make_world(*shape, *options, waits=True)
        self.regions = range(groups)
        self.gateway = self.world.gateway()
        self.await_all()
        self.groups = [[it["server"] for it in row["replicas"]] for row in self.status()]
        council = set(self.ask("clock").value["council"])
        # Of three groups, one has at most one of the four seats.
        self.east = min(reversed(self.regions), key=lambda it: len(council & set(self.groups[it])))
        self.west = self.east - 1 if self.east else 1
        self.others = [it for it in self.regions if it != self.east]
        self.keeps_its_council = groups > 2
        self.confirm("start", state="running")

    def ask(self, *arguments, timeout_s=PATIENCE_S):
        command = [BATON, *map(str, arguments), "--json", "--timeout", str(timeout_s)]
        ran = subprocess.run(command, cwd=self.world.folder, capture_output=True, text=True)
        lines = ran.stdout.splitlines()
        return Answer(ran.returncode, json.loads(lines[-1]) if lines else {}, ran.stderr)

    def status(self):
        return self.ask("status", timeout_s=5).value.get("regions", [])

    def ticks(self):
        """The last tick of each region that answers."""
        return {it["region"]: it["tick"] for it in self.status() if "tick" in it}

    def await_all(self):
        def all_vote():
            return [it["voting"] for it in self.status()] == [AGENCIES] * len(self.regions)

        eventually(all_vote, "every server to vote")

    def stop(self, *regions):
        servers = [self.world.servers[it] for region in regions for it in self.groups[region]]
        for server in servers:
            server.pause()  # so that none sees another go
        for server in servers:
            server.kill()

    def start(self, *regions):
        numbers = [it for region in regions for it in self.groups[region]]
        for it in numbers:
            key = f"keys/agency-{it % AGENCIES}.server-{it // AGENCIES}.key"
            self.world.servers[it] = self.world.serve(self.world.folder / key)
        for it in numbers:
            self.world.servers[it].line()

    def clock_is(self, **wanted):
        """The clock, if it is as wanted."""
        clock = self.ask("clock", timeout_s=5).value
        return clock if wanted.items() <= clock.items() else None

    def confirm(self, *change, **wanted):
        """Has the clock changed. On a busy machine a try may be too late, or be left unknown."""

        def changed():
            answer = self.ask("clock", *change, timeout_s=5)
            return answer.value if answer.code == 0 else self.clock_is(**wanted)

        return eventually(changed, f"`baton clock {' '.join(map(str, change))}`")

    def change_without_the_east(self, *change, **wanted):
        if not self.keeps_its_council:
            return self.ask("clock", *change, timeout_s=3)
        clock = self.confirm(*change, **wanted)
        assert self.east in clock.get("unreached", [self.east])
        return Answer(0, clock, "")

    def miss_a_pause(self):
        """Leaves every server stopped, and only the others knowing of the pause, if any does."""
        self.stop(self.east)
        pause = self.change_without_the_east("pause", state="paused")
        self.stop(*self.others)
        return pause

    def start_the_east(self):
        """Returns its tick."""
        self.start(self.east)

        def answers():
            ticks = self.ticks()
            return ticks if self.east in ticks else None

        return eventually(answers, "the east to answer")[self.east]

    def play_the_east_alone(self, ticks):
        """Returns the tick that it got to."""
        first = self.start_the_east()

        def far_tick():
            tick = self.ticks().get(self.east, 0)
            return tick if tick >= first + ticks else None

        return eventually(far_tick, "the east to play on under its lease")

    def reconnect(self, pause):
        """Starts the others, and holds the clock to what the director was told of the pause."""
        self.start(*self.others)
        self.await_all()
        self.check(pause)

    def check(self, pause):
        assert pause.code in (0, REFUSED, UNKNOWN), pause.error
        if pause.code == 0:
            clock = eventually(lambda: self.clock_is(state="paused"), "the confirmed pause")
            assert clock["last_tick"] >= pause.value["last_tick"]
        elif pause.code == REFUSED:
            assert not self.clock_is(state="paused"), "a pause that was refused took effect"

    def level_tick(self):
        """The tick at which the paused world stands, once every region does."""

        def level():
            clock = self.clock_is(state="paused")
            is_level = clock and self.ticks() == dict.fromkeys(self.regions, clock["last_tick"])
            return clock["last_tick"] if is_level else None

        return eventually(level, "every region to stand at the pause")

    def go_on_in_real_time(self):
        def goes_on():
            change = ["speed", 1] if self.clock_is(state="running") else ["resume", "--speed", 1]
            self.ask("clock", *change, timeout_s=5)
            return self.clock_is(state="running", speed=1)

        eventually(goes_on, "the world to run in real time")

    def spawn(self, region, x_m=500):
        return self.gateway.spawn("vehicle", 1000 * region + x_m, 500)

    def rename(self, entity, name):
        """Through the gateway. Returns the tick at which it applied."""
        order = {"set": {"id": entity, "attributes": name.encode().hex()}}
        return self.gateway.json("/v1/command", order)["tick"]


@pytest.fixture(params=[2, 3], ids=["half_are_down", "the_council_keeps_its_quorum"])
def make_town(request, make_world):
    return lambda *options: Town(make_world, request.param, *options)


def test_changes_that_a_group_missed_do_not_erase_a_later_pause(make_town):
    town = make_town()
    town.stop(town.east)
    speeds = {it: town.change_without_the_east("speed", it, speed=it) for it in (2, 3)}
    town.stop(*town.others)
    town.start_the_east()
    pause = town.ask("clock", "pause", timeout_s=3)
    town.stop(town.east)
    town.start(town.east)

    town.reconnect(pause)
    possible = {1}
    for speed, answer in speeds.items():
        if answer.code != REFUSED:
            possible = {speed} if answer.code == 0 else possible | {speed}
    eventually(lambda: any(town.clock_is(speed=it) for it in possible), f"a speed in {possible}")
    town.check(pause)


def test_a_group_that_missed_the_evenings_pause_cannot_have_the_night_played(make_town):
    lease_s, night_s = 6, 14
    town = make_town("--outage", 5, "--lease", lease_s)
    pause = town.miss_a_pause()
    time.sleep(night_s)
    town.start_the_east()
    # It may take the night for an outage, of which these are the two ways out.
    tries = [town.ask("clock", it, timeout_s=3) for it in ("resume", "catch-up")]

    town.start(*town.others)
    town.await_all()
    if pause.code == 0:
        assert 0 not in [it.code for it in tries], "a change was confirmed by one group alone"
        town.check(pause)
        assert town.level_tick() <= pause.value["last_tick"] + lease_s * TICK_HZ + BLOCK_TICKS
    else:
        town.check(pause)
        town.go_on_in_real_time()
        town.spawn(town.west)


def test_a_gateway_that_was_with_a_group_which_ran_on_commands_the_others_after_the_resume(
    make_town,
):
    town = make_town()
    truck, bus = town.spawn(town.west), town.spawn(town.east)
    town.confirm("speed", 10, speed=10)
    town.gateway.kill()  # so that the next has not heard of the pause either
    pause = town.miss_a_pause()
    town.play_the_east_alone(LEAD_TICKS)
    town.gateway = town.world.gateway()
    far_tick = town.rename(bus, "far")
    town.reconnect(pause)
    town.go_on_in_real_time()

    first = town.rename(truck, "first")
    second = town.ask("send", "set", truck, "second").value["certificate"]["tick"]
    assert far_tick < first <= second
    assert bytes.fromhex(town.ask("where", truck).value["entity"]["attributes"]) == b"second"


def test_a_look_at_a_group_which_ran_on_does_not_silence_the_watch_of_another(make_town):
    town = make_town()
    truck, seen = town.spawn(town.west), {}

    def watch():
        cursor = 0
        while town.gateway.child.poll() is None:
            with (
                contextlib.suppress(OSError),
                town.gateway.open(f"/v1/watch?region={town.west}&resume={cursor}") as updates,
            ):
                for update in map(json.loads, updates):
                    cursor = update.get("cursor", cursor)
                    seen.update((it["id"], it["attributes"]) for it in update.get("entities", []))
            time.sleep(0.1)

    threading.Thread(target=watch, daemon=True).start()
    eventually(lambda: truck in seen, "the watch to begin")
    town.confirm("speed", 10, speed=10)
    pause = town.miss_a_pause()
    town.play_the_east_alone(LEAD_TICKS)
    town.reconnect(pause)
    town.gateway.json("/v1/entities.geojson")
    town.go_on_in_real_time()

    assert town.ask("send", "set", truck, "seen").code == 0
    eventually(lambda: seen[truck] == b"seen".hex(), "the watch to show the command")
    assert town.gateway.json(f"/v1/entities/{truck}")["entity"]["attributes"] == b"seen".hex()


def test_the_whole_world_can_be_read_after_a_group_ran_on_for_longer_than_ticks_are_kept(make_town):
    town = make_town()
    eastward = town.west < town.east
    truck, bus = town.spawn(town.west, x_m=990 if eastward else 10), town.spawn(town.east)
    town.confirm("speed", 10, speed=10)
    pause = town.miss_a_pause()
    far_tick = town.play_the_east_alone(KEEP_TICKS + 600)
    town.reconnect(pause)

    def owners(*regions):
        snapshot = eventually(lambda: town.ask("snapshot", *regions).value, "a snapshot")
        assert snapshot["tick"] >= far_tick
        return {it["id"]: it["region"] for it in snapshot["entities"]}

    assert owners() == {truck: town.west, bus: town.east}
    if pause.code == 0:
        assert town.level_tick() >= far_tick
    town.go_on_in_real_time()
    goal = f"{1000 * town.east + 500},500"
    assert town.ask("send", "drive", truck, "--speed", 30, "--to", goal).code == 0
    eventually(lambda: owners(town.west) == {}, "the truck to leave the west")
    assert owners() == {truck: town.east, bus: town.east}


def test_a_group_which_ran_on_does_not_hide_a_later_outage(make_town):
    outage_s = 20
    town = make_town("--outage", outage_s)
    town.confirm("speed", 10, speed=10)
    pause = town.miss_a_pause()
    town.play_the_east_alone(LEAD_TICKS)
    town.reconnect(pause)
    town.go_on_in_real_time()
    town.spawn(town.west)

    asked = time.monotonic()
    due = eventually(lambda: town.clock_is(state="running"), "the tick that is due")["tick"]
    town.stop(*town.regions)
    last_played = due + (time.monotonic() - asked) * TICK_HZ
    time.sleep(outage_s + 3)
    town.start(*town.regions)
    town.await_all()
    clock = eventually(lambda: town.clock_is(state="interrupted"), "the world to wait")
    assert max(clock["tick"], town.ticks()[town.west]) <= last_played + BLOCK_TICKS
