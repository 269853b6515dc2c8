"""A program that has died undoes no write of the next one, though its link delays what it sent."""

import contextlib
import json
import os
import re
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError

import baton
import pytest
from baton import Metres, Set

from conftest import BATON, PATIENCE_S, eventually

# It greets the gateway, and lets the test hold its link up before its table leaves.
REMOVER = """
import os, sys, types, baton
ours = baton.connect(sys.argv[1], ca_file=sys.argv[2], token=sys.argv[3])
remove = ours._line.stub.Remove

def announced(table, metadata):
    if sys.argv[4] == "forks" and not os.fork():
        sys.stdin.read()
        os._exit(0)
    print(dict(metadata)["baton-last-tick"], flush=True)
    signal.sigwait([signal.SIGUSR1])
    return remove.future(table, metadata=metadata)

# Or a ping could be the first thing that the link holds.
baton.calls.PING_AFTER_MIN_S = baton.calls.PING_AFTER_MAX_S = 3600
ours._line.stub.Remove = types.SimpleNamespace(future=announced)
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    ours.remove("truck")
except KeyboardInterrupt:
    print("given up", flush=True)
    sys.stdin.read()
"""
COMMANDER = """
import sys, baton
ours = baton.connect(sys.argv[1], ca_file=sys.argv[2], token=sys.argv[3])
for _ in range(3):
    ours.route(int(sys.argv[4]), [baton.Metres(50, 50)], speed_mps=1)
"""
BLOCKING = "import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])"


class Link:
    """Passes TCP on. From the near end's first large piece on, it holds back even a hang-up."""

    def __init__(self, cleanup, port, size_held=1 << 20):
        self.cleanup, self.far_port, self.held, self.size_held = cleanup, port, [], size_held
        self.listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.port = self.listener.getsockname()[1]
        cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while near := self.cleanup.enter_context(self.listener.accept()[0]):
                threading.Thread(target=self.serve, args=[near], daemon=True).start()

    def serve(self, near):
        with contextlib.suppress(OSError, ValueError):
            far = self.cleanup.enter_context(socket.create_connection(("127.0.0.1", self.far_port)))
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if end is near and (self.held or len(data) >= self.size_held):
                    self.held.append((far, data))
                else:
                    (far if end is near else near).sendall(data)

    def deliver(self):
        for far, data in self.held:
            with contextlib.suppress(OSError):
                far.sendall(data)


class SlowLink(Link):
    """It adds a fifth of a second each way."""

    def serve(self, near):
        far = self.cleanup.enter_context(socket.create_connection(("127.0.0.1", self.far_port)))
        due = []
        with contextlib.suppress(OSError, ValueError):
            while True:
                for end in select.select([near, far], [], [], 0.005)[0]:
                    if not (data := end.recv(1 << 16)):
                        return
                    due.append((time.monotonic() + 0.2, far if end is near else near, data))
                while due and due[0][0] <= time.monotonic():
                    _, end, data = due.pop(0)
                    end.sendall(data)


class CloggedLink(Link):
    """Its first connection can be made to pass nothing on."""

    is_clogged, connections = False, 0

    def serve(self, near):
        self.connections += 1
        is_first = self.connections == 1
        with contextlib.suppress(OSError, ValueError):
            far = self.cleanup.enter_context(socket.create_connection(("127.0.0.1", self.far_port)))
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if not (is_first and self.is_clogged):
                    (far if end is near else near).sendall(data)


def start(world, command, **options):
    child = world.cleanup.enter_context(subprocess.Popen(command, text=True, **options))
    world.cleanup.callback(child.kill)
    return child


def hold_a_removal(world, gateway, how, env=None):
    """Gives the link that holds it, its program, and its last tick."""
    link = Link(world.cleanup, int(gateway.address.split(":")[1]))
    words = [f"127.0.0.1:{link.port}", gateway.certificate, gateway.token("command"), how]
    command = [sys.executable, "-c", BLOCKING + REMOVER, *words]
    child = start(world, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=env)
    last_tick = int(child.stdout.readline())
    link.size_held = 1
    child.send_signal(signal.SIGUSR1)
    eventually(lambda: link.held, "the removal")
    time.sleep(0.2)
    return link, child, last_tick


def kill_a_remover(world, gateway, how="alone"):
    link, child, last_tick = hold_a_removal(world, gateway, how)
    child.kill()
    child.wait()
    return link, last_tick


def attributes_after(link, connection, truck):
    link.deliver()
    connection.clock.wait(connection.tick_due() + 20)
    return connection.find(truck).attributes


@pytest.mark.parametrize("how", ["alone", "forks"])
def test_a_killed_program_undoes_no_write_through_its_own_gateway(world, gateway, how):
    with baton.connect(gateway.address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5), key="truck")
        link, _ = kill_a_remover(world, gateway, how)
        ours.send(Set(truck, "later"))
        assert attributes_after(link, ours, truck) == b"later"


@pytest.mark.parametrize("successor", ["python", "baton send"])
def test_a_killed_program_undoes_no_write_by_any_other_way(make_world, successor):
    world = make_world("--grid", "1x1")
    with baton.connect(world.gateway().address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5), key="truck")
        link, _ = kill_a_remover(world, world.gateway())
        if successor == "python":
            ours.send(Set(truck, "later"))
        else:
            world.run("send", "set", truck, "later", "--timeout", PATIENCE_S)
        assert attributes_after(link, ours, truck) == b"later"


@pytest.mark.parametrize("successor", ["same gateway", "other gateway", "baton send"])
def test_a_call_that_a_living_worker_gave_up_undoes_no_write_of_its_program(make_world, successor):
    world = make_world("--grid", "1x1")
    first, second = world.gateway(), world.gateway()
    with baton.connect((first if successor == "same gateway" else second).address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5), key="truck")
        link, child, _ = hold_a_removal(world, first, "goes on")
        child.send_signal(signal.SIGINT)
        assert child.stdout.readline() == "given up\n"
        if successor == "baton send":
            world.run("send", "set", truck, "later", "--timeout", PATIENCE_S)
        else:
            ours.send(Set(truck, "later"))
        assert attributes_after(link, ours, truck) == b"later"


@pytest.mark.parametrize("way", ["same gateway", "other gateway"])
@pytest.mark.parametrize("end", ["gives up first", "is killed in the call"])
def test_a_killed_program_undoes_no_write_from_another_machine(make_world, tmp_path, end, way):
    world = make_world("--grid", "1x1")
    first = world.gateway()
    with baton.connect((first if way == "same gateway" else world.gateway()).address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5), key="truck")
        elsewhere = {**os.environ, "XDG_STATE_HOME": str(tmp_path / "other machine")}
        link, child, _ = hold_a_removal(world, first, "alone", elsewhere)
        if end == "gives up first":
            child.send_signal(signal.SIGINT)
            assert child.stdout.readline() == "given up\n"
        child.kill()
        child.wait()
        ours.send(Set(truck, "later"))
        assert ours.find(truck).attributes == b"later"
        assert attributes_after(link, ours, truck) == b"later"


@pytest.mark.parametrize("deed", ["set", "erase"])
def test_baton_send_is_not_undone_by_a_dead_program_when_an_outage_sets_the_clock_back(
    make_world, deed
):
    world = make_world("--grid", "1x1", "--outage", 20)
    gateway = world.gateway()
    road = {"type": "LineString", "coordinates": [[150.101, -33.499], [150.102, -33.499]]}
    with baton.connect(gateway.address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5))
        ours.shapes.draw(road, name="zone")
        for server in (2, 3):
            world.servers[server].kill()
        time.sleep(3)
        with gateway.open("/v1/time", **{"baton-caller": "dead"}) as answer:
            dead = {"baton-caller": "dead", "baton-since": answer.headers["baton-since"]}
        words = ["set", truck, "later"] if deed == "set" else ["erase", "zone"]
        command = [BATON, "send", *map(str, words), "--json", "--timeout", "120"]
        child = start(world, command, cwd=world.folder, stdout=subprocess.PIPE)
        eventually(lambda: "interrupted" in world.run("clock", "--json"), "the interruption")
        for key in sorted((world.folder / "keys").glob("agency-[23].server-0.key")):
            world.serve(key).line()
        world.run("clock", "resume")
        assert json.loads(child.communicate(timeout=150)[0])["applied"]
        eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "running", "the resume")
        old = ("/v1/command", {"retire": {"id": truck}})
        with pytest.raises(HTTPError, match=r"409|504"):
            gateway.open(*(old if deed == "set" else ("/v1/shapes?name=zone", road)), **dead)
        assert ours.find(truck).attributes == (b"later" if deed == "set" else b"")
        assert len(ours.shapes.get()["features"]) == (deed == "set")


def test_a_killed_baton_send_undoes_no_later_write(make_world):
    world = make_world("--grid", "1x1")
    far, links = (world.folder / "world.toml").read_text(), []
    for port in re.findall(r'127\.0\.0\.1:(\d+)"', far):
        links.append(Link(world.cleanup, int(port), size_held=1000))
        far = far.replace(f':{port}"', f':{links[-1].port}"')
    (world.folder / "far.toml").write_text(far)
    with baton.connect(world.gateway().address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5))
        old = "killed " * 140
        command = [BATON, "send", "set", str(truck), old, "--world", "far.toml", "--timeout", "60"]
        child = start(world, command, cwd=world.folder)
        eventually(lambda: any(it.held for it in links), "its command")
        time.sleep(0.2)
        child.kill()
        child.wait()
        ours.send(Set(truck, "later"))
        for link in links[1:]:
            link.deliver()
        assert attributes_after(links[0], ours, truck) == b"later"


def test_a_feed_starves_no_commander_on_a_slow_link(make_world):
    world = make_world("--grid", "1x1")
    gateway, is_over = world.gateway(), threading.Event()
    link = SlowLink(world.cleanup, int(gateway.address.split(":")[1]))
    far = f"127.0.0.1:{link.port}", gateway.certificate, gateway.token("command")
    with baton.connect(world.gateway().address) as near, ThreadPoolExecutor() as pool:
        truck = near.spawn("vehicle", Metres(5, 5), key="truck")

        def feed():
            while not is_over.is_set():
                near.report(key="truck", x_m=5, y_m=5)

        feeds = [pool.submit(feed) for _ in range(2)]
        try:
            command = [sys.executable, "-c", COMMANDER, *far, str(truck)]
            subprocess.run(command, check=True, timeout=PATIENCE_S)
        finally:
            is_over.set()
        assert [it.result() for it in feeds] == [None, None]


def test_a_ping_that_is_stuck_behind_an_upload_is_followed_by_one_on_another_connection(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway()
    link = CloggedLink(world.cleanup, int(gateway.address.split(":")[1]))
    far = {"ca_file": gateway.certificate, "token": gateway.token("command")}
    with baton.connect(f"127.0.0.1:{link.port}", **far) as ours, ours._line.begin_call() as call:
        link.is_clogged = True
        time.sleep(0.2)
        since = dict(call.headers)["baton-since"]
        eventually(lambda: dict(call.headers)["baton-since"] != since, "a newer moment")
        assert (link.connections, len(ours._line._ends)) == (2, 2)
