"""A program that has died undoes no write of the next one, though its link delays what it sent."""

import contextlib
import json
import os
import re
import select
import signal
import socket
import stat
import subprocess
import sys
import threading
import time

import baton
import pytest
from baton import Metres, Set
from baton.doubts import DatedRows
from baton.intents import KEPT, Intents
from baton.tokens import state_folder

from conftest import BATON, PATIENCE_S, eventually

# It greets the gateway, and lets the test hold its link up before its table leaves.
REMOVER = """
import os, sys, types, baton
ours = baton.connect(sys.argv[1], ca_file=sys.argv[2], token=sys.argv[3])
remove = ours._line.stub.Remove

def announced(table, metadata):
    if table.key:
        if sys.argv[4] == "forks" and not os.fork():
            sys.stdin.read()
            os._exit(0)
        print(dict(metadata)["baton-last-tick"], flush=True)
        signal.sigwait([signal.SIGUSR1])
    return remove.future(table, metadata=metadata)

ours._line.stub.Remove = types.SimpleNamespace(future=announced)
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    ours.remove("truck")
except KeyboardInterrupt:
    print("given up", flush=True)
    sys.stdin.read()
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
def test_a_killed_program_is_fenced_at_its_own_gateway(world, gateway, how):
    with baton.connect(gateway.address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5), key="truck")
        link, _ = kill_a_remover(world, gateway, how)
        ours.send(Set(truck, "later"))
        assert attributes_after(link, ours, truck) == b"later"


@pytest.mark.parametrize("successor", ["python", "baton send"])
def test_a_killed_program_is_waited_out_by_any_other_way(make_world, successor):
    world = make_world("--grid", "1x1")
    with baton.connect(world.gateway().address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5), key="truck")
        link, last_tick = kill_a_remover(world, world.gateway())
        if successor == "python":
            ours.send(Set(truck, "later"))
        else:
            world.run("send", "set", truck, "later", "--timeout", PATIENCE_S)
        assert attributes_after(link, ours, truck) == b"later"
        assert ours.tick_due() > last_tick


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


def erases_the_truck(issue):
    return pytest.mark.xfail(strict=True, raises=baton.NotFoundError, reason=f"known issue {issue}")


@pytest.mark.parametrize("way", ["same gateway", "other gateway"])
@pytest.mark.parametrize(
    "end",
    [
        pytest.param("gives up first", marks=erases_the_truck("G1123")),
        pytest.param("is killed in the call", marks=erases_the_truck("G1800")),
    ],
)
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
def test_baton_send_keeps_behind_a_dead_program_when_an_outage_sets_the_clock_back(
    make_world, deed
):
    world = make_world("--grid", "1x1", "--outage", 20)
    gateway = world.gateway()
    with baton.connect(gateway.address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5))
        ours.shapes.draw(
            {"type": "LineString", "coordinates": [[150.101, -33.499], [150.102, -33.499]]},
            name="zone",
        )
        for server in (2, 3):
            world.servers[server].kill()
        last_tick = ours.tick_due() + 60
        (state_folder() / "calls" / f"{ours.world.id}-agency-0" / "dead").write_text(
            f"{last_tick}\n"
        )
        words = ["set", truck, "later"] if deed == "set" else ["erase", "zone"]
        command = [BATON, "send", *map(str, words), "--json", "--timeout", "120"]
        child = start(world, command, cwd=world.folder, stdout=subprocess.PIPE)
    eventually(lambda: "interrupted" in world.run("clock", "--json"), "the interruption")
    for key in sorted((world.folder / "keys").glob("agency-[23].server-0.key")):
        world.serve(key).line()
    world.run("clock", "resume")
    sent = json.loads(child.communicate(timeout=150)[0])
    assert sent.get("certificate", sent)["tick"] > last_tick


def test_a_killed_baton_send_is_waited_out(make_world):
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


def test_a_record_from_the_far_future_is_named_and_not_waited_for(make_world):
    world = make_world("--grid", "1x1")
    with baton.connect(world.gateway().address) as ours:
        truck = ours.spawn("vehicle", Metres(5, 5))
        record = state_folder() / "calls" / f"{ours.world.id}-agency-0" / "damaged"
        record.write_text("400000000\n")
        send = [BATON, "send", "set", str(truck), "later", "--world", world.folder]
        refused = subprocess.run(
            send, capture_output=True, text=True, timeout=PATIENCE_S, check=False
        )
        assert (refused.returncode, str(record) in refused.stderr) == (2, True)
        with pytest.raises(baton.UnavailableError, match="damaged says"):
            ours.send(Set(truck, "later"))
        record.unlink()
        ours.send(Set(truck, "later"))


@pytest.fixture
def state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    return tmp_path / "baton" / "calls" / "world-police"


def leave(*last_ticks, rows=None):
    intents = Intents("world", "police")
    for last_tick in last_ticks:
        intents.begin("run", "caller", rows).write(last_tick)
    intents.disown()


def left(now=0):
    return Intents("world", "police").of_the_dead(now)


def test_only_the_open_calls_of_a_dead_program_of_the_same_agency_count(state):
    living = Intents("world", "police")
    answered, prolonged = living.begin("run", "a", None), living.begin("run", "b", None)
    for intent, last_tick in [(answered, 500), (prolonged, 100), (prolonged, 200)]:
        intent.write(last_tick)
    answered.erase()
    assert left() == []
    assert [stat.S_IMODE(it.stat().st_mode) for it in (state, *state.iterdir())] == [0o700, 0o600]
    living.disown()
    assert [(it.run, it.caller, it.doubt.last_tick) for it in left()] == [("run", "b", 200)]
    assert Intents("world", "fire").of_the_dead(0) == []


def test_what_a_living_process_has_given_up_holds_up_only_the_others_of_its_group(
    state, monkeypatch
):
    living = Intents("world", "police")
    intent = living.begin("run", "a", None)
    intent.write(500)
    intent.give_up()
    assert ([it.caller for it in left()], living.of_the_dead(0)) == (["a"], [])
    monkeypatch.setattr(os, "getpgrp", lambda: -1)
    assert left() == []


@pytest.mark.parametrize(("removed", "first_spared"), [((), 20), (["bus"], 21)])
def test_a_dead_feed_holds_up_no_newer_rows(state, removed, first_spared):
    leave(300, rows=DatedRows(10, 20, removed=removed))
    [doubt] = [it.doubt for it in left()]
    later = [
        None,
        *(DatedRows(it, 30, reported=["bus"]) for it in (first_spared - 1, first_spared)),
    ]
    assert [doubt.could_undo(it) for it in later] == [True, True, False]


def test_the_folder_and_its_files_stay_small_and_lose_no_tick_that_is_yet_to_come(state):
    for last_tick in range(2 * KEPT):
        leave(last_tick)
    assert len(left(now=0)) == len(list(state.iterdir())) == 2 * KEPT
    left(now=1000)
    assert sorted(it.doubt.last_tick for it in left()) == list(range(KEPT, 2 * KEPT))

    living = Intents("world", "police")
    for tick in range(10 * KEPT):
        living.of_the_dead(tick)
        intent = living.begin("run", "caller", None)
        intent.write(tick + 5)
        intent.give_up()
    assert max(it.stat().st_size for it in state.iterdir()) <= (KEPT + 2) * 256


def test_a_damaged_file_is_passed_over(state):
    leave(7)
    (state / "damaged").write_bytes(b"\xff\0\0 1\nx y z w\n\n9 x\n")
    assert 7 in [it.doubt.last_tick for it in left()]


def test_a_program_without_a_state_folder_says_so_once_and_goes_on(tmp_path, monkeypatch, caplog):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "file"))
    leave(1, 2)
    assert left() == []
    assert ["XDG_STATE_HOME" in it.message for it in caplog.records] == [True]
