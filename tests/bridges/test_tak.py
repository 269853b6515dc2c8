"""`baton bridge tak`, with taky for the server and its certificates, and pytak for a phone."""

import asyncio
import itertools
import re
import resource
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from configparser import ConfigParser
from datetime import UTC, datetime, timedelta
from xml.etree import ElementTree

import pytak
import pytest
from bridging import Bridge, by_key, entity, report, run_s
from pytest import approx
from taky.util import anc

from conftest import PATIENCE_S, eventually, free_ports
from known import within

LON, LAT = 150.105, -33.495


class Taky:
    def __init__(self, folder):
        self.folder, self.port = folder, free_ports()
        self.authority = str(folder / "ca.crt"), str(folder / "ca.key")
        anc.make_ca(*self.authority)
        for name in ("server", "bridge", "phone"):
            options = {"dump_pem": True, "is_server_cert": name == "server"}
            anc.make_cert(str(folder), name, f"{name}.test", "secret", self.authority, **options)
        (folder / "taky.conf").write_text(
            f"[taky]\nbind_ip = 127.0.0.1\nroot_dir = .\n[cot_server]\nport = {self.port}\n"
            "log_cot = heard\n[ssl]\nenabled = true\nclient_cert_required = true\nca = ca.crt\n"
            "cert = server.crt\nkey = server.key\ncert_db = certificates.txt\n"
        )
        (folder / "heard").mkdir()
        self.start()

    def start(self):
        command = [sys.executable, "-m", "taky.cot", "-c", "taky.conf"]
        self.process = subprocess.Popen(command, cwd=self.folder)

        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        eventually(is_listening, "taky")

    def kill(self):
        self.process.kill()
        self.process.wait(PATIENCE_S)

    def bridge(self, world, *more, name="server.test", authority=None, agency="agency-1", under=()):
        tls = ["--tls-cert", self.folder / "bridge.crt", "--tls-key", self.folder / "bridge.key"]
        tls += ["--tls-ca", authority or self.authority[0], "--tls-name", name]
        return Bridge(
            world, "tak", f"127.0.0.1:{self.port}", *tls, *more, agency=agency, under=under
        )


class Phone:
    def __init__(self, taky, loop):
        config = ConfigParser()
        config["phone"] = {
            "COT_URL": f"tls://127.0.0.1:{taky.port}",
            "PYTAK_TLS_CLIENT_CERT": taky.folder / "phone.crt",
            "PYTAK_TLS_CLIENT_KEY": taky.folder / "phone.key",
            "PYTAK_TLS_CLIENT_CAFILE": taky.authority[0],
            "PYTAK_TLS_SERVER_EXPECTED_HOSTNAME": "server.test",
        }
        self.run = lambda work: loop.run(asyncio.wait_for(work, PATIENCE_S))
        self.reader, self.writer = self.run(pytak.protocol_factory(config["phone"]))
        self.callsigns = set()

    def send(self, *events):
        for each in events:
            self.writer.write(each if isinstance(each, bytes) else pytak.serialize_cot(each))
        self.run(self.writer.drain())

    def next(self, callsign, remark=""):
        async def read():
            while True:
                event = ElementTree.fromstring(await self.reader.readuntil(b"</event>"))
                self.callsigns.add(heard := event.find("detail/contact").get("callsign"))
                if heard == callsign and remark in event.findtext("detail/remarks"):
                    return event

        return self.run(read())


@pytest.fixture
def taky(tmp_path):
    server = Taky(tmp_path)
    yield server
    server.kill()


@pytest.fixture
def loop():
    with asyncio.Runner() as runner:
        yield runner


def position(uid, code="a-f-G-U-C", stale=600, **track):
    event = pytak.gen_cot_xml(LAT, LON, hae=931, uid=uid, stale=stale, cot_type=code, callsign=uid)
    if track:
        ElementTree.SubElement(event.find("detail"), "track", track)
    return event


def deletion(uid):
    event = position("any", "t-x-d-d")
    ElementTree.SubElement(event.find("detail"), "link", uid=uid)
    return event


def test_entities_reach_a_phone_as_an_exercise_through_a_pause_and_the_servers_restart(
    make_world, taky, loop
):
    world, phone = make_world(), Phone(taky, loop)
    name = 'Air <1> & "2"'
    report(world.gateway(), key="a", name=name, type="helicopter", lon=LON, lat=LAT, altitude_m=990)
    taky.bridge(world)
    event = phone.next(name)
    place = [float(event.find("point").get(part)) for part in ("lon", "lat", "hae")]
    assert (place, event.get("type")) == (approx([LON, LAT, 990], abs=1e-6), "a-f-A-C-H")
    # taky passes on no `opex`.
    assert (event.get("how"), event.findtext("detail/remarks")[:9]) == ("m-s", "EXERCISE.")

    world.run("clock", "pause")
    paused = phone.next(name, "paused")
    taky.kill()
    taky.start()
    later = Phone(taky, loop).next(name, "paused")
    assert datetime.fromisoformat(later.get("stale")) > datetime.fromisoformat(paused.get("stale"))


def test_phones_positions_come_in_and_nothing_goes_back_the_way_that_it_came(
    make_world, taky, loop
):
    world, phone = make_world(), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world)
    report(gateway, key="ours", name="Ours", lon=LON, lat=LAT)
    nowhere = position("nowhere")
    nowhere.find("point").set("lat", "95")
    dropped = [phone.next("Ours"), nowhere, position("old", stale=-9), position("pin", "b-m-p-s-m")]
    phone.send(*dropped, position("Crew & 1"), position("Drone", "a-f-A", course="90", speed="4"))
    crew = entity(gateway, "tak/Crew & 1")
    assert [crew[part] for part in ("lon", "lat", "altitude_m")] == approx(
        [LON, LAT, 931], abs=1e-7
    )
    label = [crew[part] for part in ("agency", "kind", "name", "type")]
    assert label == ["agency-1", "person", "Crew & 1", "a-f-G-U-C"]
    drone = entity(gateway, "tak/Drone", lambda it: it["x_m"] > crew["x_m"] + 4)
    assert (drone["kind"], drone["heading_deg"], drone["y_m"]) == ("aircraft", 90, crew["y_m"])
    assert bridge.received() == {"echo": 1, "malformed": 1, "late": 1, "irrelevant": 1, "taken": 2}

    for name in ("Later", "Last"):
        report(gateway, key=name, name=name, lon=LON, lat=LAT)
        phone.next(name)
    assert phone.callsigns == {"Ours", "Later", "Last"}

    phone.send(deletion("Drone"))

    def both_have_gone():
        # On a busy machine so brief an event may be stale when it comes, and then changes nothing.
        if bridge.received()["taken"] < 4:
            phone.send(position("Crew & 1", stale=2))
        return by_key(gateway).keys() == {"ours", "Later", "Last"}

    eventually(both_have_gone, "one to be deleted and one to go stale")


def test_markers_that_were_deleted_or_dropped_stay_so_when_their_old_events_come_again(
    make_world, taky, loop
):
    world, phone = make_world(), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    markers = [position("deleted"), position("dropped")]
    phone.send(*markers)
    eventually(lambda: len(by_key(gateway)) == 2, "the markers")
    dropped = position("dropped")
    dropped.set("stale", dropped.get("start"))
    phone.send(deletion("deleted"), dropped)
    eventually(lambda: not by_key(gateway), "both to go")
    phone.send(*markers, position("last"))
    entity(gateway, "tak/last")
    assert (by_key(gateway).keys(), bridge.received().get("late")) == ({"tak/last"}, 2)


def confirmed(bridge):
    return sum(map(int, re.findall(r'reports_total{outcome="confirmed"} (\d+)', bridge.counts())))


def heard(bridge):
    return sum(bridge.received().get(outcome, 0) for outcome in ("taken", "late"))


def is_unconfirmed(seen):
    return seen.get("tags") == ["unconfirmed"]


def vouch_for(gateway, phone, uid):
    """A bridge that starts then tags it again, once it has adopted all that it finds."""
    event = position(uid)
    event.find("point").set("hae", str(height := entity(gateway, f"tak/{uid}")["altitude_m"] + 1))
    phone.send(event)
    entity(gateway, f"tak/{uid}", lambda it: it["altitude_m"] == height and not it.get("tags"))


# At one tick a second, the world's answers take as long as on a very busy machine.
@pytest.mark.parametrize("rate", [(), ("--tick-hz", 1)], ids=["default", "1 Hz"])
def test_a_deleted_marker_stays_so_when_the_bridge_is_restarted(make_world, taky, loop, rate):
    world, phone = make_world(*rate), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    fast, overtaken, moved = position("fast", stale=900), position("moved"), position("moved")
    fast.set("time", (datetime.now(UTC) + timedelta(minutes=5)).isoformat())
    before = datetime.fromisoformat(moved.get("time")) - timedelta(seconds=1)
    overtaken.set("time", before.isoformat())
    phone.send(position("fire"), position("anew"), position("kept"), fast, moved, overtaken)
    eventually(lambda: confirmed(bridge) >= 5, "the markers")
    phone.send(*map(deletion, ["fire", "anew", "fast", "moved"]))
    eventually(lambda: confirmed(bridge) >= 9 and len(by_key(gateway)) == 1, "the removals")
    kept = entity(gateway, "tak/kept")["id"]
    expected, first = {"tak/kept"}, gateway.json("/v1/snapshot")["tick"]
    vouch_for(gateway, phone, "kept")
    for placed in ["anew", "other"]:
        bridge.kill()
        phone.send(position(placed))
        expected.add(f"tak/{placed}")
        bridge = taky.bridge(world, "--only", "in")
        # The server repeats each of the three that are deleted too.
        eventually(lambda it=bridge: heard(it) >= len(expected) + 3, "the greeting")
        entity(gateway, "tak/kept", is_unconfirmed)
        # This row leaves after any that the greeting or the memory gave.
        vouch_for(gateway, phone, "kept")
        eventually(lambda: by_key(gateway).keys() >= expected, "the live markers")
        assert by_key(gateway)["tak/kept"]["id"] == kept
    for tick in range(first, gateway.json("/v1/snapshot")["tick"] + 1):
        then = gateway.json(f"/v1/snapshot?tick={tick}")["entities"]
        assert {it["key"] for it in then} <= expected, f"one was back at tick {tick}"


def test_a_marker_that_may_have_been_deleted_while_the_bridge_was_down_is_unconfirmed(
    make_world, taky, loop
):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    phone.send(position("known"), position("known", stale=700))
    known = entity(gateway, "tak/known", lambda it: not it.get("tags"))["id"]
    bridge.kill()
    phone.send(deletion("known"), position("new"), deletion("new"), position("last"))
    other = Phone(taky, loop)
    other.run(other.reader.readuntil(b'uid="last"'))
    taky.bridge(world, "--only", "in")
    assert is_unconfirmed(entity(gateway, "tak/new"))
    entity(gateway, "tak/known", is_unconfirmed)
    phone.send(position("known"))
    assert entity(gateway, "tak/known", lambda it: not it.get("tags"))["id"] == known


def test_markers_outlast_a_restart_as_unconfirmed_though_the_server_repeats_nothing(
    make_world, taky, loop
):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    phone.send(position("shown"), position("shown", stale=700))
    shown = entity(gateway, "tak/shown", lambda it: not it.get("tags"))["id"]
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    phone.send(position("waiting"))
    memory = world.folder / "bridges/agency-1/tak.memory"
    eventually(lambda: b"tak/waiting" in memory.read_bytes(), "the memory")
    bridge.kill()
    taky.kill()
    taky.start()
    taky.bridge(world, "--only", "in")
    world.run("clock", "resume")
    assert entity(gateway, "tak/shown", is_unconfirmed)["id"] == shown
    entity(gateway, "tak/waiting", is_unconfirmed)


def test_a_marker_does_not_go_stale_in_a_pause_though_its_bridge_restarts(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    phone.send(position("waiting", stale=20))
    memory = world.folder / "bridges/agency-1/tak.memory"
    eventually(lambda: b"tak/waiting" in memory.read_bytes(), "the memory")
    bridge.kill()
    taky.kill()
    taky.start()
    time.sleep(20)
    taky.bridge(world, "--only", "in")
    world.run("clock", "resume")
    entity(gateway, "tak/waiting", is_unconfirmed)


def test_a_move_in_a_pause_outlasts_a_kill_though_the_server_repeats_nothing(
    make_world, taky, loop
):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    phone.send(position("fire"))
    fire = entity(gateway, "tak/fire")["id"]
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    moved = position("fire")
    moved.find("point").set("hae", "500")
    phone.send(moved, position("last"))
    memory = world.folder / "bridges/agency-1/tak.memory"
    eventually(lambda: b"tak/last" in memory.read_bytes(), "the memory")
    bridge.kill()
    taky.kill()
    taky.start()
    taky.bridge(world, "--only", "in")
    world.run("clock", "resume")
    assert entity(gateway, "tak/fire", lambda it: it["altitude_m"] == 500)["id"] == fire


def called(uid, callsign, code="a-f-G-E-V"):
    event = position(uid, code)
    event.find("detail/contact").set("callsign", callsign)
    return event


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_restart_undoes_no_order_to_a_marker(make_world, taky, loop, is_repeated):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(agency="agency-1"), taky.bridge(world, "--only", "in")
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    phone.send(called("truck", "Truck"))
    eventually(lambda: heard(bridge), "the event")
    world.run("clock", "resume")
    truck = entity(gateway, "tak/truck")
    goal = {"x_m": truck["x_m"], "y_m": truck["y_m"] + 30}
    drive = {"id": truck["id"], "speed_mps": 30, "plan": {"goto": goal}}
    gateway.json("/v1/command", {"drive": drive})
    entity(gateway, "tak/truck", lambda it: it["y_m"] == approx(goal["y_m"], abs=0.1))
    phone.send(position("plain"))
    vouch_for(gateway, phone, "plain")
    bridge.kill()
    if not is_repeated:
        taky.kill()
        taky.start()
    taky.bridge(world, "--only", "in")
    entity(gateway, "tak/plain", is_unconfirmed)
    Phone(taky, loop).send(position("last"))
    entity(gateway, "tak/last")
    assert entity(gateway, "tak/truck", is_unconfirmed)["y_m"] == approx(goal["y_m"], abs=0.1)


def test_a_new_type_leaves_the_name_that_somebody_gave(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway = world.gateway(agency="agency-1")
    taky.bridge(world, "--only", "in")
    phone.send(called("a", "U.12", "a-u-G-E-V"))
    first = entity(gateway, "tak/a")
    gateway.json("/v1/command", {"label": {"id": first["id"], "name": "Engine 7"}})
    phone.send(called("a", "U.12"))
    assert entity(gateway, "tak/a", lambda it: it["type"] != first["type"])["name"] == "Engine 7"


def test_a_callsign_and_a_kind_that_change_in_a_pause_outlast_a_kill(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    phone.send(called("a", "Engine 7"), called("b", "b"))
    eventually(lambda: len(by_key(gateway)) == 2, "both")
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    phone.send(called("a", "Engine 9"), called("b", "b", "a-h-X-i-f"), position("last"))
    memory = world.folder / "bridges/agency-1/tak.memory"
    eventually(lambda: b"tak/last" in memory.read_bytes(), "the memory")
    bridge.kill()
    taky.bridge(world, "--only", "in")
    world.run("clock", "resume")
    entity(gateway, "tak/a", lambda it: it["name"] == "Engine 9")
    entity(gateway, "tak/b", lambda it: it["kind"] == "fire")


def test_a_restart_brings_back_no_marker_that_staff_have_retired(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(agency="agency-1"), taky.bridge(world, "--only", "in")
    phone.send(called("a", "Engine 7"))
    marker = entity(gateway, "tak/a")
    phone.send(position("plain"))
    vouch_for(gateway, phone, "plain")
    gateway.send(retire={"id": marker["id"]})
    bridge.kill()
    taky.bridge(world, "--only", "in")
    Phone(taky, loop).send(position("last"))
    entity(gateway, "tak/last")
    assert not within(30, lambda: "tak/a" in by_key(gateway))


def test_what_cannot_be_saved_waits_and_all_is_unconfirmed_meanwhile(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    deaf_to_the_limit = ["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"]
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in", under=deaf_to_the_limit)
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    phone.send(position("old"), position("old", stale=700))
    entity(gateway, "tak/old", lambda it: not it.get("tags"))
    eventually(lambda: heard(bridge) >= 2, "both events")
    room = resource.prlimit(bridge.child.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
    phone.send(position("new"), deletion("old"))

    def has_noticed():
        shown = by_key(gateway)
        assert shown.keys() == {"tak/old"}, "the world has what the next bridge would undo"
        return is_unconfirmed(shown["tak/old"])

    eventually(has_noticed, "the tag")
    resource.prlimit(bridge.child.pid, resource.RLIMIT_FSIZE, room)
    eventually(lambda: by_key(gateway).keys() == {"tak/new"}, "the events that waited")


def test_tags_that_are_given_while_the_bridge_adds_its_own_are_kept(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(agency="agency-1"), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    phone.send(*(position(f"fire-{n}") for n in range(400)))
    eventually(lambda: len(by_key(gateway)) == 400, "the fires")
    ids = [it["id"] for it in by_key(gateway).values()]
    # Some fire is tagged in every tick, until well after the bridge has dialled again.
    taky.kill()
    taky.start()
    with ThreadPoolExecutor(32) as pool:
        orders = []
        for each in ids:
            label = {"id": each, "tags": ["checked"]}
            orders.append(pool.submit(gateway.json, "/v1/command", {"label": label}))
            time.sleep(0.02)
        for order in orders:
            order.result(PATIENCE_S)

    def all_are_checked():
        return all("checked" in it.get("tags", []) for it in by_key(gateway).values())

    eventually(all_are_checked, "every confirmed tag")


def test_a_tag_is_never_missing_while_the_bridge_adds_its_own(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway = world.gateway(agency="agency-1")
    taky.bridge(world, "--only", "in")
    phone.send(position("fire", "a-h-X-i-f"))
    fire, deadline = entity(gateway, "tak/fire")["id"], time.monotonic() + 3 * PATIENCE_S
    for turn in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        # Every other event is out of order, so the bridge keeps giving and taking its tag.
        event = position("fire", "a-h-X-i-f", stale=600 + turn)
        event.set("time", (datetime.now(UTC) - timedelta(seconds=turn % 2 * 30)).isoformat())
        phone.send(event)
        gateway.send(label={"id": fire, "tags": [f"turn-{turn}"]})
        time.sleep(0.1)
        assert f"turn-{turn}" in by_key(gateway)["tak/fire"].get("tags", [])


def test_a_marker_is_unconfirmed_on_a_new_link_whose_server_says_nothing(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    phone.send(position("fire"), position("fire", stale=700))
    entity(gateway, "tak/fire", lambda it: not it.get("tags"))
    taky.kill()
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(taky.folder / "server.crt", taky.folder / "server.key")
    with socket.create_server(("127.0.0.1", taky.port)) as listener:
        listener.settimeout(PATIENCE_S)
        with tls.wrap_socket(listener.accept()[0], server_side=True):
            entity(gateway, "tak/fire", is_unconfirmed)


def test_a_deletion_in_a_pause_outlasts_a_kill(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    phone.send(position("fire"))
    entity(gateway, "tak/fire")
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    phone.send(deletion("fire"), position("last"))
    memory = world.folder / "bridges/agency-1/tak.memory"
    eventually(lambda: b"tak/last" in memory.read_bytes(), "the memory")
    bridge.kill()
    taky.bridge(world, "--only", "in")
    world.run("clock", "resume")
    eventually(lambda: by_key(gateway).keys() == {"tak/last"}, "the fire to go")


def test_a_marker_that_was_deleted_stays_so_in_a_branch(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    phone.send(position("fire"))
    eventually(lambda: confirmed(bridge) >= 1, "the marker")
    phone.send(deletion("fire"))
    eventually(lambda: confirmed(bridge) >= 2, "the removal")
    bridge.kill()
    world.run("record", "kept", "--until", gateway.json("/v1/time")["tick_due"] + 1)
    gateway.kill()
    world.go_on_as_a_branch()
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: heard(bridge) >= 1, "the greeting")
    phone.send(position("later"))
    entity(gateway, "tak/later")
    assert "tak/fire" not in by_key(gateway)


def test_a_restart_changes_nothing_for_events_that_came_out_of_order(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    for uid, code in [("fire", "a-h-X-i-f"), ("crew", "a-f-G")]:
        older, newer = position(uid, code), position(uid, code)
        older.find("point").set("hae", "500")
        before = datetime.fromisoformat(newer.get("time")) - timedelta(seconds=1)
        older.set("time", before.isoformat())
        phone.send(newer, older)
    # A marker goes by the order of arrival, and a machine's report by its stamp.
    altitudes = {"tak/fire": 500, "tak/crew": 931}
    for key, altitude_m in altitudes.items():
        entity(
            gateway, key, lambda it, due=altitude_m: is_unconfirmed(it) and it["altitude_m"] == due
        )
    phone.send(position("plain"))
    vouch_for(gateway, phone, "plain")
    bridge.kill()
    bridge = taky.bridge(world, "--only", "in")
    eventually(lambda: heard(bridge) >= 3, "the greeting")
    entity(gateway, "tak/plain", is_unconfirmed)
    phone.send(position("later"))
    entity(gateway, "tak/later")
    assert {key: by_key(gateway)[key]["altitude_m"] for key in altitudes} == altitudes


def test_events_wait_for_the_servers_time_and_only_a_live_one_is_carried_on(make_world, taky, loop):
    world, phone = make_world(), Phone(taky, loop)
    gateway = world.gateway()
    for server in world.servers.values():
        server.pause()
    linking, bridge = datetime.now(UTC), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    phone.send(position("mark"))
    time.sleep(1)
    assert bridge.received() == {}

    plane, old = (position(uid, "a-f-A", course="90", speed="20") for uid in ("plane", "old"))
    sent = datetime.fromisoformat(plane.get("time"))
    old.set("time", (linking - timedelta(seconds=3)).isoformat())
    phone.send(plane, old)
    time.sleep(3)
    for server in world.servers.values():
        server.resume()
    mark, seen = entity(gateway, "tak/mark"), entity(gateway, "tak/plane")
    old = entity(gateway, "tak/old")
    assert (old["x_m"], old["vx_mps"], is_unconfirmed(old)) == (mark["x_m"], 0, True)
    # After 15 s it rightly stands, as it may on a busy machine.
    if seen["vx_mps"]:
        at_s = gateway.json(f"/v1/time?tick={seen['tick']}")["unix_ms"] / 1000
        assert seen["x_m"] - mark["x_m"] == approx(20 * (at_s - sent.timestamp()), abs=40)


def test_an_event_that_waits_for_the_servers_in_a_pause_does_not_go_stale(make_world, taky, loop):
    world, phone = make_world(), Phone(taky, loop)
    gateway = world.gateway()
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    for server in world.servers.values():
        server.pause()
    bridge = taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    # Several, since a busy machine may hold one up until it is stale.
    for number in range(5):
        phone.send(position(f"crew-{number}", stale=6))
        time.sleep(1)
    time.sleep(6)
    for server in world.servers.values():
        server.resume()
    eventually(lambda: "taken" in bridge.received(), "the crew to be kept for the resume")


def test_nothing_times_out_in_a_pause_that_the_bridge_has_missed(make_world, taky, loop):
    world, phone = make_world(), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    began = gateway.json("/v1/time")["exercise_s"]
    phone.send(position("crew", stale=15))
    entity(gateway, "tak/crew")
    bridge.pause()
    world.run("clock", "pause")
    time.sleep(15)
    bridge.resume()
    world.run("clock", "resume")
    phone.send(position("later"))
    entity(gateway, "tak/later")
    # On a busy machine the clock itself may have run for that long.
    assert "tak/crew" in by_key(gateway) or gateway.json("/v1/time")["exercise_s"] > began + 12


def test_nothing_times_out_in_a_pause_that_the_bridge_cannot_hear_of(make_world, taky, loop):
    world, phone = make_world(), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    began = gateway.json("/v1/time")["exercise_s"]
    phone.send(position("crew", stale=20))
    entity(gateway, "tak/crew")
    bridge.pause()
    # A server tells of a pause over every link that it has.
    for server in world.servers.values():
        server.kill()
    world.start_servers()
    world.run("clock", "pause")
    for server in world.servers.values():
        server.pause()
    bridge.resume()
    time.sleep(21)
    for server in world.servers.values():
        server.resume()
    world.run("clock", "resume")
    phone.send(position("later"))
    entity(gateway, "tak/later")
    # A removal that has failed is sent again a second later.
    time.sleep(3)
    # On a busy machine the clock itself may have run for that long.
    assert "tak/crew" in by_key(gateway) or gateway.json("/v1/time")["exercise_s"] > began + 17


def test_what_goes_stale_while_the_servers_are_off_gets_no_entity(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "in")
    eventually(lambda: "has answered" in bridge.log.read_text(), "the link")
    phone.send(position("first", stale=900))
    entity(gateway, "tak/first")
    for server in world.servers.values():
        server.pause()
    time.sleep(5)
    phone.send(position("crew", stale=2))
    time.sleep(8)
    for server in world.servers.values():
        server.resume()
    phone.send(position("later", stale=900))
    entity(gateway, "tak/later")
    assert "tak/crew" not in by_key(gateway)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_track_goes_on_from_a_resume_that_the_bridge_has_missed(
    make_world, taky, loop, is_repeated
):
    world, phone = make_world(), Phone(taky, loop)
    gateway = world.gateway()
    world.run("clock", "pause")
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
    bridge = taky.bridge(world, "--only", "in")
    phone.send(position("mark"))
    eventually(lambda: bridge.received().get("taken") == 1, "the link")
    time.sleep(2)
    phone.send(position("truck", course="90", speed="10"))
    eventually(lambda: bridge.received().get("taken") == 2, "the truck")
    bridge.pause()
    if is_repeated:
        repeated = position("truck", course="90", speed="10")
        repeated.find("point").set("hae", "500")
        phone.send(repeated)
    paused_s = gateway.json("/v1/time")["exercise_s"]
    world.run("clock", "resume")
    eventually(lambda: gateway.json("/v1/time")["exercise_s"] > paused_s + 6, "six seconds")
    bridge.resume()
    mark, truck = entity(gateway, "tak/mark"), entity(gateway, "tak/truck")
    assert truck["x_m"] - mark["x_m"] > 50
    if is_repeated:
        # The bridge may report the older event once more, before it has read this one.
        truck = entity(gateway, "tak/truck", lambda it: it["altitude_m"] == 500)
        assert truck["x_m"] - mark["x_m"] == approx(10 * run_s(gateway, truck, paused_s), abs=30)


@pytest.mark.parametrize(
    "is_restarted",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="known issue B3162"))],
)
def test_a_shape_that_is_erased_while_there_is_no_link_leaves_the_phones(
    make_world, taky, loop, is_restarted
):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway, bridge = world.gateway(), taky.bridge(world, "--only", "out")
    line = {"type": "LineString", "coordinates": [[LON, LAT], [LON + 0.001, LAT]]}
    gateway.json("/v1/shapes?name=Ford", line)
    uid = phone.next("Ford").get("uid")
    taky.kill()
    eventually(lambda: "there is no link" in bridge.log.read_text(), "the link to break")
    world.run("send", "erase", "Ford")
    if is_restarted:
        bridge.kill()
        taky.bridge(world, "--only", "out")
    taky.start()
    phone = Phone(taky, loop)
    phone.run(phone.reader.readuntil(f'uid="{uid}.erased"'.encode()))


def test_a_feed_repeats_no_deletion_of_a_shape_that_has_only_left_its_area(make_world, taky, loop):
    world, phone = make_world("--grid", "1x1"), Phone(taky, loop)
    gateway = world.gateway()
    corner = gateway.json("/v1/world")["bounds"]["south_west"]

    def draw(name, east):
        lon, lat = corner["lon"] + east, corner["lat"] + 0.001
        line = {"type": "LineString", "coordinates": [[lon, lat], [lon + 0.0001, lat]]}
        gateway.json(f"/v1/shapes?name={name}", line)

    def deletions_until(uid):
        return phone.run(phone.reader.readuntil(f'uid="{uid}.erased"'.encode())).decode()

    taky.bridge(world, "--only", "out", "--filter", "bbox_m=0,0,200,200")
    draw("Front", 0.001)
    front = phone.next("Front").get("uid")
    draw("Front", 0.005)
    deletions_until(front)
    phone.run(phone.reader.readuntil(b"</event>"))
    draw("Ford", 0.001)
    ford = phone.next("Ford").get("uid")
    world.run("send", "erase", "Ford")
    deletions_until(ford)
    # They are repeated from the oldest.
    assert f"{front}.erased" not in deletions_until(ford)


def test_each_direction_can_be_had_alone(make_world, taky, loop):
    world, phone = make_world(), Phone(taky, loop)
    gateway = world.gateway()
    report(gateway, key=["a", "b"], name=["A", "B"], type=["bus", "car"], lon=LON, lat=LAT)
    inward = taky.bridge(world, "--only", "in", "--name", "phones")
    outward = taky.bridge(world, "--only", "out", "--filter", "type=bus", agency="agency-2")
    eventually(lambda: "echo" in inward.received(), "one bridge to hear the other")
    phone.send(position("Crew"))
    entity(gateway, "phones/Crew")
    report(gateway, key="c", name="C", type="bus", lon=LON, lat=LAT)
    phone.next("C")
    assert (phone.callsigns, outward.received()) == ({"A", "C"}, {})
    assert by_key(gateway).keys() == {"a", "b", "c", "phones/Crew"}


def test_a_server_with_the_wrong_certificate_is_told_nothing(make_world, taky, credentials):
    world = make_world()
    report(world.gateway(), key="secret", lon=LON, lat=LAT)
    stranger = taky.bridge(world, authority=credentials.authority)
    misnamed = taky.bridge(world, name="other.test", agency="agency-2")
    eventually(lambda: "UnknownIssuer" in stranger.log.read_text(), "one refusal")
    eventually(lambda: "not valid for name" in misnamed.log.read_text(), "the other")
    assert list((taky.folder / "heard").iterdir()) == []
    taky.bridge(world, agency="agency-3")
    eventually(lambda: list((taky.folder / "heard").iterdir()), "a bridge that trusts it")
