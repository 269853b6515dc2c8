"""`baton-sumo`, judged by what the program `sumo` itself writes of the same scenario."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from urllib.error import HTTPError
from xml.etree import ElementTree

import grpc
import pytest
from baton import ImpossibleError
from baton.clock import Clock
from baton.line import Line
from baton.sumo.calls import outlasting_a_gateway
from bridging import resume_after_an_outage
from pyproj import Geod

from conftest import BATON, PATIENCE_S, ROOT, eventually, free_ports

PROGRAMS = Path(sys.executable).parent
EARTH = Geod(ellps="WGS84")
TICK_HZ = 20
BEGIN_S = 21_600
# A ring through all four regions. It is far from the middle of its UTM zone, so the network's north
# is 1.6 degrees from the true one. A spur leads out of the world.
NODES = {
    "a": (150.108, -33.493),
    "b": (150.114, -33.493),
    "c": (150.114, -33.489),
    "d": (150.108, -33.489),
    "e": (150.1003, -33.495),
    "f": (150.09, -33.495),
}
EDGES = ["ab", "bc", "cd", "da", "ef"]
SAVE_AT_10_S = "--save-state.times 10 --save-state.files s.xml --save-state.transportables"
CARS = 40
STAYING = {f"vehicle/{name}" for name in [*range(CARS), "engine"]} | {"person/0"}


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    folder = tmp_path_factory.mktemp("sumo")
    nodes = (f'<node id="{name}" x="{lon}" y="{lat}"/>' for name, (lon, lat) in NODES.items())
    edges = (f'<edge id="{it}" from="{it[0]}" to="{it[1]}" speed="14"/>' for it in EDGES)
    (folder / "n.xml").write_text(f"<nodes>{''.join(nodes)}</nodes>")
    (folder / "e.xml").write_text(f"<edges>{''.join(edges)}</edges>")
    options = "-n n.xml -e e.xml --proj.utm --sidewalks.guess --sidewalks.guess.max-speed 20"
    subprocess.run([PROGRAMS / "netconvert", *options.split()], cwd=folder, check=True)
    leaves = f'depart="{BEGIN_S}"'
    cars = (
        f'<vehicle id="{n}" route="ring" {leaves} departEdge="{n % 4}" departPos="{30 + 9 * n}"/>'
        for n in range(CARS)
    )
    (folder / "city.rou.xml").write_text(f"""<routes>
        <vType id="red" vClass="emergency"/> <route id="ring" edges="ab bc cd da" repeat="99"/>
        {"".join(cars)} <vehicle id="engine" type="red" route="ring" {leaves}/>
        <vehicle id="arrives" {leaves} arrivalPos="150"><route edges="cd"/></vehicle>
        <vehicle id="strays" {leaves}><route edges="ef"/><stop edge="ef" endPos="10" duration="8"/>
        </vehicle> <person id="0" {leaves}><walk edges="ab bc cd da"/></person></routes>""")
    (folder / "city.sumocfg").write_text(f"""<configuration>
        <net-file value="net.net.xml"/> <route-files value="city.rou.xml"/> <verbose value="true"/>
        <begin value="{BEGIN_S}"/> <step-length value="0.5"/></configuration>""")
    return folder / "city.sumocfg"


@pytest.fixture(scope="module")
def truth(scenario):
    """By SUMO's time, and then by key."""
    options = f"--end {BEGIN_S + 900} --fcd-output fcd.xml --fcd-output.geo --precision.geo 8"
    command = [PROGRAMS / "sumo", "-c", scenario, *options.split()]
    subprocess.run(command, cwd=scenario.parent, check=True)
    return {
        float(step.get("time")): {f"{it.tag}/{it.get('id')}": it.attrib for it in step}
        for step in ElementTree.parse(scenario.with_name("fcd.xml")).getroot()
    }


def start(world, address, *arguments, program=(PROGRAMS / "baton-sumo",)):
    with (world.folder.parent / "sumo.log").open("a") as log:
        bridge = subprocess.Popen([*program, "--gateway", address, *arguments], stderr=log)
    world.cleanup.callback(bridge.wait, PATIENCE_S)
    world.cleanup.callback(bridge.kill)
    return bridge


def said(world, pattern):
    log = world.folder.parent / "sumo.log"
    return eventually(lambda: re.search(pattern, log.read_text()), f"{pattern} in {log}")


def run(*arguments):
    command = [PROGRAMS / "baton-sumo", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_S)


def traffic(gateway, query=""):
    entities = gateway.json(f"/v1/snapshot{query}")["entities"]
    ours = [it for it in entities if it["key"].startswith("sumo/")]
    by_key = {it["key"].removeprefix("sumo/"): it for it in ours}
    assert len(by_key) == len(ours)
    return by_key


def traffic_from(gateway, tick):
    """Once all of it has been reported since that tick."""

    def fresh():
        seen = traffic(gateway)
        is_fresh = all(it["report_tick"] >= tick for it in seen.values())
        return is_fresh and seen.keys() >= STAYING and seen

    return eventually(fresh, f"reports from tick {tick}")


def now(gateway):
    return gateway.json("/v1/time")["tick_due"]


def phase(gateway):
    return gateway.json("/v1/time")["clock"]["phase"]


def assert_true_to(truth, seen, offset_s=BEGIN_S):
    free = {key: it for key, it in seen.items() if it["state"] == "free"}
    assert len(free) > CARS / 2
    for key, it in free.items():
        true = truth[offset_s + it["report_tick"] / TICK_HZ][key]
        gone_m = float(true["speed"]) * min((it["tick"] - it["report_tick"]) / TICK_HZ, 15)
        lon, lat, _ = EARTH.fwd(float(true["x"]), float(true["y"]), it["heading_deg"], gone_m)
        # One car drives out to the west, and stops at the world's edge until its removal comes.
        if lon < 150.1:
            beyond = (150.1 - lon) / (float(true["x"]) - lon)
            lon, lat = 150.1, lat + beyond * (float(true["y"]) - lat)
        assert EARTH.inv(lon, lat, it["lon"], it["lat"])[2] < 1, (it, true)
        turned = (it["heading_deg"] - float(true["angle"])) % 360
        assert turned == pytest.approx(1.6, abs=0.05)


def test_traffic_is_where_sumo_has_it_through_a_pause_and_a_change_of_speed(
    make_world, scenario, truth
):
    world = make_world(waits=True)
    gateway = world.gateway()
    start(world, gateway.address, scenario)
    # Slowly, so that none has left before the bridge has started.
    world.run("clock", "start", "--speed", "0.1")
    leaving = {"vehicle/arrives", "vehicle/strays"}
    eventually(lambda: traffic(gateway).keys() == STAYING | leaving, "all the traffic")
    world.run("clock", "speed", "1")
    first = traffic_from(gateway, 20)
    assert_true_to(truth, first)
    labels = {
        key: [first[key].get(part) for part in ("kind", "name", "type", "priority")]
        for key in ("vehicle/0", "vehicle/engine", "person/0")
    }
    assert labels == {
        "vehicle/0": ["vehicle", "0", "passenger", "low"],
        "vehicle/engine": ["vehicle", "engine", "emergency", None],
        "person/0": ["person", "0", "pedestrian", "low"],
    }

    world.run("clock", "pause")
    world.run("clock", "resume", "--speed", "3")
    last = traffic_from(gateway, max(now(gateway), 25 * TICK_HZ))
    assert_true_to(truth, last)
    assert all(last[key]["id"] == first[key]["id"] for key in STAYING)
    eventually(lambda: traffic(gateway).keys() == STAYING, "two cars to leave")
    assert max(it["report_tick"] for it in last.values()) <= now(gateway)
    assert any(it["hops"] for it in last.values())


def test_killing_the_bridge_or_the_gateway_leaves_exactly_sumos_traffic(
    make_world, scenario, truth
):
    world, address = make_world(waits=True), f"127.0.0.1:{free_ports()}"
    gateway = world.gateway("--listen", address)
    bridge = start(world, address, scenario)
    world.run("clock", "start")
    # One is as a bridge leaves a car that arrives while it is down. The other is not the bridge's.
    gateway.json("/v1/reports", {"key": ["sumo/vehicle/left", "sumo2/x"], "x_m": 5, "y_m": 5})
    ids = []
    for _ in range(2):
        gateway.kill()
        gateway = world.gateway("--listen", address)
        bridge.kill()
        bridge = start(world, address, scenario)
        ids.append(traffic_from(gateway, now(gateway)))
        gateway.kill()
        gateway = world.gateway("--listen", address)
        ids.append(traffic_from(gateway, now(gateway)))
    assert_true_to(truth, ids[-1])
    assert all(a[key]["id"] == b[key]["id"] for a, b in pairwise(ids) for key in STAYING)
    eventually(lambda: traffic(gateway).keys() == STAYING, "the others to go")

    bridge.terminate()
    assert bridge.wait(PATIENCE_S) == 0
    assert traffic(gateway).keys() == STAYING
    assert run("--gateway", address, "--clear").returncode == 0
    assert [it["key"] for it in gateway.json("/v1/snapshot")["entities"]] == ["sumo2/x"]


def test_a_scenario_that_is_past_can_be_played_from_now(world, gateway, scenario, truth):
    eventually(lambda: now(gateway) > TICK_HZ, "the scenario's time to pass")
    late = run("--gateway", gateway.address, scenario, "--", "--end", str(BEGIN_S + 1))
    assert (late.returncode, "give --from-now" in late.stderr) == (1, True)

    before_s = now(gateway) / TICK_HZ
    start(world, gateway.address, scenario, "--from-now")
    offset_s = float(said(world, r"--offset=(.+)\n")[1])
    assert before_s <= BEGIN_S - offset_s <= now(gateway) / TICK_HZ + 1
    assert_true_to(truth, traffic_from(gateway, 0), offset_s)


def test_it_goes_on_from_a_state_that_sumo_saved(make_world, scenario, truth, tmp_path):
    world, state = make_world(), tmp_path / "state.xml"
    gateway = world.gateway()
    saving = [f"--save-state.times={BEGIN_S + 3}", f"--save-state.files={state}"]
    saving += ["--save-state.transportables", "--save-state.rng", "--save-state.precision=12"]
    bridge = start(world, gateway.address, scenario, "--", *saving)
    before = traffic_from(gateway, 4 * TICK_HZ)
    bridge.kill()
    start(world, gateway.address, scenario, f"--offset={BEGIN_S}", "--", "--load-state", state)
    after = traffic_from(gateway, now(gateway) + 1)
    assert_true_to(truth, after)
    assert all(before[key]["id"] == after[key]["id"] for key in STAYING)


def end_s(scenario, folder, options):
    """When the routes in the folder's r.xml end."""
    play = """if True:
        import sys
        from baton.sumo.scenario import Scenario
        scenario = Scenario(sys.argv[1], sys.argv[2:])
        while not scenario.is_over and scenario.next_time_s < 2_000:
            scenario.step()
        print(scenario.next_time_s)"""
    options = f"-r r.xml --begin 0 --verbose false --default.speeddev 0 {options}"
    command = [sys.executable, "-c", play, scenario, *options.split()]
    return float(subprocess.check_output(command, cwd=folder, timeout=PATIENCE_S))


def test_a_saved_state_with_people_who_wait_ends_when_the_whole_scenario_does(scenario, tmp_path):
    ride = '<ride from="ab" to="bc" lines="L"/>'
    people = (f'<person id="{n}" depart="0" departPos="45">{ride}</person>' for n in range(3))
    cars = (f'<trip id="{n}" depart="{400 + 150 * n}" from="ab" to="bc"/>' for n in range(3))
    (tmp_path / "r.xml").write_text(f"""<routes>{"".join(people)}
        <vehicle id="bus" depart="20" line="L"><route edges="ab bc"/>
        <stop edge="ab" endPos="50" duration="5"/><stop edge="bc" duration="5"/></vehicle>
        {"".join(cars)}</routes>""")
    whole_s = end_s(scenario, tmp_path, SAVE_AT_10_S)
    assert 700 < whole_s < 900
    assert end_s(scenario, tmp_path, "--load-state s.xml") == pytest.approx(whole_s, abs=5)


@pytest.mark.parametrize("state", ["s.xml", "s.xml.gz"])
def test_a_saved_state_with_a_waiting_container_plays_its_last_car(scenario, tmp_path, state):
    (tmp_path / "r.xml").write_text("""<routes>
        <container id="c" depart="0" departPos="45">
        <transport from="ab" to="ab" arrivalPos="100" lines="L"/></container>
        <vehicle id="bus" depart="25" line="L"><route edges="ab"/>
        <stop edge="ab" endPos="50" duration="5"/><stop edge="ab" endPos="100" duration="5"/>
        </vehicle><trip id="late" depart="700" from="ab" to="bc"/></routes>""")
    end_s(scenario, tmp_path, SAVE_AT_10_S.replace("s.xml", state))
    saved = (tmp_path / state).read_bytes()
    for name in ["s.xml", "s.xml.gz", "S.XML.GZ"]:
        (tmp_path / name).write_bytes(saved)
        assert 700 < end_s(scenario, tmp_path, f"--load-state {name}") < 900


@pytest.mark.parametrize("rate", ['period="exp(0.5)"', 'probability="0.2"', 'period="5"'])
def test_a_saved_state_is_refused_unless_its_flows_go_on_as_they_would_have(
    scenario, tmp_path, capfd, rate
):
    flows = (
        f'<flow id="{it}" from="{it}" to="{it}" begin="300" end="900" {rate}/>' for it in EDGES
    )
    (tmp_path / "r.xml").write_text(f"""<routes><trip id="first" depart="0" from="ab" to="bc"/>
        {"".join(flows)}</routes>""")
    whole_s = end_s(scenario, tmp_path, f"{SAVE_AT_10_S} --save-state.rng")
    if rate == 'period="5"':
        assert end_s(scenario, tmp_path, "--load-state s.xml") == whole_s
    else:
        with pytest.raises(subprocess.CalledProcessError):
            end_s(scenario, tmp_path, "--load-state s.xml")
        assert "r.xml is random, so after --load-state" in capfd.readouterr().err


@pytest.mark.parametrize(
    ("more", "saving", "refusal"),
    [
        ('departPos="random" route="a"', "", None),
        ('route="a"', "--save-state.rng=false", "saved without --save-state.rng"),
        ('arrivalPos="random" route="a"', "", "was drawn a second time"),
        ('route="either"', "", "the routeDistribution either"),
    ],
)
def test_a_saved_state_is_refused_unless_its_cars_draw_what_they_would_have(
    scenario, tmp_path, capfd, more, saving, refusal
):
    routes = '<route id="a" edges="ab bc"/><route id="b" edges="cd"/>'
    if "either" in more:
        routes = f'<routeDistribution id="either">{routes}</routeDistribution>'
    cars = (f'<vehicle id="{n}" depart="{7 * n}" {more}/>' for n in range(60))
    (tmp_path / "r.xml").write_text(f"<routes>{routes}{''.join(cars)}</routes>")
    whole_s = end_s(scenario, tmp_path, f"{SAVE_AT_10_S} {saving}")
    if refusal:
        with pytest.raises(subprocess.CalledProcessError):
            end_s(scenario, tmp_path, "--load-state s.xml")
        assert refusal in capfd.readouterr().err
    else:
        assert end_s(scenario, tmp_path, "--load-state s.xml") == whole_s


def test_from_now_is_not_reckoned_while_no_region_answers(make_world, scenario):
    world = make_world("--outage", 600)
    gateway = world.gateway()
    eventually(lambda: phase(gateway) == "running", "the clock")
    for server in world.servers.values():
        server.kill()

    def is_out():
        return all(it["health"] == "unreachable" for it in gateway.json("/v1/status")["regions"])

    eventually(is_out, "the outage")
    start(world, gateway.address, scenario, "--from-now")
    time.sleep(4)
    assert "--offset" not in (world.folder.parent / "sumo.log").read_text()
    world.start_servers()
    said(world, "--offset")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue B740")
def test_cars_set_off_in_a_sound_region_while_another_is_halted(make_world):
    world = make_world("--servers", 8)
    gateway = world.gateway("--timeout", 3)
    for number in (6, 7):
        world.servers[number].kill()
    cars = {"key": [f"sumo/vehicle/{n}" for n in range(200)], "x_m": 5, "y_m": 5}
    try:
        failures = gateway.json("/v1/reports", cars)["failures"]
    except HTTPError as error:
        failures = [error]
    assert not failures, "known issue B740: a car whose key's home is halted does not appear"


def test_after_an_outage_the_traffic_goes_on_from_the_tick_that_was_reached(
    make_world, scenario, truth
):
    world = make_world("--outage", 10)
    gateway = world.gateway()
    # Its calls fail soon, so they do not hold it back.
    start(world, world.gateway("--timeout", 2).address, scenario, "--tolerance-m", "0")
    traffic_from(gateway, TICK_HZ)
    reached = resume_after_an_outage(world, gateway, 10)
    traffic_from(gateway, reached + 8 * TICK_HZ)
    # The first of these has a step that was kept, and the second one that SUMO was held back from.
    for seconds in (4, 8):
        seen = traffic(gateway, f"?tick={reached + seconds * TICK_HZ}")
        assert_true_to(truth, seen)
        assert max(it["report_tick"] for it in seen.values()) > reached + (seconds - 2) * TICK_HZ


def test_a_halted_group_holds_up_no_report_or_sweep_in_a_sound_one(make_world, scenario):
    world = make_world("--servers", 8)
    # So a call with a row for the halted group is never answered.
    gateway = world.gateway("--timeout", 10 * PATIENCE_S)
    bridge = start(world, gateway.address, scenario)
    traffic_from(gateway, 0)
    bridge.kill()
    gateway.json("/v1/reports", {"key": "sumo/vehicle/left", "x_m": 5, "y_m": 5})
    for number in (6, 7):
        world.servers[number].kill()

    def is_halted():
        return any(it["health"] == "no_quorum" for it in gateway.json("/v1/status")["regions"])

    eventually(is_halted, "the halt")
    start(world, gateway.address, scenario, "--tolerance-m", "0", "--", "--step-length", "0.1")
    ticks = set()

    def goes_on():
        seen = [it["properties"] for it in gateway.json("/v1/entities.geojson")["features"]]
        ticks.add(max((it["report_tick"] for it in seen), default=0))
        return len(ticks) > 20 and all(it["key"] != "sumo/vehicle/left" for it in seen)

    eventually(goes_on, "twenty steps and a sweep")


def test_a_scenario_that_ends_leaves_nothing(make_world, scenario):
    world = make_world()
    gateway = world.gateway()
    bridge = start(world, gateway.address, scenario)
    traffic_from(gateway, 0)
    bridge.kill()
    world.run("clock", "pause")
    # A bridge says that the world is paused only if its gateway knows that when it starts.
    eventually(lambda: phase(gateway) == "paused", "the pause")
    clearing = start(world, gateway.address, "--clear")
    said(world, "the world is paused")
    clearing.kill()
    (world.folder.parent / "sumo.log").write_text("")
    end = ["--", "--end", str(BEGIN_S + now(gateway) // TICK_HZ + 3)]
    bridge = start(world, gateway.address, scenario, *end)
    said(world, "the world is paused")
    world.run("clock", "resume")
    assert bridge.wait(PATIENCE_S) == 0
    assert traffic(gateway) == {}


@pytest.mark.parametrize("stop", ["SIGTERM", "SIGINT"])
def test_a_signal_inside_grpc_ends_the_bridge_and_its_files(make_world, scenario, tmp_path, stop):
    world, output = make_world(), tmp_path / "fcd.xml"
    program = sys.executable, Path(__file__).with_name("stopped_inside_grpc.py"), stop
    arguments = scenario, "--", "--fcd-output", output
    assert start(world, world.gateway().address, *arguments, program=program).wait(PATIENCE_S) == 0
    said(world, "stopped. Its entities stay")
    assert len(ElementTree.parse(output).getroot()) > 0


def test_what_cannot_be_played_is_refused_with_its_cause(make_world, scenario):
    elsewhere = make_world("--origin", "8.5,47.3").gateway()
    for arguments, cause in [
        ([scenario], "outside the world. It needs --origin=150.08"),
        ([scenario.with_name("none.sumocfg")], "none.sumocfg"),
        ([scenario, "--", "--route-files", "lost.xml"], "lost.xml"),
    ]:
        refused = run("--gateway", elsewhere.address, *arguments)
        assert (refused.returncode, cause in refused.stderr) == (1, True), refused.stderr
        assert "Traceback" not in refused.stderr


def test_a_scenario_ends_though_a_cars_id_is_too_long_for_a_key(gateway, scenario, tmp_path):
    routes = tmp_path / "r.xml"
    routes.write_text(f'<routes><trip id="{"x" * 120}" depart="0" from="ab" to="cd"/></routes>')
    options = "-r", routes, "--begin", "0", "--end", "2"
    played = run(
        "--gateway", gateway.address, scenario, "--from-now", "--name", "long", "--", *options
    )
    assert (played.returncode, "warning: key" in played.stderr) == (0, True), played.stderr


def test_a_busy_gateway_is_outlasted_and_one_of_another_world_is_not():
    codes = [grpc.StatusCode.RESOURCE_EXHAUSTED, grpc.StatusCode.FAILED_PRECONDITION]

    def refuse(_, context):
        context.abort(codes[0], codes.pop(0).name)

    server = grpc.server(ThreadPoolExecutor(1))
    handlers = {"GetTime": grpc.unary_unary_rpc_method_handler(refuse)}
    server.add_generic_rpc_handlers(
        [grpc.method_handlers_generic_handler("baton.v1.Gateway", handlers)]
    )
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    try:
        with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            clock = Clock(Line(lambda: channel, address, None), TICK_HZ)
            with pytest.raises(ImpossibleError, match="FAILED_PRECONDITION"):
                outlasting_a_gateway(clock.time)
    finally:
        server.stop(0)


def test_a_token_that_only_views_ends_the_bridge(gateway, scenario, monkeypatch):
    monkeypatch.setenv("BATON_TOKEN", gateway.token("view"))
    refused = run("--gateway", gateway.address, scenario)
    assert (refused.returncode, "token" in refused.stderr.splitlines()[-1]) == (1, True)


def test_the_manuals_five_commands_put_cars_in_a_world(scenario, tmp_path):
    page = (ROOT / "docs" / "sumo.md").read_text()
    install, *commands = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)[0].splitlines()
    assert (install, len(commands)) == ("pip install './python[sumo]'", 4)
    port = free_ports()
    address = f"127.0.0.1:{port + 8}"
    script = "\n".join(commands).replace("city.sumocfg", str(scenario))
    script = script.replace("baton init", f"baton init --port {port}")
    script = script.replace("baton gateway", f"baton gateway --listen {address}")
    path = f"{Path(BATON).parent}:{PROGRAMS}:{os.environ['PATH']}"
    environment = {**os.environ, "PATH": path, "BATON_GATEWAY": address}
    shell = subprocess.Popen(
        ["bash", "-ec", script], cwd=tmp_path, env=environment, start_new_session=True
    )

    def keys():
        command = [BATON, "snapshot", "--world", tmp_path / "town", "--json"]
        said = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S).stdout
        return {json.loads(key).removeprefix("sumo/") for key in re.findall(r'"sumo/.*?"', said)}

    try:
        eventually(lambda: keys() >= STAYING, "the cars")
        os.killpg(shell.pid, signal.SIGTERM)
        shell.wait(PATIENCE_S)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        shell.wait(PATIENCE_S)
