"""What GDAL, TAK and the live map are given."""

import contextlib
import re
import socket
import ssl
import struct
import subprocess
from urllib.error import HTTPError
from xml.etree import ElementTree

import numpy as np
import pytest
from takproto.functions import xml2message

from conftest import PATIENCE_S, eventually, need

NAME = 'Engine <7> & "crew"'


@pytest.fixture(scope="module")
def cast(gateway):
    """400 people in the south-west region, and one of each other kind in the north-east."""
    places = [{"x_m": 25 + 50 * (n % 20), "y_m": 25 + 50 * (n // 20)} for n in range(400)]
    commands = [{"spawn": {"kind": "person", "at": at}} for at in places]
    gateway.json("/v1/commands", {"commands": commands})
    east = {"coast": {"heading_deg": 90}}
    at = {"lon": 150.115, "lat": -33.485}
    return {
        "fire": gateway.spawn("fire", 1900, 1900),
        "aircraft": gateway.spawn("aircraft", 1100, 1500, speed_mps=0.5, plan=east),
        "vehicle": gateway.send(
            spawn={"kind": "vehicle", "at": at, "attributes": NAME.encode().hex()}
        ),
    }


def ogrinfo(gateway, path, *options):
    trust = ["--config", "CURL_CA_BUNDLE", gateway.certificate]
    command = [need("ogrinfo"), "-ro", "-al", *trust, *options, gateway.url_for("view") + path]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_gdal_opens_entities_and_regions_by_url(gateway, cast):
    summary = ogrinfo(gateway, "/v1/entities.geojson", "-so")
    assert "Geometry: Point" in summary and "Feature Count: 403" in summary and "WGS 84" in summary
    engine = ogrinfo(gateway, "/v1/entities.geojson?kind=vehicle")
    assert f"OGRFeature(entities):{cast['vehicle']}" in engine
    assert f"name (String) = {NAME}" in engine and "time (DateTime)" in engine
    point = re.search(r"POINT \((\S+) (\S+)\)", engine).groups()
    assert tuple(map(float, point)) == pytest.approx((150.115, -33.485), abs=1e-7)

    around_it = ["-spat", "150.1149", "-33.4851", "150.1151", "-33.4849"]
    regions = ogrinfo(gateway, "/v1/regions.geojson", *around_it)
    assert re.findall(r"region \(Integer\) = (\d+)", regions) == ["3"] and "POLYGON" in regions


def events(stream, count):
    """As a TAK client does: cut the stream after each event, and parse that."""
    received = b""
    while received.count(b"</event>") < count:
        assert (more := stream(4096)), "the stream ended"
        received += more
    whole = re.findall(rb"<event .*?</event>", received)[:count]
    return [xml2message(event).cotEvent for event in whole]


def test_tak_is_streamed_what_passes_the_filter(world, cast):
    filter = "kind=person,vehicle&bbox_m=1000,0,2000,2000"
    gateway = world.gateway("--cot", "127.0.0.1:0", "--cot-no-auth", "--cot-filter", filter)
    with socket.create_connection(gateway.cot, PATIENCE_S) as tak:
        tak.sendall(b'<event type="t-x-c-t"/>')
        first, second = events(tak.recv, 2)
    assert first.uid == second.uid and first.uid.endswith(f".{cast['vehicle']}")
    assert (first.type, first.detail.contact.callsign) == ("a-f-G-E-V-C", NAME)
    assert (first.lon, first.lat) == pytest.approx((150.115, -33.485), abs=1e-7)
    assert first.startTime < second.startTime < second.staleTime


def test_cursor_on_target_over_http(gateway, cast):
    with gateway.open("/v1/cot?kind=aircraft&follow=true") as stream:
        (aircraft,) = events(stream.read1, 1)
    assert (aircraft.detail.track.course, aircraft.detail.track.speed) == (90, 0.5)
    with gateway.open("/v1/cot?limit=50") as document:
        assert len(ElementTree.parse(document).findall("event")) == 50


def test_tak_over_tls_must_show_a_certificate(world, cast, credentials):
    tls = ["--tls-cert", credentials.certificate, "--tls-key", credentials.key]
    gateway = world.gateway(*tls, "--cot", "127.0.0.1:0", "--cot-client-ca", credentials.authority)
    context = ssl.create_default_context(cafile=credentials.authority)

    def first_event():
        plain = socket.create_connection(gateway.cot, PATIENCE_S)
        with context.wrap_socket(plain, server_hostname="127.0.0.1") as tak:
            return events(tak.recv, 1)[0]

    with pytest.raises(OSError):
        first_event()
    context.load_cert_chain(credentials.certificate, credentials.key)
    assert first_event().uid.startswith("baton.")


def view(gateway, query):
    """Read as docs/gateway.md lays it out. None while a region is loading."""
    with gateway.open(f"/v1/view?{query}") as response:
        data = response.read()
    magic, _, n, total, _, stale, loading = struct.unpack_from("<4sIIIdII", data)
    layout = [("id", "<f8", n), *((name, "<f4", n) for name in ["x", "y", "vx", "vy"])]
    layout += [("agency", "<u2", n), ("region", "<u2", n), ("behind", "<u2", stale + loading)]
    columns, offset = {"total": total}, 40
    for name, dtype, count in [*layout, ("kind", "u1", n), ("state", "u1", n)]:
        columns[name] = np.frombuffer(data, dtype, count, offset)
        offset += columns[name].nbytes
    assert (magic, offset) == (b"BTV2", len(data))
    return None if stale + loading else columns


def test_the_maps_sample_is_even_and_stable_and_keeps_the_rare_kinds(gateway, cast):
    small, large = (
        eventually(lambda n=n: view(gateway, f"limit={n}"), "a view") for n in [102, 200]
    )
    assert (small["total"], len(small["id"])) == (403, 102)
    assert {cast["fire"], cast["aircraft"]} <= set(small["id"]) <= set(large["id"])
    assert small["vx"][small["id"] == cast["aircraft"]] == [0.5]
    people = small["kind"] == 1
    quarters, _, _ = np.histogram2d(small["x"][people], small["y"][people], [[0, 500, 1000]] * 2)
    assert quarters.min() >= 15
    assert eventually(lambda: view(gateway, "bbox_m=0,0,100,150"), "a view")["total"] == 6


def test_density_is_counted_from_checkpoints_and_mirrors_only_what_is_viewed(make_world):
    gateway = make_world("--population", 1000).gateway()

    def density():
        grid = gateway.json("/v1/density?columns=2&rows=2")
        return None if grid["loading"] else grid

    grid = eventually(density, "every region to be counted")
    (tick,) = {source["tick"] for source in grid["regions"]}
    entities = gateway.json(f"/v1/snapshot?tick={tick}")["entities"]
    assert grid["counts"] == [sum(it["region"] == n for it in entities) for n in range(4)]
    assert sum(grid["counts"]) == 1000
    assert not any(source["live"] for source in grid["regions"])

    def live_regions():
        view(gateway, "bbox_m=0,0,10,10")
        assert not any(source["live"] for source in gateway.json("/v1/density")["regions"])
        return [
            it["region"] for it in gateway.json("/v1/density?region=0")["regions"] if it["live"]
        ]

    assert eventually(live_regions, "a mirror") == [0]
    with gateway.open("/metrics") as metrics:
        assert b"\nbaton_gateway_mirrors 1\n" in metrics.read()


def test_a_live_density_has_every_command_and_one_that_may_be_older_is_not_called_live(make_world):
    gateway = make_world("--grid", "1x1", "--population", 200_000).gateway()
    eventually(lambda: view(gateway, "bbox_m=0,0,10,10"), "a mirror")
    query, fires, were_live = "/v1/density?columns=1&rows=1", 0, 0
    while were_live < 5:
        assert fires < 100
        gateway.json(f"{query}&max_age_s=60")
        tick = gateway.json("/v1/command", {"spawn": {"kind": "fire", "at": {"x_m": 5, "y_m": 5}}})[
            "tick"
        ]
        fires += 1
        grid = gateway.json(query)
        if grid["regions"][0]["live"]:
            assert (grid["fire"], grid["regions"][0]["tick"] >= tick) == ([fires], True)
            were_live += 1
        assert not gateway.json(f"{query}&max_age_s=60")["regions"][0]["live"]


def test_cursor_on_target_over_http_names_the_regions_that_it_cannot_reach(make_world):
    world = make_world("--grid", "2x1", "--servers", 8, "--population", 20)
    gateway = world.gateway("--timeout", 2)
    for member in gateway.json("/v1/world")["regions"][1]["group"]:
        world.servers[member["server"]].kill()

    def stale(query):
        with contextlib.suppress(HTTPError), gateway.open(f"/v1/cot?{query}") as document:
            return ElementTree.parse(document).getroot().get("stale", "none")

    # Region 1 keeps some agencies' shapes, which may lie anywhere.
    eventually(lambda: stale("region=0") == "1", "region 0 to be live")
    eventually(lambda: stale("") == "1", "region 1 to be named")


def test_cursor_on_target_does_not_name_a_dead_region_that_it_has_no_need_of(make_world):
    world = make_world("--grid", "9x1", "--servers", 8)
    gateway = world.gateway("--timeout", 2)
    groups = [
        {it["server"] for it in each["group"]} for each in gateway.json("/v1/world")["regions"]
    ]
    # Of nine regions, the last keeps no shapes.
    sound = next(region for region, group in enumerate(groups) if not group & groups[8])
    for server in groups[8]:
        world.servers[server].kill()

    def stale(query):
        with contextlib.suppress(HTTPError), gateway.open(f"/v1/cot?{query}") as document:
            return set(
                map(int, re.findall(r"\d+", ElementTree.parse(document).getroot().get("stale", "")))
            )

    eventually(lambda: 8 in (stale("") or ()), "region 8 to be named")
    eventually(lambda: stale(f"region={sound}") is not None, "an answer")
    assert 8 not in stale(f"region={sound}")
