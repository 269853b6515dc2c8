"""Shapes, through each way in and each way out, and counts against Shapely's."""

import json
import math
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError
from urllib.parse import urlencode
from xml.etree import ElementTree

import baton
import numpy as np
import pytest
import shapely
from shapely.geometry import mapping, shape
from takproto.functions import xml2message

from conftest import BATON, eventually
from test_gis import ogrinfo
from test_labels import MARKUP, complaint, refusal

# About the middle of the world, where its four regions meet.
LON, LAT = 150.1108, -33.491


def star(points, size=0.008, lon=LON, lat=LAT):
    turns = np.linspace(0, 2 * math.pi, points, endpoint=False)
    reach = size * (0.7 + 0.3 * np.sin(turns * 9))
    return shapely.Polygon(
        zip(lon + reach * np.cos(turns), lat + reach * np.sin(turns), strict=True)
    )


def collection(shapes, **properties):
    features = [
        {"type": "Feature", "properties": {"name": name, **properties}, "geometry": mapping(each)}
        for name, each in shapes.items()
    ]
    return {"type": "FeatureCollection", "features": features}


def by_name(listed):
    return {each["properties"]["baton_name"]: each for each in listed["features"]}


@pytest.fixture
def ours(gateway):
    with baton.connect(gateway.address) as connected:
        yield connected
        if left := by_name(connected.shapes.get(agencies=["agency-0"])):
            connected.shapes.erase(left)
        connected.send_all(baton.Retire(int(each)) for each in connected.snapshot().index)


def test_a_replacement_is_whole_at_every_tick(gateway, ours):
    def draw(points):
        both = collection({"Fire": star(points), "Smoke": star(points)})
        return ours.shapes.draw(both).tick, star(points)

    with ThreadPoolExecutor(2) as pool:
        drawn = list(pool.map(draw, [12_000, 9_000, 20, 10_000]))
    erased = ours.shapes.erase(["FIRE", "smoke"]).tick
    known, held = 0, []
    for tick in range(min(at for at, _ in drawn) - 1, erased + 1):
        listed = gateway.json(f"/v1/shapes.geojson?tick={tick}&known={known}")
        known, features = listed["version"], listed["features"]
        last = max((at for at, _ in drawn if at <= tick < erased), default=None)
        assert [it["properties"]["baton_tick"] for it in features] == [last] * 2 * bool(last)
        assert all(bool(it["geometry"]) == (last == tick) for it in features)
        if last == tick:
            held = [shape(it["geometry"]) for it in features]
            assert held in [[star] * 2 for at, star in drawn if at == tick]
    assert held


def test_only_its_agency_changes_a_shape(world, gateway, ours):
    ours.shapes.draw(star(30), name="Zone 7", properties={"status": "watch"})
    with baton.connect(world.gateway(agency="agency-1").address) as theirs:
        with pytest.raises(baton.NotFoundError):
            theirs.shapes.erase("Zone 7")
        with pytest.raises(baton.ForbiddenError, match="own agency"):
            theirs.shapes.erase("Zone 7", agency="agency-0")
        theirs.shapes.draw(star(40), name="zone 7")
        code, message = refusal(gateway, "/v1/counts?shape=Zone+7")
        assert code == 400 and "agency-0 and agency-1" in message
        assert gateway.json("/v1/counts?shape=Zone+7&shape_agency=agency-0")["total"] == 0
        theirs.shapes.erase("Zone 7")
        [left] = theirs.shapes.get()["features"]
    assert shape(left["geometry"]) == star(30) and left["properties"]["status"] == "watch"
    with baton.connect(gateway.address, role="view") as viewer, pytest.raises(baton.ForbiddenError):
        viewer.shapes.erase("Zone 7")
    assert refusal(gateway, "/v1/snapshot?shape=Zone+8")[0] == 404
    for query in [
        "density?shape=Zone+7",
        "counts?by=colour",
        "counts?near_m=1,1",
        "counts?within_m=1",
    ]:
        assert refusal(gateway, f"/v1/{query}")[0] == 400


def test_a_drawing_that_was_given_up_does_not_undo_a_later_one(gateway, ours):
    def draw(points, generation):
        headers = {"baton-caller": "model", "baton-generation": str(generation)}
        gateway.open("/v1/shapes?name=Fire", mapping(star(points)), **headers).close()

    draw(20, generation=1)
    with pytest.raises(HTTPError, match="409"):
        draw(10, generation=0)
    assert shape(ours.shapes.get()["features"][0]["geometry"]) == star(20)


def test_a_long_file_lets_other_drawings_pass(gateway, ours):
    long = collection({f"Part {n}": star(150_000) for n in range(3)})
    ticks = [ours.shapes.draw(star(9), name="Fire").tick]
    with ThreadPoolExecutor(1) as pool:
        drawing = pool.submit(gateway.json, "/v1/shapes", long)
        while not drawing.done():
            ticks.append(ours.shapes.draw(star(9), name="Fire").tick)
    # Behind all of its uploads, one drawing would wait for most of the file's ticks.
    assert max(np.diff(ticks)) < (drawing.result()["tick"] - ticks[0]) / 2


def test_a_drawing_that_only_waits_its_turn_is_waited_for(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway("--timeout", 5)
    heavy = {"spawn": {"kind": "fire", "at": {"x_m": 5, "y_m": 5}, "attributes": "00" * 4000}}
    near = {"size": 0.002, "lon": 150.105, "lat": -33.496}
    with ThreadPoolExecutor(3) as pool:
        # The default quota pays for these in about 14 s.
        pool.submit(gateway.json, "/v1/commands", {"commands": [heavy] * 3000})
        eventually(lambda: gateway.json("/v1/counts")["total"], "the first of the batch")
        drawings = [
            pool.submit(gateway.json, f"/v1/shapes?name={points}", mapping(star(points, **near)))
            for points in [8, 10_000]
        ]
        assert [it.result()["names"] for it in drawings] == [["8"], ["10000"]]


def test_a_drawing_whose_region_has_halted_is_unknown_with_a_ticket(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway("--timeout", 3)
    world.gateway().spawn("fire", 5, 5)
    gateway.json("/v1/time")
    for server in 0, 1:
        world.servers[server].kill()
    with pytest.raises(HTTPError) as failure:
        gateway.json("/v1/shapes?name=Fire", mapping(star(8, 0.002, 150.105, -33.496)))
    error = json.load(failure.value)["error"]
    assert error["code"] == "unknown" and error["ticket"]


def test_counts_and_filters_agree_with_shapely_on_a_snapshot_of_the_same_tick(gateway, ours):
    dice = np.random.default_rng(1)
    ours.send_all(
        baton.Spawn(
            ["person", "vehicle"][n % 2],
            baton.Metres(*dice.uniform(0, 1999, 2)),
            speed_mps=60,
            plan=baton.Wander(20),
            tags=[[], ["North"], ["north", "NORTH", "4wd"]][n % 3],
        )
        for n in range(3000)
    )
    zones = {
        "beyond": shapely.box(150.2, -33.5, 150.3, -33.4),
        "islands": star(50, 0.003, lon=150.1) | star(50, 0.003, lat=-33.484),
        "ring": shapely.Polygon(star(2000).exterior, [star(70, 0.002).exterior]),
        "strip": shapely.box(150.0, LAT - 0.001, 150.2, LAT + 0.001),
    }
    ours.shapes.draw(collection(zones), shape_class="zone")
    road = shapely.LineString([(150.101, -33.499), (LON, -33.485), (150.12, LAT)])
    ours.shapes.draw(road, name="road")
    anywhere, crossing = baton.Inside(classes=["Zone"]), 0
    for _ in range(10):
        counts = ours.count(anywhere, by="shape", kinds=["person"])
        all_ = ours.snapshot(tick=counts.tick)
        crossing += (all_.state == "crossing").sum()
        inside = {name: shapely.intersects_xy(it, all_.lon, all_.lat) for name, it in zones.items()}
        in_any, people = np.any(list(inside.values()), axis=0), all_.kind == "person"
        assert counts.rows == [
            {"shape": name, "shape_agency": "agency-0", "count": (people & each).sum()}
            for name, each in inside.items()
        ]
        assert 300 < counts.total == (people & in_any).sum()
    assert crossing > 0

    # The shapes of that tick count, and not these.
    ours.shapes.draw(star(9), name="ring")
    tick, bounds = counts.tick, gateway.json("/v1/world")["bounds"]
    (west, south), (east, north) = [(it["lon"], it["lat"]) for it in bounds.values()]
    road_m = shapely.transform(
        road, lambda at: (at - (west, south)) * 2000 / (east - west, north - south)
    )
    for where, due in [
        (anywhere, in_any),
        (baton.Inside("ring"), inside["ring"]),
        (
            baton.Inside("road", within_m=80),
            road_m.distance(shapely.points(all_.x_m, all_.y_m)) <= 80,
        ),
        (baton.Circle(baton.Metres(900, -50), 400), np.hypot(all_.x_m - 900, all_.y_m + 50) <= 400),
    ]:
        assert set(ours.snapshot(where, tick=tick).index) == set(all_.index[due]) != set()
        assert ours.count(where, tick=tick).total == due.sum()
    assert ours.count(by=["kind", "agency", "tag"]).rows == [
        {"kind": kind, "agency": "agency-0", "tag": tag, "count": count}
        for kind in ["person", "vehicle"]
        for tag, count in [("", 500), ("4wd", 500), ("north", 1000)]
    ]
    points = gateway.json("/v1/entities.geojson?shape=strip")
    assert len(points["features"]) == ours.count(baton.Inside("strip"), tick=points["tick"]).total


def test_gdal_and_tak_are_shown_shapes(gateway, ours):
    query = urlencode({"name": MARKUP, "class": "perimeter"})
    assert gateway.json(f"/v1/shapes?{query}", mapping(star(5000)))["names"] == [MARKUP]
    read = ogrinfo(gateway, "/v1/shapes.geojson", "-geom=SUMMARY")
    assert f"baton_name (String) = {MARKUP}" in read and "POLYGON : 5001 points" in read

    def events(stream):
        text = b""
        while more := stream.read1():
            *whole, text = (text + more).split(b"</event>")
            yield from (it + b"</event>" for it in whole if b"t-x-c-t-r" not in it)

    with gateway.open("/v1/cot?follow=true") as stream:
        sent = events(stream)
        drawing = ElementTree.fromstring(text := next(sent))
        assert xml2message(text.decode()).cotEvent.type == "u-d-f"
        assert drawing.find("detail/contact").get("callsign") == MARKUP
        links = [it.get("point").split(",")[::-1] for it in drawing.iter("link")]
        assert len(links) <= 250 and links[0] == links[-1]
        assert shapely.Polygon(np.array(links, float)).hausdorff_distance(star(5000)) < 1e-4
        ours.shapes.erase(MARKUP)
        deletion = next(ElementTree.fromstring(it) for it in sent if b"t-x-d-d" in it)
        assert deletion.find("detail/link").get("uid") == drawing.get("uid")


EVENTS = """number,time,description,command
1,0,The zones,draw shapes/zones.geojson --class zone
2,0,A fire,draw shapes/fire.geojson --name 'Ridge fire' --class perimeter
,0,Erase the whiteboard,
3,0,Go,draw shapes/zones.geojson --class zone --only east --property status=evacuate
4,0,It is out,erase 'ridge fire'
5,0,And again,erase 'ridge fire'
"""


def test_an_event_list_plays_shapes_once_and_a_replay_and_a_branch_have_them(make_world):
    world = make_world("--population", 400)
    files, zones = (
        world.folder.parent / "shapes",
        {"west": star(9, lon=150.1), "east": star(30_000)},
    )
    files.mkdir()
    (files / "zones.geojson").write_text(json.dumps(collection(zones, status="calm")))
    events = files.with_name("events.csv")
    events.write_text(EVENTS)
    assert "events.csv:3: command: " in complaint(world, "inject", events)
    (files / "fire.geojson").write_text(shapely.to_geojson(star(700)))

    journal = world.folder / "injects" / "agency-0" / "journal.jsonl"
    with subprocess.Popen([BATON, "inject", events], cwd=world.folder) as killed:
        eventually(lambda: journal.exists() and '"sent"' in journal.read_text(), "a command")
        killed.kill()
    assert subprocess.run([BATON, "inject", events], cwd=world.folder).returncode == 1
    rows = {
        it["number"]: it
        for it in json.loads(world.run("inject", events, "--report", "--json"))["rows"]
    }
    assert [rows[it]["state"] for it in "12345"] == ["applied"] * 4 + ["rejected"]
    now = by_name(json.loads(world.run("shapes", "--json")))
    stands = {
        name: (it["properties"]["status"], it["properties"]["baton_tick"])
        for name, it in now.items()
    }
    assert stands == {"west": ("calm", rows["1"]["tick"]), "east": ("evacuate", rows["3"]["tick"])}

    live, burning = world.gateway(), rows["4"]["tick"] - 1
    said = {
        it: live.json(it)
        for it in [f"/v1/shapes.geojson?at={burning}", f"/v1/counts?by=shape&at={burning}"]
    }
    assert all("Ridge fire" in json.dumps(it) for it in said.values())
    world.run("send", "erase", "west")
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    assert "no shape has changed" in complaint(world, "send", "draw", files / "zones.geojson")
    assert refusal(live, "/v1/shapes?name=a", mapping(star(9)))[0] == 409
    world.run("record", "kept", "--until", last)
    world.run("audit", "kept")
    replay = world.gateway("--replay", world.folder / "kept")
    assert {path: replay.json(path) for path in said} == said

    world.go_on_as_a_branch()
    assert by_name(json.loads(world.run("shapes", "--json"))) == {"east": now["east"]}
    world.run("send", "draw", files / "fire.geojson", "--name", "East")
    [left] = json.loads(world.run("shapes", "--json"))["features"]
    assert shape(left["geometry"]) == star(700)


def test_zones_are_there_before_the_start(make_world, tmp_path):
    zones = {"west": star(9, lon=150.105), "east": star(30_000)}
    (file := tmp_path / "zones.geojson").write_text(json.dumps(collection(zones)))
    world = make_world("--shapes", f"agency-2={file}", "--class", "zone")
    listed = by_name(world.gateway().json("/v1/shapes.geojson?shape_class=zone"))
    assert {name: shape(it["geometry"]) for name, it in listed.items()} == zones
    assert listed["east"]["properties"]["baton_agency"] == "agency-2"
    assert listed["east"]["properties"]["baton_tick"] == 0


def test_a_load_of_zones_alone_says_that_it_replaces_the_entities(tmp_path):
    def run(*arguments):
        command = [BATON, *arguments]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)

    for port, name in enumerate("abcd", 7400):
        run("enrol", name, "--name", name, "--server", f"127.0.0.1:{port}")
    run("assemble", *tmp_path.glob("*/*.card.toml"), "--origin", "150.1,-33.5", "--out", "a")
    (tmp_path / "crew.csv").write_text("kind,x_m,y_m\nperson,5,5\n")
    (tmp_path / "zones.geojson").write_text(json.dumps(collection({"east": star(9)})))
    crew, zones = ["crew.csv"], ["--shapes", "zones.geojson"]
    assert "no longer" not in run("load", "--world", "a", *crew).stderr
    assert "entities are no longer" in run("load", "--world", "a", *zones).stderr
    assert "no longer" not in run("load", "--world", "a", *crew, *zones).stderr
    assert "shapes are no longer" in run("load", "--world", "a", *crew).stderr


def test_a_halted_region_spoils_only_the_counts_over_it_even_if_it_keeps_the_shapes(make_world):
    world = make_world("--servers", 8, "--grid", "2x1")
    gateway, patient = world.gateway("--timeout", 3), world.gateway()
    boxes = {}
    for region in patient.json("/v1/regions.geojson")["features"]:
        boxes[str(region["properties"]["region"])] = shape(region["geometry"]).buffer(-0.001)
        centre = boxes[str(region["properties"]["region"])].centroid
        with baton.connect(patient.address) as ours:
            ours.send(baton.Spawn("person", baton.LonLat(centre.x, centre.y)))
    patient.json("/v1/shapes", collection(boxes))

    def counts(query):
        answer = gateway.json(f"/v1/counts?by=shape&{query}")
        rows = [(it["shape"], it["count"], it["stale"]) for it in answer["counts"]]
        return rows, [it["region"] for it in answer["stale"]]

    eventually(lambda: counts("") == ([("0", 1, False), ("1", 1, False)], []), "a count")
    groups = [it["group"] for it in patient.json("/v1/world")["regions"]]
    home, other = [[seat["server"] for seat in group] for group in groups]
    for server in [it for it in home if it not in other][:2]:
        world.servers[server].kill()
    lenient = ([("0", 1, True), ("1", 1, True)], [0])
    eventually(lambda: counts("allow_stale=true") == lenient, "staleness")
    assert counts("shape=1") == ([("1", 1, True)], [0])
    code, message = refusal(gateway, "/v1/counts?by=shape")
    assert code == 503 and "region 0" in message
    assert [it["region"] for it in gateway.json("/v1/shapes.geojson")["stale"]] == [0]
    with baton.connect(world.gateway(agency="agency-1").address) as theirs:
        theirs.shapes.draw(boxes["1"], name="theirs")
        assert list(theirs.count(baton.Inside("theirs"), allow_stale=True).stale) == [0]
    assert counts("shape_agency=agency-1") == ([("theirs", 1, False)], [])
