"""`baton report`, compared with what the live gateway counted and with the export's events."""

import contextlib
import json
import subprocess
import tarfile
from types import SimpleNamespace
from urllib.error import HTTPError

import pytest
from lxml import html
from playwright.sync_api import expect
from shapely import Point
from shapely.geometry import box, mapping

from conftest import BATON, PATIENCE_S, World, eventually
from stored_world import STORED
from test_people import add, bearing

NASTY = "<img src=x onerror=alert(1)>&amp;"
# Each lies over a border.
ZONE, SHELTER = (150.108, -33.497, 150.113, -33.494), (150.109, -33.492, 150.112, -33.490)
HOME, SAFE = {"lon": 150.11, "lat": -33.495}, {"lon": 150.111, "lat": -33.4905}


def feature(name, corners, **properties):
    properties |= {"name": name}
    return {"type": "Feature", "properties": properties, "geometry": mapping(box(*corners))}


def give_every_order(world, gateway):
    """Returns the agency, the person and the words that each should have."""
    other, due = world.gateway(agency="agency-1"), []
    ann = bearing(add(world, gateway, f"Ann {NASTY}", "--role", "control"))

    def order(words, by=gateway, named=False, path="/v1/command", **body):
        due.append((f"agency-{int(by is other)}", f"Ann {NASTY}" if named else None, words))
        with by.open(path, body, **(ann if named else {})) as said:
            return json.load(said).get("id")

    def draw(words, *features, **how):
        order(words, path="/v1/shapes", type="FeatureCollection", features=features, **how)

    zone, hall = feature(NASTY, ZONE, **{"class": "Zone"}), feature("Hall", SHELTER)
    hall["properties"]["class"] = "shelter"
    draw(f"Draw {NASTY} (Zone), Hall (shelter)", zone, hall)
    zone["properties"]["status"] = "evacuate"
    draw(f"Draw {NASTY} (Zone, status: evacuate)", zone, named=True)
    draw("Draw Smoke", feature("Smoke", ZONE))
    home, safe = "150.11000E,33.49500S", "150.11100E,33.49050S"
    bus = order(
        f"Create vehicle Bus at {home}", spawn={"kind": "vehicle", "at": HOME, "name": "Bus"}
    )
    bo = order(f"Create person Bo at {home}", spawn={"kind": "person", "at": HOME, "name": "Bo"})
    order("Put Bo aboard Bus", board={"id": bo, "vehicle": bus})
    order("Offer Bus to agency-1", named=True, offer={"id": bus, "agency": "agency-1"})
    order("Borrow Bus from agency-0", other, accept={"id": bus})
    refusal = f"Rejected: wrong agency. It was: steer heading_deg 90.0, id {bus}"
    with pytest.raises(HTTPError, match="403"):
        order(refusal, named=True, steer={"id": bus, "heading_deg": 90})
    going = {"id": bus, "speed_mps": 50, "plan": {"goto": SAFE}}
    order(f"Send Bus to {safe} at 50 m/s", other, drive=going)
    eventually(lambda: gateway.json("/v1/counts?shape=Hall&kind=vehicle")["total"], "the bus")
    order("Stop Bus", other, drive={"id": bus, "speed_mps": 20, "plan": {"stop": {}}})
    order("Return Bus to agency-0", other, recall={"id": bus})
    order("Set Bo down from Bus", alight={"id": bo})
    order("Invite the people of agency-2 aboard Bus", invite={"id": bus, "agency": "agency-2"})
    order(f"Give Bus the name “{NASTY}”", label={"id": bus, "name": NASTY})
    order("Set the attributes of Bo to “safe”", set={"id": bo, "attributes": b"safe".hex()})
    order(f"Remove {NASTY}", named=True, retire={"id": bus})
    order("Close region 0 to aircraft", named=True, close={"region": 0, "kinds": ["aircraft"]})
    world.run("send", "erase", "Smoke")
    return [*due, ("agency-0", None, "Erase Smoke")]


@pytest.fixture(scope="module")
def past(tmp_path_factory):
    with contextlib.ExitStack() as cleanup:
        world = World(tmp_path_factory.mktemp("baton"), cleanup, "--population", 400, waits=True)
        gateway = world.gateway()
        world.run("clock", "start")
        due = give_every_order(world, gateway)
        # Beyond the first checkpoint. No order is given at this speed, since it could expire.
        world.run("clock", "speed", 10)
        eventually(lambda: gateway.json("/v1/time")["tick_due"] > 1300, "tick 1,300")
        last = json.loads(world.run("clock", "pause", "--json", "--timeout", PATIENCE_S))["tick"]
        world.run("record", "kept", "--until", last)
        world.run("record", "early", "--until", 10)
        world.run("record", "late", "--from", last - 1, "--until", last)
        logs = "--orders", gateway.tokens / "orders"
        told = json.loads(world.run("report", "kept", "report.html", *logs, "--json"))
        file = world.folder / "report.html"
        yield SimpleNamespace(world=world, gateway=gateway, due=due, told=told, file=file)


def test_it_has_each_order_in_words_with_who_gave_it(past):
    rows = html.parse(past.file).xpath("//*[@id='orders']//tr[td]")
    assert [tuple(cell.text for cell in row[1:]) for row in rows] == past.due
    past.world.run("export", "kept", "answers.geojson", "--events=applied,rejected")
    answers = json.loads((past.world.folder / "answers.geojson").read_text())["features"]
    ticks = [f"tick {it['properties']['tick']}" for it in answers]
    assert [row[0].get("title") for row in rows] == ticks
    assert (past.told["orders"]["applied"], past.told["orders"]["rejected"]) == (len(rows) - 1, 1)


def test_its_counts_and_plots_are_what_shapely_finds_in_snapshots(past):
    areas = {it["name"]: it for it in past.told["areas"]}
    for name, corners, section in [(NASTY, ZONE, "zones"), ("Hall", SHELTER, "shelters")]:
        (counts,) = areas[name]["counts"]
        assert counts[-1]["tick"] == past.told["last_tick"]
        for count in [*counts[:: len(counts) // 10 + 1], counts[-1]]:
            seen = past.gateway.json(f"/v1/snapshot?tick={count['tick']}")["entities"]
            inside = [
                it["kind"] for it in seen if box(*corners).covers(Point(it["lon"], it["lat"]))
            ]
            assert (count["people"], count["vehicles"]) == (
                inside.count("person"),
                inside.count("vehicle"),
            )
        (line,) = html.parse(past.file).xpath(f"//*[@id='{section}']//polyline[@class='people']")
        points = dict(map(int, it.split(",")) for it in line.get("points").split())
        level = None
        assert [level := points.get(it["tick"], level) for it in counts] == [
            it["people"] + it["people_removed"] * (section == "shelters") for it in counts
        ]
        assert max(points.values()) > 0


def test_a_browser_shows_users_text_as_text_and_fetches_nothing(past, page):
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    page.goto(past.file.as_uri())
    expect(page.locator("#verdict")).to_contain_text("The audit passed")
    expect(page.locator("#zones h3")).to_have_text(f"{NASTY} agency-0")
    expect(page.locator("#timeline")).to_contain_text("The clock runs at 10x real time")
    expect(page.locator("#timeline")).to_contain_text("agency-0: Close region 0 to aircraft")
    assert (page.locator("img").count(), asked) == (0, [past.file.as_uri()])


def test_a_gap_is_said_and_no_file_is_overwritten(past):
    said = past.world.run("report", "early", "gap.html", "--with", "late")
    assert "GAP: the recording lacks ticks" in said
    page = html.parse(past.world.folder / "gap.html")
    assert "is incomplete" in page.xpath("string(//*[@id='verdict'])")
    assert "This report has no orders or counts for that time" in page.xpath("string(//header)")
    assert page.xpath("//*[@id='zones']//rect[@class='gap']")
    with pytest.raises(subprocess.CalledProcessError):
        past.world.run("report", "kept", "gap.html")


@pytest.fixture(scope="module")
def small_past(tmp_path_factory):
    """Nobody leaves the zone, which is moved away. Three arrive, and are removed at once."""
    with contextlib.ExitStack() as cleanup:
        world = World(tmp_path_factory.mktemp("baton"), cleanup, waits=True)
        gateway = world.gateway()
        world.run("clock", "start")

        def draw(*features):
            gateway.json("/v1/shapes", {"type": "FeatureCollection", "features": features})

        def wait_for_a_count():
            then = gateway.json("/v1/time")["tick_due"] + 40
            eventually(lambda: gateway.json("/v1/snapshot")["tick"] > then, "two more seconds")

        zone, shelter = {"class": "zone"}, {"class": "shelter"}
        draw(feature("Ridge\u202e", ZONE, **zone), feature("Hall", SHELTER, **shelter))
        gateway.send(spawn={"kind": "person", "at": HOME})
        wait_for_a_count()
        for kind, at in [("person", SAFE), ("person", SAFE), ("vehicle", SAFE), ("person", HOME)]:
            gateway.send(retire={"id": gateway.send(spawn={"kind": kind, "at": at})})
        draw(feature("Ridge\u202e", (150.101, -33.499, 150.102, -33.498), **zone))
        wait_for_a_count()
        last = json.loads(world.run("clock", "pause", "--json"))["tick"]
        world.run("record", "kept", "--until", last)
        told = json.loads(world.run("report", "kept", "report.html", "--json"))
        return SimpleNamespace(told=told, page=html.parse(world.folder / "report.html"))


def test_those_who_are_removed_at_a_shelter_have_arrived(small_past):
    (line,) = small_past.page.xpath("//*[@id='shelters']//polyline[@class='people']")
    assert line.get("points").endswith(",2")
    assert small_past.page.xpath("string(//*[@id='shelters']//b)") == "2"
    last = small_past.told["areas"][0]["counts"][-1][-1]
    assert (last["people"], last["people_removed"], last["vehicles_removed"]) == (0, 2, 1)


def test_a_zone_that_is_moved_off_its_people_has_not_emptied(small_past):
    said = small_past.page.xpath("string(//body)")
    assert "no people" not in said
    assert "has a new outline" in said


def test_a_name_cannot_turn_the_words_after_it_backwards(small_past):
    assert small_past.page.xpath("string(//*[@id='zones']//h3)") == "Ridge agency-0"


@pytest.mark.parametrize("case", ["format-8/killed", "format-9/killed", "format-10/expelled"])
def test_an_old_recording_gives_as_many_orders_as_its_audit(case, tmp_path):
    with tarfile.open(STORED / f"{case}.tar.xz") as tar:
        tar.extraction_filter = getattr(tarfile, "tar_filter", None)
        tar.extractall(tmp_path, [it for it in tar if "/data/" not in it.name])
    command = [BATON, "report", "recording", "report.html", "--shared", "--json"]
    told = json.loads(subprocess.check_output(command, cwd=tmp_path / "world"))
    orders = told["orders"]
    assert told["audit"]["ok"] and orders["applied"] == told["audit"]["commands"]["applied"] > 0
    counted = len(orders["listed"]) + sum(it["count"] for it in orders["bulk"])
    assert counted == orders["applied"] + orders["rejected"]
