"""The live map hides nothing that has gone wrong, and says nothing that is no longer so."""

import json
import re
from urllib.error import HTTPError

import pytest
from playwright.sync_api import expect

from conftest import MAP, eventually
from test_map import AGENCY_1, colours_near, goto, on_screen, shows, status_of

# From web/src/map/palette.ts and ground.ts.
CLOSED = (255, 150, 40)
ROAD = (0x28, 0x37, 0x4A)


def select(page, x_m, y_m):
    eventually(lambda: shows(page, AGENCY_1, x_m, y_m), "the entity to be drawn")
    page.mouse.click(*on_screen(page, x_m, y_m))
    return page.locator(".entity")


def test_a_closed_region_is_shown_on_the_map_and_in_status(make_world, page):
    world = make_world()
    gateway = world.gateway("--web", MAP)
    steward = ("--agency", gateway.json("/v1/world")["regions"][1]["steward"])
    page.goto(gateway.map_link)
    world.run("send", "close", 1, "vehicle", "person", *steward)
    expect(page.locator(".headline")).to_have_text("Region 1 closed")
    closure = page.locator('.region[data-region="1"] .closure')
    expect(closure).to_have_text("closed to people and vehicles")
    expect(page.locator(".log")).to_contain_text("region 1: closed to people and vehicles")
    closed = [it["closed"] for it in gateway.json("/v1/status")["regions"]]
    assert closed == [[], ["person", "vehicle"], [], []]
    told = re.findall(r"^(\d) .*CLOSED to (.*)$", status_of(world).stdout, re.MULTILINE)
    assert told == [("1", "person, vehicle")]

    truck = gateway.spawn("vehicle", 990, 500, speed_mps=50, plan=goto(1200, 500))
    path = f"/v1/entities/{truck}"
    eventually(lambda: gateway.json(path)["entity"]["state"] == "refused", "the refusal")
    page.add_style_tag(content=".region.closed { border-color: transparent !important }")
    eventually(lambda: shows(page, CLOSED, 1000, 500), "the truck to be drawn as refused")

    world.run("send", "open", 1, *steward)
    expect(page.locator(".headline")).to_have_text("All regions live")
    expect(closure).to_have_count(0)
    assert "CLOSED" not in status_of(world).stdout


def test_one_dead_server_puts_its_regions_at_risk_and_no_dead_one_leads(make_world, page):
    world = make_world()
    gateway = world.gateway("--web", MAP)
    page.goto(gateway.map_link)
    expect(page.locator(".headline")).to_have_text("All regions live")
    world.servers[0].kill()
    expect(page.locator(".headline")).to_have_text("4 regions at risk")
    expect(page.locator(".region .risk")).to_have_text(["3/4"] * 4)

    def live_leader():
        return (gateway.json("/v1/status")["regions"][0]["leader"] or {}).get("server")

    leader = eventually(live_leader, "a leader other than server 0")
    world.servers[leader].kill()
    expect(page.locator(".region.stale .why")).to_have_text(["stale: no quorum"] * 4)
    expect(page.locator(".region .tag", has_text=f"#{leader}")).to_have_count(0)


def test_the_log_blames_a_frozen_gateway_and_not_the_servers(make_world, page):
    gateway = make_world().gateway("--web", MAP)
    page.goto(gateway.map_link)
    expect(page.locator(".headline")).to_have_text("All regions live")
    gateway.pause()
    expect(page.locator(".log li").first).to_contain_text("the gateway stopped answering")
    gateway.resume()
    expect(page.locator(".log")).to_contain_text("the gateway answers again")


def test_an_entity_has_its_card_while_the_region_that_it_left_is_down(make_world, page):
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway = world.gateway("--web", MAP, "--timeout", 5, agency="agency-1")
    name = "eVac 👩\u200d🚒 " + "x" * 55
    truck = world.gateway(agency="agency-1").spawn(
        "vehicle", 990, 500, speed_mps=400, plan=goto(1300, 500), attributes=name.encode().hex()
    )
    page.goto(gateway.map_link)
    eventually(lambda: shows(page, AGENCY_1, 1300, 500), f"truck {truck} to arrive")
    for server in gateway.json("/v1/world")["regions"][0]["group"]:
        world.servers[server["server"]].kill()
    expect(page.locator(".region.stale")).to_have_count(1)
    card = select(page, 1300, 500)
    expect(card.locator(".owner b")).to_have_text("Region 1")
    expect(card.locator("h3")).to_have_text(name, use_inner_text=True)
    expect(card).to_contain_text("They cannot be read now")


def test_a_card_says_why_old_handoffs_are_not_shown(make_world, page):
    gateway = make_world().gateway("--web", MAP, agency="agency-1")
    gateway.spawn("vehicle", 990, 500, speed_mps=400, plan=goto(1300, 500))

    def as_two_minutes_later(route):
        route.fulfill(json={**route.fetch().json(), "handoffs": []})

    page.route("**/v1/entities/*", as_two_minutes_later)
    page.goto(gateway.map_link)
    card = select(page, 1300, 500)
    expect(card).to_contain_text("The map looks back only 120 s of the exercise.")
    expect(card.locator("code")).to_have_text("baton custody")
    expect(card.locator("h2")).to_have_text("1 handoff")


def test_start_works_where_the_gateway_has_the_keys_that_baton_clock_uses(make_world, page):
    world = make_world(waits=True)
    confined = world.gateway(agency="agency-0")
    bearer = {"Authorization": f"Bearer {confined.token('control')}"}
    alone = page.request.post(f"{confined.url}/v1/clock", data={"change": "start"}, headers=bearer)
    assert not alone.ok and "also signed" not in confined.said

    gateway = world.gateway("--web", MAP, agency=None)
    assert "also signed by agency-1" in gateway.said
    page.goto(gateway.printed_links["control"])
    page.get_by_role("button", name="Start", exact=True).click()
    expect(page.locator(".headline")).to_have_text("All regions live")
    with pytest.raises(HTTPError, match="403"):
        gateway.json("/v1/clock", {"change": "pause"})


def test_the_clocks_buttons_keep_a_plan_in_sight_and_ask_before_they_upset_it(make_world, page):
    world = make_world()
    gateway = world.gateway("--web", MAP, agency=None)
    page.goto(f"{gateway.url}/#token={gateway.token('control')}")
    clock, pause = page.locator(".clock"), page.get_by_role("button", name="Pause")
    refusal = {"error": {"code": "unavailable", "message": "It went wrong."}}
    page.route("**/v1/clock", lambda route: route.fulfill(status=503, json=refusal), times=1)
    pause.click()
    expect(clock).to_contain_text("It went wrong.")

    world.run("clock", "speed", 2)
    world.run("clock", "pause", "--at", "+20m")
    expect(clock).to_contain_text("It pauses at")
    expect(clock).not_to_contain_text("It went wrong.")
    asked, sent = [], []
    page.on("request", lambda it: sent.append(it.post_data_json) if it.method == "POST" else None)
    page.on(
        "dialog", lambda it: (asked.append(it.message), it.accept() if asked[1:] else it.dismiss())
    )
    page.get_by_role("button", name="5×", exact=True).click()
    pause.click()
    expect(page.get_by_role("button", name="Resume at 2×")).to_be_visible()
    assert [it.partition(" what is planned")[0] for it in asked] == ["This moves", "This calls off"]
    assert sent == [{"change": "pause"}]


@pytest.mark.parametrize("camera", ["", "&15/10/10"])
def test_a_road_of_any_class_is_drawn_though_the_link_looks_elsewhere(
    world, page, tmp_path, camera
):
    line = {"type": "LineString", "coordinates": [[150.1, -33.4955], [150.12, -33.4955]]}
    road = {"type": "Feature", "properties": {"class": "primary"}, "geometry": line}
    backdrop = tmp_path / "roads.geojson"
    backdrop.write_text(json.dumps({"type": "FeatureCollection", "features": [road]}))
    page.goto(world.gateway("--web", MAP, "--backdrop", backdrop).map_link + camera)
    expect(page.locator(".region.live")).to_have_count(4)
    eventually(lambda: ROAD in colours_near(page, 500, 500), "the road to be drawn")
