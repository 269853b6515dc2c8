"""Closed roads in real SUMO: first step by step with no world, and then through `baton-sumo`."""

import json
import re
import subprocess
from collections import defaultdict
from contextlib import closing, contextmanager
from itertools import pairwise
from multiprocessing import get_context
from types import SimpleNamespace
from xml.etree import ElementTree

import pytest
from baton import LonLat, Metres
from baton.sumo.closure_log import ClosureLog
from baton.sumo.closures import Change, Closures
from baton.sumo.gates import ON_ROADS, barred_by
from baton.sumo.ground import MARGIN_M, Ground
from baton.sumo.roadblocks import Roadblocks
from baton.sumo.scenario import Scenario, ScenarioError, libsumo
from test_sumo import PROGRAMS, TICK_HZ, now, said, start

from conftest import PATIENCE_S, eventually, free_ports

# A grid of 4 by 4 junctions, A0 to D3, which are 200 m apart. Flows go east along row 1.
ROW = "A1B1 B1C1 C1D1"
ROUTES = f"""<routes><vType id="red" vClass="emergency"/><route id="row" edges="{ROW}"/>
    <flow id="routed" route="row" begin="0" end="900" period="12"/>
    <flow id="trip" from="A1B1" to="C1D1" begin="0" end="900" period="20"/>
    <flow id="engine" type="red" route="row" begin="0" end="900" period="15"/>
    <flow id="bound" from="A2B2" to="B1C1" begin="0" end="900" period="10"/>
    <flow id="inside" from="B1C1" to="C1D1" begin="0" end="900" period="60"/></routes>"""
# With sidewalks a network has permissions.
NETWORKS = ["", "--sidewalks.guess", "--no-internal-links"]
METRES_PER_DEGREE = 100_000
WORLD = SimpleNamespace(
    id="0",
    agency="police",
    regions=[(Metres(0, 0), Metres(1_000, 1_000))],
    corners=(LonLat(0, 0), LonLat(0.01, 0.01)),
)


def make(folder, network="", routes=ROUTES):
    options = f"--grid --grid.number 4 --grid.length 200 -o net.xml {network}"
    subprocess.run([PROGRAMS / "netgenerate", *options.split()], cwd=folder, check=True)
    (folder / "r.xml").write_text(routes)
    files = '<net-file value="net.xml"/><route-files value="r.xml"/>'
    (folder / "c.sumocfg").write_text(f"<configuration>{files}</configuration>")
    return folder / "c.sumocfg"


def in_degrees(*places):
    return [[(it + MARGIN_M) / METRES_PER_DEGREE for it in place] for place in places]


def line(*places):
    return {"type": "LineString", "coordinates": in_degrees(*places)}


def box(west, south, east, north):
    ring = (west, south), (east, south), (east, north), (west, north), (west, south)
    return {"type": "Polygon", "coordinates": [in_degrees(*ring)]}


def drawn(name, time_s, geometry, **properties):
    feature = {"geometry": geometry, "properties": {"baton_name": name, **properties}}
    return Change(("police", name), time_s * TICK_HZ, feature)


def erased(name, time_s):
    return Change(("police", name), time_s * TICK_HZ, None)


ACROSS = line((300, 180), (300, 220))


@pytest.fixture(autouse=True)
def own_log(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


class Run:
    def __init__(self, scenario):
        self.scenario = scenario
        self.roadblocks = Roadblocks(Ground(scenario, WORLD), ClosureLog(WORLD, "sumo", 0))
        self.places = defaultdict(dict)
        """By vehicle and time, its road and its position."""
        self.teleports = 0

    def until(self, end_s, *changes):
        changes = list(changes)
        while (time_s := self.scenario.next_time_s) < end_s and not self.scenario.is_over:
            self.roadblocks.prepare(time_s, round(time_s * TICK_HZ), changes)
            changes = []
            self.scenario.step()
            self.teleports += libsumo.simulation.getStartingTeleportNumber()
            for it in libsumo.vehicle.getIDList():
                place = libsumo.vehicle.getRoadID(it), libsumo.vehicle.getPosition(it)
                self.places[it][time_s] = place

    def entering(self, road, first_s, last_s):
        """The flows whose vehicles have driven into a road in that time."""
        return {
            vehicle.partition(".")[0]
            for vehicle, places in self.places.items()
            for (_, (before, _)), (time_s, (after, _)) in pairwise(places.items())
            if before != after == road and first_s <= time_s <= last_s
        }


@contextmanager
def playing(config, *options):
    with closing(Scenario(config, ["--no-warnings", *map(str, options)])) as scenario:
        yield Run(scenario)


def permissions():
    return {it: libsumo.lane.getDisallowed(it) for it in libsumo.lane.getIDList()}


@pytest.mark.parametrize("options", [(), ("--device.rerouting.period", 7)])
@pytest.mark.parametrize("network", NETWORKS)
def test_only_the_exempt_enter_and_everyone_arrives_in_the_end(tmp_path, network, options):
    options += ("--device.rerouting.probability", 1) if options else ()
    with playing(make(tmp_path, network), *options) as run:
        before = permissions()
        # For longer than SUMO lets a vehicle wait before it teleports it.
        run.until(3_000, drawn("Block", 100, ACROSS, Exempt="Emergency; bus"), erased("Block", 600))
        assert run.scenario.is_over and permissions() == before
    assert run.entering("B1C1", 0, 99) == {"routed", "trip", "engine", "bound"}
    # A trip is routed as it sets off, and may avoid the rush of those that have waited.
    assert run.entering("B1C1", 600, 900) - {"trip"} == {"routed", "engine", "bound"}
    # One that is on the junction already drives on.
    assert run.entering("B1C1", 105, 599) == {"engine"}
    assert run.entering("C1D1", 200, 599) >= {"routed", "trip", "engine"}
    assert run.teleports == 0
    last_roads = [(it, [*places.values()][-1][0]) for it, places in run.places.items()]
    assert all(road == ("B1C1" if "bound" in it else "C1D1") for it, road in last_roads)
    assert len(run.places) == 75 + 45 + 60 + 90 + 15


@pytest.mark.parametrize("closures", [[], [drawn("Block", 0, line((500, 380), (500, 420)))]])
@pytest.mark.parametrize(
    ("kind", "roads", "complaint"),
    [("passenger", "A1B1 C1D1", "No connection"), ("bus", ROW, "not allowed to depart")],
)
def test_a_scenarios_own_broken_route_is_an_error(tmp_path, closures, kind, roads, complaint):
    routes = f"""<routes><vType id="own" vClass="{kind}"/>
        <vehicle id="v" type="own" depart="9"><route edges="{roads}"/></vehicle></routes>"""
    config = make(tmp_path, "--default.allow passenger", routes)
    with pytest.raises(ScenarioError, match=complaint), playing(config) as run:
        run.until(500, *closures)


def test_a_trip_into_a_closed_district_waits_and_is_not_dropped(tmp_path):
    routes = (
        '<routes><flow id="f" end="100" period="10" fromJunction="A1" toJunction="C1"/></routes>'
    )
    with playing(make(tmp_path, "--sidewalks.guess", routes), "--junction-taz") as run:
        run.until(2_000, drawn("Block", 0, box(350, 150, 450, 250)), erased("Block", 400))
    assert len(run.places) == 10
    assert (run.entering("B1C1", 0, 399), run.entering("B1C1", 400, 900)) == (set(), {"f"})


@pytest.mark.parametrize("network", NETWORKS)
def test_a_car_that_is_too_near_to_brake_or_that_sumo_reroutes_stays_out(tmp_path, network):
    routes = """<routes><trip id="near" depart="5" departPos="180" departSpeed="max" from="A1B1"
        to="B1C1"/><flow id="f" begin="5" end="300" period="7" from="A0A1" to="C1D1"/></routes>"""
    rerouting = "--device.rerouting.probability", 1, "--device.rerouting.period", 1
    with playing(make(tmp_path, network, routes), *rerouting) as run:
        run.until(300, drawn("Block", 0, ACROSS), erased("Block", 300))
        run.until(301)
        cars = libsumo.vehicle.getIDList()
        periods = {libsumo.vehicle.getParameter(it, "device.rerouting.period") for it in cars}
        assert set(map(float, periods)) == {1}
        run.until(2_000)
    assert run.entering("B1C1", 0, 299) == set() and "near" in run.entering("B1C1", 300, 400)


def test_a_car_that_is_to_wait_at_one_closure_is_not_rerouted_through_another(tmp_path):
    routes = """<routes><vehicle id="car" depart="0">
        <route edges="A0A1 A1A2 A2B2 B2C2 C2C1 C1D1"/></vehicle></routes>"""
    with playing(make(tmp_path, routes=routes)) as run:
        run.until(3, drawn("End", 0, line((500, 180), (500, 220))), drawn("Block", 0, ACROSS))
        libsumo.vehicle.setRoute("car", ["A0A1", "A1B1", "B1C1", "C1C2", "C2C1", "C1D1"])
        run.until(2_000, erased("End", 400))
        assert run.scenario.is_over
    assert (run.entering("B1C1", 0, 2_000), run.entering("C1D1", 400, 500)) == (set(), {"car"})


def test_the_mesoscopic_model_goes_on_and_says_that_it_closes_nothing(tmp_path, capsys):
    with playing(make(tmp_path), "--mesosim") as run:
        run.until(3_000, drawn("Block", 100, ACROSS), erased("Block", 600))
        assert run.scenario.is_over
    assert "no road is closed" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("exempt", "let_in", "is_warned_of"),
    [
        ("Emergency vehicle", {"emergency"}, False),
        (["emergency vehicles", " BUS"], {"emergency", "bus"}, False),
        ("fire vehicle / taxi", {"taxi"}, True),
        ("fire", set(), True),
        (True, set(), True),
        ("person, Vehicle", ON_ROADS, False),
    ],
)
def test_exemptions_as_people_type_them(exempt, let_in, is_warned_of, capsys):
    assert ON_ROADS - set(barred_by({"baton_name": "Block", "EXEMPT": exempt})) == let_in
    assert ("warning" in capsys.readouterr().err) == is_warned_of


def test_closures_overlap_move_and_leave_a_roads_own_permissions(tmp_path):
    with playing(make(tmp_path)) as run:
        libsumo.lane.setDisallowed(gate := libsumo.lane.getLinks("A1B1_0")[1][4], ["bus"])
        before = permissions()
        run.until(
            900,
            drawn("Fire", 0, box(250, 150, 350, 250), exempt=["emergency", "bus"]),
            drawn("Tree", 150, ACROSS),
            erased("Fire", 300),
            drawn("Tree", 450, ACROSS, exempt="emergency"),
            drawn("Tree", 600, line((500, 180), (500, 220))),
            erased("Tree", 750),
        )
        assert permissions() == before and before[gate] == ("bus",)
    assert run.entering("B1C1", 0, 149) == run.entering("B1C1", 450, 599) == {"engine"}
    assert run.entering("B1C1", 155, 449) == run.entering("C1D1", 605, 749) == set()
    assert "bound" in run.entering("B1C1", 600, 749)
    assert run.entering("C1D1", 750, 900) == {"routed", "trip", "engine", "inside"}


def test_a_patrol_waits_and_a_bus_keeps_its_stop(tmp_path):
    routes = """<routes><route id="round" edges="B1C1 C1C2 C2B2 B2B1" repeat="3"/>
        <vehicle id="patrol" route="round" depart="0" departEdge="1"/>
        <trip id="bus" depart="0" from="A1B1" to="C1D1"><stop edge="B1C1" duration="9"/></trip>
        </routes>"""
    with playing(make(tmp_path, "--sidewalks.guess", routes)) as run:
        run.until(3_000, drawn("Block", 5, ACROSS), erased("Block", 400))
    assert run.entering("B1C1", 0, 399) == set()
    assert run.entering("B1C1", 400, 450) == {"patrol", "bus"}
    assert run.entering("B1C1", 500, 900) == {"patrol"}


@pytest.mark.parametrize(
    ("geometry", "roads"),
    [
        (ACROSS, "B1C1 C1B1"),
        (line((200, 200), (400, 200)), "B1C1 C1B1"),
        (line((205, 206), (300, 194), (395, 207)), "B1C1 C1B1"),
        (box(190, 190, 210, 210), "A1B1 B0B1 B1A1 B1B0 B1B2 B1C1 B2B1 C1B1"),
        (box(250, 250, 350, 350), ""),
    ],
)
def test_a_line_along_a_road_leaves_its_side_streets_open(tmp_path, geometry, roads):
    with playing(make(tmp_path)) as run:
        run.until(1, drawn("Block", 0, geometry))
    assert [it.roads for it in ClosureLog(WORLD, "sumo", 0).read()] == [roads.split()]


def places_until_500_s(config, options, heard_at_60_s):
    with playing(config, *options) as run:
        run.until(60)
        run.until(500, *heard_at_60_s)
    return run.places


@pytest.mark.parametrize("network", NETWORKS[:2])
def test_a_second_start_gives_the_same_traffic_also_from_a_saved_state(tmp_path, network):
    def play(*options, heard=()):
        # A process that has played before does not load a state exactly.
        with get_context("spawn").Pool(1) as process:
            return process.apply_async(places_until_500_s, (config, options, heard)).get(PATIENCE_S)

    config, state = make(tmp_path, network), tmp_path / "s.xml"
    saving = "--save-state.times", 200, "--save-state.files", state, "--save-state.precision", 17
    first = play(*saving, heard=[drawn("Block", 40, ACROSS), erased("Block", 300)])
    (log,) = tmp_path.glob("state/**/*.jsonl")
    log.write_text(log.read_text() + '{"time_s": 4')
    assert play() == first
    from_the_state = play("--load-state", state)
    assert len(from_the_state) > 100
    for vehicle, places in from_the_state.items():
        for time_s, (road, position) in places.items():
            assert first[vehicle][time_s] == (road, pytest.approx(position, abs=0.1))


def test_a_list_that_may_be_out_of_date_lifts_and_restores_nothing():
    def closure(tick, geometry=ACROSS):
        names = {"baton_agency": "police", "baton_name": "Block", "baton_tick": tick}
        return json.dumps({"geometry": geometry, "properties": names})

    def told(version, *features):
        answer = [SimpleNamespace(version=version, features=features)]
        line.stub = SimpleNamespace(GetShapes=lambda *_, **__: answer)
        closures.refresh()
        return [(it.tick, it.feature is not None) for it in closures.take_changes()]

    closures = Closures(line := SimpleNamespace(address="", metadata=()), {})
    assert told(60, closure(50)) == [(50, True)]
    assert told(70, closure(50, None)) == []
    assert told(0) == told(50) == told(45, closure(40)) == []
    assert told(90) == [(89, False)]
    assert told(80, closure(50)) == []
    assert told(95, closure(90)) == [(90, True)]


def test_closures_reach_sumo_through_restarts_of_the_bridge_and_the_gateway(make_world, tmp_path):
    flows = re.sub(r"<flow [^>]* from=[^>]*>", "", ROUTES).replace("900", "90000")
    config = make(tmp_path, "--sidewalks.guess", flows)
    world, address = make_world(), f"127.0.0.1:{free_ports()}"
    gateway = world.gateway("--listen", address)
    corner = gateway.json("/v1/world")["bounds"]["north_east"]

    def place(x_m, y_m):
        east, north = (MARGIN_M + x_m) / corner["x_m"], (MARGIN_M + y_m) / corner["y_m"]
        return [150.1 + (corner["lon"] - 150.1) * east, -33.5 + (corner["lat"] + 33.5) * north]

    def play(name):
        output = "--fcd-output", tmp_path / name, "--fcd-output.attributes", "lane,pos"
        return start(world, address, config, "--", "--no-warnings", *output)

    def wait_s(seconds):
        tick = now(gateway) + seconds * TICK_HZ

        def is_there():
            seen = gateway.json("/v1/snapshot")["entities"]
            return any(it["report_tick"] >= tick for it in seen)

        eventually(is_there, f"reports from tick {tick}")

    def lanes_in(name):
        steps = ElementTree.parse(tmp_path / name).getroot()
        return {float(step.get("time")): {it.get("id"): it.attrib for it in step} for step in steps}

    geometry = {"type": "LineString", "coordinates": [place(300, 180), place(300, 220)]}
    shape = {"type": "Feature", "geometry": geometry, "properties": {"exempt": "emergency"}}
    (tmp_path / "block.geojson").write_text(json.dumps(shape))
    drawing = "draw", tmp_path / "block.geojson", "--name", "Block", "--class", "closure"
    world.run("send", *drawing, "--agency", "agency-1")
    (listed,) = gateway.json("/v1/shapes.geojson")["features"]
    world.run("clock", "speed", "10")
    bridge = play("first.xml")
    closed_s = float(said(world, r"at (\d+) s, agency-1's Block closes 2 edges")[1])
    assert closed_s == -(-listed["properties"]["baton_tick"] // TICK_HZ)
    wait_s(60)
    gateway.kill()
    world.run("send", "erase", "Block", "--agency", "agency-1")
    gateway = world.gateway("--listen", address)
    lifted_s = float(said(world, r"at (\d+) s, agency-1's Block is lifted")[1])
    wait_s(60)
    for name in ["second.xml", None]:
        bridge.terminate()
        assert bridge.wait(PATIENCE_S) == 0
        if name:
            bridge = play(name)
            wait_s(5)

    first, second = lanes_in("first.xml"), lanes_in("second.xml")
    assert all(second[time_s] == step for time_s, step in first.items())

    def entering(first_s, last_s):
        steps = [step for time_s, step in first.items() if first_s <= time_s < last_s]
        there = [{it for it in step if step[it]["lane"].startswith("B1C1")} for step in steps]
        return {it.partition(".")[0] for it in set().union(*there) - there[0]}

    assert entering(closed_s + 5, lifted_s) == {"engine"}
    assert entering(lifted_s, lifted_s + 90_000) == {"routed", "engine"}
