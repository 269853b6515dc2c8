"""Wide watches, names and densities while servers and a gateway fail, held against a recording.

It takes two minutes and needs an optimised program, so pytest runs it only when it is named:

    BATON=target/release/baton .venv/bin/pytest -s tests/wide_faults.py
"""

import collections
import contextlib
import http.client
import json
import os
import random
import re
import subprocess
import threading
import time

import baton

from conftest import BATON_LAB, Process, eventually, free_ports

SIDE = 23
BROKEN = (OSError, http.client.HTTPException, ValueError, baton.BatonError)
DENSITY = "/v1/density?cell_m=128&max_age_s=60"


def population():
    """The first engines crowd region 3, and the others are few enough to be listed."""
    rows = ["x_m,y_m,to_x_m,to_y_m,kind,plan,speed_mps,name,type"]

    def patrol(column, y_m, kind, speed_mps, name="", type_=""):
        x_m = 1000 * column
        rows.append(f"{x_m - 40},{y_m},{x_m + 40},{y_m},{kind},patrol,{speed_mps},{name},{type_}")

    for n in range(40):
        patrol(1 + n % 20, 300 + 500 * n, "aircraft", 60 + 5 * n, f"Air {n}")
        patrol(1 + n % 20, 400 + 500 * n, "vehicle", 30 + 3 * n, f"Engine {n}", "engine")
        patrol(2 + n % 20, 450 + 500 * n, "vehicle", 90)
    for n in range(280):
        rows.append(f"3500,{3 * n + 1},3600,{3 * n + 1},vehicle,patrol,5,Parked {n},engine")
    for n in range(2):
        patrol(4 + 9 * n, 700, "aircraft", 100, "Twin")
    return "\n".join(rows)


class Users:
    def __init__(self, world):
        self.world, self.ends, self.threads = world, threading.Event(), []
        self.listen = ["--listen", f"127.0.0.1:{free_ports(1)}"]
        self.reader, self.writer = world.gateway(*self.listen), world.gateway()
        self.borrower = world.gateway(agency="agency-1")
        self.tables, self.found, self.grids = [], [], {}
        self.tally, self.rng = collections.Counter(), random.Random(0)

    def keep(self, work):
        def again():
            while not self.ends.wait(0.02):
                try:
                    work()
                    self.tally[work.__name__] += 1
                except BROKEN as error:
                    self.tally[f"{work.__name__}: {str(error)[:60]}"] += 1

        self.threads.append(threading.Thread(target=again, daemon=True))
        self.threads[-1].start()

    def watch_aircraft(self):
        table = {}
        for line in self.reader.open("/v1/watch?kind=aircraft"):
            update = json.loads(line)
            if "error" in update or self.ends.is_set():
                return
            table = {} if update["reset"] else table
            table.update({it["id"]: (it["region"], it["hops"]) for it in update["entities"]})
            table = {id_: it for id_, it in table.items() if id_ not in update["gone"]}
            self.tally["stale"] += bool(update["stale"])
            if not update["stale"] and not update["more"]:
                self.tables.append(("aircraft", update["tick"], dict(table)))

    def watch_engines(self):
        with baton.connect(self.reader.address) as python:
            for update in python.watch(types=["engine"]):
                if self.ends.is_set():
                    return
                self.tally["stale"] += bool(update.stale)
                if not update.stale:
                    table = {id_: (it.region, it.hops) for id_, it in update.entities.items()}
                    self.tables.append(("engine", update.tick, table))

    def some_name(self):
        n = self.rng.randrange(40)
        return self.rng.choice([f"Air {n}", f"Engine {n}", f"Parked {n}", "Twin", "Ann", "Brief"])

    def find_by_http(self):
        name = self.some_name()
        classes = [("kind", "aircraft"), ("type", "engine")]
        field, name = self.rng.choice(classes + [("name", name)] * 4)
        answer = self.reader.json(f"/v1/snapshot?{field}={name.replace(' ', '%20')}")
        table = {it["id"]: (it["region"], it["hops"]) for it in answer["entities"]}
        assert len(table) == len(answer["entities"])
        self.found.append((name, answer["tick"], table))

    def find_by_python(self):
        name = f"Engine {self.rng.randrange(40)}"
        with baton.connect(self.reader.address) as python:
            try:
                it = python.find(name)
            except baton.NotFoundError:
                return self.found.append((name, 1, {}))
        self.found.append((name, it.tick, {it.id: (it.region, it.hops)}))

    def count(self):
        grid = self.reader.json(DENSITY)
        ticks = {it["tick"] for it in grid["regions"]}
        if len(ticks) == 1 and not grid["loading"]:
            cells = {n: count for n, count in enumerate(grid["counts"]) if count}
            self.grids[ticks.pop(), frozenset(cells.items())] = grid["columns"]
        time.sleep(0.5)

    def vanish_on_arrival(self):
        """The order is sent while it crosses, so it applies in the tick of the arrival."""
        x_m, y_m = 1000 * self.rng.randrange(1, 7), self.rng.uniform(1, 2000)
        kind = self.rng.choice(["aircraft", "vehicle"])
        label = {"name": "Brief", "type": "engine"}
        plan = {"goto": {"x_m": x_m + 500, "y_m": y_m}}
        it = self.writer.spawn(kind, x_m - 15, y_m, speed_mps=100, plan=plan, **label)
        time.sleep(self.rng.uniform(0, 0.15))
        if kind == "vehicle":
            self.writer.send(label={"id": it, "name": "", "type": ""})
        self.writer.send(retire={"id": it})

    def ride_and_lend(self):
        at = (8990, 8500)
        bus = self.writer.spawn("vehicle", *at, name="Brief", type="engine")
        ann = self.writer.spawn("person", *at, name="Ann", type="engine")
        self.writer.send(board={"id": ann, "vehicle": bus})
        ends = {"a": {"x_m": 8970, "y_m": 8500}, "b": {"x_m": 9030, "y_m": 8500}}
        self.writer.send(drive={"id": bus, "speed_mps": 60, "plan": {"patrol": ends}})
        self.writer.send(offer={"id": bus, "agency": "agency-1"})
        self.borrower.send(accept={"id": bus})
        time.sleep(1)
        self.writer.send(recall={"id": bus})
        self.writer.send(retire={"id": ann})
        self.writer.send(retire={"id": bus})


@contextlib.contextmanager
def away(world, *numbers):
    keys = sorted((world.folder / "keys").glob("*.server-*.key"))
    for number in numbers:
        world.servers[number].kill()
    yield
    for number in numbers:
        world.servers[number] = world.serve(keys[number])


def mislead(world, number, seconds):
    instant = {"secs": 0, "nanos": 0}
    lie = {"fault": 0, "how": "mislead", "delay": instant, "accomplices": [number]}
    orders = {"delay": instant, "jitter": instant, "deaf_to": [], "skew_us": 0}
    orders |= {"may_lose_power": False, "may_tamper": True, "lies": [lie]}
    words = [BATON_LAB, "drill-server", world.folder, "--server", number, "--runner", os.getpid()]
    addresses = re.findall(r'address = "(.*)"', (world.folder / "world.toml").read_text())
    words += ["--listen", addresses[number]]
    with away(world, number):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        liar = subprocess.Popen(list(map(str, words)), text=True, **pipes)
        try:
            print(json.dumps(orders), file=liar.stdin, flush=True)
            time.sleep(seconds)
        finally:
            liar.kill()
        assert liar.communicate()[0], "the liar did nothing"


def play_faults(world, users):
    def set_closed(*kinds):
        for gateway in [users.writer, users.borrower]:
            token = f"Bearer {gateway.token('control')}"
            for region in range(4):
                with contextlib.suppress(*BROKEN):  # Only its steward may.
                    close = {"close": {"region": region, "kinds": kinds}}
                    gateway.open("/v1/command", close, Authorization=token).close()

    time.sleep(8)
    set_closed("aircraft")
    with away(world, 0):
        time.sleep(6)
    time.sleep(6)
    world.servers[1].pause()
    time.sleep(5)
    world.servers[1].resume()
    set_closed()
    time.sleep(4)
    mislead(world, 2, 14)
    users.reader.kill()
    users.reader = world.gateway(*users.listen)
    time.sleep(8)
    with away(world, 0, 1, 2, 3):
        pass
    time.sleep(12)
    world.run("clock", "pause")
    users.reader.kill()
    users.reader = world.gateway(*users.listen)
    time.sleep(15)


def exported(world, *options):
    file = world.folder / f"{random.getrandbits(32)}.geojson"
    world.run("export", "kept", file, *options)
    rows = [it["properties"] for it in json.loads(file.read_text())["features"]]
    file.unlink()
    return rows


def test_wide_reads_are_right_while_servers_and_a_gateway_fail(make_world, tmp_path):
    (tmp_path / "all.csv").write_text(population())
    load = f"agency-0={tmp_path / 'all.csv'}"
    world = make_world("--grid", f"{SIDE}x{SIDE}", "--tick-hz", 10, "--load", load)
    recorder = Process(tmp_path / "record.log", "record", world.folder / "kept", "-w", world.folder)
    world.cleanup.callback(recorder.kill)
    users = Users(world)
    reads = [users.watch_aircraft, users.watch_engines, users.find_by_http, users.find_by_python]
    for work in [*reads, users.count, users.ride_and_lend, *[users.vanish_on_arrival] * 3]:
        users.keep(work)
    play_faults(world, users)
    last = users.writer.json("/v1/time")["tick_due"]
    eventually(lambda: any(tick == last for tick, _ in list(users.grids)), "the pause's density")
    users.ends.set()
    recorder.kill()
    world.run("record", "kept", "--until", last)
    print(audit := world.run("audit", "kept"), dict(users.tally), sep="\n")
    assert " 0 refused" not in audit

    truth = collections.defaultdict(dict)
    for it in exported(world):
        for key in {it["kind"], it.get("type"), it.get("name")}:
            truth[key, it["tick"]][it["entity"]] = (it["region"], it["hops"])
    wrong = [
        (key, tick, table.items() ^ truth[key, tick].items())
        for key, tick, table in users.tables + users.found
        if table != truth[key, tick]
    ]
    print("tables at", [(key, tick) for key, tick, _ in users.tables][::10], "of", last)
    print(len(users.tables), "tables,", len(users.found), "names,", len(users.grids), "grids")
    assert wrong == []
    assert {key for key, tick, _ in users.tables if tick == last} == {"aircraft", "engine"}
    for (tick, cells), columns in users.grids.items():
        rows = exported(world, "--from", tick, "--to", tick)
        places = [int(it["y_m"] // 128) * columns + int(it["x_m"] // 128) for it in rows]
        assert dict(cells) == collections.Counter(places), f"at tick {tick}"
