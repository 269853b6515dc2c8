"""A density counts everyone once, though many are crossing and the mirror has only some regions."""

import collections
import json

import pytest

from conftest import PATIENCE_S, eventually

CARS = 300


def busy_world(make_world, tmp_path, grid, *options):
    """Cars shuttle over the first border, each at its own speed."""
    rows = [f"970,{10 + 3 * n},1030,{10 + 3 * n},vehicle,patrol,{20 + n % 70}" for n in range(CARS)]
    table = tmp_path / "cars.csv"
    table.write_text("\n".join(["x_m,y_m,to_x_m,to_y_m,kind,plan,speed_mps", *rows]))
    return make_world("--grid", grid, "--load", f"agency-0={table}", *options)


def whole(gateway, query):
    """Every answer is checked, and one that lacks no region is returned."""
    grid = gateway.json(f"/v1/density?{query}")
    assert len({it["tick"] for it in grid["regions"]}) <= 1, grid["regions"]
    assert sum(grid["counts"]) <= CARS
    if grid["loading"]:
        return None
    assert sum(grid["counts"]) == CARS
    return grid


@pytest.mark.parametrize(
    ("size", "query"),
    [("2x1", "columns=2&rows=1"), ("2x1", "cell_m=1000&max_age_s=60"), ("9x9", "cell_m=128")],
)
def test_a_running_density_is_a_snapshot_of_one_tick(make_world, tmp_path, size, query):
    world = busy_world(make_world, tmp_path, size)
    gateway, judge, ticks = world.gateway(), world.gateway(), set()
    gateway.json("/v1/snapshot?region=0&kind=aircraft")

    def has_seen_enough():
        if grid := whole(gateway, query):
            tick, side_m = grid["regions"][0]["tick"], grid["bbox_m"][2] / grid["columns"]
            if tick not in ticks:
                cars = judge.json(f"/v1/snapshot?tick={tick}&region=0,1")["entities"]
                # One that stands at a border is on its owner's side of it.
                xs = [
                    min(it["x_m"], 999.999) if it["region"] == 0 else max(it["x_m"], 1000)
                    for it in cars
                ]
                columns = [
                    sum(grid["counts"][n :: grid["columns"]]) for n in range(grid["columns"])
                ]
                assert +collections.Counter(dict(enumerate(columns))) == collections.Counter(
                    int(x // side_m) for x in xs
                )
            ticks.add(tick)
        return len(ticks) >= (3 if size == "2x1" else 1)

    eventually(has_seen_enough, "whole densities")


def test_a_region_that_has_halted_is_named_and_holds_up_no_other(make_world, tmp_path):
    world = busy_world(make_world, tmp_path, "2x1", "--servers", 8)
    first = world.gateway()
    eventually(lambda: whole(first, ""), "a whole density")
    for member in first.json("/v1/world")["regions"][1]["group"]:
        world.servers[member["server"]].kill()
    gateway = world.gateway()

    def of_the_rest():
        grid = gateway.json("/v1/density")
        return grid["regions"] and grid

    grid = eventually(of_the_rest, "the other region")
    assert ([it["region"] for it in grid["regions"]], grid["loading"]) == ([0], [1])

    assert 0 < sum(grid["counts"]) <= CARS


def test_a_replayed_density_is_of_one_tick(make_world, tmp_path):
    """The world is too large to be loaded for it, and a snapshot has loaded one region."""
    world = busy_world(make_world, tmp_path, "17x16", "--tick-hz", 2)
    live = world.gateway()
    eventually(lambda: live.json("/v1/snapshot?region=1")["entities"], "some crossings")
    tick = json.loads(world.run("clock", "pause", "--json", "--timeout", PATIENCE_S))["tick"]
    world.run("record", "kept", "--until", tick)
    replay = world.gateway("--replay", world.folder / "kept")
    replay.json(f"/v1/snapshot?tick={tick}&region=0&kind=aircraft")
    eventually(
        lambda: (it := whole(replay, f"at={tick}")) and it["regions"][0]["tick"] == tick,
        "that tick",
    )
