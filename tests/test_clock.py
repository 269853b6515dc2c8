"""Directing an exercise through gateways: from Python, HTTP, the map and the command line."""

import json
import struct
import subprocess
from datetime import UTC, datetime, timedelta
from urllib.error import HTTPError
from xml.etree import ElementTree

import baton
import duckdb
import pytest
from baton import Coast, Metres, Spawn
from playwright.sync_api import expect

from conftest import BATON, MAP, eventually, free_ports

TRUCK = Spawn("vehicle", Metres(100, 500), speed_mps=2, plan=Coast(90))


def directed(world, *options):
    """The director's gateway and its Python client. Agency 1 countersigns."""
    world.gateway("--countersign", "agency-0", agency="agency-1")
    gateway = world.gateway(*options)
    return gateway, baton.connect(gateway.address, role="control")


def refusal(gateway, path, body):
    with pytest.raises(HTTPError) as raised:
        gateway.json(path, body)
    return raised.value.code, json.load(raised.value)["error"]["code"]


def cot(gateway):
    with gateway.open("/v1/cot") as document:
        (event,) = ElementTree.parse(document).findall("event")
    return datetime.fromisoformat(event.get("stale")), event.find("detail/remarks").text


def test_python_starts_speeds_pauses_steps_and_resumes_and_both_times_are_right(make_world):
    world = make_world(waits=True)
    gateway, director = directed(world)
    recorder = subprocess.Popen([BATON, "record", "kept"], cwd=world.folder)
    world.cleanup.callback(recorder.kill)
    clock = director.clock
    assert (clock.time().phase, clock.time().tick) == ("not_started", 0)
    eventually(lambda: gateway.json("/v1/status")["regions"][0]["health"] == "ok", "a quorum")
    assert gateway.json("/healthz")["clock"] == "not_started"
    assert refusal(gateway, "/v1/command", {"retire": {"id": 1}}) == (409, "not_started")
    assert refusal(gateway, "/v1/clock", {"change": "start"}) == (403, "forbidden")
    assert len(director.snapshot()) == 0

    assert clock.start().phase == "running"
    truck = director.send(TRUCK)
    watch = director.watch(every_ticks=200)
    next(watch)
    assert clock.set_speed(5).speed == 5
    paused = clock.pause()
    assert (paused.phase, paused.exercise) == ("paused", timedelta(seconds=paused.tick / 20))
    with pytest.raises(baton.NotRunningError, match="paused"):
        director.retire(truck.id)
    assert refusal(gateway, "/v1/command", {"retire": {"id": 1}}) == (409, "paused")
    assert next(update for update in watch if update.tick >= paused.tick).tick == paused.tick
    watch.close()

    # The world can be read where it stands, and TAK's markers outlive their tick by over 10 s.
    stood_at = clock.time(paused.tick).wall
    assert stood_at - clock.time(paused.tick - 10).wall == timedelta(milliseconds=100)
    (feature,) = gateway.json("/v1/entities.geojson")["features"]
    shown = feature["properties"]
    assert shown["x_m"] == pytest.approx(100 + (paused.tick - truck.tick) / 10)
    assert (datetime.fromisoformat(shown["time"]), shown["stale"]) == (stood_at, False)
    assert shown["exercise_s"] == paused.exercise.total_seconds()
    eventually(lambda: cot(gateway)[0] > stood_at + timedelta(seconds=11), "a renewed marker")
    assert f"Exercise time 00:00:{paused.exercise.seconds:02}" in cot(gateway)[1]
    assert gateway.json("/healthz") == {
        "health": "ok",
        "clock": "paused",
        "regions": 4,
        "regions_ok": 4,
    }

    stepped = clock.step(3)
    assert (stepped.phase, stepped.tick) == ("paused", paused.tick + 3)
    assert clock.resume(speed=1).phase == "running"
    evening = datetime.now(UTC) + timedelta(hours=8)
    assert abs(clock.pause(at=evening).pauses_at - evening) < timedelta(milliseconds=51)
    last = director.send(TRUCK).tick

    def is_recorded():
        audit = [BATON, "audit", "kept", "--json"]
        findings = subprocess.run(audit, cwd=world.folder, capture_output=True, check=False).stdout
        return json.loads(findings)["ticks_checked"] >= last

    eventually(is_recorded, "the recording")
    exported = json.loads(world.run("export", "kept", "all.parquet", "--to", last, "--json"))
    table, proven = f"'{world.folder}/all.parquet'", exported["times_proven_until"]
    query = (
        f"select distinct tick > {proven}, time is null, estimated_time is not null from {table}"
    )
    assert set(duckdb.sql(query).fetchall()) <= {(False, False, False), (True, True, True)}
    query = f"select distinct tick, exercise_s, epoch_ms(ifnull(time, estimated_time)) from {table}"
    rows = duckdb.sql(query).fetchall()
    assert {paused.tick, stepped.tick, last} <= {tick for tick, _, _ in rows}
    for tick, exercise_s, unix_ms in rows:
        assert exercise_s == tick / 20
        assert abs(unix_ms - gateway.json(f"/v1/time?tick={tick}")["unix_ms"]) <= 1


def test_only_the_agency_that_is_countersigned_can_change_the_clock(make_world):
    world = make_world("--speed-max", 5)
    _, director = directed(world)
    player = baton.connect(world.gateway(agency="agency-2").address, role="control")
    with pytest.raises(baton.OutcomeUnknownError, match="--countersign agency-2"):
        player.clock.pause()
    with pytest.raises(baton.InvalidError, match="speed"):
        director.clock.set_speed(10)
    with pytest.raises(baton.ImpossibleError, match="rewrite the past"):
        director.clock.pause(at=datetime.now(UTC) - timedelta(seconds=2))
    assert json.loads(world.run("clock", "--json"))["schedule"] == 0

    paused = json.loads(world.run("clock", "pause", "--agency", "agency-0", "--json"))
    assert (paused["state"], paused["signers"]) == ("paused", ["agency-0", "agency-1"])
    # Any f+1 can overrule a director.
    draft = ["--at", "+3s", "--out", "go.schedule"]
    world.run("clock", "resume", "--agency", "agency-2", *draft)
    world.run("clock", "sign", "go.schedule", "--agency", "agency-3")
    eventually(lambda: player.clock.time().phase == "running", "the resume")


def test_with_f_of_two_it_takes_two_gateways_that_countersign(make_world):
    world = make_world("-f", 2, "--grid", "1x1")
    _, director = directed(world)
    with pytest.raises(baton.OutcomeUnknownError, match="signatures of 3 agencies"):
        director.clock.pause()
    world.gateway("--countersign", "agency-0", agency="agency-5")
    assert director.clock.pause().phase == "paused"


@pytest.mark.parametrize("f", [1, 2])
def test_a_gateway_with_every_key_changes_the_clock_though_f_servers_are_down(make_world, f):
    world = make_world("-f", f, "--grid", "1x1")
    director = baton.connect(world.gateway(agency=None).address, role="control")
    assert director.clock.set_speed(2).speed == 2
    for server in range(1, 1 + f):
        world.servers[server].kill()
    assert director.clock.pause().phase == "paused"
    assert json.loads(world.run("clock", "--json"))["signers"] == [
        f"agency-{it}" for it in range(1 + f)
    ]


def test_a_change_that_nobody_countersigns_names_a_dead_server_as_a_cause(make_world):
    world = make_world("--grid", "1x1")
    _, director = directed(world)
    world.servers[1].kill()
    with pytest.raises(baton.OutcomeUnknownError, match="a server of its own that is up"):
        director.clock.pause()


def test_a_gateway_goes_on_countersigning_when_its_server_is_replaced(make_world):
    world = make_world("--grid", "1x1")
    _, director = directed(world)
    assert director.clock.set_speed(2).speed == 2
    world.run("amend", "draft", "new.toml", "replace", 1, "--address", f"127.0.0.1:{free_ports(1)}")
    for agency in ["agency-1", "agency-2"]:
        world.run("amend", "sign", "new.toml", "--agency", agency)
    world.run("amend", "submit", "new.toml", "--no-wait")
    world.servers[1].kill()
    world.serve(world.folder / "keys" / "agency-1.server-1.key").line()
    status = [BATON, "amend", "status", "--world", world.folder]
    eventually(lambda: subprocess.run(status, check=False).returncode == 0, "the new server")
    assert director.clock.pause().phase == "paused"


def test_a_command_that_a_pause_overtakes_does_not_hold_its_caller(make_world):
    world = make_world("--grid", "1x1")
    _, director = directed(world, "--timeout", 10)
    truck = director.send(TRUCK).id
    director.clock.pause(at=datetime.now(UTC) + timedelta(seconds=7))
    halted = [world.servers[2], world.servers[3]]
    for server in halted:
        server.pause()
    with pytest.raises(baton.OutcomeUnknownError, match="the world is paused"):
        director.retire(truck)
    for server in halted:
        server.resume()
    director.clock.resume()
    eventually(lambda: director.snapshot().empty, "the command to take effect")


def test_taks_markers_are_not_dated_back_to_the_pause_when_the_world_resumes(make_world):
    world = make_world("--grid", "1x1", "--tick-hz", 5)
    gateway, director = directed(world)
    director.send(TRUCK)
    paused = director.clock.pause().tick
    eventually(lambda: gateway.json("/v1/entities.geojson")["tick"] == paused, "the pause's tick")
    stale, _ = eventually(lambda: "STALE" not in (it := cot(gateway))[1] and it, "a marker")
    # The pause's tick stays the newest for two seconds more.
    director.clock.resume(speed=0.1)
    assert eventually(lambda: "running" in (it := cot(gateway))[1] and it, "the resume")[0] >= stale


def test_a_gateway_that_outlives_an_outage_goes_back_to_where_the_world_stopped(make_world):
    # It waits, since servers that took five seconds to start would be an outage already.
    world = make_world("--outage", 5, "--grid", "1x1", waits=True)
    gateway, director = directed(world)
    director.clock.start()
    truck = director.send(TRUCK).id
    watch = director.watch()
    gateway.json("/v1/entities.geojson")
    for server in world.servers.values():
        server.kill()
    stopped = director.tick_due()
    next(update for update in watch if update.tick > stopped + 200)
    world.start_servers()
    interrupted = eventually(
        lambda: (time := director.clock.time()).phase == "interrupted" and time, "the interruption"
    )
    assert interrupted.tick <= stopped + 1
    assert refusal(gateway, "/v1/command", {"retire": {"id": truck}}) == (409, "interrupted")
    again = next(update for update in watch if update.reset)
    # The servers may have been killed in the midst of a block, of which only some knew at first.
    if again.tick < interrupted.tick:
        again = next(update for update in watch if update.tick >= interrupted.tick)
    assert interrupted.tick <= again.tick <= director.clock.time().tick <= stopped + 1
    assert list(again.entities) == [truck]
    watch.close()

    def is_shown_fresh():
        shown, reached = gateway.json("/v1/entities.geojson"), director.clock.time().tick
        assert reached <= stopped + 1
        return (shown["tick"], shown["stale"], len(shown["features"])) == (reached, [], 1)

    eventually(is_shown_fresh, "the map's picture to go back")
    assert director.clock.resume().tick < stopped + 200
    director.retire(truck)


def test_the_maps_buttons_direct_the_clock_for_the_control_token_alone(make_world, page):
    world = make_world(waits=True)
    gateway, director = directed(world, "--web", MAP)
    headline = page.locator(".headline")
    page.goto(gateway.map_link)
    expect(headline).to_have_text("Not started")
    expect(page.locator(".clock")).to_have_count(0)

    page.goto(f"{gateway.url}/#token={gateway.token('control')}")
    for button, state in [
        ("Start", "All regions live"),
        ("2×", "All regions live, at 2×"),
        ("Pause", "Paused"),
    ]:
        page.get_by_role("button", name=button, exact=True).click()
        expect(headline).to_have_text(state)
    paused = director.clock.time()
    page.get_by_role("button", name="Step 1 s").click()
    minutes, seconds = divmod(paused.exercise.seconds + 1, 60)
    shown = f"tick {paused.tick + 20:,}T+00:{minutes:02}:{seconds:02}"
    expect(page.locator("header dl")).to_contain_text(shown)
    page.get_by_role("button", name="Resume").click()
    expect(headline).to_have_text("All regions live, at 2×")
    expect(page.locator(".log")).to_contain_text("the world is paused")


def test_a_layer_of_geoparquet_is_loaded_and_can_be_read_before_the_start(make_world, tmp_path):
    line = struct.pack("<BII6d", 1, 2, 3, 150.101, -33.499, 150.102, -33.499, 150.103, -33.498)
    layer = tmp_path / "buses.parquet"
    columns = "'vehicle' as kind, 'Bus 1' as name, 12.5 as speed_mps, 3 as depart_s"
    columns += ", uuid() as u, interval 1 day as i, [{'a': 1}] as l, now()::timestamp_ns as t"
    columns += ", time '12:00' as h, map {1: 2} as m"
    table = f"select {columns}, unhex('{line.hex()}') as geometry"
    duckdb.sql(f"copy ({table}) to '{layer}' (compression zstd)")
    gateway = make_world("--load", f"agency-2={layer}", waits=True).gateway()
    (feature,) = gateway.json("/v1/entities.geojson")["features"]
    shown = feature["properties"]
    assert feature["geometry"]["coordinates"] == pytest.approx([150.101, -33.499], abs=1e-7)
    assert (shown["name"], shown["agency"], shown["planned_speed_mps"]) == (
        "Bus 1",
        "agency-2",
        12.5,
    )
    assert shown["speed_mps"] == 0, "it has yet to depart"
    assert (shown["time"], shown["exercise_s"]) == (None, 0)


def test_a_planned_pause_is_still_shown_once_its_resume_is_planned(make_world):
    world = make_world()
    gateway = world.gateway()
    planned = json.loads(world.run("clock", "pause", "--at", "+8h", "--json"))
    at_night = json.loads(world.run("clock", "resume", "--at", "+20h", "--json"))
    assert planned["last_tick"] and at_night["last_tick"] == planned["last_tick"]
    assert f"it pauses at tick {planned['last_tick']}" in world.run("clock")
    pauses_at = gateway.json("/v1/time")["clock"]["pauses_at_unix_ms"]
    assert pauses_at // 1000 == datetime.fromisoformat(planned["stops_at"]).timestamp()


def test_an_interrupted_world_says_when_it_will_catch_up(make_world):
    world = make_world("--grid", "1x1", "--start", "2020-01-01T00:00:00Z")
    gateway = world.gateway()
    eventually(lambda: "is interrupted" in world.run("clock"), "the interruption")
    assert gateway.json("/v1/time")["clock"]["runs_from_unix_ms"] is None
    planned = json.loads(world.run("clock", "catch-up", "--at", "+8h", "--json"))
    assert planned["state"] == "interrupted" and planned["runs_from"]
    assert f"it runs from {planned['runs_from']}" in world.run("clock")
    runs_from = eventually(lambda: gateway.json("/v1/time")["clock"]["runs_from_unix_ms"], "a time")
    assert runs_from // 1000 == datetime.fromisoformat(planned["runs_from"]).timestamp()


def test_in_a_pause_the_next_tick_is_yet_to_come_and_no_region_is_blamed(make_world):
    world = make_world(waits=True)
    world.run("clock", "step", 5)
    gateway = world.gateway()
    eventually(lambda: gateway.json("/v1/time")["tick_due"] == 5, "the step")
    assert gateway.json("/v1/snapshot?tick=5")["tick"] == 5
    # A region that is slow to say how far it has got is rightly named, since it may be further on.
    beyond = "/v1/snapshot?tick=6"
    eventually(lambda: refusal(gateway, beyond, None) == (400, "out_of_range"), "the refusal")
