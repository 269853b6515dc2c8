"""Shapes on the map, live and in a replay: their counts and trends, and drawing one."""

import json
import re

import pytest
from playwright.sync_api import expect

from conftest import MAP, eventually
from test_map import goto, on_screen, shows
from test_map_directing import MARKUP, button
from test_map_truths import CLOSED

# From web/src/map/palette.ts.
ZONE = (72, 214, 190)
SQUARE = [(200, 200), (800, 200), (800, 700), (200, 700)]


def test_a_zone_is_drawn_counted_erased_and_replayed(make_world, page):
    world = make_world()
    gateway, theirs = world.gateway("--web", MAP), world.gateway(agency="agency-1")
    leaver, *_ = [gateway.spawn("person", x_m, 300) for x_m in (300, 400, 500, 900)]
    gateway.spawn("vehicle", 700, 300)
    line = {"type": "LineString", "coordinates": [[150.112, -33.4955], [150.12, -33.4955]]}
    properties = {"name": "Road", "class": "closure", "status": MARKUP}
    theirs.json("/v1/shapes", {"type": "Feature", "geometry": line, "properties": properties})
    page.goto(gateway.printed_links["command"])
    eventually(lambda: shows(page, CLOSED, 1200, 500), "the closed road")
    page.locator(".shape-tags").get_by_text("Road").click()
    expect(page.locator(".shape dd")).to_contain_text([MARKUP])
    expect(button(page, "Erase")).to_have_count(0)

    button(page, "Draw a zone").click()
    for corner in [*SQUARE, (100, 1500)]:
        page.mouse.click(*on_screen(page, *corner))
    button(page, "Undo").click()
    page.get_by_placeholder("Its name").fill(MARKUP)
    button(page, "Save").click()
    row = page.locator(".zones li").filter(has=page.locator("bdi", has_text=MARKUP))
    expect(row.locator(".count")).to_have_text("3")
    (zone,) = gateway.json("/v1/shapes.geojson?shape_class=zone")["features"]
    corner = gateway.json("/v1/world")["regions"][0]["bounds"]["north_east"]
    drawn = [
        (
            1000 * (lon - 150.1) / (corner["lon"] - 150.1),
            1000 * (lat + 33.5) / (corner["lat"] + 33.5),
        )
        for lon, lat in zone["geometry"]["coordinates"][0]
    ]
    assert drawn == [pytest.approx(it, abs=6) for it in [*SQUARE, SQUARE[0]]]
    eventually(lambda: shows(page, ZONE, 500, 700), "the zone's edge")

    gateway.send(drive={"id": leaver, "speed_mps": 900, "plan": goto(300, 100)})
    expect(row.locator(".trend")).to_have_text(re.compile("^\u22121 in \\d+ s$"))
    expect(page.locator(".shape-tags .count")).to_have_text("2")
    page.get_by_label("What to count").select_option("vehicle")
    expect(row.locator(".count")).to_have_text("1")
    page.route("**/v1/counts?*", lambda route: route.abort())
    expect(row.locator(".count")).to_have_text("1?")
    page.unroute_all(behavior="ignoreErrors")

    page.on("dialog", lambda dialog: dialog.accept())
    row.click()
    before_erasing = gateway.json("/v1/time")["tick_due"]
    button(page, "Erase").click()
    expect(row).to_have_count(0)
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)

    page.goto(world.gateway("--web", MAP, "--replay", world.folder / "kept").map_link)
    slider = page.get_by_label("Exercise time")
    slider.fill(str(last))
    expect(page.locator(".zones li bdi")).to_have_text(["Road"])
    for tick, people in [(before_erasing, "2"), (zone["properties"]["baton_tick"], "3")]:
        slider.fill(str(tick))
        expect(row.locator(".count")).to_have_text(people)
        expect(row.locator(".trend")).to_be_empty()
    eventually(lambda: shows(page, ZONE, 500, 700), "the zone's edge in the replay")
    expect(button(page, "Draw a zone")).to_have_count(0)


@pytest.mark.parametrize("shape_class", ["perimeter", None])
def test_a_redraw_changes_only_the_outline(make_world, page, shape_class):
    gateway = make_world().gateway("--web", MAP)
    ring = [[150.112, -33.498], [150.118, -33.498], [150.118, -33.492], [150.112, -33.498]]
    old = {"type": "Polygon", "coordinates": [ring]}

    def draw(status):
        given = {"name": "Großer Wald", "class": shape_class, "status": status, "id": 2**60 + 1}
        gateway.json("/v1/shapes", {"type": "Feature", "geometry": old, "properties": given})
        return {**given, "baton_name": "Großer Wald", "baton_class": shape_class}

    def listed():
        (shape,) = gateway.json("/v1/shapes.geojson")["features"]
        return shape

    due = {**draw("prepare"), "status": "evacuate"}
    page.goto(gateway.printed_links["command"])
    expect(page.locator(".shape-tags")).to_contain_text("Großer Wald")

    def redraw(corners, answer):
        button(page, "Draw a zone").click()
        for corner in corners:
            page.mouse.click(*on_screen(page, *corner))
        page.get_by_placeholder("Its name").fill("GROSSER WALD")
        page.once("dialog", answer)
        button(page, "Save").click()

    def order_the_evacuation_while_the_question_stands(dialog):
        draw("evacuate")
        dialog.accept()

    redraw(SQUARE, order_the_evacuation_while_the_question_stands)
    expect(page.locator(".orders output")).to_contain_text("is drawn")
    redrawn = listed()
    assert len(redrawn["geometry"]["coordinates"][0]) == 5
    assert {key: redrawn["properties"].get(key) for key in due} == due
    page.locator(".shape-tags").get_by_text("Großer Wald").click()
    expect(page.locator(".shape dl")).to_contain_text("evacuate")

    redraw(SQUARE[:3], lambda dialog: dialog.dismiss())
    expect(page.locator(".orders output").filter(has_text="left as it was")).to_be_visible()
    assert listed() == redrawn
