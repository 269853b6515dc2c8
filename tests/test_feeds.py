"""Streams and feeds say what they lack, and last through silence, a proxy and a want of threads."""

import contextlib
import json
import re
import resource
import socket
import subprocess
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPResponse, IncompleteRead
from itertools import product
from pathlib import Path
from urllib.error import HTTPError
from xml.etree import ElementTree

import baton
import grpc
import pytest
from baton import Metres

from conftest import BATON, PATIENCE_S, eventually, free_ports, need
from test_gis import events

NGINX = """
daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
  scgi_temp_path .;
  server {{
    listen 127.0.0.1:{port};
    location / {{
      proxy_pass {gateway.url};
      proxy_ssl_verify on;
      proxy_ssl_name localhost;
      proxy_ssl_trusted_certificate {gateway.certificate};
    }}
  }}
  server {{
    listen 127.0.0.1:{grpc_port} ssl http2;
    ssl_certificate {gateway.certificate};
    ssl_certificate_key {gateway.tokens}/tls.key;
    location / {{ grpc_pass grpcs://{gateway.address}; }}
  }}
}}
"""


def spawn_many(gateway, kind, name, count):
    at = [{"x_m": 10 + n % 190 * 10, "y_m": 10 + n // 190 * 10} for n in range(count)]
    spawns = [{"spawn": {"kind": kind, "at": it, "attributes": name.encode().hex()}} for it in at]
    answers = gateway.json("/v1/commands", {"commands": spawns})["answers"]
    assert {it["outcome"] for it in answers} == {"applied"}


def test_a_feed_that_is_cut_short_keeps_the_few_and_says_so(make_world):
    world = make_world()
    gateway = world.gateway("--cot", "127.0.0.1:0", "--cot-no-auth")
    spawn_many(gateway, "vehicle", "car", 4000)
    spawn_many(gateway, "fire", "fire", 2100)
    spawn_many(gateway, "person", "crew", 20)
    spawn_many(world.gateway(agency="agency-1"), "vehicle", "engine", 50)
    spawn_many(world.gateway(agency="agency-2"), "aircraft", "tanker", 30)

    with socket.create_connection(gateway.cot, PATIENCE_S) as tak:
        shown = Counter(it.detail.contact.callsign for it in events(tak.recv, 2001))
    few = {"engine": 50, "tanker": 30, "crew": 20}
    assert shown == {"car": 950, "fire": 950, **few, "ONLY 2000 OF 6200 SHOWN": 1}
    assert gateway.log.read_text().count("feed is only a sample") == 1
    for query, left_out in [("", "4200"), ("?limit=6199", "1"), ("?limit=6200", None)]:
        with gateway.open(f"/v1/cot{query}") as document:
            assert ElementTree.parse(document).getroot().get("left_out") == left_out


def test_a_feed_says_that_it_is_cut_short_though_all_are_of_one_class(make_world):
    gateway = make_world().gateway("--cot", "127.0.0.1:0", "--cot-no-auth")
    spawn_many(gateway, "vehicle", "car", 2500)
    spawn_many(gateway, "vehicle", "engine", 50)
    with socket.create_connection(gateway.cot, PATIENCE_S) as tak:
        shown = Counter(it.detail.contact.callsign for it in events(tak.recv, 2001))
    assert (shown["car"] + shown["engine"], shown["ONLY 2000 OF 2550 SHOWN"]) == (2000, 1)
    with gateway.open("/v1/cot") as document:
        assert ElementTree.parse(document).getroot().get("left_out") == "550"


def test_a_sample_keeps_named_engines_among_their_own_agencys_nameless_cars(make_world):
    gateway = make_world().gateway()
    spawn_many(gateway, "vehicle", "", 2500)
    spawn_many(gateway, "vehicle", "engine", 50)
    with gateway.open("/v1/cot?limit=200") as document:
        contacts = ElementTree.parse(document).findall("event/detail/contact")
    assert (len(contacts), sum(it.get("callsign") == "engine" for it in contacts)) == (200, 50)


def test_a_sample_keeps_engines_among_their_own_agencys_named_cars(make_world):
    gateway = make_world().gateway()
    spawn_many(gateway, "vehicle", "car 1", 2500)
    for number in range(5):
        spawn_many(gateway, "vehicle", f"engine {number}", 10)
    with gateway.open("/v1/cot?limit=300") as document:
        contacts = ElementTree.parse(document).findall("event/detail/contact")
    assert (len(contacts), sum("engine" in it.get("callsign") for it in contacts)) == (300, 50)


def test_a_sample_keeps_engines_among_cars_whose_attributes_are_no_text(make_world):
    gateway = make_world("--grid", "1x1").gateway()
    car = {"kind": "vehicle", "at": {"x_m": 5, "y_m": 5}}
    cars = [
        {"spawn": {**car, "attributes": bytes(it).hex()}} for it in product(b"\xf8\xff", repeat=10)
    ]
    gateway.json("/v1/commands", {"commands": cars})
    spawn_many(gateway, "vehicle", "Engine 7", 20)
    with gateway.open("/v1/cot?limit=300") as document:
        contacts = ElementTree.parse(document).findall("event/detail/contact")
    assert sum("Engine" in it.get("callsign") for it in contacts) == 20


K17 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue K17")


@pytest.mark.parametrize(
    ("word", "abc"),
    [
        ("Engine", "ABCDEFGHIJ"),
        ("消防车", "ABCDEFGHIJ"),
        pytest.param("ENG", "ABCDEFGHIJ", marks=K17),
        pytest.param("Engine", "ΓΔΘΛΞΠΣΦΨΩ", marks=K17),
    ],
)
def test_a_sample_keeps_engines_among_cars_that_are_named_by_number_plates(make_world, word, abc):
    gateway = make_world("--grid", "1x1").gateway()
    plates = [f"{''.join(letters)} 123" for letters in product(abc, repeat=3)]
    names = [*plates, *(f"{word} {number}" for number in range(20))]
    spawns = [
        {"spawn": {"kind": "vehicle", "at": {"x_m": 5, "y_m": 5}, "name": it}} for it in names
    ]
    gateway.json("/v1/commands", {"commands": spawns})
    with gateway.open("/v1/cot?limit=300") as document:
        contacts = ElementTree.parse(document).findall("event/detail/contact")
    engines = sum(word in it.get("callsign") for it in contacts)
    assert engines == 20, "known issue K17: each plate is a sort of its own"


def test_events_go_by_wall_time_under_a_fast_clock_and_in_a_pause_with_the_servers_off(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway()
    gateway.spawn("person", 5, 5, speed_mps=1, plan={"coast": {"heading_deg": 90}})

    def event(remark=""):
        with gateway.open("/v1/cot") as document:
            found = ElementTree.parse(document).findall("event")
        return [it for it in found if remark in it.findtext("detail/remarks")]

    world.run("clock", "speed", 2)
    eventually(lambda: event()[0].find("detail/track").get("speed") == "2.00", "twice the speed")
    world.run("clock", "pause")
    last = eventually(lambda: event("paused") and gateway.json("/v1/time"), "the pause")["tick_due"]
    eventually(lambda: gateway.json("/v1/entities.geojson")["tick"] == last, "its last tick")
    for server in world.servers.values():
        server.kill()
    eventually(lambda: event("STALE"), "the silence")
    first = event()[0].get("stale")
    eventually(lambda: event()[0].get("stale") > first, "the marker to be kept alive")


def test_a_quiet_feed_answers_a_ping(world):
    gateway = world.gateway("--cot", "127.0.0.1:0", "--cot-no-auth", "--cot-filter", "kind=fire")
    with socket.create_connection(gateway.cot, PATIENCE_S) as tak:
        tak.sendall(b'<event type="t-x-c-t"/>')
        assert [it.type for it in events(tak.recv, 1)] == ["t-x-c-t-r"]


def test_an_event_is_marked_as_an_exercise_and_its_course_is_under_360(gateway):
    gateway.spawn("aircraft", 500, 500, speed_mps=5, plan={"coast": {"heading_deg": 359.97}})
    with gateway.open("/v1/cot?kind=aircraft") as document:
        (event,) = ElementTree.parse(document).findall("event")
    assert (event.get("opex"), event.find("detail/track").get("course")) == ("e", "0.0")


def test_a_name_is_the_same_in_tak_in_geojson_and_when_it_is_found(gateway):
    names = {"ж" * 42: "ж" * 42, "Bus 2\n": "Bus 2", "x" * 70: "x" * 63 + "…"}
    ids = [gateway.spawn("vehicle", 5, 5, attributes=it.encode().hex()) for it in names]
    assert [gateway.json(f"/v1/entities/{it}")["name"] for it in ids] == list(names.values())
    features = gateway.json("/v1/entities.geojson?kind=vehicle")["features"]
    assert {it["properties"]["name"] for it in features} == set(names.values())
    with gateway.open("/v1/cot?kind=vehicle") as document:
        contacts = ElementTree.parse(document).findall("event/detail/contact")
    assert {it.get("callsign") for it in contacts} == set(names.values())


def behind_nginx(gateway, tmp_path, request):
    """The proxy's ports for HTTP and for gRPC."""
    port = free_ports()
    settings = NGINX.format(port=port, grpc_port=port + 1, gateway=gateway)
    (tmp_path / "nginx.conf").write_text(settings)
    nginx = subprocess.Popen([need("nginx"), "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"])
    request.addfinalizer(nginx.kill)

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port + 1)) == 0

    eventually(listens, "nginx")
    return port, port + 1


def test_python_commands_through_nginx(gateway, tmp_path, request, monkeypatch):
    """A ping would make nginx send what it is holding back, so there are none."""
    _, port = behind_nginx(gateway, tmp_path, request)
    channel, no_pings = grpc.secure_channel, [("grpc.http2.bdp_probe", 0)]
    monkeypatch.setattr(grpc, "secure_channel", lambda to, trust, *_: channel(to, trust, no_pings))
    token, trusted = gateway.token("command"), gateway.certificate
    # The connection is closed first, which ends a call that is stuck.
    with (
        ThreadPoolExecutor(1) as pool,
        baton.connect(f"127.0.0.1:{port}", token=token, ca_file=trusted) as ours,
    ):
        person = pool.submit(ours.spawn, "person", Metres(5, 5)).result(PATIENCE_S / 2)
        assert ours.find(person).kind == "person"


def test_streams_pass_through_nginx_at_once_and_beat_in_a_pause(make_world, tmp_path, request):
    world = make_world(waits=True)
    gateway = world.gateway()
    port, _ = behind_nginx(gateway, tmp_path, request)

    def through(path):
        bearer = {"Authorization": f"Bearer {gateway.token('view')}"}
        asked = urllib.request.Request(f"http://127.0.0.1:{port}{path}", headers=bearer)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(asked, timeout=50)

    with through("/v1/watch") as watch, through("/v1/cot?follow=true") as feed:
        assert json.loads(watch.readline())["reset"]
        while (first := watch.read(1)) == b"{":
            watch.readline()
        assert first == b" "
        assert [it.type for it in events(feed.read1, 1)] == ["t-x-c-t-r"]
        assert watch.peek(1).startswith(b" ")
        world.run("clock", "start")
        assert json.loads(watch.readline())["tick"] in (0, 1)


def test_a_watch_that_is_not_read_holds_up_no_other_and_then_gets_every_tick(make_world):
    """Its snapshot is more than the sockets hold, and the mirror forgets its tick meanwhile."""
    world = make_world("--population", 60_000, "--grid", "2x1", waits=True)
    gateway = world.gateway()
    with gateway.open("/v1/watch") as slow, gateway.open("/v1/watch?kind=fire") as prompt:
        slow.peek(1)
        world.run("clock", "start")
        world.run("clock", "speed", "3")
        assert any(json.loads(line)["tick"] >= 500 for line in prompt)
        world.run("clock", "pause")

        table, ticks, resets = {}, [], 0
        for update in map(json.loads, slow):
            table.update((it["id"], (it["region"], it["hops"])) for it in update["entities"])
            ticks += [] if update["more"] else [update["tick"]]
            resets += update["reset"]
            if update["tick"] == 20:
                with gateway.open("/metrics") as metrics:
                    assert b"\nbaton_gateway_past_mirrors 0\n" not in metrics.read()
            if update["tick"] >= 500 and update["cursor"]:
                break
    assert (resets, sorted(set(ticks))) == (1, list(range(ticks[-1] + 1)))
    truth = gateway.json(f"/v1/snapshot?tick={ticks[-1]}")["entities"]
    assert table == {it["id"]: (it["region"], it["hops"]) for it in truth}


def limit_address_space(gateway, spare):
    """Leaves the gateway so many more bytes than it has. Returns the limits that it had."""
    status = Path(f"/proc/{gateway.child.pid}/status").read_text()
    size = int(re.search(r"VmSize:\s*(\d+)", status)[1]) << 10
    before = resource.prlimit(gateway.child.pid, resource.RLIMIT_AS)
    return resource.prlimit(gateway.child.pid, resource.RLIMIT_AS, (size + spare, before[1]))


def test_a_gateway_that_cannot_start_a_thread_still_serves_every_read(world, monkeypatch):
    """With stacks so large, it runs out of addresses for a thread and not for anything else."""
    monkeypatch.setenv("RUST_MIN_STACK", str(4 << 30))
    gateway = world.gateway()
    person = gateway.spawn("person", 5, 1500)
    limit_address_space(gateway, 1 << 30)

    for watch in [gateway.open("/v1/watch") for _ in range(20)]:
        assert person in [it["id"] for it in json.loads(watch.readline())["entities"]]
    assert gateway.json(f"/v1/entities/{person}")["entity"]["id"] == person
    for route, key in [("entities.geojson", "features"), ("snapshot", "entities")]:
        listed = gateway.json(f"/v1/{route}?region=2&kind=person")[key]
        assert [it["id"] for it in listed] == [person]


def test_a_gateway_that_cannot_start_a_thread_still_counts(world, monkeypatch):
    monkeypatch.setenv("RUST_MIN_STACK", str(4 << 30))
    gateway = world.gateway()
    gateway.spawn("person", 5, 1500)
    limit_address_space(gateway, 1 << 30)
    assert gateway.json("/v1/counts?region=2&kind=person")["total"] >= 1


def gateway_within(kib, world, monkeypatch, tmp_path, *options):
    limited = tmp_path / "limited"
    limited.write_text(f'#!/bin/sh\nulimit -c 0; ulimit -v {kib}; exec "{BATON}" "$@"\n')
    limited.chmod(0o700)
    monkeypatch.setattr("conftest.BATON", limited)
    return world.gateway(*options)


def test_a_gateway_outlives_a_thread_that_gets_a_stack_and_nothing_more(
    world, monkeypatch, tmp_path
):
    stack = 8 << 20
    monkeypatch.setenv("RUST_MIN_STACK", str(stack))
    gateway = gateway_within(4_000_000, world, monkeypatch, tmp_path)
    count, threads = "/v1/counts?region=0&kind=fire", Path(f"/proc/{gateway.child.pid}/task")

    def starts_a_thread():
        before = set(threads.iterdir())
        limit_address_space(gateway, stack + resource.getpagesize())
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(gateway.json, [count] * 64))
        return set(threads.iterdir()) - before

    with gateway.open("/v1/watch?region=0&kind=fire") as watch:
        watch.readline()
        eventually(starts_a_thread, "a new thread")
        assert gateway.json(count)


def test_a_gateway_that_runs_short_of_memory_withdraws_unknown_commands(make_world):
    world = make_world()
    gateway = world.gateway("--timeout", 3)
    truck = world.gateway().spawn("vehicle", 5, 5)
    for server in world.servers.values():
        server.pause()
    route = {"route": {"waypoints": [{"x_m": 5 + n % 2, "y_m": 9} for n in range(1_000)]}}
    drives = [{"drive": {"id": truck, "speed_mps": 1, "plan": route}}] * 50
    answers = gateway.json("/v1/commands", {"commands": drives})["answers"]

    def codes():
        paths = [f"/v1/commands/{it['ticket']}" for it in answers]
        return Counter(gateway.json(it, role="command")["code"] for it in paths)

    assert codes() == {"unknown": 50}
    limit_address_space(gateway, 32 << 20)
    eventually(lambda: codes()["exhausted"] > 25, "most of them to be withdrawn")


def test_under_a_limit_on_address_space_watches_that_do_not_fit_are_refused(
    world, monkeypatch, tmp_path
):
    gateway = gateway_within(2_000_000, world, monkeypatch, tmp_path)
    with ThreadPoolExecutor(50) as pool:
        served = list(pool.map(gateway.open, ["/v1/watch?region=3"] * 500))

    before = limit_address_space(gateway, 128 << 20)
    with pytest.raises(HTTPError) as refusal:
        gateway.open("/v1/watch?region=3")
    assert json.load(refusal.value)["error"]["code"] == "exhausted"
    resource.prlimit(gateway.child.pid, resource.RLIMIT_AS, before)
    for watch in [*served, gateway.open("/v1/watch?region=3")]:
        assert json.loads(watch.readline())["reset"]


def test_watches_that_begin_at_once_are_not_let_in_on_memory_that_others_will_need(
    make_world, monkeypatch, tmp_path
):
    world = make_world("--population", 60_000, "--grid", "1x1", waits=True)
    gateway = gateway_within(800_000, world, monkeypatch, tmp_path)
    bearer = f"Authorization: Bearer {gateway.token('view')}"
    lines = [gateway.connect() for _ in range(100)]
    for line in lines:
        line.sendall(f"GET /v1/watch HTTP/1.1\r\nHost: x\r\n{bearer}\r\n\r\n".encode())
    answers = [HTTPResponse(line) for line in lines]
    for answer in answers:
        answer.begin()
        said = map(json.loads, answer)
        if answer.status == 200:
            assert any(not update["stale"] for update in said)
        else:
            assert next(said)["error"]["code"] == "exhausted"
    assert {answer.status for answer in answers} == {200, 429}
    assert gateway.json("/v1/world")


def test_a_large_region_is_loaded_only_under_a_limit_that_it_fits(
    make_world, monkeypatch, tmp_path
):
    world = make_world("--population", 10**6, "--grid", "1x1", "--size", "9000x9000", waits=True)

    def snapshot(gateway):
        try:
            return gateway.open("/v1/snapshot?kind=fire").status
        except HTTPError as refusal:
            return refusal.code

    cramped = gateway_within(500_000, world, monkeypatch, tmp_path, "--timeout", 3)
    assert snapshot(cramped) == 503
    assert snapshot(gateway_within(4_000_000, world, monkeypatch, tmp_path)) == 200
    assert cramped.json("/v1/world")


def test_a_region_is_loaded_under_a_limit_of_just_over_a_gibibyte(world, monkeypatch, tmp_path):
    """That is what the allocator would reserve at once, if it could."""
    gateway = gateway_within(1_250_000, world, monkeypatch, tmp_path)
    assert gateway.open("/v1/snapshot?region=0").status == 200


@pytest.mark.parametrize("kib", ["unlimited", 950_000])
def test_views_that_are_not_read_are_refused_before_they_fill_the_gateway(
    kib, make_world, monkeypatch, tmp_path
):
    """Each has 14 MB, which is far more than the sockets hold."""
    world = make_world("--population", 500_000, "--size", "20000x20000", waits=True)
    gateway = gateway_within(kib, world, monkeypatch, tmp_path)
    assert gateway.json("/v1/snapshot?kind=fire")
    unread = []
    try:
        while len(unread) < 80:
            unread.append(gateway.open("/v1/view?limit=500000"))
    except HTTPError as refusal:
        code = json.load(refusal)["error"]["code"]
    else:
        # On a busy machine the first are cut off before the last have been made.
        with pytest.raises((IncompleteRead, OSError)):
            unread[0].read()
        return
    assert code == "exhausted"
    assert gateway.json("/v1/world")


def test_callers_that_come_at_once_take_turns_under_a_limit(make_world, monkeypatch, tmp_path):
    world = make_world("--population", 300_000, "--size", "20000x20000", waits=True)
    gateway = gateway_within(700 << 10, world, monkeypatch, tmp_path, "--timeout", 120)
    assert gateway.json("/v1/snapshot?kind=fire")
    with ThreadPoolExecutor(16) as pool:
        assert all(pool.map(lambda it: gateway.open(it).read(), ["/v1/view?limit=500000"] * 16))


def test_a_gateway_outlives_a_loaded_region_that_outgrows_its_limit(
    make_world, monkeypatch, tmp_path
):
    """The region grows by 200 MB, which is far more than the allocator has in hand."""
    world = make_world("--grid", "1x1")
    others = [world.gateway(agency=f"agency-{n}") for n in range(4)]
    gateway = gateway_within(800_000, world, monkeypatch, tmp_path)
    heavy = {"spawn": {"kind": "person", "at": {"x_m": 5, "y_m": 5}, "attributes": "00" * 4000}}
    with gateway.open("/v1/watch?kind=fire") as watch, ThreadPoolExecutor(4) as pool:
        watch.readline()
        limit_address_space(gateway, 0)
        for _ in range(50):
            list(pool.map(lambda it: it.json("/v1/commands", {"commands": [heavy] * 250}), others))
            assert gateway.child.poll() is None, "it has aborted"
        assert any(json.loads(watch.readline()).get("stale") for _ in range(20 * PATIENCE_S))
    with contextlib.suppress(subprocess.TimeoutExpired):
        gateway.child.wait(PATIENCE_S)
    assert gateway.child.poll() is None, "it has aborted"
