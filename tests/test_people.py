"""People with tokens of their own: their limits, their end, and the log of their orders."""

import contextlib
import csv
import http.client
import json
import shutil
import stat
import subprocess
import threading
import time
import tomllib
import urllib.error

import baton
import pytest
from baton import Set
from playwright.sync_api import expect

from conftest import BATON, MAP, PATIENCE_S, eventually
from test_map import on_screen
from test_map_directing import button, entity, find

SQUARE = {
    "type": "Polygon",
    "coordinates": [
        [[150.101, -33.499], [150.102, -33.499], [150.102, -33.498], [150.101, -33.499]]
    ],
}


@pytest.fixture(scope="module")
def gateway(world):
    return world.gateway("--web", MAP)


def bearing(token):
    return {"Authorization": f"Bearer {token}"}


def status(gateway, token, path="/v1/world", body=None):
    try:
        with gateway.open(path, body, **bearing(token)) as response:
            return response.status
    except urllib.error.HTTPError as error:
        with error:
            return error.code


def admitted(gateway, token):
    eventually(lambda: status(gateway, token) == 200, "the gateway to read its list")
    return token


def add(world, gateway, name, *options):
    link = world.run("people", "add", name, "--tokens", gateway.tokens, *options)
    return admitted(gateway, link.strip().partition("#token=")[2])


def logged(world, person, *recording):
    orders = json.loads(world.run("orders", *recording, "--json"))["orders"]
    return [it for it in orders if it["person"].startswith(person)]


def test_fifty_crews_come_from_a_table_and_each_commands_only_its_own_engine(world, gateway):
    engines = [gateway.spawn("vehicle", 50, 50, name=f"Pumper {n}") for n in range(2)]
    rows = "".join(f"Crew {n};PUMPER {n}\r\n" for n in range(50))
    (world.folder / "crews.csv").write_text("Day shift\r\nName;Unit\r\n" + rows)
    world.run("people", "import", "crews.csv", "links.csv", "--url", gateway.url)
    links = list(csv.DictReader((world.folder / "links.csv").read_text().splitlines()))
    assert len({it["token"] for it in links}) == 50
    token = admitted(gateway, links[0]["token"])
    assert links[0]["link"] == f"{gateway.url}/#token={token}"
    assert token not in (gateway.tokens / "people.json").read_text()
    assert stat.S_IMODE((world.folder / "links.csv").stat().st_mode) == 0o600
    assert "new: 0" in world.run("people", "import", "crews.csv", "links.csv")

    steps = [{"set": {"id": it, "attributes": "00"}} for it in engines]
    with gateway.open("/v1/commands", {"commands": steps}, **bearing(token)) as response:
        assert [it["code"] for it in json.load(response)["answers"]] == ["", "forbidden"]
    for path, body in [
        ("/v1/command", {"retire": {"id": engines[1]}}),
        ("/v1/command", {"spawn": {"kind": "fire", "at": {"x_m": 5, "y_m": 5}}}),
        ("/v1/removals", {"key": ["any"]}),
        ("/v1/reports", {"key": ["any"], "x_m": 5, "y_m": 5, "kind": "fire"}),
        ("/v1/shapes?name=Zone", SQUARE),
        ("/v1/clock", {"change": "pause"}),
    ]:
        assert status(gateway, token, path, body) == 403, path
    with baton.connect(gateway.address, token=token) as crew:
        crew.send(Set(engines[0], "ours"))
        with pytest.raises(baton.BatonError, match="Crew 0 may command only PUMPER 0"):
            crew.send(Set(engines[1], "theirs"))
    assert [it["order"]["set"]["id"] for it in logged(world, "Crew 0")] == [engines[0]] * 2
    plain = http.client.HTTPConnection(gateway.address, timeout=PATIENCE_S)
    plain.request("GET", "/v1/world", headers=bearing(token))
    assert plain.getresponse().status == 401
    plain.close()


def test_every_kind_of_write_is_logged(world, gateway):
    token = add(world, gateway, "Dee", "--role", "control")
    for path, body in [
        ("/v1/reports", {"key": ["car"], "x_m": 5, "y_m": 5, "kind": "vehicle"}),
        ("/v1/removals", {"key": ["car"]}),
        ("/v1/shapes?name=Zone", SQUARE),
        ("/v1/command", {"spawn": {"kind": "fire", "key": "a", "at": {"x_m": 5, "y_m": 5}}}),
    ]:
        assert status(gateway, token, path, body) == 200, path
    status(gateway, token, "/v1/clock", {"change": "resume"})
    verbs = [verb for it in logged(world, "Dee") for verb in it["order"]]
    assert verbs == ["reports", "removals", "draw", "spawn", "clock"]


@pytest.mark.parametrize("end", ["revoked", "expired"])
def test_a_person_whose_token_ends_is_out_and_no_other_stream_drops(world, gateway, end):
    leaver, stayer = (add(world, gateway, f"{end} {n}") for n in range(2))
    tokens = [leaver, stayer, gateway.token("view")]
    its, *others = (gateway.open("/v1/watch", **bearing(it)) for it in tokens)
    with baton.connect(gateway.address, token=leaver) as python, python.watch() as updates:
        next(updates)
        if end == "revoked":
            world.run("people", "revoke", "REVOKED 0")
        else:
            world.run("people", "add", "expired 0", "--expires", "+3s")
        deadline = time.monotonic() + PATIENCE_S
        with its, pytest.raises(http.client.IncompleteRead):
            while time.monotonic() < deadline:
                its.read(100)
        with pytest.raises(baton.BatonError, match="token"):
            while time.monotonic() < deadline:
                next(updates)
    assert status(gateway, leaver) == 401
    later = gateway.spawn("fire", 5, 5)
    for stream in others:
        with stream:
            assert any(it["id"] == later for line in stream for it in json.loads(line)["entities"])


def test_a_list_that_cannot_be_read_admits_nobody_until_it_is_mended(world, tmp_path):
    gateway = world.gateway("--tokens", tmp_path)
    token, whole = add(world, gateway, "Ann"), (tmp_path / "people.json").read_text()
    (tmp_path / "people.json").write_text(whole[:-9])
    eventually(lambda: status(gateway, token) == 401, "the gateway to shut people out")
    assert status(gateway, gateway.token("view")) == 200
    (tmp_path / "people.json").write_text(whole)
    admitted(gateway, token)


def test_a_change_that_gives_no_expiry_prolongs_no_token(world, gateway):
    def expiries():
        people = json.loads(world.run("people", "--json"))["people"]
        return [it["expires"] for it in people if it["name"] in ["Day", "Gone"]]

    add(world, gateway, "Day", "--expires", "+12h")
    gone = add(world, gateway, "Gone")
    world.run("people", "add", "Gone", "--expires", "+2s")
    eventually(lambda: status(gateway, gone) == 401, "the token to expire")
    before = expiries()
    world.run("people", "add", "day", "--units", "Bus")
    (world.folder / "again.csv").write_text("name,units\nDay,all\nGone,all\nNew,all\n")
    world.run("people", "import", "again.csv", "new.csv")
    assert expiries() == before
    world.run("people", "add", "Gone", "--expires", "+1h")
    admitted(gateway, gone)


def test_no_order_applies_unlogged_once_the_log_is_taken_away(world, tmp_path):
    gateway, folder = world.gateway("--tokens", tmp_path), tmp_path / "orders"
    token = add(world, gateway, "Ann", "--units", "all")

    def spawn(name):
        fire = {"kind": "fire", "at": {"x_m": 5, "y_m": 5}, "name": name}
        return status(gateway, token, "/v1/command", {"spawn": fire})

    assert spawn("archived") == 200
    shutil.rmtree(folder)
    folder.write_text("in the way")
    assert spawn("refused") == 503
    folder.unlink()
    assert spawn("later") == 200
    orders = logged(world, "Ann", "--tokens", tmp_path)
    assert [it["order"]["spawn"]["name"] for it in orders] == ["later"]
    assert "refused" not in [it.get("name") for it in gateway.json("/v1/snapshot")["entities"]]
    for private in [tmp_path / "people.json", *folder.glob("*/**/*"), *folder.iterdir()]:
        assert private.stat().st_mode & 0o077 == 0, private
    for file in [gateway.log, tmp_path / "people.json", *folder.glob("*/*")]:
        assert token not in file.read_text()


def test_after_kills_of_the_gateway_its_log_names_who_gave_each_order_that_applied(make_world):
    world = make_world("--grid", "1x1", waits=True)
    record = [BATON, "record", "kept"]
    recorder = world.cleanup.enter_context(subprocess.Popen(record, cwd=world.folder))
    world.cleanup.callback(recorder.kill)
    eventually(lambda: "kept" in world.run("recorders"), "the recorder")
    world.run("clock", "start")
    gateway, answered = world.gateway(), []
    tokens = {f"P{n}": add(world, gateway, f"P{n}", "--units", "all") for n in range(6)}

    def keep_spawning(gateway, name):
        spawn = {"spawn": {"kind": "fire", "at": {"x_m": 5, "y_m": 5}, "name": name}}
        try:
            while True:
                answered.append(
                    status(gateway, tokens[name], "/v1/commands", {"commands": [spawn] * 5})
                )
        except (OSError, http.client.HTTPException):
            pass

    for _ in range(3):
        answered.clear()
        callers = [threading.Thread(target=keep_spawning, args=[gateway, it]) for it in tokens]
        for caller in callers:
            caller.start()
        eventually(lambda: answered.count(200) > 10, "some orders")
        gateway.kill()
        for caller in callers:
            caller.join(PATIENCE_S)
        gateway = world.gateway()
    last = gateway.json("/v1/time")["tick_due"] + 120
    eventually(lambda: gateway.json("/v1/time")["tick_due"] > last, "their lists to expire")
    present = {it["id"]: it["name"] for it in gateway.json("/v1/snapshot")["entities"]}
    recorder.terminate()
    recorder.wait(PATIENCE_S)
    orders = [it for it in logged(world, "P", "kept") if it["answer"]]
    assert {it["answer"]["outcome"]["applied"]: it["person"] for it in orders} == present
    assert len(present) > 150
    assert "applied at tick" in world.run("orders", "kept")


def test_crews_in_a_halted_region_lock_out_no_crew_elsewhere(make_world):
    world = make_world("--grid", "4x2", "--servers", 8)
    regions = tomllib.loads((world.folder / "world.toml").read_text())["region"]
    assert not set(regions[0]["servers"]) & set(regions[3]["servers"])
    gateway = world.gateway("--timeout", 30)
    tanker = gateway.spawn("vehicle", 3500, 500, name="Tanker")
    engines = [gateway.spawn("vehicle", 500, 500, name="Engine") for _ in range(8)]
    ann = add(world, gateway, "Ann", "--units", "Tanker")
    crew = add(world, gateway, "Crew", "--units", "Engine")
    for number in regions[0]["servers"]:
        world.servers[number].kill()

    def steer(token, unit):
        with contextlib.suppress(OSError, http.client.HTTPException):
            return status(gateway, token, "/v1/command", {"steer": {"id": unit, "heading_deg": 9}})

    cut_off = [threading.Thread(target=steer, args=[crew, it], daemon=True) for it in engines]
    for caller in cut_off:
        caller.start()

    def searches():
        with gateway.open("/metrics") as response:
            return b"baton_gateway_searches 8\n" in response.read()

    eventually(searches, "their searches to take every thread")
    assert steer(ann, tanker) == 200
    assert all(it.is_alive() for it in cut_off), "her order has waited for theirs"


def test_in_a_browser_a_person_sends_and_lends_their_engine_and_no_other(world, gateway, page):
    engine = gateway.spawn("vehicle", 500, 500, name="Engine 7")
    gateway.spawn("vehicle", 500, 1400, name="Engine 12")
    police = world.gateway("--web", MAP, agency="agency-1")
    ann = add(world, gateway, "Ann Lee", "--units", "Engine 7")
    bo = add(world, police, "Bo Diaz", "--units", "all")
    page.goto(f"{gateway.url}/#token={ann}")
    expect(page.locator("header .person")).to_have_text("Ann Lee")
    find(page, "Engine 12")
    expect(page.locator(".entity .limit")).to_have_text("You may command only Engine 7.")
    expect(page.locator(".orders, .loan")).to_have_count(0)

    find(page, "Engine 7")
    page.get_by_label("km/h").fill("1800")
    button(page, "Send to…").click()
    page.mouse.click(*on_screen(page, 1400, 300))
    expect(page.locator(".orders output")).to_contain_text("Sent to")
    eventually(lambda: abs(entity(gateway, engine)["x_m"] - 1400) < 6, "the engine to arrive")
    page.get_by_label("Lend to").select_option("agency-1")
    button(page, "Offer").click()
    expect(button(page, "Withdraw the offer")).to_be_enabled()

    page.goto(f"{police.url}/#token={bo}")
    find(page, "Engine 7")
    expect(button(page, "Accept the loan")).to_be_enabled()
    button(page, "Accept the loan").click()
    expect(page.locator(".commander")).to_have_text("agency-1")
    expect(button(page, "Hand it back")).to_be_enabled()

    page.goto(f"{gateway.url}/#token={ann}")
    find(page, "Engine 7")
    expect(page.locator(".entity .orders")).to_have_count(0)
    button(page, "Recall it").click()
    expect(page.locator(".commander")).to_have_text("agency-0")
    verbs = [verb for it in logged(world, "Ann Lee") for verb in it["order"]]
    assert verbs == ["drive", "offer", "recall"]
    world.run("people", "revoke", "Ann Lee")
    expect(page.locator("form.notice")).to_contain_text("revoked")
