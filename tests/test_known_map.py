"""Open bugs of the map, in headless Chromium."""

import pytest
from playwright.sync_api import expect

from conftest import MAP, PATIENCE_S, eventually
from known import demand, known, within
from test_html_report import SHELTER, feature
from test_map import on_screen
from test_map_directing import button, entity, find
from test_map_zones import SQUARE
from test_people import add

# What the page does at once is waited for this long.
SOON_S = 5


@pytest.fixture(scope="module")
def gateway(world):
    return world.gateway("--web", MAP)


def says(page, words):
    return words in page.locator("body").inner_text()


def comes_to_show(page, check):
    """Whether something wrong shows once the page has had its time. A busy page may hide it."""
    page.wait_for_timeout(2_000)
    return within(30, check)


def hold_the_next_order(page, path="**/v1/command"):
    """The list gets its route, which the test then lets go on. The page waits for ever."""
    held = []
    page.evaluate("() => { AbortSignal.timeout = () => new AbortController().signal }")
    page.route(path, lambda route: held.append(route), times=1)
    return held


def let_go(page, held):
    with page.expect_response(lambda it: it.request == held[0].request) as answer:
        held[0].continue_()
    return answer.value


@known("B3634")
def test_a_refusal_is_seen_though_another_card_is_open_by_then(gateway, page):
    truck = gateway.spawn("vehicle", 300, 1300, name="Truck")
    gateway.spawn("vehicle", 700, 1300, name="Van")
    page.goto(gateway.printed_links["command"])
    find(page, "Truck")
    held = hold_the_next_order(page)
    button(page, "Stop").click()
    eventually(lambda: says(page, "Sending") and held, "the order")
    gateway.send(retire={"id": truck})
    find(page, "Van")
    answer = let_go(page, held)
    assert not answer.ok
    refusal = answer.json()["error"]["message"]
    demand(within(SOON_S, page.locator("output").filter(has_text=refusal).count), refusal)


@known("B3635")
def test_a_card_does_not_call_a_reopened_region_closed(world, gateway, page):
    page.goto(gateway.printed_links["control"])
    button(page, "Region 0").click()
    button(page, "Close to these").click()
    card = page.locator(".region-card")
    expect(card.locator("output")).to_contain_text("is closed")
    expect(page.locator(".closure")).to_have_count(1)
    world.run("send", "open", 0, "--timeout", PATIENCE_S)
    expect(page.locator(".closure")).to_have_count(0)
    demand(not comes_to_show(page, lambda: "is closed" in card.inner_text()), card.inner_text())


@known("B3636")
def test_a_smaller_outline_is_no_evacuation(gateway, page):
    def draw(east):
        ring = [[150.112, -33.498], [east, -33.498], [east, -33.492], [150.112, -33.492]]
        outline = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
        gateway.json("/v1/shapes?name=Ridge&class=zone", outline)

    for lon in (150.113, 150.117, 150.118):
        gateway.send(spawn={"kind": "person", "at": {"lon": lon, "lat": -33.495}})
    draw(150.119)
    page.goto(gateway.map_link)
    row = page.locator(".zones li").filter(has_text="Ridge")
    expect(row.locator(".count")).to_have_text("3")
    expect(row.locator(".trend")).to_contain_text("0 in")
    draw(150.115)
    expect(row.locator(".count")).to_have_text("1")
    demand(not comes_to_show(page, lambda: "\u2212" in row.inner_text()), row.inner_text())


@known("B3637")
def test_a_late_withdrawal_does_not_end_a_loan_unsaid(world, gateway, page):
    tanker = gateway.spawn("vehicle", 1300, 1300, name="Tanker")
    gateway.send(offer={"id": tanker, "agency": "agency-1"})
    borrower = world.gateway(agency="agency-1")
    page.goto(gateway.printed_links["command"])
    find(page, "Tanker")
    held = hold_the_next_order(page)
    button(page, "Withdraw the offer").click()
    eventually(lambda: says(page, "Sending") and held, "the order")
    borrower.send(accept={"id": tanker})
    let_go(page, held)
    eventually(lambda: not says(page, "Sending"), "its outcome")
    demand(entity(gateway, tanker)["lent_to"] or not says(page, "Withdrawn."), "it was recalled")


@known("B3638")
def test_a_page_with_no_gateway_does_not_say_that_the_clock_is_paused(make_world, page):
    world = make_world("--grid", "1x1")
    gateway = world.gateway("--web", MAP)
    world.run("clock", "pause", "--timeout", PATIENCE_S)
    page.goto(gateway.printed_links["control"])
    expect(page.locator(".clock output")).to_have_text("Paused.")
    gateway.kill()
    world.run("clock", "resume", "--timeout", PATIENCE_S)
    expect(page.locator("header")).to_contain_text("No contact")
    panel = page.locator(".clock output").all_inner_texts
    demand(not comes_to_show(page, lambda: "Paused." in panel()), panel())


@known("B3639")
def test_clicks_on_one_spot_make_no_zone(gateway, page):
    page.goto(gateway.printed_links["command"])
    button(page, "Draw a zone").click()
    expect(page.locator(".tool")).to_be_visible()
    spot = on_screen(page, 300, 300)
    for _ in range(6):
        page.mouse.click(*spot)
    expect(button(page, "Undo")).to_be_enabled()
    page.get_by_placeholder("Its name").fill("Spot")
    if button(page, "Save").is_enabled():
        button(page, "Save").click()
    listed = page.locator(".zones li").filter(has_text="Spot")
    demand(not comes_to_show(page, listed.count), "it is drawn")


@known("B3640")
def test_a_person_is_offered_no_orders_for_a_unit_with_a_like_name(world, gateway, page):
    gateway.spawn("vehicle", 1500, 1500, name="Engine 11")
    page.goto(f"{gateway.url}/#token={add(world, gateway, 'Ann', '--units', 'Engine 1.1')}")
    find(page, "Engine 11")
    demand(not comes_to_show(page, button(page, "Stop").count), "it has a button")


def test_a_redraw_keeps_a_status_that_is_given_in_its_round_trip(gateway, page):
    def draw(status):
        gateway.json("/v1/shapes", feature("Gully", SHELTER, status=status))

    def status():
        shapes = [it["properties"] for it in gateway.json("/v1/shapes.geojson")["features"]]
        return next(it["status"] for it in shapes if it["baton_name"] == "Gully")

    draw("prepare")
    page.goto(gateway.printed_links["command"])
    page.on("dialog", lambda dialog: dialog.accept())
    button(page, "Draw a zone").click()
    expect(page.locator(".tool")).to_be_visible()
    for corner in SQUARE:
        page.mouse.click(*on_screen(page, *corner))
    page.get_by_placeholder("Its name").fill("Gully")
    held = hold_the_next_order(page, "**/v1/shapes?*")

    def is_sent():
        # The page refuses to draw while the shapes' region is behind.
        if not says(page, "Sending"):
            button(page, "Save").dispatch_event("click")
        return held

    eventually(is_sent, "the drawing")
    draw("evacuate")
    let_go(page, held)
    eventually(lambda: says(page, "Gully is drawn"), "the second drawing")
    assert status() == "evacuate"


@known("B3649")
def test_the_tag_box_finds_a_tag_as_the_card_shows_it(gateway, page):
    gateway.spawn("vehicle", 1700, 1700, name="Pumper", tags=["north"])
    page.goto(gateway.map_link)
    find(page, "Pumper")
    expect(page.locator(".entity")).to_contain_text("#north")
    page.get_by_label("Find by name").fill("")
    found = page.locator(".search").get_by_role("button", name="Pumper")
    expect(found).to_have_count(0)
    page.get_by_label("Tag", exact=True).fill("#north")
    demand(within(2 * SOON_S, found.count), "nothing is found")


@known("B3643")
def test_the_wheel_zooms_over_a_regions_tag(gateway, page):
    page.goto(gateway.map_link)
    frame = page.locator('.region[data-region="0"]')
    x, y = on_screen(page, 500, 500)
    before = frame.bounding_box()["width"]

    def zooms_over(element):
        element.dispatch_event("wheel", {"deltaY": -500, "clientX": x, "clientY": y})
        return frame.bounding_box()["width"] > 2 * before

    zooms_over_the_tag = within(SOON_S, lambda: zooms_over(button(page, "Region 0")))
    eventually(lambda: zooms_over(page.locator("canvas").first), "the wheel to zoom the map")
    demand(zooms_over_the_tag, "the tag swallows it")
