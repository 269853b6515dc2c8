"""Directing from the map: names, following, orders and a tablet. The tests share one world."""

import re

import pytest
from playwright.sync_api import expect

from conftest import MAP, eventually
from test_map import FIRE, goto, on_screen, shows

MARKUP = "<img src=x onerror=fail()> & Co"


@pytest.fixture(scope="module")
def gateway(world):
    return world.gateway("--web", MAP)


def button(page, name):
    return page.get_by_role("button", name=name, exact=True)


def entity(gateway, number):
    return gateway.json(f"/v1/entities/{number}")["entity"]


def find(page, name):
    page.get_by_label("Find by name").fill(name)
    page.locator(".search").get_by_role("button", name=name).click()
    expect(page.locator(".entity h3")).to_have_text(name)


def test_an_engine_is_named_picked_from_a_crowd_and_sent(world, gateway, page):
    engine = gateway.spawn("vehicle", 500, 500, name=MARKUP)
    gateway.send(board={"id": gateway.spawn("person", 500, 500, name="Ann"), "vehicle": engine})
    places = [(505 + n, 500) for n in range(60)] + [(200, 200)]
    crowd = [
        {"spawn": {"kind": "person", "at": {"x_m": x, "y_m": y}, "name": f"Resident {x}"}}
        for x, y in places
    ]
    gateway.json("/v1/commands", {"commands": crowd})
    gateway.spawn("fire", 200, 700)
    page.goto(gateway.printed_links["command"])
    names = page.locator(".names bdi:visible")
    expect(names.filter(has_text=MARKUP)).to_have_count(1)
    expect(names.filter(has_text="Resident")).to_have_count(0)
    expect(page.locator("footer button").first).to_have_text(re.compile(r"People\s*62$"))
    eventually(lambda: shows(page, FIRE, 200, 700), "the spot fire's flame")
    page.mouse.move(*on_screen(page, 200, 200))
    expect(names.filter(has_text="Resident")).to_have_text(["Resident 200"])

    page.mouse.click(*on_screen(page, 530, 500))
    expect(page.locator(".entity h3")).to_have_text(MARKUP)
    expect(page.locator(".riders")).to_have_text("1: Ann")
    page.get_by_label("km/h").fill("1800")
    button(page, "Send to…").click()
    page.keyboard.press("Escape")
    expect(page.locator(".tool")).to_have_count(0)
    button(page, "Send to…").click()
    expect(page.locator(".tool")).to_contain_text(MARKUP)
    page.mouse.click(*on_screen(page, 1400, 300))
    expect(page.locator(".orders output")).to_contain_text("Sent to")
    eventually(lambda: entity(gateway, engine)["vx_mps"] == 0, "the engine to arrive")
    there = entity(gateway, engine)
    assert (there["x_m"], there["y_m"]) == pytest.approx((1400, 300), abs=6)
    assert there["planned_speed_mps"] == 500

    gateway.send(offer={"id": engine, "agency": "agency-1"})
    world.gateway(agency="agency-1").send(accept={"id": engine})
    expect(page.locator(".commander")).to_have_text("agency-1")
    expect(page.locator(".entity dt:text-is('Lent by') + dd")).to_have_text("agency-0")
    expect(page.locator(".position")).to_have_text(f"{there['lat']:.5f}, {there['lon']:.5f}")
    expect(page.locator(".entity .orders")).to_have_count(0)


def test_a_viewer_follows_an_aircraft_and_is_offered_no_orders(gateway, page):
    spotter = gateway.spawn("aircraft", 100, 1800, name="Spotter")
    page.goto(gateway.map_link + "&17/-33.49/150.11")
    find(page, "Spotter")
    expect(page.locator(".orders")).to_have_count(0)
    button(page, "Follow").click()
    gateway.send(drive={"id": spotter, "speed_mps": 800, "plan": goto(1700, 1800)})
    eventually(lambda: entity(gateway, spotter)["x_m"] == 1700, "the aircraft to arrive")
    lon = pytest.approx(entity(gateway, spotter)["lon"], abs=2e-5)
    eventually(lambda: float(page.evaluate("location.hash").split("/")[2]) == lon, "the camera")

    page.mouse.move(300, 300)
    page.mouse.down()
    page.mouse.move(400, 300, steps=3)
    page.mouse.up()
    expect(button(page, "Follow")).to_have_attribute("aria-pressed", "false")


@pytest.mark.parametrize("page", ["tablet"], indirect=True)
def test_on_a_tablet_a_steward_closes_a_region_and_stops_a_bus(gateway, page):
    stewards = [it["steward"] for it in gateway.json("/v1/world")["regions"]]
    ours, theirs = stewards.index("agency-0"), stewards.index("agency-1")
    bus = gateway.spawn("vehicle", 500, 1400, name="Bus", speed_mps=0.05, plan=goto(900, 1400))
    page.goto(gateway.printed_links["control"])
    button(page, f"Region {theirs}").tap()
    refusal = "Only its administrator, agency-1, can close"
    expect(page.locator(".region-card")).to_contain_text(refusal)
    button(page, f"Region {ours}").tap()
    expect(page.locator(".region-card .orders")).to_be_in_viewport(ratio=1)
    page.get_by_label("people").tap()
    button(page, "Close to these").tap()
    expect(page.locator(f'[data-region="{ours}"] .closure')).to_have_text("closed to vehicles")
    button(page, "Open to all").tap()
    expect(page.locator(".closure")).to_have_count(0)

    page.touchscreen.tap(*on_screen(page, 500, 1400))
    expect(page.locator(".entity h3")).to_have_text("Bus")
    for part in [".entity h3", ".entity .orders", "main", "header"]:
        expect(page.locator(part)).to_be_in_viewport(ratio=0.99)
    sides = "all => all.flatMap(it => [it.offsetWidth, it.offsetHeight])"
    assert min(page.locator("button:visible").evaluate_all(sides)) >= 44
    button(page, "Stop").tap()
    expect(page.locator(".entity output")).to_have_text("Stopped.")
    assert entity(gateway, bus)["vx_mps"] == 0

    page.route("**/v1/command", lambda route: route.abort(), times=1)
    button(page, "Stop").tap()
    expect(page.locator(".entity output")).to_contain_text("may have taken effect")
