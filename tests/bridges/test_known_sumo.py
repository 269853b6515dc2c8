"""Open bugs of closed roads in real SUMO, on the grid of `test_sumo_closures.py`."""

import json
import math
import random
from multiprocessing import get_context
from types import SimpleNamespace
from xml.etree import ElementTree

import pytest
from baton.sumo.closures import Closures
from baton.sumo.scenario import ScenarioError
from test_sumo import TICK_HZ, now, said, start, traffic
from test_sumo_closures import ACROSS, ROW, box, drawn, erased, make, playing

from conftest import PATIENCE_S, eventually
from known import demand, known

FLOW = f'<flow id="car" begin="5" end="100" period="8"><route edges="{ROW}"/></flow>'


@pytest.fixture(autouse=True)
def own_log(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


def scenario(folder, routes, network=""):
    return make(folder, network, f"<routes>{routes}</routes>")


def roads(run, vehicle):
    assert vehicle in run.places
    return {road for road, _ in run.places[vehicle].values()}


def last_places(config, *options):
    try:
        with playing(config, *options) as run:
            run.until(350)
    except ScenarioError as error:
        return str(error)
    return {it: places[349][1] for it, places in run.places.items() if 349 in places}


@known("B3622")
def test_a_saved_state_of_busy_traffic_gives_the_same_traffic_or_is_refused(tmp_path):
    def play(*options):
        # A process that has played before does not load a state exactly.
        with get_context("spawn").Pool(1) as process:
            return process.apply_async(last_places, (config, *options)).get(PATIENCE_S)

    junctions = {"ABCD"[x] + str(y): (x, y) for x in range(4) for y in range(4)}
    pairs = [(a, b) for a in junctions for b in junctions]
    edges = [a + b for a, b in pairs if math.dist(junctions[a], junctions[b]) == 1]
    dice = random.Random(7)
    trips = [(dice.randrange(400), n, dice.choice(edges), dice.choice(edges)) for n in range(500)]
    trip = '<trip depart="{}" id="{}" from="{}" to="{}"/>'
    config = scenario(tmp_path, "".join(trip.format(*it) for it in sorted(trips)))
    state = tmp_path / "s.xml"
    first = play("--save-state.times", 240, "--save-state.files", state)
    assert isinstance(first, dict) and len(first) > 100
    again = play("--load-state", state)
    if isinstance(again, str):
        assert "--load-state" in again
    else:
        leapt = [it for it in first if math.dist(first[it], again.get(it, (1e6, 0))) > 20]
        demand(not leapt, f"{len(leapt)} of {len(first)} cars are elsewhere")


@known("B3623")
def test_a_closure_stands_after_the_network_is_rebuilt(tmp_path):
    names = {"baton_agency": "police", "baton_name": "Block", "baton_tick": 1}
    listed = [json.dumps({"geometry": ACROSS, "properties": names})]
    stub = SimpleNamespace(GetShapes=lambda *_, **__: [SimpleNamespace(version=9, features=listed)])

    def is_closed(prefix):
        trip = f'<trip id="car" depart="5" from="{prefix}A1B1" to="{prefix}C1D1"/>'
        with playing(scenario(tmp_path, trip, f"--prefix {prefix}")) as run:
            line = SimpleNamespace(address="", metadata=(), stub=stub)
            closures = Closures(line, run.roadblocks.earlier)
            closures.refresh()
            run.until(300, *closures.take_changes())
        assert f"{prefix}C1D1" in roads(run, "car")
        return f"{prefix}B1C1" not in roads(run, "car")

    assert is_closed("old")
    demand(is_closed("new"), "the car drove along the closed street")


@known("B3625")
def test_jammed_cars_are_not_teleported_into_a_closure(tmp_path):
    routes = """<vehicle id="lorry" depart="20"><route edges="A1B1"/>
        <stop edge="A1B1" endPos="100" duration="2000"/></vehicle>
        <vehicle id="car" depart="25"><route edges="A1B1 B1C1"/></vehicle>"""
    with playing(scenario(tmp_path, routes)) as run:
        run.until(600, drawn("Block", 0, ACROSS))
    demand("B1C1" not in roads(run, "car"), roads(run, "car"))


@known("B3626")
def test_a_taxi_keeps_out_of_a_closure_on_its_second_ride(tmp_path):
    routes = """<vType id="taxi" vClass="taxi"><param key="has.taxi.device" value="true"/></vType>
        <trip id="taxi" type="taxi" depart="0" from="A0A1" to="A1B1"/>
        <person id="first" depart="40"><ride from="A1B1" to="B1B2" lines="taxi"/></person>
        <person id="second" depart="200"><ride from="A1B1" to="C1D1" lines="taxi"/></person>"""
    with playing(scenario(tmp_path, routes, "--sidewalks.guess")) as run:
        run.until(900, drawn("Block", 0, ACROSS))
    assert "C1D1" in roads(run, "taxi")
    demand("B1C1" not in roads(run, "taxi"), roads(run, "taxi"))


@known("B3627")
def test_a_car_that_seeks_a_car_park_keeps_out_of_a_closure(tmp_path):
    (parks := tmp_path / "parks.xml").write_text("""<additional>
        <parkingArea id="near" lane="A1B1_0" startPos="50" endPos="100" roadsideCapacity="1"/>
        <parkingArea id="far" lane="B1C1_0" startPos="50" endPos="100" roadsideCapacity="5"/>
        <rerouter id="signs" edges="A1B1"><interval begin="0" end="9999">
        <parkingAreaReroute id="near"/><parkingAreaReroute id="far"/></interval></rerouter>
        </additional>""")
    routes = """<trip id="first" depart="0" from="A1B1" to="A1B1">
        <stop parkingArea="near" duration="2000"/></trip>
        <trip id="car" depart="20" from="A0A1" to="B1C1">
        <stop parkingArea="near" duration="20"/></trip>"""
    with playing(scenario(tmp_path, routes), "--additional-files", parks) as run:
        run.until(200, drawn("Block", 0, ACROSS))
    demand("B1C1" not in roads(run, "car"), roads(run, "car"))


@known("B3628")
def test_a_parked_car_keeps_its_own_stop_through_a_closure(tmp_path):
    routes = """<vehicle id="car" depart="0"><route edges="A1B1 B1C1"/>
        <stop edge="A1B1" parking="true" until="900"/></vehicle>"""
    with playing(scenario(tmp_path, routes)) as run:
        run.until(2_000, drawn("Block", 50, ACROSS), erased("Block", 80))
    assert "B1C1" in roads(run, "car")
    demand(not run.entering("B1C1", 0, 899), "it drove off before 900 s")


@known("B3629")
def test_a_closure_over_a_junction_closes_it(tmp_path):
    with playing(scenario(tmp_path, FLOW)) as run:
        run.until(200, drawn("Crash", 0, box(396, 196, 404, 204)))
    crossed = [it for it in roads(run, "car.0") if it.startswith(":C1")]
    demand(not crossed, crossed)


@known("B3630")
def test_a_mask_round_the_globe_closes_all_but_its_hole(tmp_path):
    globe = [[-180, -90], [180, -90], [180, 90], [-180, 90], [-180, -90]]
    mask = {"type": "Polygon", "coordinates": [globe, *box(-50, -50, 203, 650)["coordinates"]]}
    with playing(scenario(tmp_path, FLOW)) as run:
        run.until(200, drawn("Outside", 0, mask))
    demand("B1C1" not in roads(run, "car.0"), roads(run, "car.0"))


@known("B3631")
def test_a_closure_works_with_human_readable_time(tmp_path):
    flow = '<flow id="car" begin="5" end="100" period="6" from="A1B1" to="C1D1"/>'
    with playing(scenario(tmp_path, flow), "--human-readable-time") as run:
        try:
            run.until(400, drawn("Block", 0, ACROSS))
        except ValueError as error:
            demand("00:00:00" not in str(error), error)
            raise
    assert roads(run, "car.0") & {"B1C1", "C1D1"} == {"C1D1"}


@known("B3624")
def test_a_bridge_in_a_branch_replays_its_parents_closures(make_world, tmp_path):
    world = make_world(waits=True)
    config = scenario(tmp_path, FLOW.replace('end="100"', 'end="90000"'))

    def steps_played(name, meanwhile):
        gateway = world.gateway()
        output = "--fcd-output", tmp_path / name, "--fcd-output.attributes", "lane"
        bridge = start(world, gateway.address, config, "--", "--no-warnings", *output)
        meanwhile(gateway)
        play_on(gateway, 2)
        bridge.terminate()
        assert bridge.wait(PATIENCE_S) == 0
        steps = ElementTree.parse(tmp_path / name).getroot()
        return [{it.get("id"): it.get("lane") for it in step} for step in steps]

    def play_on(gateway, seconds):
        tick = now(gateway) + seconds * TICK_HZ

        def is_there():
            return any(it["report_tick"] >= tick for it in traffic(gateway).values())

        eventually(is_there, f"reports from tick {tick}")

    def close_a_road_for_a_while(gateway):
        world.run("clock", "start")
        across = [[150.1043, -33.4976], [150.1043, -33.497]]
        gateway.json("/v1/shapes?name=Block&class=closure", {**ACROSS, "coordinates": across})
        said(world, "Block closes 2 edges")
        world.run("clock", "speed", 10)
        play_on(gateway, 60)
        world.run("clock", "speed", 1)
        world.run("send", "erase", "Block")
        said(world, "Block is lifted")

    first = steps_played("first.xml", close_a_road_for_a_while)
    assert any(lane.startswith(("B2C2", "B0C0")) for it in first for lane in it.values())
    last = json.loads(world.run("clock", "pause", "--json", "--timeout", PATIENCE_S))["tick"]
    world.run("record", "kept", "--until", last)
    world.go_on_as_a_branch()
    second = steps_played("second.xml", lambda _: None)
    demand(second[: len(first)] == first, "the traffic is another")
