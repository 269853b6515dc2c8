"""Reading a world whose servers are far apart, while they fail.

At that distance blocks come as previews. The world has enough regions for two lanes, and a new
gateway loads it in runs. Maps are sent tiles.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import random
import re
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from urllib.error import HTTPError

import pytest

from conftest import PATIENCE_S, ROOT, Process, World, eventually, free_ports
from test_amendments import enact
from test_map import status_of

sys.path.append(str(ROOT))
from lab.readers.whole import tiles

DELAY_S = 0.012
COLUMNS, ROWS, POPULATION = 11, 6, 6_000


async def delay(reader, writer):
    loop, late = asyncio.get_running_loop(), asyncio.Queue()

    async def write():
        while (item := await late.get())[1]:
            await asyncio.sleep(item[0] - loop.time())
            writer.write(item[1])
        writer.close()

    writing = asyncio.create_task(write())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            late.put_nowait((loop.time() + DELAY_S, data))
    late.put_nowait((0, b""))
    await writing


async def relay(outer, inner):
    async def join(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            other_reader, other_writer = await asyncio.open_connection("127.0.0.1", inner)
            await asyncio.gather(delay(reader, other_writer), delay(other_reader, writer))

    await (await asyncio.start_server(join, "127.0.0.1", outer)).serve_forever()


async def relay_all(outer, inner):
    await asyncio.gather(*(relay(outer + number, inner + number) for number in range(5)))


class DistantWorld(World):
    """Each server is reached through a relay, which holds every byte back."""

    outer = None

    def start_servers(self):
        if not self.outer:
            charter = tomllib.loads((self.folder / "world.toml").read_text())
            self.outer = int(charter["server"][0]["address"].rpartition(":")[2])
            self.inner = free_ports()
            relays = multiprocessing.get_context("fork").Process(
                target=lambda: asyncio.run(relay_all(self.outer, self.inner))
            )
            relays.start()
            self.cleanup.callback(relays.kill)
        super().start_servers()

    def serve(self, key):
        agency, nth = map(int, re.findall(r"\d+", key.stem))
        listen = ["--listen", f"127.0.0.1:{self.inner + agency + 4 * nth}"]
        log = self.folder.parent / f"{key.stem}.log"
        server = Process(log, "serve", "--world", self.folder, "--key", key, *listen)
        self.cleanup.callback(server.kill)
        return server


class Users:
    """Each does one thing again and again. A refusal is no fault, but a wrong answer is."""

    def __init__(self, world):
        self.world, self.done, self.rounds = world, Event(), {}
        self.writer, self.reader = world.gateway(), world.gateway(agency="agency-1")

    def repeat(self, user):
        self.rounds[user.__name__], dice, memory = 0, random.Random(user.__name__), {}
        while not self.done.wait(0.1):
            try:
                self.rounds[user.__name__] += bool(user(dice, memory))
            except HTTPError as refusal:
                assert refusal.code in {409, 503, 504}, refusal.read()

    def write_and_read(self, dice, _):
        """What is acknowledged is in the next read of either gateway, by any route."""
        x, y = dice.randrange(1000 * COLUMNS), dice.randrange(1000 * ROWS)
        new = self.writer.spawn("vehicle", x + 0.5, y + 0.5)
        gateway, box = dice.choice([self.writer, self.reader]), f"bbox_m={x},{y},{x + 1},{y + 1}"
        match dice.randrange(3):
            case 0:
                listed = gateway.json(f"/v1/snapshot?{box}")["entities"]
                assert new in [it["id"] for it in listed]
            case 1:
                assert gateway.json(f"/v1/entities/{new}?handoffs=0")["entity"]["id"] == new
            case 2:
                view = gateway.open(f"/v1/view/changes?{box}").read()
                head = tiles.head_of(view)
                assert head["stale"] or head["loading"] or new in tiles.drawn([view])
        return True

    def pan(self, dice, memory):
        """A map that is not stale draws what the other gateway has at its tick."""
        if not memory or dice.random() < 0.03:
            memory.update(x=dice.randrange(8_000), y=dice.randrange(3_000), known="", views=[])
        memory["x"] = min(max(memory["x"] + dice.choice([0, 0, -300, 300]), 0), 8_000)
        box = f"bbox_m={memory['x']},{memory['y']},{memory['x'] + 3_000},{memory['y'] + 3_000}"
        view = self.reader.open(f"/v1/view/changes?{box}&known={memory['known']}").read()
        head = tiles.head_of(view)
        memory["known"] = head["known"]
        memory["views"].append(view)
        if head["stale"] or head["loading"]:
            return False
        listed = self.writer.json(f"/v1/snapshot?{box}&tick={head['tick']}")["entities"]
        truth = {it["id"]: (round(1e3 * it["x_m"]), round(1e3 * it["y_m"])) for it in listed}
        drawn = tiles.drawn(memory["views"])
        assert drawn.items() >= truth.items()
        # One that has crossed to a region off the screen stays until its release is settled.
        for x, y in (drawn[it] for it in drawn.keys() - truth):
            assert min((x + 1) % 10**6, (y + 1) % 10**6) <= 1
        return True

    def load(self, _, __):
        """A new gateway has everybody once."""
        gateway = self.world.gateway(agency="agency-2")
        try:
            people = [it["id"] for it in gateway.json("/v1/snapshot?kind=person")["entities"]]
        finally:
            gateway.kill()
        assert len(people) == len(set(people)) == POPULATION
        return True


def kill_one(world):
    world.servers[0].kill()
    yield
    world.servers[0] = world.serve(world.folder / "keys" / "agency-0.server-0.key")


def replace_one(world):
    enact(world, "new", "replace", 0, "--address", f"127.0.0.1:{world.outer + 4}", waits=False)
    world.serve(world.folder / "keys" / "agency-0.server-1.key")
    yield
    world.run("amend", "submit", "new.toml", "--timeout", PATIENCE_S)
    eventually(lambda: status_of(world).returncode == 0, "the new server to vote")
    world.servers[0].kill()
    world.servers[1].kill()


def freeze_one(world):
    world.servers[1].pause()
    yield
    world.servers[1].resume()


def freeze_two(world):
    for number in [2, 3]:
        world.servers[number].pause()
    time.sleep(3)
    for number in [2, 3]:
        world.servers[number].resume()
    yield


def pause(world):
    world.run("clock", "pause", "--timeout", PATIENCE_S)
    time.sleep(2)
    world.run("clock", "resume", "--timeout", PATIENCE_S)
    yield


def kill_all(world):
    for server in world.servers.values():
        server.child.kill()
    for server in world.servers.values():
        server.kill()
    world.start_servers()
    yield


def change_keys(world):
    for agency in ["agency-0", "agency-1"]:
        enact(world, agency, "rekey", agency)
    yield


@pytest.mark.parametrize(
    "faults",
    [[kill_one, pause, change_keys, replace_one], [freeze_one, freeze_two, kill_all]],
    ids=["a", "b"],
)
def test_reads_are_right_at_a_distance_while_servers_fail(tmp_path, faults):
    with contextlib.ExitStack() as cleanup, ThreadPoolExecutor() as threads:
        grid = ["--grid", f"{COLUMNS}x{ROWS}", "--population", POPULATION]
        users = Users(world := DistantWorld(tmp_path, cleanup, *grid))
        every = [users.write_and_read, users.pan, users.load]
        running = [threads.submit(users.repeat, user) for user in every]

        def await_progress():
            before = dict(users.rounds)

            def has_each_gone_on():
                for user in running:
                    assert not user.done(), user.result()
                return all(
                    users.rounds.get(it.__name__, 0) > before.get(it.__name__, 0) + 1
                    for it in every
                )

            eventually(has_each_gone_on, f"progress beyond {before}")

        try:
            await_progress()
            for fault in faults:
                for _ in itertools.chain(fault(world), [None]):
                    await_progress()
        finally:
            users.done.set()
        for user in running:
            user.result()
        print(users.rounds)
