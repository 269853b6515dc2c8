"""A read that cannot be true names the region that it lacks."""

import json
import time
from datetime import datetime
from xml.etree import ElementTree

import pytest

from conftest import PATIENCE_S, eventually
from known import demand, known
from test_density import busy_world


def servers_of(world, gateway, region):
    group = gateway.json("/v1/world")["regions"][region]["group"]
    return [world.servers[member["server"]] for member in group]


def is_live(grid):
    return any(it["live"] for it in grid["regions"])


def test_reads_of_one_region_leave_out_those_whom_its_neighbour_owns(make_world, tmp_path):
    gateway, ticks = busy_world(make_world, tmp_path, "2x1").gateway(), set()

    def owned_at(tick):
        return {it["id"] for it in gateway.json(f"/v1/snapshot?region=0&tick={tick}")["entities"]}

    def has_seen_enough():
        count = gateway.json("/v1/counts?region=0&allow_stale=true")
        assert count["stale"] or count["total"] == len(owned_at(count["tick"]))
        feed = gateway.json("/v1/entities.geojson?region=0")
        assert feed["stale"] or {it["id"] for it in feed["features"]} == owned_at(feed["tick"])
        if not count["stale"] and not feed["stale"]:
            ticks.add(count["tick"])
        return len(ticks) >= 20

    eventually(has_seen_enough, "answers that name no region")


def test_a_gateway_that_hears_no_server_in_a_pause_has_no_live_density_and_soon_none(make_world):
    world = make_world()
    gateway = world.gateway()
    world.run("clock", "pause", "--timeout", PATIENCE_S)
    with gateway.open("/v1/watch"):
        eventually(lambda: is_live(gateway.json("/v1/density")), "a live density")
        eventually(lambda: not gateway.json("/v1/density?max_age_s=60")["loading"], "a census")
        for server in world.servers.values():
            server.kill()
        assert not is_live(gateway.json("/v1/density"))
        # Counts may be a minute old.
        time.sleep(60)
        eventually(lambda: not gateway.json("/v1/density")["regions"], "the counts to grow old")


def test_a_halted_region_in_the_mirror_does_not_keep_the_density_from_a_pause(make_world):
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway = world.gateway()
    with gateway.open("/v1/watch"):
        eventually(lambda: is_live(gateway.json("/v1/density")), "a live density")
        for server in servers_of(world, gateway, 1)[:2]:
            server.kill()
        eventually(lambda: gateway.json("/v1/entities.geojson")["stale"], "the halt")
        gateway.spawn("fire", 500, 500)
        world.run("clock", "pause", "--timeout", PATIENCE_S)

        def has_the_fire():
            grid = gateway.json("/v1/density")
            return sum(grid["fire"]) == 1 and grid

        assert eventually(has_the_fire, "the sound region's fire")["loading"] == [1]


def test_cursor_on_target_marks_the_outlines_of_a_region_that_it_cannot_hear(make_world):
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway = world.gateway()
    east = gateway.json("/v1/regions.geojson")["features"][1]["geometry"]
    gateway.json("/v1/shapes?name=Fire&class=perimeter", east)

    def told():
        with gateway.open("/v1/cot?region=1") as text:
            document = ElementTree.parse(text).getroot()
        remarks = [it.findtext("detail/remarks") for it in document if it.get("type") == "u-d-f"]
        return document.get("stale"), ["STALE" in it for it in remarks]

    eventually(lambda: told() == (None, [False]), "the outline")
    for server in servers_of(world, gateway, 0):
        server.kill()
    eventually(lambda: told() == ("0", [True]), "the outline to be marked")


def test_a_watch_that_is_resumed_by_a_plain_tick_begins_with_a_snapshot(gateway):
    """That tick's update may have had a stale region, and only a cursor says that it had none."""
    with gateway.open("/v1/watch") as lines:
        last = next(it for it in map(json.loads, lines) if it["cursor"])
    with gateway.open(f"/v1/watch?resume={last['tick']}&world={last['world']}") as lines:
        assert json.loads(lines.readline())["reset"]


def test_one_at_the_border_of_a_stale_region_is_stale(make_world):
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway = world.gateway()
    eventually(lambda: not gateway.json("/v1/entities.geojson")["stale"], "both regions")
    for server in servers_of(world, gateway, 1):
        server.kill()
    gateway.spawn("vehicle", 999, 500, speed_mps=20, plan={"goto": {"x_m": 1100, "y_m": 500}})

    def crossing():
        (truck,) = [it["properties"] for it in gateway.json("/v1/entities.geojson")["features"]]
        return truck["state"] == "crossing" and truck["stale"]

    def has_expired():
        with gateway.open("/v1/cot") as text:
            (marker,) = ElementTree.parse(text).getroot()
        return datetime.fromisoformat(marker.get("stale")).timestamp() < time.time()

    eventually(crossing, "the feature to be stale")
    eventually(has_expired, "the marker to be greyed out")


def at_the_border_of_a_dead_region(make_world):
    """A world with a truck that is crossing into region 1, whose servers are dead."""
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway = world.gateway("--timeout", 5)
    gateway.spawn("fire", 500, 500)
    for server in servers_of(world, gateway, 1):
        server.kill()
    gateway.spawn("vehicle", 999, 500, speed_mps=20, plan={"goto": {"x_m": 1100, "y_m": 500}})
    eventually(lambda: gateway.json("/v1/entities.geojson?region=0")["stale"], "a crossing")
    return world


def test_a_marker_that_enters_a_region_which_never_loaded_is_greyed_out(make_world):
    gateway = at_the_border_of_a_dead_region(make_world).gateway("--timeout", 5)

    def has_expired():
        with gateway.open("/v1/cot?region=0&kind=vehicle") as text:
            (marker,) = ElementTree.parse(text).getroot()
        return datetime.fromisoformat(marker.get("stale")).timestamp() < time.time()

    eventually(has_expired, "the marker to be greyed out")


@pytest.mark.parametrize("route", ["watch", "entities.geojson"])
def test_a_first_read_does_not_wait_for_a_dead_neighbour_to_load(make_world, route):
    gateway = at_the_border_of_a_dead_region(make_world).gateway("--timeout", 10 * PATIENCE_S)
    with gateway.open(f"/v1/{route}?region=0") as answer:
        # A silent watch sends spaces, so the socket's timeout is no deadline.
        eventually(lambda: answer.read(1) == b"{", "the answer to begin")
        first = json.loads(b"{" + (answer.readline() if route == "watch" else answer.read()))
    assert [it["region"] for it in first["stale"]] == [1]


@known("G3822")
def test_a_wide_watch_has_the_entities_before_the_start(make_world, tmp_path):
    (table := tmp_path / "aircraft.csv").write_text("x_m,y_m,kind\n50,50,aircraft\n")
    world = make_world(
        "--grid", "24x23", "--size", "2400x2300", "--load", f"agency-0={table}", waits=True
    )
    with world.gateway().open("/v1/watch?kind=aircraft") as watch:
        first = json.loads(watch.readline())
    demand(len(first["entities"]) == 1, f"{len(first['stale'])} regions are stale")
