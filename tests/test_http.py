"""The JSON API, as curl sees it."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from conftest import BATON, MAP, PATIENCE_S, eventually, lacking, need

HERE = {"x_m": 100, "y_m": 100}
# Newer versions of OpenSSL no longer make such a certificate.
VERSION_1 = """\
-----BEGIN CERTIFICATE-----
MIHYMIGLAhRqAwqpgYXmvAZVGiqcL/Lxr1IXgjAFBgMrZXAwDjEMMAoGA1UEAwwD
b2xkMCAXDTI3MDEwODEyNTE0NloYDzIxMjYxMjE1MTI1MTQ2WjAOMQwwCgYDVQQD
DANvbGQwKjAFBgMrZXADIQCyo+oZ53q4sYZDAvdA74z2yrMqLgkZJQbjqGuB0hYR
DTAFBgMrZXADQQDrlISuIpu8C/rLk3y5G8qKIhy6d12LlG9Y6Sa+yF/r0M2j3aWR
uOdJ2e6V36VhBc92tRETWlsVO4LSZK+/0gAK
-----END CERTIFICATE-----
"""


def curl(url, *options):
    """The status, and the body as JSON if it is."""
    own = Path(os.environ["XDG_STATE_HOME"], "baton", "gateways", f"127.0.0.1:{urlsplit(url).port}")
    options = options if "--cacert" in options else ("--cacert", own / "certificate.pem", *options)
    command = [need("curl"), "-sS", "--noproxy", "*", "-w", "\n%{http_code}", *options, url]
    done = subprocess.run(command, capture_output=True, text=True, check=True, timeout=PATIENCE_S)
    body, _, status = done.stdout.rpartition("\n")
    return int(status), json.loads(body) if body.startswith("{") else body


def post(gateway, body, *options, path="/v1/command"):
    as_json = ["-H", "Content-Type: application/json", "-d", json.dumps(body)]
    return curl(gateway.url_for("command") + path, *as_json, *options)


def test_a_bus_crosses_with_its_rider_and_both_groups_have_signed(gateway):
    world = curl(f"{gateway.url_for('view')}/v1/world")[1]
    status, answer = post(gateway, {"spawn": {"kind": "vehicle", "at": {"x_m": 990, "y_m": 500}}})
    assert (status, answer["outcome"], answer["region"]) == (200, "applied", 0)
    assert len(answer["certificate"]["signers"]) >= 3
    bus, rider = answer["id"], gateway.spawn("person", 985, 500)
    gateway.send(board={"id": rider, "vehicle": bus})
    route = {"route": {"waypoints": [{"x_m": 1010, "y_m": 500}, {"x_m": 1010, "y_m": 510}]}}
    gateway.send(drive={"id": bus, "speed_mps": 100, "plan": route})

    def at_the_stop():
        found = curl(f"{gateway.url_for('view')}/v1/entities/{rider}?proofs=true")[1]
        return found if (found["entity"]["x_m"], found["entity"]["y_m"]) == (1010, 510) else None

    found = eventually(at_the_stop, "the bus to arrive")
    entity, (handoff,) = found["entity"], found["handoffs"]
    assert (entity["agency"], entity["region"], entity["hops"]) == ("agency-0", 1, 1)
    assert (entity["state"], entity["vehicle"], handoff["traveller"]) == ("aboard", bus, bus)
    assert found["owners"] == world["regions"][1]["group"]
    assert handoff["release"]["tick"] < handoff["accept"]["tick"]
    for region, certificate in enumerate([handoff["release"], handoff["accept"]]):
        assert certificate["region"] == region and certificate["block"]
        assert len({signer["agency"] for signer in certificate["signers"]}) >= 3
        assert all(signer in world["regions"][region]["group"] for signer in certificate["signers"])

    gateway.send(alight={"id": rider})
    gateway.send(retire={"id": bus})
    assert gateway.json(f"/v1/entities/{rider}?handoffs=0")["entity"]["state"] == "free"
    assert post(gateway, {"alight": {"id": rider}})[0] == 409
    assert post(gateway, {"retire": {"id": bus}})[0] == 410


def test_a_snapshot_is_filtered_and_can_be_of_the_past(gateway):
    at = {"lon": 150.115, "lat": -33.485}
    answer = post(gateway, {"spawn": {"kind": "fire", "at": at}})[1]

    def ids(query):
        return [
            it["id"] for it in curl(f"{gateway.url_for('view')}/v1/snapshot?{query}")[1]["entities"]
        ]

    (fire,) = gateway.json("/v1/snapshot?kind=fire")["entities"]
    assert (fire["lon"], fire["lat"]) == pytest.approx((150.115, -33.485), abs=1e-7)
    assert ids("kind=fire&bbox=150.114,-33.486,150.116,-33.484") == [answer["id"]]
    assert ids("kind=fire&bbox=-180,-90,180,90") == [answer["id"]]
    assert ids(f"kind=fire&tick={answer['tick']}") == [answer["id"]]
    assert ids(f"kind=fire&tick={answer['tick'] - 1}") == []
    assert ids("kind=fire&agency=agency-1") == ids("kind=fire&bbox_m=0,0,1001,1001") == []


def test_a_place_may_have_all_four_numbers_only_if_they_agree(gateway):
    middle = gateway.json("/v1/world")["regions"][0]["bounds"]["north_east"]
    person = gateway.send(spawn={"kind": "person", "at": middle})
    entity = gateway.json(f"/v1/entities/{person}")["entity"]
    assert {name: entity[name] for name in middle} == middle
    status, reply = post(gateway, {"spawn": {"kind": "person", "at": {**middle, "x_m": 999}}})
    assert status == 400 and "give one pair" in reply["error"]["message"]


def test_a_box_across_the_date_line_leaves_nothing_out(make_world):
    gateway = make_world("--origin", "179.99,-16.8").gateway()
    west, east = (gateway.spawn("vehicle", x_m, 500) for x_m in (500, 1500))

    def snapshot(box):
        return curl(f"{gateway.url_for('view')}/v1/snapshot?bbox={box}")

    for box, ids in [
        ("-180,-90,180,90", [west, east]),
        ("179,-90,-179,90", [west, east]),
        ("179,-90,181,90", [west, east]),
        ("0,-90,180,90", [west]),
        ("-180,-90,0,90", [east]),
        ("-179,-90,179.999,90", [west]),
    ]:
        assert [it["id"] for it in snapshot(box)[1]["entities"]] == ids, box
    status, reply = snapshot("-179.999,-90,179.999,90")
    assert status == 400 and "two pieces" in reply["error"]["message"]


def test_each_command_in_bulk_gets_its_own_answer(world, gateway):
    theirs = world.gateway(agency="agency-1").spawn("vehicle", 50, 50)
    assert post(gateway, {"retire": {"id": theirs}})[0] == 403
    good = {"spawn": {"kind": "person", "at": HERE}}
    commands = [good, {"retire": {"id": theirs}}, {"spawn": {"kind": "person"}}, good]
    commands.append({"spawn": {"kind": "truck", "at": HERE}})
    answers = post(gateway, {"commands": commands}, path="/v1/commands")[1]["answers"]
    assert [(answer["outcome"], answer["code"]) for answer in answers] == [
        ("applied", ""),
        ("rejected", "forbidden"),
        ("rejected", "invalid"),
        ("applied", ""),
        ("rejected", "invalid"),
    ]


@pytest.mark.parametrize(
    ("body", "status", "words"),
    [
        ({"fly": {}}, 400, "expected one of `spawn`"),
        ({"spawn": {"kind": "horse", "at": HERE}}, 400, "spawn.kind"),
        ({"spawn": {"kind": "person", "at": HERE, "sped": 1}}, 400, "unknown field `sped`"),
        ({"spawn": {"kind": "person", "at": {"x_m": 2500, "y_m": 40}}}, 400, "2000 by 2000 m"),
        ({"spawn": {"kind": "person", "at": [150.11, 33.49]}}, 400, "spawn.at: invalid type"),
        ({"spawn": {"kind": "person", "at": {**HERE, "lon": 150.11}}}, 400, "at: give numbers"),
        ({"drive": {"id": 0, "plan": {"goto": HERE}}}, 400, "drive.speed_mps"),
        ({"retire": {}}, 400, "retire.id"),
        ({"retire": {"id": 0, "hops": 0}}, 400, "retire.region: give all of"),
        ({"invite": {"id": 0, "agency": "navy"}}, 400, "invite.agency: there is no"),
        ({"set": {"id": 0}}, 400, "set.attributes: it is missing"),
        ({"steer": {"id": 0}}, 400, "steer.heading_deg: it is missing"),
        ({"drive": {"id": 0, "speed_mps": 1, "plan": {"coast": {}}}}, 400, "coast.heading_deg"),
        ({"retire": {"id": 999_999}}, 404, "no such entity"),
    ],
)
def test_a_bad_command_says_what_to_change(gateway, body, status, words):
    got, reply = post(gateway, body)
    assert got == status and words in reply["error"]["message"]


@pytest.mark.parametrize(
    ("path", "status", "words"),
    [
        ("snapshot?kinds=fire", 400, "no parameter kinds"),
        ("snapshot?kind=horse", 400, "person, vehicle, aircraft or fire"),
        ("snapshot?agency=navy", 400, "agency-0, agency-1"),
        ("snapshot?bbox=1,2,3", 400, "west,south,east,north"),
        ("snapshot?bbox_m=9,9,1,1", 400, "south-west corner first"),
        ("snapshot?tick=4000000000", 400, "yet to come"),
        ("watch?region=4", 400, "from 0 to 3"),
        ("view?limit=0", 400, "limit"),
        ("entities/bus", 400, "give a number"),
        ("entities/999999", 404, "999999"),
        ("nothing", 404, "/v1/nothing"),
    ],
)
def test_a_bad_query_says_what_to_change(gateway, path, status, words):
    got, reply = curl(f"{gateway.url_for('view')}/v1/{path}")
    assert got == status and words in reply["error"]["message"]


def test_another_sites_page_cannot_use_the_agencys_key(gateway):
    spawn = {"spawn": {"kind": "aircraft", "at": HERE}}
    rebound = ["-H", "Host: evil.example:8400", "-H", "Origin: http://evil.example:8400"]
    # A page that points its own name here is not given the password that the browser has for ours.
    for forged in [rebound, ["-H", "Host: localhost.evil.example"], []]:
        assert curl(f"{gateway.url}/v1/command", "--json", json.dumps(spawn), *forged)[0] == 401
    assert post(gateway, spawn, "-H", "Origin: http://localhost:1")[0] == 403
    assert post(gateway, spawn, "-H", "Origin: null")[0] == 403
    assert curl(gateway.url_for("command") + "/v1/command", "-d", json.dumps(spawn))[0] == 415
    cross_site = ["-H", "Sec-Fetch-Site: cross-site"]
    assert curl(f"{gateway.url_for('view')}/v1/world", *cross_site)[0] == 403
    assert gateway.json("/v1/snapshot?kind=aircraft")["entities"] == []

    assert curl(gateway.url, *cross_site, "-H", "Sec-Fetch-Dest: document")[0] == 200
    assert post(gateway, spawn, "-H", f"Origin: {gateway.url}")[0] == 200


def test_beyond_loopback_it_needs_tls_and_tak_is_never_open_by_default(world, credentials):
    tls = ["--tls-cert", credentials.certificate, "--tls-key", credentials.key]
    for options, words in [
        (["--listen", "0.0.0.0:0"], "is not loopback"),
        ([*tls, "--cot", "0.0.0.0:0", "--cot-no-auth"], "is not loopback"),
        (["--cot", "127.0.0.1:0"], "--cot-client-ca"),
    ]:
        command = [BATON, "gateway", "--world", world.folder, *options]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 2 and words in done.stderr

    gateway = world.gateway(*tls)
    url, token, trust = gateway.url, gateway.token("view"), ["--cacert", credentials.authority]
    assert curl(f"{url}/v1/world", *trust)[0] == curl(f"{url}/metrics", *trust)[0] == 401
    assert curl(f"{url}/v1/world", *trust, "-H", "Authorization: Bearer wrong")[0] == 401
    assert curl(f"{url}/v1/world", *trust, "--oauth2-bearer", token)[0] == 200
    assert curl(f"{url}/v1/world", *trust, "--user", f"qgis:{token}")[0] == 200
    assert curl(f"{url}/healthz", *trust)[1]["regions"] == 4


def test_the_maps_files_are_served_and_nothing_beside_them(world, tmp_path):
    (tmp_path / "dist").mkdir()
    (tmp_path / "secret").write_text("key")
    url = world.gateway("--web", tmp_path / "dist").url
    assert "npm run build" in curl(url)[1]
    (tmp_path / "dist" / "index.html").write_text("the map")
    assert curl(url) == (200, "the map")
    assert curl(f"{url}/../secret", "--path-as-is")[0] == 404


def test_the_map_is_built_in_and_no_folder_near_the_program_is_served(world, tmp_path, monkeypatch):
    if not (MAP / "index.html").exists():
        lacking("the map is not built: run `make web`")
    (tmp_path / "web" / "dist").mkdir(parents=True)
    for name in ["index.html", "planted.js"]:
        (tmp_path / "web" / "dist" / name).write_text("another user's page")
    program = Path(shutil.copy(shutil.which(BATON), tmp_path))
    monkeypatch.setattr("conftest.BATON", program)
    monkeypatch.chdir(tmp_path)
    gateway = world.gateway()
    program.unlink()
    assert curl(gateway.url) == (200, (MAP / "index.html").read_text())
    assert curl(f"{gateway.url}/planted.js")[0] == 404
    for script in MAP.glob("assets/*.js"):
        with gateway.open(f"/assets/{script.name}") as served:
            assert served.headers["Content-Type"] == "text/javascript"
            assert served.read() == script.read_bytes()


def test_promtool_accepts_the_metrics(world):
    gateway = world.gateway()
    gateway.spawn("person", 1, 1)
    text = curl(f"{gateway.url_for('view')}/metrics")[1]
    assert 'baton_gateway_commands_total{outcome="applied"} 1\n' in text
    assert 'baton_gateway_commands_total{outcome="expired"} 0\n' in text
    assert "\nbaton_gateway_region_ok " in text and "region=" not in text
    text = curl(f"{gateway.url_for('view')}/metrics/all")[1]
    assert 'baton_gateway_region_lag_seconds{region="3"}' in text
    check = [need("promtool"), "check", "metrics"]
    done = subprocess.run(check, input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_sigterm_ends_a_watch_with_a_reason_and_exits_cleanly(world):
    gateway = world.gateway("--log-json")
    with gateway.open("/v1/watch") as watch:
        assert json.loads(watch.readline())["reset"]
        gateway.child.send_signal(signal.SIGTERM)
        assert json.loads(watch.readlines()[-1])["error"]["code"] == "unavailable"
    assert gateway.child.wait(PATIENCE_S) == 0
    logged = [
        json.loads(line)["fields"]["message"] for line in gateway.log.read_text().splitlines()
    ]
    assert "the gateway is stopping" in logged


def test_searches_whose_callers_hang_up_do_not_hold_up_other_reads(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway("--timeout", 600)
    bus = gateway.spawn("vehicle", 20, 20)

    def ask(path):
        call = gateway.connect(timeout=10)
        token = gateway.token("view")
        call.sendall(f"GET /v1/{path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        return call

    def is_read():
        # The box is beyond the world, so this needs no server.
        with ask("snapshot?bbox_m=5000,5000,6000,6000") as call, contextlib.suppress(TimeoutError):
            return b"200 OK" in call.recv(100)

    def has_searches(count):
        with gateway.open("/metrics") as metrics:
            return f"\nbaton_gateway_searches {count}\n" in metrics.read().decode()

    # So that a search is slow, as it is in a crowded region.
    for server in world.servers.values():
        server.pause()
    if not is_read():
        pytest.fail("it is not read even before the searches")
    with contextlib.ExitStack() as callers:
        for _ in range(8):
            callers.enter_context(ask(f"entities/{bus}"))
        eventually(lambda: has_searches(8), "the searches to take every permit")
        assert is_read()
    eventually(lambda: has_searches(0), "the searches to end")
    assert is_read()


def test_a_key_or_a_certificate_that_cannot_be_used_is_refused_with_the_cause(
    world, credentials, tmp_path
):
    def openssl(line):
        command = [need("openssl"), *line.split()]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)

    openssl("pkey -in key.pem -aes256 -passout pass:atakatak -out pkcs8.pem")
    openssl("ec -in key.pem -aes256 -passout pass:atakatak -out traditional.pem")
    openssl("genpkey -algorithm ed25519 -out other.pem")
    (tmp_path / "version-1.pem").write_text(VERSION_1)
    for certificate, key, words in [
        ("cert.pem", "pkcs8.pem", "pkcs8.pem: the key is encrypted"),
        ("cert.pem", "traditional.pem", "traditional.pem: the key is encrypted"),
        ("cert.pem", "cert.pem", "cert.pem: it has no private key"),
        ("key.pem", "key.pem", "key.pem: it has no certificate"),
        ("cert.pem", "other.pem", "cert.pem: it is not the certificate of that key"),
        ("version-1.pem", "key.pem", "version-1.pem: it is not of X.509 version 3"),
    ]:
        command = [BATON, "gateway", "--world", world.folder, "--listen", "127.0.0.1:0"]
        command += ["--tls-cert", certificate, "--tls-key", key, "--until-end-of-input"]
        done = subprocess.run(command, cwd=tmp_path, input="", capture_output=True, text=True)
        assert done.returncode == 2 and words in done.stderr, done.stderr


def test_a_backdrop_may_begin_with_a_byte_order_mark(world, tmp_path):
    point = {"type": "Point", "coordinates": [150.1, -33.5]}
    backdrop = {"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": point}]}
    (tmp_path / "roads.geojson").write_text(json.dumps(backdrop), encoding="utf-8-sig")
    gateway = world.gateway("--backdrop", tmp_path / "roads.geojson")
    assert gateway.json("/v1/backdrop.geojson") == backdrop


def test_a_backdrop_in_another_coordinate_system_is_refused(world, tmp_path):
    crs = {"crs": {"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::4202"}}}
    point, file = {"type": "Point", "coordinates": [150.1, -33.5]}, tmp_path / "roads.geojson"
    for backdrop in [
        {"features": [{"geometry": point}], **crs},
        {"features": [{"geometry": point | crs}]},
    ]:
        file.write_text(json.dumps(backdrop))
        with pytest.raises(AssertionError, match="roads.geojson: its coordinate system is .*4202"):
            world.gateway("--backdrop", file)
