"""Names, types, priorities and tags, through each way in and each way out."""

import csv
import json
import subprocess
from urllib.error import HTTPError
from urllib.parse import urlencode
from xml.etree import ElementTree

import baton
import pandas as pd
import pytest
from playwright.sync_api import expect

from conftest import BATON, MAP, eventually

MARKUP = '=<b>"A&B", é</b>'
PARTS = ["name", "type", "priority", "tags"]


@pytest.fixture(scope="module")
def ours(gateway):
    with baton.connect(gateway.address) as connected:
        yield connected


def label_of(entity):
    return [getattr(entity, part) for part in PARTS]


def refusal(gateway, path, body=None):
    with pytest.raises(HTTPError) as refused:
        gateway.open(path, body)
    return refused.value.code, json.load(refused.value)["error"]["message"]


def complaint(world, *arguments):
    ran = subprocess.run(
        [BATON, *arguments], cwd=world.folder, capture_output=True, text=True, check=False
    )
    assert ran.returncode == 2, ran
    return ran.stderr


def test_a_label_crosses_a_border_and_changes_part_by_part(ours):
    label = {"name": "Engine 7", "type": "pumper", "priority": "high", "tags": ["north", "4wd"]}
    engine = ours.spawn("vehicle", baton.Metres(990, 500), attributes='{"water": 3}', **label)
    ours.route(engine, [baton.Metres(1010, 500)], speed_mps=100)
    eventually(lambda: ours.find("ENGINE 7").region == 1, "the handoff")
    assert label_of(ours.find(engine)) == ["Engine 7", "pumper", "high", ("4wd", "north")]

    with ours.watch(tags=["north"]) as watch:
        assert list(next(iter(watch)).entities) == [engine]
        tick = ours.send(baton.Label(engine, type="", tags=["south"])).tick
        last = next(update for update in watch if update.gone or update.tick >= tick)
        assert list(last.gone) == [engine]
    frame = ours.snapshot(search="gine", min_priority="high")
    assert frame[["name", "priority", "tags"]].values.tolist() == [["Engine 7", "high", "south"]]
    assert frame.type.isna().all() and list(frame.attributes) == [b'{"water": 3}']
    ours.send(baton.Label(engine, name="", priority="normal", tags=[]))
    assert label_of(ours.find(engine)) == ['{"water": 3}', None, "normal", ()]


def test_a_report_labels_its_new_entity_and_a_bad_label_fails_only_its_row(ours):
    table = pd.DataFrame(
        {
            "key": ["t1", "t2", "t3"],
            "name": ["Tanker 1", None, "x" * 65],
            "priority": ["critical", None, "low"],
            "tags": ["b,a", None, None],
        }
    )
    tally = ours.report(table, x_m=5, y_m=5, type="tanker", check=False)
    assert [(it.key, str(it.error)) for it in tally.failures] == [
        ("t3", "name: give 1 to 64 characters, not 65")
    ]
    ids = ours.snapshot(types="Tanker").sort_values("key").index
    assert [label_of(ours.find(entity)) for entity in ids] == [
        ["Tanker 1", "tanker", "critical", ("a", "b")],
        [None, "tanker", "normal", ()],
    ]


def test_a_name_finds_one_entity_or_says_who_has_it(world, gateway, ours):
    old = ours.spawn("person", baton.Metres(5, 5), attributes="Ann Lee")
    assert json.loads(world.run("where", "ann lee", "--json"))["entity"]["id"] == old
    spawn = ["--agency", "agency-1", "spawn", "person", "--at", "1500,5", "--name", "Ann Lee"]
    new = json.loads(world.run("send", "--json", *spawn))["entity"]
    assert f"{old} of agency-0, {new} of agency-1" in complaint(world, "where", "Ann Lee")
    assert f" {new} " in world.run("where", "Ann Lee", "--of", "agency-1")
    with pytest.raises(baton.InvalidError, match=f"2 entities.*{new} of agency-1"):
        ours.find("Ann Lee")
    assert ours.find("Ann Lee", agencies=["agency-1"]).id == new

    world.run("send", "label", "Ann Lee", "--name", MARKUP)
    assert gateway.json(f"/v1/entity?{urlencode({'name': MARKUP})}")["entity"]["id"] == old
    assert world.run("snapshot", "--search", "a&b").splitlines()[1].endswith(MARKUP)
    assert refusal(gateway, "/v1/entity?name=Nobody")[0] == 404
    assert 'no entity is named "Nobody"' in complaint(world, "where", "Nobody")


def test_what_is_past_a_limit_is_refused_by_its_field(gateway):
    for change, words in [
        ({"type": "a;b"}, "label.type: it cannot have the character ';'"),
        ({"tags": list("123456789")}, "label.tags: give at most 8 tags"),
        ({}, "label.name: give it, or a type, a priority or tags"),
    ]:
        assert refusal(gateway, "/v1/command", {"label": {"id": 0, **change}}) == (400, words)
    assert "low, normal, high or critical" in refusal(gateway, "/v1/snapshot?min_priority=1")[1]
    assert "names: give 1 to 64" in refusal(gateway, "/v1/snapshot?name=")[1]
    assert "density takes no" in refusal(gateway, "/v1/density?tag=north")[1]


def test_a_feed_keeps_the_important_and_takes_its_symbols_from_their_types(gateway):
    for _ in range(6):
        gateway.spawn("aircraft", 5, 5, tags=["feed"])
    for name, sort in [(MARKUP, "Fire_Engine"), ("Hostile", "a-h-G"), ("Alarm", "b-a-o-tbl")]:
        gateway.spawn("vehicle", 5, 5, name=name, type=sort, priority="high", tags=["feed", "<&>"])
    events = ElementTree.parse(gateway.open("/v1/cot?tag=feed&limit=3")).getroot()
    shown = {it.find("detail/contact").get("callsign"): it.get("type") for it in events}
    assert shown == {MARKUP: "a-f-G-U-i-f-efp", "Hostile": "a-h-G", "Alarm": "a-f-G-E-V-C"}
    assert "Priority: high. Tags: <&>, feed." in events.findtext("event/detail/remarks")
    layer = gateway.json("/v1/entities.geojson?tag=feed&limit=3")
    assert {it["properties"]["name"] for it in layer["features"]} == shown.keys()
    assert (events.get("left_out"), layer["left_out"]) == ("6", 6)
    assert gateway.json("/v1/entities.geojson?tag=feed")["left_out"] == 0


def test_labels_go_from_a_load_and_an_event_list_to_an_export(make_world, tmp_path):
    load, events = tmp_path / "buses.csv", tmp_path / "events.csv"
    load.write_text(
        "kind,x_m,y_m,name,type,tags\nvehicle,5,5,Bus 1,bus,\nvehicle,6,6,Bus 2,bus,old"
    )
    world = make_world("--load", f"agency-0={load}")

    def write(*commands):
        with events.open("w", newline="") as file:
            rows = [(n, 0, command) for n, command in enumerate(commands)]
            csv.writer(file).writerows([("number", "time", "command"), *rows])
        return events

    assert 'no row above spawns "Bus 3"' in complaint(world, "inject", write("retire 'Bus 3'"))
    assert "lat 33.49 is outside" in complaint(
        world, "inject", write("spawn fire --at 150E,33.49N")
    )
    world.run(
        "inject",
        write(
            "spawn fire --at 33.49S,150.11E --name 'Ridge fire' --type smoke",
            "label 'ridge fire' --priority critical",
            "set 'Bus 2' full",
            "label 'Bus 2' --priority high",
        ),
    )
    tick = json.loads(world.run("snapshot", "--json"))["tick"]
    world.run("record", "kept", "--until", tick)
    world.run("audit", "kept")
    world.run("export", "kept", "a.geojson", "--from", tick, "--to", tick, "--min-priority", "high")
    features = json.loads((world.folder / "a.geojson").read_text())["features"]
    assert [[it["properties"].get(part) for part in PARTS] for it in features] == [
        ["Bus 2", "bus", "high", "old"],
        ["Ridge fire", "smoke", "critical", None],
    ]
    assert features[1]["geometry"]["coordinates"] == pytest.approx([150.11, -33.49], abs=1e-7)


def test_the_map_finds_an_entity_and_shows_its_label_as_text(make_world, page):
    gateway = make_world().gateway("--web", MAP)
    gateway.spawn("vehicle", 1700, 1500, name=MARKUP, type="<i>", priority="high", tags=["north"])
    gateway.spawn("vehicle", 1710, 1500, name="Bus 1")
    page.goto(gateway.map_link)
    expect(page.locator("footer output")).to_have_text("2 in view")
    page.get_by_label("Find by name").fill("a&b")
    expect(page.locator(".search p")).to_have_text("1 found")
    page.get_by_role("button", name=MARKUP).click()
    expect(page.locator(".entity h3")).to_have_text(MARKUP)
    expect(page.locator(".entity .label bdi")).to_have_text(["<i>", "high priority", "#north"])
    page.get_by_label("Draw only these").check()
    expect(page.locator("footer output")).to_have_text("1 in view that match")
    page.get_by_label("Least priority").select_option("critical")
    expect(page.locator(".search p")).to_have_text("0 found")
