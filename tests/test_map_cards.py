"""An entity's card, the log and the legend say what is so, also of what is old, held or gone."""

import json
import re

from playwright.sync_api import expect

from conftest import MAP, eventually
from test_map_doubts import close_region_0, open_card


def test_an_entity_of_a_dead_group_has_its_name_and_is_called_stale(make_world, page):
    world = make_world("--servers", 8, "--grid", "2x1")
    gateway = world.gateway("--web", MAP, "--timeout", 3)
    world.gateway().spawn("vehicle", 1500, 500, name="Engine 7")
    close_region_0(world, gateway)
    page.goto(gateway.map_link)
    expect(page.locator(".log li", has_text="closed").locator("time")).to_have_text("already")
    expect(page.locator("footer output")).to_have_text("1 in view")
    *dead, survivor = gateway.json("/v1/world")["regions"][1]["group"]
    for seat in dead:
        world.servers[seat["server"]].kill()
    card = open_card(page, "Engine")
    expect(card).to_contain_text("Stale: as it was at")
    expect(card.locator("h3")).to_have_text("Engine 7")

    page.goto(world.gateway("--web", MAP).map_link)
    expect(open_card(page, "Engine")).to_contain_text("Stale: as it was at")

    # After two seconds, a new gateway loads the region from it.
    world.servers[survivor["server"]].kill()
    page.goto(world.gateway("--web", MAP).map_link)
    expect(page.locator("footer output")).to_have_text("0 in view · 1 region unreachable")


def test_density_in_a_pause_is_of_the_paused_tick(make_world):
    world = make_world()
    world.gateway().spawn("fire", 500, 500)
    tick = json.loads(world.run("clock", "pause", "--json"))["tick"]
    gateway = world.gateway()

    def counted():
        density = gateway.json("/v1/density")
        return [it["tick"] for it in density["regions"]] == [tick] * 4 and density

    assert sum(eventually(counted, "counts of the paused tick")["fire"]) == 1


def test_a_replay_names_an_entity_at_the_event_that_retired_it(make_world, page):
    world = make_world("--grid", "1x1")
    live = world.gateway()
    engine = live.spawn("vehicle", 500, 500, name="Engine 7")
    tick = live.json("/v1/command", {"retire": {"id": engine}})["tick"]
    world.run(
        "record", "kept", "--until", json.loads(world.run("clock", "pause", "--json"))["tick"]
    )
    time = f"00:{tick // 1200:02}:{tick % 1200 / 20:06.3f}"
    row = {"number": "1", "exercise_time": time, "state": "applied", "entity": engine}
    page.route("**/v1/event-list", lambda route: route.fulfill(json={"rows": [row]}))
    page.goto(world.gateway("--replay", world.folder / "kept", "--web", MAP).map_link)
    page.locator(".injects li button").click()
    expect(page.locator(".entity")).to_contain_text("Retired after")
    expect(page.locator(".entity h3")).to_have_text("Engine 7")


def test_on_a_tablet_the_camera_follows_an_engine_and_the_header_stays_in_view(make_world, page):
    gateway = make_world().gateway("--web", MAP)
    plan = {"patrol": {"a": {"x_m": 100, "y_m": 500}, "b": {"x_m": 900, "y_m": 500}}}
    gateway.spawn("vehicle", 100, 500, name="Engine 7", speed_mps=20, plan=plan)
    size = {"width": 768, "height": 1024}
    tablet = page.context.browser.new_page(viewport=size, has_touch=True, ignore_https_errors=True)
    tablet.goto(gateway.map_link)
    follow = open_card(tablet, "Engine").get_by_role("button", name="Follow")
    follow.tap()
    assert min(follow.bounding_box()[side] for side in size) >= 44
    expect(tablet.locator("header")).to_be_in_viewport(ratio=1)
    longitudes = set()

    def has_moved_on():
        longitudes.update(re.findall(r"/([\d.]+)$", tablet.evaluate("location.hash")))
        return len(longitudes) > 4

    eventually(has_moved_on, "the camera to follow")
