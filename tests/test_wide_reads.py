"""Reads of a world with more regions than a gateway would follow, which load none of them."""

import json

import baton
import pytest

from conftest import PATIENCE_S, eventually

SIDE = 23


@pytest.fixture
def wide(make_world):
    world = make_world("--grid", f"{SIDE}x{SIDE}", "--tick-hz", 2)
    return world, world.gateway()


def mirrors(gateway):
    lines = gateway.open("/metrics").read().decode().splitlines()
    return next(int(it.split()[1]) for it in lines if it.startswith("baton_gateway_mirrors "))


def test_aircraft_are_watched_found_and_counted_in_the_whole_world(wide):
    world, gateway = wide
    far = 1000 * SIDE - 500
    plan = {"goto": {"x_m": 1100, "y_m": 500}}
    tanker = gateway.spawn("aircraft", 900, 500, name="Tanker 1", speed_mps=50, plan=plan)
    scout = gateway.spawn("aircraft", far, far)
    engine = gateway.spawn("vehicle", far, 500, name="Engine 7", type="fire engine")
    gateway.spawn("vehicle", far, 500)

    table = {}
    for line in gateway.open("/v1/watch?kind=aircraft"):
        update = json.loads(line)
        table = {} if update["reset"] else table
        table.update({it["id"]: it["region"] for it in update["entities"]})
        assert not update["gone"]
        if not update["stale"] and table.get(tanker) == 1:
            break
        assert update["tick"] < 2 * 3 * PATIENCE_S
    assert table == {tanker: 1, scout: SIDE * SIDE - 1}

    with baton.connect(gateway.address) as python:
        for update in python.watch(agencies=["agency-0"], types=["Fire Engine"]):
            if not update.stale:
                break
            assert update.tick < 2 * 3 * PATIENCE_S
        assert list(update.entities) == [engine]
        with pytest.raises(baton.InvalidError, match="the most is 512"):
            next(iter(python.watch(kinds=["vehicle"])))

    listed = gateway.json("/v1/snapshot?kind=aircraft")["entities"]
    assert {it["id"]: it["region"] for it in listed} == table

    def counts():
        grid = gateway.json("/v1/density?cell_m=1024&max_age_s=60")
        return not grid["loading"] and len({it["tick"] for it in grid["regions"]}) == 1

    eventually(counts, "counts of one tick")
    assert mirrors(gateway) == 0
    assert gateway.json("/v1/entity?name=engine%207&handoffs=0")["entity"]["id"] == engine
    found = world.run("where", "TANKER 1", "--handoffs", 0, "--timeout", PATIENCE_S, "--json")
    assert json.loads(found)["entity"]["id"] == tanker


def test_a_wide_snapshot_is_of_now_and_follows_no_region(make_world):
    world = make_world("--grid", "16x16", "--tick-hz", 2, "--population", 1000)
    gateway = world.gateway()
    fire = world.gateway().spawn("fire", 15_500, 15_500)
    ids = [it["id"] for it in gateway.json("/v1/snapshot")["entities"]]
    assert fire in ids and len(set(ids)) == len(ids) == 1001
    assert mirrors(gateway) == 0


def test_a_density_from_certified_counts_has_no_live_region_beside_them(make_world, tmp_path):
    rows = [f"{990 + n % 20},{10 + 4 * n},vehicle,wander,40,1" for n in range(200)]
    table = tmp_path / "cars.csv"
    table.write_text("\n".join(["x_m,y_m,kind,plan,speed_mps,turn_s", *rows]))
    gateway = make_world("--grid", "9x9", "--load", f"agency-0={table}").gateway()

    def of_one_tick():
        gateway.json("/v1/snapshot?region=0")
        grid = gateway.json("/v1/density?cell_m=128&max_age_s=60")
        ticks = {it["tick"] for it in grid["regions"]}
        is_counted = len(ticks) == 1 and ticks.pop() % 400 == 1
        return grid if is_counted and not grid["loading"] else None

    grid = eventually(of_one_tick, "certified counts of one tick")
    assert sum(grid["counts"]) == len(rows)
    assert not any(it["live"] for it in grid["regions"])


def test_a_populous_density_is_played_on_to_a_pause(make_world):
    world = make_world("--grid", "9x9", "--population", 260_000)
    gateway = world.gateway()
    eventually(lambda: gateway.json("/v1/time")["tick_due"] > 6, "a tick after the first count")
    world.run("clock", "pause", "--timeout", PATIENCE_S)

    def whole(query):
        grid = gateway.json(f"/v1/density?cell_m=128{query}")
        ticks = {it["tick"] for it in grid["regions"]}
        return not grid["loading"] and len(ticks) == 1 and (ticks.pop(), sum(grid["counts"]))

    def has_stopped():
        return gateway.json("/v1/status")["clock"]["phase"] == "paused"

    eventually(has_stopped, "the pause")
    paused = gateway.json("/v1/time")["tick_due"]
    for query in ("&max_age_s=60", ""):
        eventually(
            lambda it=query: whole(it) == (paused, 260_000), "the counts of the pause's tick"
        )


def test_a_wide_watch_shows_a_region_whose_lists_do_not_fit_in_a_usual_answer(make_world, tmp_path):
    """No list is crowded, but together they pass 1 MiB."""
    rows = [
        f"{100 + n},100,{kind},crew,{'5a' * 150}"
        for n in range(250)
        for kind in ("person", "vehicle")
    ]
    table = tmp_path / "base.csv"
    table.write_text("\n".join(["x_m,y_m,kind,type,attributes", *rows]))
    loads = [word for n in range(12) for word in ("--load", f"agency-{n}={table}")]
    gateway = make_world("--grid", "23x23", "--agencies", 12, "--tick-hz", 2, *loads).gateway()
    with baton.connect(gateway.address) as ours, ours.watch(types=["crew"]) as watch:
        eventually(lambda: len(next(watch).entities) == 12 * len(rows), "the whole base")
