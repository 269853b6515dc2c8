"""`baton bridge dis`, with opendis for the simulator, and for the geometry."""

import io
import json
import math
import socket
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
from bridging import Bridge, by_key, entity, report, run_s
from opendis.DataOutputStream import DataOutputStream
from opendis.dis7 import EntityStatePdu, StartResumePdu, StopFreezePdu
from opendis.PduFactory import createPdu
from opendis.RangeCoordinates import GPS
from pyproj import Geod
from pytest import approx

from conftest import BATON, PATIENCE_S, eventually, free_ports, need
from stored_world import own_network

EARTH, GEOMETRY = Geod(ellps="WGS84"), GPS()
FROZEN, DEACTIVATED = 1 << 21, 1 << 23
LON, LAT = 150.105, -33.495


def tanker(number, lon=LON, speed=0, algorithm=2, appearance=0, exercise=1, domain=2, marking=None):
    """It is at 900 m, banked, and bound 60 degrees east of north."""
    pdu, data = EntityStatePdu(), io.BytesIO()
    pdu.pduType, pdu.protocolFamily, pdu.exerciseID = 1, 1, exercise
    pdu.pduStatus, pdu.capabilities, pdu.entityAppearance = 0, 0, appearance
    pdu.entityID.siteID, pdu.entityID.applicationID, pdu.entityID.entityID = 17, 23, number
    pdu.entityType.entityKind, pdu.entityType.domain, pdu.entityType.country = 1, domain, 13
    pdu.marking.setString(marking or f"Bomber {number}")
    pdu.deadReckoningParameters.deadReckoningAlgorithm = algorithm
    at, turn, v = pdu.entityLocation, pdu.entityOrientation, pdu.entityLinearVelocity
    place = GEOMETRY.llarpy2ecef(*np.radians([LAT, lon]), 900, *np.radians([25, 0, 60]))
    at.x, at.y, at.z, turn.psi, turn.theta, turn.phi = place
    on_lon, on_lat, _ = EARTH.fwd(lon, LAT, 60, speed)
    in_the_earths_axes = np.subtract(GEOMETRY.lla2ecef((on_lat, on_lon, 900)), place[:3])
    v.x, v.y, v.z = (speed, 0, 0) if algorithm >= 6 else in_the_earths_axes
    pdu.serialize(DataOutputStream(data))
    return data.getvalue()


def with_length(pdu):
    return pdu[:8] + len(pdu).to_bytes(2) + pdu[10:]


class Simulator:
    """It repeats each datagram of `beats` to its address, as a simulator does its heartbeats."""

    def __init__(self, udp, port=0):
        self.udp, self.beats, self.stopped = udp, {}, threading.Event()
        udp.bind(("127.0.0.1", port))
        udp.settimeout(PATIENCE_S)
        self.address = f"127.0.0.1:{udp.getsockname()[1]}"

    def keep_beating(self):
        while not self.stopped.wait(0.2):
            for datagram, address in list(self.beats.items()):
                self.udp.sendto(datagram, address)

    def next(self, kind=EntityStatePdu, such_that=bool):
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            if isinstance(pdu := createPdu(self.udp.recv(2048)), kind) and such_that(pdu):
                return pdu
        pytest.fail(f"gave up waiting for a {kind.__name__}")


@pytest.fixture
def simulator():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        simulator = Simulator(udp)
        beating = threading.Thread(target=simulator.keep_beating, daemon=True)
        beating.start()
        yield simulator
        simulator.stopped.set()
        beating.join(PATIENCE_S)


def vector(record):
    return np.array([record.x, record.y, record.z])


def course_and_speed(pdu):
    at = vector(pdu.entityLocation)
    (lat, lon, _), (on_lat, on_lon, _) = map(
        GEOMETRY.ecef2lla, (at, at + vector(pdu.entityLinearVelocity))
    )
    return EARTH.inv(lon, lat, on_lon, on_lat)[::2]


def test_a_simulators_entities_come_in_and_follow_the_clock(make_world, simulator):
    world = make_world()
    gateway, bridge = world.gateway(), Bridge(world, "dis", "--listen", "127.0.0.1:0")
    moving = [tanker(1, speed=10), tanker(2, speed=10, algorithm=6)]
    simulator.beats = dict.fromkeys([*moving, tanker(3, LON, 10, 2, FROZEN)], bridge.address)
    still = entity(gateway, "dis/17:23:3")
    assert EARTH.inv(LON, LAT, still["lon"], still["lat"])[2] < 0.01
    assert (still["altitude_m"], still["heading_deg"]) == approx((900, 60), abs=0.02)
    label = [still[part] for part in ("agency", "kind", "name", "type")]
    assert label == ["agency-1", "aircraft", "Bomber 3", "1:2:13:0:0:0:0"]
    for key in ("dis/17:23:1", "dis/17:23:2"):
        seen = entity(gateway, key, lambda it: it["vx_mps"])
        assert (seen["vx_mps"], seen["vy_mps"]) == approx((8.66, 5), abs=0.02)

    # In the pause its instructor moves one over a border, one out of the world, and ends the third.
    world.run("clock", "pause")
    changed = [tanker(1, 150.115, 10), tanker(2, 150.09), tanker(3, appearance=DEACTIVATED)]
    simulator.beats = dict.fromkeys(changed, bridge.address)
    eventually(lambda: "outside_the_world" in bridge.received(), "a packet in the pause")
    world.run("clock", "resume", "--speed", "2")
    moved = entity(gateway, "dis/17:23:1", lambda it: it["lon"] > 150.1149 and it["vx_mps"])
    assert (moved["hops"], moved["vx_mps"], moved["vy_mps"]) == approx((1, 4.33, 2.5), abs=0.02)
    eventually(lambda: by_key(gateway).keys() == {"dis/17:23:1"}, "two to go")


def test_an_entity_follows_its_sources_name_and_kind_through_a_restart_too(make_world, simulator):
    world = make_world("--grid", "1x1")
    gateway, bridge = world.gateway(), Bridge(world, "dis", "--listen", "127.0.0.1:0")

    def shown_as(kind, name, domain):
        simulator.beats = {tanker(1, domain=domain, marking=name): bridge.address}
        return entity(gateway, "dis/17:23:1", lambda it: (it["kind"], it["name"]) == (kind, name))

    first = shown_as("vehicle", "Engine 7", domain=1)
    assert shown_as("vehicle", "Engine 8", domain=1)["id"] == first["id"]
    assert shown_as("aircraft", "Helitak 2", domain=2)["type"] != first["type"]
    bridge.kill()
    bridge = Bridge(world, "dis", "--listen", "127.0.0.1:0")
    shown_as("vehicle", "Ambo 3", domain=1)
    bridge.kill()
    bridge = Bridge(world, "dis", "--listen", "127.0.0.1:0")
    shown_as("vehicle", "Ambo 4", domain=1)


def test_a_restart_leaves_the_name_and_type_that_somebody_gave(make_world, simulator):
    world = make_world("--grid", "1x1")
    gateway = world.gateway(agency="agency-1")
    bridge = Bridge(world, "dis", "--listen", "127.0.0.1:0")
    simulator.beats = {tanker(n, domain=1, marking="V"): bridge.address for n in (1, 2)}
    label = {"name": "Engine 7", "type": "ours"}
    gateway.json("/v1/command", {"label": {"id": entity(gateway, "dis/17:23:1")["id"], **label}})
    entity(gateway, "dis/17:23:2")
    bridge.kill()
    bridge = Bridge(world, "dis", "--listen", "127.0.0.1:0")
    simulator.beats = {tanker(n, domain=n, marking="V"): bridge.address for n in (1, 2)}
    # That shows that it has compared them.
    entity(gateway, "dis/17:23:2", lambda it: it["kind"] == "aircraft")
    time.sleep(2)
    assert entity(gateway, "dis/17:23:1").items() >= label.items()


def test_entities_go_out_and_follow_the_clock(make_world, simulator):
    world = make_world()
    gateway = world.gateway()
    parked = {"name": "Löschzug Nord 7", "type": "Fire_Engine", "heading_deg": 130}
    report(gateway, key="parked", lon=LON, lat=LAT, altitude_m=950, **parked)
    gateway.spawn("person", 9, 9, name="Ann", speed_mps=2, plan={"coast": {"heading_deg": 30}})
    Bridge(world, "dis", "--send", simulator.address, "--exercise", 9, "--ground-m", 700)

    engine = simulator.next(such_that=lambda it: it.marking.charactersString() == "L?schzug No")
    turn, code = engine.entityOrientation, engine.entityType
    lat, lon, height, *angles = GEOMETRY.ecef2llarpy(
        *vector(engine.entityLocation), turn.psi, turn.theta, turn.phi
    )
    assert EARTH.inv(LON, LAT, math.degrees(lon), math.degrees(lat))[2] < 0.01
    assert (height, *np.degrees(angles)) == approx((950, 0, 0, 130), abs=0.02)
    assert (code.entityKind, code.domain, code.category, code.subcategory) == (1, 1, 84, 10)
    assert (engine.exerciseID, engine.length, engine.entityAppearance) == (9, 144, 0)

    def walker(appearance):
        return simulator.next(
            such_that=lambda it: (it.entityType.entityKind, it.entityAppearance) == (3, appearance)
        )

    assert GEOMETRY.ecef2lla(vector((ann := walker(0)).entityLocation))[2] == approx(700, abs=0.02)
    assert course_and_speed(ann) == approx((30, 2), abs=0.02)
    world.run("clock", "pause")
    simulator.next(StopFreezePdu)
    assert not vector(walker(FROZEN).entityLinearVelocity).any()
    world.run("clock", "resume", "--speed", "3")
    simulator.next(StartResumePdu)
    assert course_and_speed(walker(0)) == approx((30, 6), abs=0.02)

    gateway.json("/v1/removals", {"key": "parked"})
    gone = simulator.next(such_that=lambda it: it.entityAppearance & DEACTIVATED)
    assert gone.entityID.entityID == engine.entityID.entityID


def test_a_rider_goes_out_at_its_vehicles_altitude(make_world, simulator):
    world = make_world()
    gateway = world.gateway()
    both = {"key": ["Ann", "Bus"], "name": ["Ann", "Bus"], "kind": ["person", "vehicle"]}
    report(gateway, lon=LON, lat=LAT, altitude_m=900, **both)
    gateway.send(
        board={"id": entity(gateway, "Ann")["id"], "vehicle": entity(gateway, "Bus")["id"]}
    )
    report(gateway, key="Bus", lon=LON, lat=LAT, altitude_m=1200)
    entity(gateway, "Bus", lambda it: it["altitude_m"] == 1200)
    eventually(lambda: b'hae="1200.0"' in gateway.open("/v1/cot?name=Ann").read(), "Ann to climb")
    Bridge(world, "dis", "--send", simulator.address, "--filter", "kind=person")
    simulator.next(such_that=lambda it: GEOMETRY.ecef2lla(vector(it.entityLocation))[2] > 1199)


def test_a_rider_that_alights_does_not_go_back_to_its_old_altitude(make_world):
    gateway = make_world().gateway()
    report(
        gateway, key=["Ann", "Bus"], kind=["person", "vehicle"], lon=LON, lat=LAT, altitude_m=900
    )
    ann = entity(gateway, "Ann")["id"]
    gateway.send(board={"id": ann, "vehicle": entity(gateway, "Bus")["id"]})
    report(gateway, key="Bus", lon=LON, lat=LAT, altitude_m=1200)
    gateway.send(alight={"id": ann})
    alighted = entity(gateway, "Ann", lambda it: it["state"] == "free")
    assert alighted["altitude_m"] == 1200


def test_nothing_goes_back_the_way_that_it_came(make_world, simulator):
    world = make_world()
    gateway = world.gateway()
    both_ways = Bridge(world, "dis", "--listen", "127.0.0.1:0", "--send", simulator.address)
    other = Bridge(world, "dis", "--listen", "127.0.0.1:0", "--site", 5, agency="agency-2")
    simulator.beats = {tanker(1): both_ways.address}
    entity(gateway, "dis/17:23:1")
    report(gateway, key="ours", name="Ours", lon=LON, lat=LAT)
    ours = simulator.next()
    report(gateway, key="later", name="Later", lon=LON, lat=LAT)
    after = simulator.next(such_that=lambda it: it.marking.charactersString() != "Ours")
    assert [it.marking.charactersString() for it in (ours, after)] == ["Ours", "Later"]

    # A relay gives it another id and another marking.
    ours.entityID.siteID, relayed = 99, io.BytesIO()
    ours.marking.setString("Theirs")
    ours.serialize(DataOutputStream(relayed))
    for bridge in (both_ways, other):
        simulator.udp.sendto(relayed.getvalue(), bridge.address)
    eventually(lambda: both_ways.received().get("echo") and other.received(), "the echoes")
    assert other.received() == {"echo": 1}
    assert by_key(gateway).keys() == {"dis/17:23:1", "ours", "later"}


def test_bad_packets_are_counted_and_a_restart_leaves_only_what_is_still_heard(
    make_world, simulator
):
    world, address = make_world(), f"127.0.0.1:{free_ports()}"
    gateway, bridge = world.gateway(), Bridge(world, "dis", "--listen", address)
    good = with_length(tanker(9))
    not_a_number = good[:48] + b"\xff" * 8 + good[56:]
    too_many_parts = good[:19] + b"\xff" + good[20:]
    fire = good[:2] + b"\2" + good[3:]
    for bad in [b"", b"hello, is that DIS?", good[:100], not_a_number, too_many_parts]:
        simulator.udp.sendto(bad, bridge.address)
    simulator.udp.sendto(fire + with_length(tanker(9, exercise=2)), bridge.address)
    counts = {"malformed": 5, "irrelevant": 1, "other_exercise": 1}
    eventually(lambda: bridge.received() == counts, "the counts")

    simulator.beats = {with_length(tanker(1)) + with_length(tanker(2, domain=1)): bridge.address}
    first, second = (entity(gateway, f"dis/17:23:{n}") for n in (1, 2))
    assert second["kind"] == "vehicle"
    bridge.kill()
    report(world.gateway(agency="agency-1"), key="distant", lon=LON, lat=LAT)
    simulator.beats = {tanker(1): bridge.address}
    Bridge(world, "dis", "--listen", address)
    eventually(lambda: by_key(gateway).keys() == {"dis/17:23:1", "distant"}, "the leftover to go")
    assert by_key(gateway)["dis/17:23:1"]["id"] == first["id"]


def test_a_marking_keeps_its_last_sign(make_world, simulator):
    world = make_world()
    gateway, bridge = world.gateway(), Bridge(world, "dis", "--listen", "127.0.0.1:0")
    markings = ["Crew A+", "Engine (17)", "Crew A-    ", "Ann\0rubbish"]
    simulator.beats = {tanker(n, marking=it): bridge.address for n, it in enumerate(markings)}
    names = [entity(gateway, f"dis/17:23:{n}")["name"] for n in range(4)]
    assert names == ["Crew A+", "Engine (17)", "Crew A-", "Ann"]


def test_a_simulator_that_comes_up_after_the_bridge_is_told_of_the_start(make_world):
    world, port = make_world(waits=True), free_ports()
    bridge = Bridge(world, "dis", "--send", f"127.0.0.1:{port}")
    eventually(lambda: "sent_bytes_total 0" not in bridge.counts(), "a PDU that nobody hears")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        simulator = Simulator(udp, port)
        world.run("clock", "start")
        simulator.next(StartResumePdu)


def test_a_bundle_whose_lengths_are_zero_is_read_whole(make_world, simulator):
    bridge = Bridge(make_world(), "dis", "--listen", "127.0.0.1:0")
    simulator.udp.sendto(tanker(1) + tanker(2) + tanker(3), bridge.address)
    eventually(lambda: bridge.received() == {"taken": 3}, "all three")


def test_two_agencies_bridges_send_under_different_ids(make_world, simulator):
    world = make_world()
    gateway = world.gateway()
    report(gateway, key=["a", "b"], name=["A", "B"], type=["bus", "car"], lon=LON, lat=LAT)
    Bridge(world, "dis", "--send", simulator.address, "--filter", "type=bus", agency="agency-0")
    Bridge(world, "dis", "--send", simulator.address, "--filter", "type=car", agency="agency-2")
    a = simulator.next(such_that=lambda it: it.marking.charactersString() == "A")
    b = simulator.next(such_that=lambda it: it.marking.charactersString() == "B")
    assert (a.entityID.applicationID, b.entityID.applicationID) == (1, 3)


def test_an_entity_faces_as_it_was_reported_until_it_is_driven(make_world, simulator):
    world = make_world()
    gateway = world.gateway()
    report(gateway, key="engine", lon=LON, lat=LAT, heading_deg=270)
    eventually(lambda: b'course="270.0"' in gateway.open("/v1/cot").read(), "its heading in TAK")
    east = {"speed_mps": 1, "plan": {"coast": {"heading_deg": 90}}}
    gateway.send(drive={"id": entity(gateway, "engine")["id"], **east})
    Bridge(world, "dis", "--send", simulator.address)
    engine = simulator.next(such_that=lambda it: vector(it.entityLinearVelocity).any())
    turn = engine.entityOrientation
    *_, yaw = GEOMETRY.ecef2llarpy(*vector(engine.entityLocation), turn.psi, turn.theta, turn.phi)
    assert math.degrees(yaw) == approx(90, abs=0.1)


def test_an_entity_that_is_driven_and_stopped_does_not_turn_back(make_world):
    world = make_world()
    gateway = world.gateway()
    report(gateway, key="engine", lon=LON, lat=LAT, heading_deg=270)
    parked = entity(gateway, "engine")
    gateway.send(drive={"id": parked["id"], "speed_mps": 1, "plan": {"coast": {"heading_deg": 90}}})
    entity(gateway, "engine", lambda it: it["x_m"] > parked["x_m"])
    eventually(lambda: b'course="90.0"' in gateway.open("/v1/cot").read(), "it to go east")
    world.run("send", "drive", parked["id"])

    def standing():
        return b'speed="0.00"' in (events := gateway.open("/v1/cot").read()) and events

    events = eventually(standing, "it to stop")
    assert b'course="270.0"' not in events

    report(gateway, key="steered", lon=LON, lat=LAT, vx_mps=1, heading_deg=90)
    gateway.send(steer={"id": entity(gateway, "steered")["id"], "heading_deg": 270})
    steered = entity(gateway, "steered", lambda it: it["vx_mps"] <= 0)
    # After 15 s it stands, as it may on a busy machine, and then a steer does not turn it.
    assert "heading_deg" not in steered or not steered["vx_mps"]
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)
    world.run("audit", "kept")


def test_a_thing_keeps_its_entity_though_a_stalled_bridge_has_lost_its_packets(
    make_world, simulator
):
    world = make_world()
    gateway, bridge = world.gateway(), Bridge(world, "dis", "--listen", "127.0.0.1:0")
    simulator.beats = {tanker(1): bridge.address}
    before = entity(gateway, "dis/17:23:1")
    bridge.pause()
    simulator.beats = {}
    time.sleep(13)
    bridge.resume()
    time.sleep(1)
    simulator.beats = {tanker(1, LON + 0.001): bridge.address}
    assert (
        entity(gateway, "dis/17:23:1", lambda it: it["x_m"] > before["x_m"])["id"] == before["id"]
    )


def test_a_packet_that_waited_for_a_stalled_bridge_goes_on_from_the_resume(make_world, simulator):
    world = make_world()
    gateway, bridge = world.gateway(), Bridge(world, "dis", "--listen", "127.0.0.1:0")
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    paused_s = gateway.json("/v1/time")["exercise_s"]
    bridge.pause()
    simulator.udp.sendto(tanker(1, speed=10), bridge.address)
    time.sleep(4)
    world.run("clock", "resume")
    eventually(lambda: gateway.json("/v1/time")["exercise_s"] > paused_s + 6, "six seconds")
    bridge.resume()
    seen = entity(gateway, "dis/17:23:1")
    gone_m = EARTH.inv(LON, LAT, seen["lon"], seen["lat"])[2]
    assert gone_m == approx(10 * run_s(gateway, seen, paused_s), abs=30)


def test_only_the_named_machines_make_entities(make_world):
    world = make_world()
    bridge = Bridge(world, "dis", "--listen", "127.0.0.1:0", "--from", "127.0.0.2,127.0.1.0/24")
    for number, machine in enumerate(["127.0.0.9", "127.0.0.2", "127.0.1.7"], 1):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.bind((machine, 0))
            sender.sendto(tanker(number), bridge.address)
    eventually(lambda: sum(bridge.received().values()) == 3, "the packets")
    assert bridge.received() == {"other_sender": 1, "taken": 2}


def test_on_every_address_it_hears_this_machine_and_its_peer_and_no_other(make_world):
    script = """if True:
        import socket, sys, urllib.request
        for machine in sys.argv[2:]:
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
                sender.bind((machine, 0))
                sender.sendto(b"no PDU", ("10.0.0.5", 3000))
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        print(direct.open(sys.argv[1]).read().decode())
    """
    with own_network() as inside:

        def run(*command):
            return subprocess.check_output([*inside, *command], text=True, timeout=PATIENCE_S)

        # On loopback the whole network can be sent from, but only one address is the machine's.
        run(need("ip"), "address", "add", "10.0.0.5/24", "dev", "lo")
        options = ["--listen", "0.0.0.0:3000", "--send", "10.0.0.6:3001"]
        bridge = Bridge(make_world(), "dis", *options, under=inside)
        bridge.counts = lambda *machines: run(
            sys.executable, "-c", script, bridge.metrics, *machines
        )
        bridge.counts("10.0.0.5", "10.0.0.6", "10.0.0.7")
        eventually(lambda: sum(bridge.received().values()) == 3, "the packets")
        assert bridge.received() == {"malformed": 2, "other_sender": 1}


def test_it_is_not_open_to_every_machine_unless_it_is_told_so(make_world):
    command = [BATON, "bridge", "dis", "--listen", "0.0.0.0:0", "--until-end-of-input"]
    refused = subprocess.run(
        command, cwd=make_world().folder, input=b"", capture_output=True, timeout=PATIENCE_S
    )
    assert (refused.returncode != 0, b"--from" in refused.stderr) == (True, True)


def test_any_user_of_the_bridges_machine_is_heard_unless_the_senders_are_named(make_world):
    world = make_world()
    for more, outcome in [((), "taken"), (("--from", "127.0.0.8"), "other_sender")]:
        bridge = Bridge(world, "dis", "--listen", "127.0.0.1:0", *more)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger:
            stranger.bind(("127.0.0.9", 0))
            stranger.sendto(tanker(1), bridge.address)
        assert eventually(bridge.received, "the packet") == {outcome: 1}
        bridge.kill()


def test_it_has_no_address_of_its_own(tmp_path):
    command = [BATON, "bridge", "dis"]
    refused = subprocess.run(
        command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE_S
    )
    assert (refused.returncode, "--listen" in refused.stderr) == (2, True)
