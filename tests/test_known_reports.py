"""Known bugs of `baton report` and `baton orders`. Those with a mark are open."""

import contextlib
import csv
import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.error import HTTPError

import pytest
from lxml import html

from conftest import BATON, PATIENCE_S, World, eventually
from known import demand, known, within
from test_html_report import HOME, SAFE, SHELTER, ZONE, feature
from test_map import goto
from test_people import add, admitted, bearing, logged, status
from test_stale_reads import servers_of


def record(world):
    last = json.loads(world.run("clock", "pause", "--json", "--timeout", PATIENCE_S))["tick"]
    world.run("record", "kept", "--until", last)
    return last


def report(world, *logs, name="report.html"):
    options = [word for it in logs for word in ("--orders", it)]
    return json.loads(world.run("report", "kept", name, *options, "--json"))


def apply(gateway, commands, token=None):
    headers = bearing(token) if token else {}
    with gateway.open("/v1/commands", {"commands": commands}, **headers) as response:
        answers = json.load(response)["answers"]
    assert {it["outcome"] for it in answers} == {"applied"}
    return answers


def spawn(x_m, **more):
    return {"spawn": {"kind": "vehicle", "at": {"x_m": x_m, "y_m": 500}, **more}}


def test_riders_who_are_removed_with_their_bus_have_arrived_at_the_shelter(make_world):
    world = make_world("--grid", "1x1", "--size", "2000x2000")
    gateway = world.gateway()
    gateway.json("/v1/shapes", feature("Hall", SHELTER, **{"class": "shelter"}))
    leavers = []
    for _ in range(10):
        rider, bus = (gateway.send(spawn={"kind": it, "at": HOME}) for it in ("person", "vehicle"))
        gateway.send(board={"id": rider, "vehicle": bus})
        gateway.send(drive={"id": bus, "speed_mps": 250, "plan": {"goto": SAFE}})
        leavers += [rider, bus]
    eventually(lambda: gateway.json("/v1/counts?shape=Hall")["total"] == 20, "the buses")
    ticks = [it["tick"] for it in apply(gateway, [{"retire": {"id": it}} for it in leavers])]
    assert any(rider == bus for rider, bus in zip(ticks[::2], ticks[1::2], strict=True))
    record(world)
    (hall,) = report(world)["areas"]
    last = hall["counts"][-1][-1]
    assert last["vehicles_removed"] == 10
    assert last["people_removed"] == 10


def test_a_report_goes_on_beside_a_halted_region_or_says_that_it_does_not(make_world):
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway = world.gateway()
    recorder = subprocess.Popen([BATON, "record", "kept", "--unnamed"], cwd=world.folder)
    world.cleanup.callback(recorder.wait)
    world.cleanup.callback(recorder.kill)
    ann = add(world, gateway, "Ann", "--units", "all")

    def have_recorded(order):
        def is_there():
            with contextlib.suppress(subprocess.CalledProcessError):
                return all(it["answer"] for it in logged(world, "Ann", "kept"))

        (answer,) = apply(gateway, [order], ann)
        eventually(is_there, "the order to be recorded")
        return answer["tick"]

    have_recorded(spawn(1500))
    for server in servers_of(world, gateway, 1)[:2]:
        server.kill()
    later = gateway.json("/v1/time")["tick_due"] + 200
    eventually(lambda: gateway.json("/v1/snapshot?region=0")["tick"] > later, "ten more seconds")
    tick = have_recorded(spawn(500))
    recorder.kill()
    told = report(world)
    header = html.parse(world.folder / "report.html").xpath("string(//header)")
    assert told["last_tick"] >= tick or "region 1 ends early" in header
    assert "region 1 ends early" in world.run("export", "kept", "all.parquet")


def test_the_timeline_has_an_evacuation_among_many_orders(make_world):
    world = make_world("--grid", "1x1", "--size", "2000x2000")
    gateway = world.gateway()
    units = [it["id"] for it in apply(gateway, [spawn(500)] * 50)]
    crews = "".join(f"Crew {number},all\n" for number in range(50))
    (world.folder / "crews.csv").write_text("name,units\n" + crews)
    world.run("people", "import", "crews.csv", "links.csv", "--url", gateway.url)
    links = csv.DictReader((world.folder / "links.csv").read_text().splitlines())
    tokens = [admitted(gateway, it["token"]) for it in links]
    for step in range(120):
        fire = feature("Fire", (*SHELTER[:3], SHELTER[3] + step / 1e6), **{"class": "perimeter"})
        gateway.json("/v1/shapes", fire)
        if step in (0, 60):
            state = {"class": "zone", "status": "evacuate" if step else "normal"}
            gateway.json("/v1/shapes", feature("Ridge", ZONE, **state))
    for token, unit in zip(tokens, units, strict=True):
        drives = [{"drive": {"id": unit, "speed_mps": 1, "plan": goto(n, 9)}} for n in range(105)]
        labels = [{"label": {"id": unit, "tags": [f"task{n}"]}} for n in range(105)]
        apply(gateway, drives + labels, token)
    record(world)
    timeline = [it["words"] for it in report(world, gateway.tokens / "orders")["milestones"]]
    assert any("evacuate" in it for it in timeline), timeline


@pytest.fixture(scope="module")
def past(tmp_path_factory):
    """Ann closes a region and opens it. Bo orders two spawns, and Cy one in a pause."""
    with contextlib.ExitStack() as cleanup:
        world = World(tmp_path_factory.mktemp("baton"), cleanup, "--grid", "2x1")
        gateway = world.gateway()
        ann, bo, cy = (add(world, gateway, it, "--role", "control") for it in ("Ann", "Bo", "Cy"))
        for kinds in (["vehicle"], []):
            apply(gateway, [{"close": {"region": 0, "kinds": kinds}}], ann)
        for day, x_m in [("monday", 500), ("tuesday", 1500)]:
            apply(gateway, [spawn(x_m)], bo)
            shutil.copytree(gateway.tokens / "orders", world.folder / day)
        last = record(world)
        eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
        with pytest.raises(HTTPError) as refusal:
            gateway.open("/v1/command", spawn(500), **bearing(cy))
        assert "paused" in refusal.value.read().decode()
        yield SimpleNamespace(world=world, logs=gateway.tokens / "orders", last=last)


def test_an_opening_does_not_read_as_a_closure(past):
    lines = [it for it in past.world.run("orders", "kept").splitlines() if "Ann" in it]
    closure, opening = (re.split(r"\t| {2,}", it)[-1] for it in lines)
    assert "vehicle" in closure
    assert opening == "open region 0"


def test_an_order_that_erases_something_says_so(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway()
    ann, bus = add(world, gateway, "Ann", "--units", "all"), gateway.spawn("vehicle", 500, 500)
    parts = [("invite", {}), ("label", {"name": ""}), ("label", {"tags": []})]
    parts += [("set", {"attributes": ""}), ("label", {"type": "bus"})]
    apply(gateway, [{verb: {"id": bus, **part}} for verb, part in parts], ann)
    said = [re.split(r"\t| {2,}", it)[-1] for it in world.run("orders").splitlines()[1:]]
    assert [it.replace(f"id {bus}", "it") for it in said] == [
        "withdraw the invitation of it",
        "label it, no name",
        "label it, no tags",
        "set it, no attributes",
        'label it, type "bus"',
    ]


def test_an_order_in_two_copies_of_a_log_is_listed_once(past):
    def listed(*logs):
        orders = report(past.world, *logs, name=f"{len(logs)}.html")["orders"]["listed"]
        return [it["words"] for it in orders if it["person"] == "Bo"]

    once = listed("tuesday")
    assert len(once) == 2
    assert listed("monday", "tuesday") == once


def test_orders_finds_outcomes_in_two_recordings(past):
    for region in range(2):
        only = "--regions", region, "--unnamed", "--from", 0, "--until", past.last
        past.world.run("record", f"half-{region}", *only)
    orders = logged(past.world, "Bo", "half-0", "--with", "half-1")
    assert [bool(it["answer"]) for it in orders] == [True, True]


@known("R3607")
def test_an_order_that_was_refused_in_a_pause_is_reported_as_refused(past):
    orders = report(past.world, past.logs)["orders"]["listed"]
    (words,) = [it["words"] for it in orders if it["person"] == "Cy"]
    demand(re.search("refused|rejected", words, re.IGNORECASE), words)


def test_a_resume_that_waits_for_the_servers_is_dated_at_the_pause(make_world):
    world = make_world("--grid", "1x1", waits=True)
    gateway = world.gateway()
    world.run("clock", "start", "--timeout", PATIENCE_S)
    director = add(world, gateway, "Director", "--role", "control")
    gateway.spawn("vehicle", 500, 500)
    paused_at = json.loads(world.run("clock", "pause", "--json", "--timeout", PATIENCE_S))["tick"]
    for process in [gateway, *world.servers.values()]:
        process.kill()
    gateway = world.gateway(agency=None)

    def resume():
        return status(gateway, director, "/v1/clock", {"change": "resume"}) == 200

    with ThreadPoolExecutor() as pool:
        resumed = pool.submit(eventually, resume, "the resume")
        within(10, lambda: logged(world, "Director"))
        world.start_servers()
        resumed.result()
    gateway.spawn("vehicle", 500, 500)
    record(world)
    orders = report(world, gateway.tokens / "orders")["orders"]["listed"]
    ticks = [it["tick"] for it in orders if it["person"] == "Director"]
    assert min(ticks) >= paused_at
