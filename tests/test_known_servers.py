"""Open bugs of splits, standbys and liars."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import re
import shutil
import subprocess
import time
import tomllib
from pathlib import Path
from urllib.error import HTTPError

import pytest

from conftest import BATON_LAB, PATIENCE_S, Process, World, eventually, free_ports
from known import demand, known, within
from operating import scrape
from test_amendments import enact
from test_known_operating import attempt

SERVERS = 8
STANDBYS = "--grid", "1x1", "--standbys", 4, "--standby-after", 6


class CutWorld(World):
    """Eight servers behind relays, which know who has dialled, and can drop what two exchange.

    `is_late` holds back what a server sends to its clients.
    """

    def start_servers(self):
        self.charter = tomllib.loads((self.folder / "world.toml").read_text())
        self.inner, self.metrics = free_ports(), free_ports()
        forking = multiprocessing.get_context("fork")
        self.pids, self.is_cut = forking.Array("i", SERVERS), forking.Array("b", SERVERS**2)
        self.is_late = forking.Array("b", SERVERS)
        for number in range(SERVERS):
            self.start(number)
        relays = forking.Process(target=lambda: asyncio.run(self.relay_all()))
        relays.start()
        self.cleanup.callback(relays.kill)

    def start(self, number):
        agencies = [it["agency"] for it in self.charter["server"]]
        agency = agencies[number]
        key = self.folder / "keys" / f"{agency}.server-{agencies[:number].count(agency)}.key"
        # As on a machine of its own, it learns of a reconfiguration only from other servers.
        (site := self.folder.parent / f"site-{number}").mkdir(exist_ok=True)
        shutil.copy(self.folder / "world.toml", site)
        options = ["--world", site, "--key", key, "--data", self.folder / f"data/server-{number}"]
        options += ["--listen", f"127.0.0.1:{self.inner + number}"]
        options += ["--metrics", f"127.0.0.1:{self.metrics + number}"]
        server = Process(self.folder.parent / f"server-{number}.log", "serve", *options)
        self.cleanup.callback(server.kill)
        self.servers[number], self.pids[number] = server, server.child.pid
        server.line()

    def cut(self, some, others):
        for one in some:
            for other in others:
                self.is_cut[one * SERVERS + other] = self.is_cut[other * SERVERS + one] = True

    def dialler(self, port, to):
        """A server's number, or None for a client. If the system's list misses it, it redials."""
        ends = rf":{port:04X} \w+:{to:04X} 01(?: +\S+){{5}} +(\d+)"
        inodes = re.findall(ends, Path("/proc/net/tcp").read_text())
        if not inodes:
            raise ConnectionResetError
        for number, pid in enumerate(self.pids):
            for file in Path(f"/proc/{pid}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    if any(os.readlink(file) == f"socket:[{it}]" for it in inodes):
                        return number

    async def relay(self, number):
        port = int(self.charter["server"][number]["address"].rpartition(":")[2])

        async def copy(reader, writer, dialler, is_to_a_client=False):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    if is_to_a_client and self.is_late[number]:
                        await asyncio.sleep(0.4)
                    if dialler is None or not self.is_cut[dialler * SERVERS + number]:
                        writer.write(data)

        async def join(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                _, source = writer.get_extra_info("peername")
                dialler = await asyncio.to_thread(self.dialler, source, port)
                back, onward = await asyncio.open_connection("127.0.0.1", self.inner + number)
                answers = copy(back, writer, dialler, dialler is None)
                await asyncio.gather(copy(reader, onward, dialler), answers)

        await (await asyncio.start_server(join, "127.0.0.1", port)).serve_forever()

    async def relay_all(self):
        await asyncio.gather(*map(self.relay, range(SERVERS)))

    def health(self, number):
        try:
            return scrape(f"http://127.0.0.1:{self.metrics + number}/healthz")
        except HTTPError as error:
            return error.read().decode()


@pytest.fixture
def cut_world(tmp_path):
    with contextlib.ExitStack() as cleanup:

        def make(*options):
            world = CutWorld(tmp_path, cleanup, *options)
            eventually(lambda: attempt(world, "status").returncode == 0, "every server to vote")
            return world

        yield make


def survey(world):
    return json.loads(attempt(world, "status", "--json", "--timeout", 3).stdout or "{}")


def has_settled(world):
    return attempt(world, "amend", "status", "--timeout", 3).returncode == 0


def split_with_a_held_truck(cut_world):
    """Returns the world, and a tick at which the truck is held."""
    world = cut_world("--grid", "2x1", "--servers", SERVERS)
    gateway = world.gateway()
    world.cut(*(it["servers"] for it in world.charter["region"]))

    def holds_a_truck():
        gateway.spawn("vehicle", 995, 500, speed_mps=50, plan={"goto": {"x_m": 1500, "y_m": 500}})
        region = gateway.json("/v1/status")["regions"][0]
        return any(it["held"] for it in region["held_borders"]) and region["tick"]

    return world, eventually(holds_a_truck, "the border to be held")


@known("B3646")
def test_a_replay_has_the_border_that_a_split_held(cut_world):
    world, tick = split_with_a_held_truck(cut_world)
    tick += 60
    world.run("record", "kept", "--unnamed", "--until", tick + 20)
    replay = world.gateway("--replay", world.folder / "kept")
    assert "held" in [it["state"] for it in replay.json(f"/v1/snapshot?tick={tick}")["entities"]]
    region = replay.json(f"/v1/status?at={tick}")["regions"][0]
    demand(region["held_borders"], region)


def test_status_is_unwell_while_a_split_holds_a_border(cut_world):
    world, _ = split_with_a_held_truck(cut_world)
    time.sleep(10)

    def is_said_to_be_well():
        ran = attempt(world, "status", "--json")
        return ran.returncode == 0 and json.loads(ran.stdout)["regions"][0]["held_borders"]

    assert not within(30, is_said_to_be_well), "it exits with 0, and lists a held border"

    def names_the_border():
        ran = attempt(world, "status")
        return ran.returncode == 1 and "for crossings from region 0 to 1\n" in ran.stdout

    eventually(names_the_border, "the border to be named")


@known("G3651")
def test_reports_that_cross_from_a_late_region_count_as_applied(cut_world):
    world = cut_world("--grid", "2x1", "--servers", SERVERS)
    gateway = world.gateway()

    def superseded_on_the_way_to(x_m):
        tally = gateway.json("/v1/reports", {"key": ["car"], "x_m": x_m, "y_m": 500})
        assert tally["failures"] == []

        def has_arrived():
            seen = gateway.json("/v1/snapshot")["entities"]
            return [(it["x_m"], it["state"]) for it in seen] == [(x_m, "free")]

        eventually(has_arrived, "the car")
        return tally["superseded"]

    assert not superseded_on_the_way_to(990)
    for number in world.charter["region"][0]["servers"]:
        world.is_late[number] = True
    demand(not any(superseded_on_the_way_to(it) for it in [1010, 990] * 12), "its own copy won")


@known("M3616")
def test_a_server_that_only_its_standby_hears_is_taken_over(cut_world):
    world = cut_world(*STANDBYS)
    world.cut([3], [0, 1, 2, 4, 5, 6])
    eventually(lambda: "cut_off" in world.health(3), "the server to be cut off")
    is_taken_over = within(30, lambda: survey(world).get("takeovers"))
    eventually(lambda: survey(world).get("ok"), "the group to commit")
    demand(is_taken_over, world.health(7))


@known("M3618")
def test_a_server_that_comes_back_after_two_takeovers_says_that_it_is_retired(cut_world):
    world = cut_world(*STANDBYS)
    for count, number in enumerate([3, 2], 1):
        world.servers[number].kill()
        eventually(lambda n=count: len(survey(world).get("takeovers", [])) >= n, "a takeover")
        eventually(lambda: has_settled(world), "the takeover to end")
    world.start(3)
    demand(within(15, lambda: "it is retired" in world.health(3)), world.health(3))


@known("M3619")
def test_a_liars_alert_ends_once_it_has_been_replaced(make_world, monkeypatch):
    monkeypatch.setenv("BATON_METRICS", "127.0.0.1:0")
    world = make_world("--grid", "1x1", "--population", 200, waits=True)
    page = world.servers[1].line().split()[-1]
    world.servers[0].kill()
    address = tomllib.loads((world.folder / "world.toml").read_text())["server"][0]["address"]
    command = f"drill-server . --server 0 --runner {os.getpid()} --listen {address}".split()
    liar = subprocess.Popen([BATON_LAB, *command], cwd=world.folder, stdin=subprocess.PIPE)
    world.cleanup.callback(liar.communicate)
    world.cleanup.callback(liar.kill)

    def lie(*hows):
        none, delay = {"secs": 0, "nanos": 0}, {"secs": 0, "nanos": 120_000_000}
        lies = [{"fault": 0, "how": it, "delay": delay, "accomplices": [0]} for it in hows]
        orders = {"delay": none, "jitter": none, "deaf_to": [], "skew_us": 0, "lies": lies}
        orders |= {"may_lose_power": False, "may_tamper": True}
        os.write(liar.stdin.fileno(), json.dumps(orders).encode() + b"\n")

    def is_firing():
        return re.search(r"(?m)^baton_server_evidence\{.*\} [1-9]", scrape(page))

    lie()
    world.run("clock", "start", "--timeout", PATIENCE_S)
    eventually(lambda: attempt(world, "status").returncode == 0, "every server to vote")
    lie("equivocate")
    eventually(lambda: is_firing() and survey(world).get("seated_liars"), "the conviction")
    lie()
    enact(world, "new", "replace", 0, "--address", f"127.0.0.1:{free_ports()}", waits=False)
    world.serve(world.folder / "keys" / "agency-0.server-1.key")
    eventually(lambda: has_settled(world) and not attempt(world, "status").returncode, "its end")
    demand(within(15, lambda: not is_firing()), "the gauge still counts the retired server")
