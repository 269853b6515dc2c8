"""The map marks what is old, unloaded or unknown, and bad input breaks nothing else."""

import json
import re
import struct
import subprocess
import time
from itertools import count, cycle

import baton
import pytest
from playwright.sync_api import expect

from conftest import BATON, MAP, PATIENCE_S, eventually, free_ports
from operating import scrape
from test_map import doctored, status_of


def close_region_0(world, gateway):
    steward = gateway.json("/v1/world")["regions"][0]["steward"]
    world.run("send", "close", 0, "vehicle", "--agency", steward)


def is_known_closed(replay, tick):
    """Region 0 is closed at this tick. The replay may not know that yet, but must not deny it."""
    told = replay.json(f"/v1/status?at={tick}")["regions"][0]
    assert told["closed"] or told["health"] == "unknown"
    return told["closed"]


def open_card(page, name):
    page.get_by_label("Find by name").fill(name)
    page.locator(".search li button").click()
    return page.locator(".entity")


def test_a_card_and_taks_remarks_name_the_borrower_and_then_its_heir(make_world, page):
    world = make_world("--agencies", 5, "--servers", 4, "--grid", "1x1")
    gateway = world.gateway("--web", MAP)
    engine = gateway.spawn("vehicle", 500, 500, name="Engine 7")
    gateway.send(offer={"id": engine, "agency": "agency-4"})
    world.run("send", "accept", engine, "--agency", "agency-4")
    with baton.connect(gateway.address) as python:
        frame = python.snapshot()
    assert (list(frame.lent_to), frame.offered_to.count()) == (["agency-4"], 0)
    page.goto(gateway.map_link)
    card = open_card(page, "Engine")
    expect(card.locator(".commander")).to_have_text("agency-4")
    expect(card).to_contain_text(re.compile(r"Lent by\s*agency-0"))
    expect(page.locator(".search li")).to_contain_text(
        re.compile(r"lent by agency-0 to\s*agency-4")
    )
    view = gateway.open("/v1/view?by_commander=true").read()
    assert struct.unpack_from("<dffffH", view, 40)[-1] == 4
    eventually(lambda: b"Commanded by agency-4." in gateway.open("/v1/cot").read(), "the borrower")

    eventually(lambda: status_of(world).returncode == 0, "the servers to vote")
    world.run("amend", "draft", "out.toml", "expel", "agency-4", "--heir", "agency-1")
    for agency in range(4):
        world.run("amend", "sign", "out.toml", "--agency", f"agency-{agency}")
    world.run("amend", "submit", "out.toml")
    expect(card.locator(".commander")).to_have_text("agency-1")
    eventually(lambda: b"Commanded by agency-1." in gateway.open("/v1/cot").read(), "the heir")


def test_a_replay_of_many_regions_shows_the_closures_and_the_card_of_its_own_time(make_world, page):
    world = make_world("--grid", "9x8", "--tick-hz", 5)
    live = world.gateway()
    close_region_0(world, live)
    live.spawn("vehicle", 1500, 500, name="Engine 7")
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)
    for process in [live, *world.servers.values()]:
        process.kill()
    page.goto(world.gateway("--replay", world.folder / "kept", "--web", MAP).map_link)
    slider = page.get_by_label("Exercise time")
    slider.fill(str(last))
    expect(page.locator('.region.closed[data-region="0"]')).to_be_visible()

    card = open_card(page, "Engine")
    expect(card.locator("h3")).to_have_text("Engine 7")
    slider.fill("0")
    expect(card).to_contain_text("There is no entity")
    expect(card.locator("h3")).to_have_text("Not found")
    expect(card.locator(".owner")).to_have_count(0)

    def as_in_a_world_too_large_to_load(route):
        status = route.fetch().json()
        status["regions"][0] |= {"health": "unknown", "tick": None, "closed": []}
        route.fulfill(json=status)

    page.route("**/v1/status*", as_in_a_world_too_large_to_load)
    slider.fill(str(last))
    expect(page.locator(".headline")).to_contain_text("closures of 1 region not known yet")


def test_after_a_jump_a_replay_says_that_its_closures_are_from_before(make_world, page):
    world = make_world("--grid", "1x1")
    live = world.gateway()
    eventually(lambda: live.json("/v1/snapshot")["tick"] > 40, "some ticks")
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)
    page.goto(world.gateway("--replay", world.folder / "kept", "--web", MAP).map_link)
    expect(page.locator(".headline")).to_have_text("Replay, paused")
    # It lasts only until the next status.
    page.evaluate("""() => {
        const headline = document.querySelector(".headline");
        const note = () => window.said = (window.said ?? "") + headline.textContent;
        const changes = {subtree: true, childList: true, characterData: true};
        new MutationObserver(note).observe(headline, changes);
    }""")
    ends = cycle([last, 0])

    def is_said_after_a_jump():
        page.get_by_label("Exercise time").fill(str(next(ends)))
        page.wait_for_timeout(1_000)
        return "closures as of" in page.evaluate("window.said ?? ''")

    eventually(is_said_after_a_jump, "the note")
    expect(page.locator(".headline")).to_have_text("Replay, paused")


def test_a_replay_of_a_large_world_has_the_closures_of_its_own_time(make_world):
    world = make_world("--grid", "17x16", "--tick-hz", 2)
    live = world.gateway()
    eventually(lambda: live.json("/v1/time")["exercise_s"] > 4, "a tick for each viewer")
    close_region_0(world, live)
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)
    for process in [live, *world.servers.values()]:
        process.kill()
    replay = world.gateway("--replay", world.folder / "kept")

    def regions(tick):
        return replay.json(f"/v1/status?at={tick}")["regions"]

    first = regions(last)[0]
    assert first["closed"] or (first["health"], first["tick"]) == ("unknown", None)
    # Of two ticks in a row, at most one has a checkpoint.
    for tick in (last - 1, last):
        eventually(lambda at=tick: {it["tick"] for it in regions(at)} == {at}, "exact counts")
    assert regions(last)[0]["closed"]

    def inexact_viewers():
        return [at for at in range(last - 7, last) if {it["tick"] for it in regions(at)} != {at}]

    eventually(lambda: not inexact_viewers(), "exact counts for seven viewers at once")


def test_a_replay_that_plays_shows_a_closure_that_lasts_to_the_next_checkpoint(make_world):
    world = make_world("--grid", "17x16", "--tick-hz", 5)
    live = world.gateway()
    close_region_0(world, live)
    closed = live.json("/v1/snapshot?region=0")["tick"]
    world.run("clock", "speed", 10)
    paused = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("clock", "step", max(1_400 - paused, 1))
    for tick in range(100, 1_400, 100):
        eventually(lambda it=tick: live.json("/v1/time")["tick_due"] > it, "the step")
    world.run("record", "kept", "--until", 1_400)
    # That one does not wait for the checkpoints along the way.
    line = [BATON, "record", "first", "--regions", "0", "--metrics", "127.0.0.1:0"]
    recorder = subprocess.Popen(line, cwd=world.folder, stderr=subprocess.PIPE, text=True)
    world.cleanup.callback(recorder.kill)
    url = recorder.stderr.readline().split()[-1]
    eventually(lambda: re.search(r"checkpoints_total [1-9]", scrape(url)), "the checkpoint")
    recorder.terminate()
    recorder.communicate(timeout=PATIENCE_S)
    for process in [live, *world.servers.values()]:
        process.kill()
    replay = world.gateway("--replay", world.folder / "kept", "--with", world.folder / "first")
    ticks = count(closed)

    eventually(lambda: is_known_closed(replay, next(ticks)), "the closure")


def test_a_replay_that_plays_shows_a_closure_that_no_checkpoint_has(make_world):
    world = make_world("--grid", "17x16", "--tick-hz", 5)
    live = world.gateway()
    close_region_0(world, live)
    world.run("clock", "speed", 10)
    paused = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("clock", "step", 200)
    eventually(lambda: live.json("/v1/time")["tick_due"] >= paused + 200, "the step")
    world.run("record", "kept", "--until", paused + 200)
    for process in [live, *world.servers.values()]:
        process.kill()
    replay, ticks = world.gateway("--replay", world.folder / "kept"), count(paused)

    def is_shown():
        # No tick is asked for twice, and they outlast the wait.
        time.sleep(PATIENCE_S / 150)
        return is_known_closed(replay, next(ticks))

    eventually(is_shown, "the closure")


def test_a_replays_regions_have_the_steward_and_the_closures_of_their_time(make_world):
    world = make_world("--grid", "1x1")
    live = world.gateway()
    close_region_0(world, live)
    eventually(lambda: status_of(world).returncode == 0, "the servers to vote")
    early = live.json("/v1/snapshot")["tick"]
    world.run("amend", "draft", "steward.toml", "steward", "agency-2", 0)
    for agency in range(4):
        world.run("amend", "sign", "steward.toml", "--agency", f"agency-{agency}")
    world.run("amend", "submit", "steward.toml", "--timeout", PATIENCE_S)
    opening = [BATON, "send", "open", "0", "--agency", "agency-2"]
    eventually(lambda: subprocess.call(opening, cwd=world.folder) == 0, "the new steward")
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)
    replay = world.gateway("--replay", world.folder / "kept")
    for tick, expected in [(early, ("agency-0", ["vehicle"])), (last, ("agency-2", []))]:
        told = replay.json(f"/v1/regions.geojson?at={tick}")["features"][0]["properties"]
        assert (told["steward"], told.get("closed")) == expected


def test_a_vehicle_at_a_dead_regions_border_is_not_said_to_stand(make_world, page):
    world = make_world("--servers", 8, "--grid", "2x1")
    gateway = world.gateway("--web", MAP)
    engine = gateway.spawn("vehicle", 990, 500, name="Engine 7")
    page.goto(gateway.map_link)
    card = open_card(page, "Engine")
    expect(card).to_contain_text("standing")
    for seat in gateway.json("/v1/world")["regions"][1]["group"]:
        world.servers[seat["server"]].kill()
    gateway.send(drive={"id": engine, "speed_mps": 20, "plan": {"coast": {"heading_deg": 90}}})
    # Once its region has given up on the neighbour, it is held and not released.
    expect(card).to_contain_text(re.compile("crossing a border|held at the border"))


def test_a_gap_is_not_said_to_be_in_a_region_that_has_the_tick(make_world, page):
    world = make_world("--grid", "2x1")
    live = world.gateway()
    eventually(lambda: live.json("/v1/snapshot")["tick"] > 20, "some ticks")
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)

    def with_overlapping_gaps(route):
        told = (answer := route.fetch()).json()
        if answer.ok:
            told["recording"]["gaps"] = [{"after": 2, "until": 20, "regions": [0, 1]}]
        route.fulfill(response=answer, json=told)

    def while_only_region_0_is_lacking(route):
        status = route.fetch().json()
        status["regions"][0]["health"] = "unreachable"
        route.fulfill(json=status)

    page.route("**/v1/world*", with_overlapping_gaps)
    page.route("**/v1/status*", while_only_region_0_is_lacking)
    page.goto(world.gateway("--replay", world.folder / "kept", "--web", MAP).map_link)
    page.get_by_label("Exercise time").fill("3")
    expect(page.locator(".headline")).to_contain_text("a gap in region 0,")


def test_a_search_that_the_gateway_refuses_is_not_taken_for_silence(world, page):
    page.goto(world.gateway("--web", MAP).map_link)
    page.get_by_label("Tag").fill("north,")
    page.get_by_label("Draw only these").check()
    expect(page.locator("footer output")).to_contain_text("change the search: tag")
    # Longer than the page waits before it calls the gateway silent.
    page.wait_for_timeout(3_500)
    expect(page.locator(".headline")).to_have_text("All regions live")


def test_a_region_that_is_not_loaded_is_not_called_live(world, page):
    def with_region_1_loading(route):
        route.fulfill(body=doctored(route, stale=[], loading=[1]))

    page.route("**/v1/view/changes?*", with_region_1_loading)
    page.goto(world.gateway("--web", MAP).map_link)
    expect(page.locator(".headline")).to_have_text("Loading 1 region")
    expect(page.locator('.region.stale[data-region="1"]')).to_contain_text("not loaded yet")


def test_a_gateway_that_has_heard_no_server_shows_no_time(make_world, page):
    world = make_world(waits=True)
    for server in world.servers.values():
        server.kill()
    page.goto(world.gateway("--web", MAP).map_link)
    expect(page.locator("header dt").last).to_have_text("tick ?")
    expect(page.locator(".log li time").first).to_have_text("already")
    expect(page.locator("body")).not_to_contain_text("T+00")


def test_the_page_asks_before_a_pause_calls_off_a_planned_speed(make_world, page):
    world = make_world()
    gateway = world.gateway("--web", MAP, agency=None)
    world.run("clock", "speed", 5, "--at", "+20m")
    page.goto(f"{gateway.url}/#token={gateway.token('control')}")
    expect(page.locator(".clock")).to_contain_text("Its speed changes at")
    asked = []
    page.on("dialog", lambda it: (asked.append(it.message), it.dismiss()))
    page.get_by_role("button", name="Pause").click()
    assert [it.partition(" what is planned")[0] for it in asked] == ["This calls off"]


def test_a_token_in_curly_quotes_gets_the_form_again(world, page):
    gateway = world.gateway("--web", MAP)
    page.goto(gateway.url)
    page.get_by_label("view token").fill(f"“{gateway.token('view')}”")
    page.keyboard.press("Enter")
    expect(page.locator(".notice b")).to_contain_text("curly quote")
    page.get_by_label("view token").fill(gateway.token("view"))
    page.keyboard.press("Enter")
    expect(page.locator(".region.live")).to_have_count(4)


@pytest.mark.parametrize("place", [[-33.5, 150.1], [230_000, 6_290_000], []])
def test_a_backdrop_with_a_place_that_is_not_on_earth_is_refused(world, tmp_path, place):
    point = {"type": "Point", "coordinates": place}
    hall = {"type": "Feature", "properties": {"name": "Town hall"}, "geometry": point}
    backdrop = tmp_path / "town.geojson"
    backdrop.write_text(json.dumps({"type": "FeatureCollection", "features": [hall]}))
    options = ["--backdrop", backdrop, "--listen", "127.0.0.1:0", "--until-end-of-input"]
    command = [BATON, "gateway", "--world", world.folder, *options]
    refused = subprocess.run(command, input="", capture_output=True, text=True, timeout=PATIENCE_S)
    assert refused.returncode != 0 and 'feature 1, "Town hall"' in refused.stderr


def test_a_closure_hides_no_speed_and_stays_while_its_region_is_unreachable(make_world, page):
    world = make_world("--grid", "1x1")
    gateway = world.gateway("--web", MAP)
    close_region_0(world, gateway)
    world.run("clock", "speed", 0.5)
    page.goto(gateway.map_link)
    expect(page.locator(".headline")).to_have_text("Region 0 closed, at 0.5×")
    for server in world.servers.values():
        server.kill()
    expect(page.locator(".region.closed .why")).to_have_text("stale: unreachable")


def test_on_a_narrow_screen_a_card_opens_in_sight(make_world, page):
    gateway = make_world().gateway("--web", MAP)
    gateway.spawn("vehicle", 500, 500, name="Engine 7")
    page.set_viewport_size({"width": 768, "height": 600})
    page.goto(gateway.map_link)
    page.get_by_label("Find by name").fill("Engine")
    # As a click on the map does, it selects while the page is at its top.
    page.locator(".search li button").evaluate("it => { scrollTo(0, 0); it.click() }")
    expect(page.locator(".entity h3")).to_be_in_viewport()


def test_the_demo_forgets_a_refusal_once_something_else_is_going_on(world, page):
    demo = {"busy": [], "doing": ["The network is cut."], "finishing": False, "verdict": None}
    refusal = {"error": {"code": "impossible", "message": "One thing at a time"}}
    page.route("**/demo", lambda route: route.fulfill(json=demo))
    page.route("**/demo/cut", lambda route: route.fulfill(status=409, json=refusal))
    gateway = world.gateway("--web", MAP)
    page.goto(f"{gateway.url}/#token={gateway.token('control')}")
    page.locator(".demo .cut").click()
    expect(page.locator(".demo output")).to_have_text("One thing at a time")
    demo["doing"] = []
    expect(page.locator(".demo output")).to_contain_text("Click anything")


def test_a_replay_names_the_heir_from_its_terms_on_though_the_seats_still_wait(make_world):
    world = make_world("--servers", 8, "--agencies", 9, "--grid", "2x1", "--tick-hz", 5)
    live = world.gateway()
    engine = live.spawn("vehicle", 1500, 500)
    live.send(offer={"id": engine, "agency": "agency-8"})
    world.run("send", "accept", engine, "--agency", "agency-8")
    lent = live.json("/v1/snapshot")["tick"]
    eventually(lambda: status_of(world).returncode == 0, "the servers to vote")
    never_started = ["replace", 7, "--now", "--address", f"127.0.0.1:{free_ports()}"]
    for change in [never_started, ["expel", "agency-8", "--heir", "agency-1"]]:
        file = f"{change[0]}.toml"
        world.run("amend", "draft", file, *change)
        for agency in range(8):
            world.run("amend", "sign", file, "--agency", f"agency-{agency}")
        world.run("amend", "submit", file, "--no-wait", "--timeout", 2 * PATIENCE_S)
    heir = [BATON, "send", "steer", str(engine), "90", "--agency", "agency-1"]
    eventually(lambda: subprocess.call(heir, cwd=world.folder) == 0, "the heir to command")
    last = json.loads(world.run("clock", "pause", "--json"))["tick"]
    world.run("record", "kept", "--until", last)
    replay = world.gateway("--replay", world.folder / "kept")
    for tick, commander in [(lent, "agency-8"), (last, "agency-1")]:
        assert replay.json(f"/v1/entities/{engine}?at={tick}")["commander"] == commander
        assert f"Commanded by {commander}." in replay.open(f"/v1/cot?at={tick}").read().decode()
