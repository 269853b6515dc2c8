"""A write that was given up undoes no later one, whichever of the agency's gateways takes that."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.error import HTTPError

import baton
import grpc
import pytest
from baton import Metres, Set
from baton.v1.report_pb2 import Removals

from conftest import eventually, free_ports

# A gateway signs nothing for a region that has been silent for five seconds.
SILENCE_S = 6
LEASE_S = 15


def ended(connection, ticket):
    with contextlib.suppress(baton.ImpossibleError):
        try:
            connection.look_up(ticket)
        except baton.OutcomeUnknownError:
            return False
    return True


def test_an_unknown_command_does_not_undo_one_through_another_gateway(make_world):
    world = make_world()
    first = world.gateway("--timeout", 1)
    with baton.connect(first.address) as old, baton.connect(world.gateway().address) as new:
        truck = new.spawn("vehicle", Metres(10, 10))
        old.tick_due()
        for server in (0, 1):
            world.servers[server].pause()
        time.sleep(SILENCE_S)
        with pytest.raises(baton.OutcomeUnknownError) as unknown:
            old.send(Set(truck, "given up"))
        first.pause()
        for server in (0, 1):
            world.servers[server].resume()
        new.send(Set(truck, "later"))
        first.resume()
        eventually(lambda: ended(old, unknown.value.ticket), "the old command's end")
        assert new.find(truck).attributes == b"later"


@pytest.mark.parametrize("restarts", [False, True])
def test_a_delayed_removal_does_not_undo_a_command_through_another_run(
    make_world, monkeypatch, restarts
):
    world, listen = make_world(), ("--listen", f"127.0.0.1:{free_ports()}")
    first = world.gateway(*listen)
    with baton.connect(first.address) as old:
        truck = old.spawn("vehicle", Metres(5, 5), key="truck")
        remove, delayed = old._line.stub.Remove, []

        def interrupted(table, metadata):
            delayed.append((table, metadata))
            raise KeyboardInterrupt

        monkeypatch.setattr(old._line.stub, "Remove", SimpleNamespace(future=interrupted))
        with pytest.raises(KeyboardInterrupt):
            old.remove("truck")
        [(table, metadata)] = delayed
        if restarts:
            first.kill()
        second = world.gateway(*listen) if restarts else world.gateway()
        with baton.connect(second.address) as new:
            new.send(Set(truck, "later"))
            with contextlib.suppress(grpc.RpcError):
                remove(table, metadata=metadata, timeout=60, wait_for_ready=True)
            new.clock.wait(new.tick_due() + 20)
            assert new.find(truck).attributes == b"later"


def test_a_bare_table_is_refused_whole_once_its_caller_has_raised_its_generation(gateway):
    def named(generation):
        return {"baton-caller": "bare", "baton-generation": str(generation)}

    with baton.connect(gateway.address) as ours:
        truck, table = ours.spawn("vehicle", Metres(5, 5), key="bare"), Removals(key=["bare"])
        gateway.open("/v1/command", {"set": {"id": truck, "attributes": ""}}, **named(1)).close()
        metadata = [("authorization", f"Bearer {gateway.token('command')}"), *named(0).items()]
        with pytest.raises(grpc.RpcError, match="given it up"):
            ours._line.stub.Remove(table, metadata=metadata, timeout=60)
        assert ours.find(truck).key == "bare"


@pytest.mark.parametrize("removes", [False, True])
@pytest.mark.parametrize("tolerance_m", [0, 50])
def test_a_dated_feed_goes_on_at_once_through_another_run_and_is_not_undone(
    make_world, monkeypatch, removes, tolerance_m
):
    world = make_world()
    with (
        baton.connect(world.gateway().address) as old,
        baton.connect(world.gateway().address) as new,
    ):
        tick = old.clock.wait(5).tick
        new.report(key="bus", x_m=5, y_m=5, tick=tick)
        name = "Remove" if removes else "Report"
        method, delayed = getattr(old._line.stub, name), []

        def interrupted(table, metadata):
            delayed.append((table, metadata))
            raise KeyboardInterrupt

        monkeypatch.setattr(old._line.stub, name, SimpleNamespace(future=interrupted))
        with pytest.raises(KeyboardInterrupt):
            if removes:
                old.remove("bus", tick=tick + 1)
            else:
                old.report(key="bus", x_m=900, y_m=5, tick=tick + 2)
        [(table, metadata)] = delayed
        new.clock.wait(tick + 2)
        new.report(key="bus", x_m=6, y_m=5, tick=tick + 2, tolerance_m=tolerance_m)
        # It would be refused, had the later one waited for its last tick.
        assert not method(table, metadata=metadata, timeout=60).failures
        assert new.snapshot().set_index("key").x_m["bus"] < 7


def test_a_call_outlasts_a_change_from_the_slowest_speed_to_the_fastest(make_world):
    world = make_world("--grid", "2x1")
    world.run("clock", "speed", 0.1)
    with baton.connect(world.gateway().address) as ours, ours._line.begin_call() as call:
        world.run("clock", "speed", 10)
        for _ in range(100):
            now, headers = ours.tick_due(), dict(call.headers)
            assert now < int(headers.get("baton-prolong", headers["baton-last-tick"]))
            time.sleep(0.03)
        call.is_settled = True


def test_a_table_that_comes_after_its_last_tick_fails_as_the_documented_loop_expects(
    gateway, monkeypatch
):
    monkeypatch.setattr(baton.calls.Call, "headers", (("baton-last-tick", "1"),))
    with baton.connect(gateway.address) as ours, pytest.raises(baton.UnavailableError):
        ours.report(key="late", x_m=5, y_m=5, tick=ours.clock.wait(5).tick)


def test_a_call_that_is_still_waited_for_outlasts_its_first_last_tick(make_world):
    world = make_world()
    gateway = world.gateway()
    with baton.connect(gateway.address) as ours, ThreadPoolExecutor() as pool:
        truck = ours.spawn("vehicle", Metres(10, 10))
        for server in (0, 1):
            world.servers[server].pause()
        time.sleep(SILENCE_S)
        command = pool.submit(ours.send, Set(truck, "patient"))
        table = pool.submit(ours.report, key="bus", x_m=5, y_m=5)
        time.sleep(LEASE_S + 2)
        for server in (0, 1):
            world.servers[server].resume()
        assert (command.result().id, table.result().applied) == (truck, 1)


def test_a_call_waits_for_its_first_tick_and_keeps_to_the_run_that_it_names(gateway):
    truck = gateway.spawn("vehicle", 5, 5)
    stop = {"drive": {"id": truck, "speed_mps": 0, "plan": {"stop": {}}}}
    with gateway.open("/v1/command", stop, **{"baton-caller": "a"}) as answer:
        first, run = int(answer.headers["baton-tick"]) + 30, answer.headers["baton-run"]
    headers = {"baton-first-tick": str(first), "baton-run": run}
    with gateway.open("/v1/command", stop, **headers) as answer:
        assert json.load(answer)["tick"] >= first
    with pytest.raises(HTTPError, match="503"):
        gateway.open("/v1/command", stop, **{"baton-run": run + "0"})


def test_baton_send_gives_up_only_when_what_it_has_signed_has_expired(make_world):
    # Its ticks are so long that regions still seem alive when the command leaves.
    world = make_world("--grid", "1x1", "--tick-hz", 1, "--population", 1)
    world.run("clock", "speed", 0.4)
    signed_after = json.loads(world.run("send", "set", 0, "old", "--json"))["certificate"]["tick"]
    for server in (0, 1):
        world.servers[server].kill()
    with pytest.raises(subprocess.CalledProcessError, match="status 3"):
        world.run("send", "set", 0, "given up", "--timeout", 8)
    assert json.loads(world.run("clock", "--json"))["tick"] > signed_after + 5


def test_a_row_that_is_let_in_during_a_pause_is_not_dated_before_its_first_tick(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway()
    with baton.connect(gateway.address) as ours, gateway.connect() as line:
        truck = ours.spawn("vehicle", Metres(5, 5), key="truck")
        world.run("clock", "pause")
        eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
        first = ours.tick_due() + 200
        row = json.dumps({"key": "truck", "x_m": 900, "y_m": 5})
        head = [
            "POST /v1/reports HTTP/1.1",
            f"Host: {gateway.address}",
            f"Authorization: Bearer {gateway.token('command')}",
            "Content-Type: application/json",
            f"Content-Length: {len(row)}",
            f"baton-first-tick: {first}",
            "Expect: 100-continue",
        ]
        line.sendall("\r\n".join([*head, "", ""]).encode())
        # The gateway asks for the body once it has let the call in.
        assert b" 100 " in line.recv(100)
        world.run("clock", "resume")
        line.sendall(row.encode())
        assert b" 200 " in line.recv(1000)
        assert gateway.json(f"/v1/entities/{truck}")["entity"]["report_tick"] >= first - 1
