"""Position reports and keys, through Python and HTTP."""

import contextlib
import json
import threading
import urllib.error
from unittest.mock import MagicMock, Mock

import baton
import numpy as np
import pandas as pd
import pytest
from baton import reports

from conftest import eventually


@pytest.fixture(scope="module")
def ours(gateway):
    with baton.connect(gateway.address) as connected:
        yield connected


def keyed(gateway, prefix):
    frame = gateway.snapshot().dropna(subset="key")
    return frame[frame.key.str.startswith(prefix)].reset_index().set_index("key").sort_index()


def test_a_data_frame_becomes_entities_and_comes_back_as_it_was_sent(ours):
    sent = pd.DataFrame(
        {
            "kind": ["aircraft", "person"],
            "lon": [150.101, 150.115],
            "lat": [-33.499, -33.485],
            "altitude_m": pd.array([310.5, None], "Float64"),
            "heading_deg": [np.nan, -90],
            "attributes": ["Tanker 1", b"\0\0"],
            "of no concern": 7,
        },
        index=pd.Index(["frame é", "frame 一"], name="key"),
    )
    tick = ours.tick_due()
    assert ours.report(sent, tick=tick) == baton.Tally(applied=2)
    seen = keyed(ours, "frame")
    assert list(seen.index) == list(sent.index) and list(seen.kind) == list(sent.kind)
    assert np.allclose(seen[["lon", "lat"]], sent[["lon", "lat"]], rtol=0, atol=1e-7)
    assert list(seen.attributes) == [b"Tanker 1", b"\0\0"] and list(seen.report_tick) == [tick] * 2
    expected = [[310.5, np.nan], [np.nan, 270]]
    assert np.array_equal(seen[["altitude_m", "heading_deg"]], expected, equal_nan=True)
    tanker = ours.find(seen.id.iloc[0])
    assert (tanker.key, tanker.altitude_m, tanker.heading_deg) == ("frame é", 310.5, None)


def test_a_frames_index_gives_the_columns_that_it_names(ours):
    tick = ours.clock.wait(10).tick - 7
    for n, index in enumerate(["tick", ["tick", "key"], ["tick", "tick"]]):
        frame = pd.DataFrame({"key": [f"indexed {n}"], "tick": tick, "x_m": 5, "y_m": 5})
        ours.report(frame.set_index(index))
    assert list(keyed(ours, "indexed").report_tick) == [tick] * 3


def test_a_masked_cell_is_empty(ours):
    columns = [("key", "U9"), ("x_m", "f8"), ("altitude_m", "i4"), ("name", "U9")]
    rows = [("masked a", 5, -1, "N/A"), ("masked b", 0, 7, "Bus")]
    tally = ours.report(
        np.ma.array(rows, columns, mask=[(0, 0, 1, 1), (0, 1, 0, 0)]), y_m=5, check=False
    )
    assert [it.key for it in tally.failures] == ["masked b"]
    (seen,) = map(ours.find, keyed(ours, "masked").id)
    assert (seen.altitude_m, seen.name) == (None, None)


def test_a_masked_kind_or_attributes_is_the_default(ours):
    hidden = np.ma.array(["person"], mask=[1])
    ours.report(key=["hidden"], x_m=5, y_m=5, kind=hidden, attributes=hidden)
    (seen,) = map(ours.find, keyed(ours, "hidden").id)
    assert (seen.kind, seen.attributes) == ("vehicle", b"")


def test_null_is_an_empty_cell_of_a_json_table(gateway, ours):
    cells = {"name": "Bus", "type": "bus", "tags": "a", "priority": "high", "kind": "person"}
    table = {name: [cell, None] for name, cell in (cells | {"attributes": "00"}).items()}
    table |= {"key": ["null a", "null b"], "x_m": 5, "y_m": 5, "tick": None, "vx_mps": None}
    assert gateway.json("/v1/reports", table)["applied"] == 2
    seen = [(it.kind, it.name, it.priority) for it in map(ours.find, keyed(ours, "null").id)]
    assert seen == [("person", "Bus", "high"), ("vehicle", None, "normal")]
    # To date such a row now would let it supersede the rows that have a date.
    for name, column in [("tick", [1, None]), ("key", None)]:
        with pytest.raises(urllib.error.HTTPError) as refusal:
            gateway.json("/v1/reports", table | {name: column})
        assert f"{name}: invalid type: null" in refusal.value.read().decode()


@pytest.mark.parametrize("empty", [np.nan, np.inf, np.ma.masked, pd.NA, None])
def test_an_empty_velocity_is_never_taken_for_zero(ours, empty):
    with pytest.raises(baton.InvalidError, match="vx_mps"):
        ours.report(key=["unsure"], x_m=5, y_m=5, vx_mps=[empty])


@pytest.mark.parametrize("way", ["masked", "na", "nat", "none"])
@pytest.mark.parametrize("column", [list, tuple, pd.Series])
def test_an_empty_cell_is_empty_in_any_column(ours, way, column):
    empty = {"masked": np.ma.masked, "na": pd.NA, "nat": pd.NaT, "none": None}[way]
    cells = {"name": "Bus", "type": "bus", "tags": "a", "priority": "high", "kind": "person"}
    cells |= {"attributes": b"ab", "altitude_m": 7.0, "heading_deg": 9.0}
    keys = [f"blank {way} {column.__name__} {row}" for row in "ab"]
    table = {name: column([cell, empty]) for name, cell in cells.items()}
    ours.report(table, key=keys, x_m=5, y_m=5)
    full, blank = map(ours.find, keyed(ours, keys[0][:-2]).id)
    assert (full.name, full.attributes, full.altitude_m) == ("Bus", b"ab", 7)
    assert (blank.kind, blank.name, blank.priority) == ("vehicle", None, "normal")
    assert (blank.attributes, blank.altitude_m, blank.heading_deg) == (b"", None, None)
    for name in ("key", "tick", "x_m"):
        with pytest.raises(baton.InvalidError):
            ours.report({"key": keys[:1], "x_m": 5, "y_m": 5, name: column([empty])})


def test_a_column_of_no_ticks_is_not_taken_for_now(gateway):
    row = {"key": ["short"], "x_m": 5, "y_m": 5}
    for path, table in [
        ("/v1/reports", row | {"tick": []}),
        ("/v1/removals", {"key": ["short"], "tick": []}),
    ]:
        with pytest.raises(urllib.error.HTTPError) as refusal:
            gateway.json(path, table)
        assert (
            "give one value, or one for each of the 1 keys, not 0" in refusal.value.read().decode()
        )
        assert gateway.json(path, table | {"key": []})["applied"] == 0


def test_the_newest_report_wins_and_is_extrapolated_over_borders(ours):
    tick = ours.clock.wait(10).tick
    ours.report(key="mover", tick=tick - 9, x_m=10, y_m=10)
    ours.report(key="mover", tick=tick, x_m=1500, y_m=1500, vx_mps=2)
    assert ours.report(key="mover", tick=tick - 1, x_m=5, y_m=5) == baton.Tally(superseded=1)
    mover = ours.spawn("vehicle", baton.Metres(1, 1), key="mover")
    seen = eventually(lambda: (it := ours.find(mover)).region == 3 and it, "its handoff")
    assert (seen.hops, seen.y_m, seen.report_tick) == (1, 1500, tick)

    ours.report(key="mover", tick=tick + 1, x_m=1600, y_m=1500, vx_mps=2)
    seen = ours.find(mover)
    assert seen.x_m == pytest.approx(1600 + min(seen.tick - tick - 1, 300) / 10)
    assert ours.remove("mover", tick=tick + 5) == baton.Tally(applied=1)
    assert ours.report(key="mover", tick=tick + 5, x_m=5, y_m=5) == baton.Tally(superseded=1)
    assert keyed(ours, "mover").empty


def test_only_the_rows_that_fail_are_listed(ours):
    rows = {
        "key": ["bad 0", "", "bad 2", "bad 3", "bad 4", "bad 5"],
        "x_m": [1, 1, -5, np.nan, 1, 1],
        "y_m": 1,
        "vx_mps": [0, 0, 0, 0, 1e9, 0],
        "tick": [ours.tick_due()] * 5 + [10**9],
    }
    tally = ours.report(rows, check=False)
    fields = [(it.row, str(it.error).partition(":")[0]) for it in tally.failures]
    assert fields == [(1, "key"), (2, "place"), (3, "place"), (4, "vx_mps and vy_mps"), (5, "tick")]
    assert (tally.applied, list(keyed(ours, "bad").index)) == (1, ["bad 0"])
    with pytest.raises(baton.InvalidError, match="row 1, key ''; 5 failed"):
        ours.report(rows)
    for wrong in [{"x_m": [1, 2]}, {"key": [7.0] * 6}, {"tick": 0.5}, {"speed": 1}]:
        with pytest.raises(baton.InvalidError, match=next(iter(wrong))):
            ours.report(rows, **wrong)


def test_http_takes_columns_or_lone_values_from_those_who_may_command(gateway):
    rows = {"key": ["http a", "http b", "http c"], "x_m": [5, 6, -1], "y_m": 5, "kind": "fire"}
    tally = gateway.json("/v1/reports", rows | {"altitude_m": [2, None, 3], "attributes": "6869"})
    (failure,) = tally.pop("failures")
    assert tally == {"applied": 2, "left_out": 0, "superseded": 0}
    assert (failure["rows"], failure["code"]) == ([2], "invalid")
    assert gateway.json("/v1/removals", {"key": "http b"})["applied"] == 1
    (left,) = gateway.json("/v1/snapshot?kind=fire")["entities"]
    assert (left["key"], left["altitude_m"], left["attributes"]) == ("http a", 2, "6869")
    assert gateway.spawn("fire", 9, 9, key="http a") == left["id"]
    with pytest.raises(urllib.error.HTTPError) as refusal:
        gateway.json("/v1/reports", rows | {"y_m": [1, 2]})
    assert b"y_m: give one value, or one for each of the 3 keys" in refusal.value.read()
    with baton.connect(gateway.address, role="view") as viewer, pytest.raises(baton.ForbiddenError):
        viewer.report(rows)


def test_a_killed_gateway_and_two_that_race_leave_one_entity_for_each_key(world, ours):
    count = 3_000
    keys = [f"race {n:04}" for n in range(count)]
    places = np.random.default_rng(1).uniform(0, 2_000, (3, 2, count))
    doomed, other = world.gateway(), world.gateway()

    def until_killed():
        with contextlib.suppress(baton.OutcomeUnknownError), baton.connect(doomed.address) as line:
            line.report(key=keys, x_m=places[0, 0], y_m=places[0, 1])

    with ours.watch() as watch:
        (first := threading.Thread(target=until_killed)).start()
        next(it for it in watch if any((e.key or "").startswith("race") for e in it.changed))
    doomed.kill()
    spawns = [
        baton.Spawn("vehicle", baton.Metres(x, y), key=key)
        for key, x, y in zip(keys, *places[1], strict=True)
    ]
    rows = {"key": keys, "x_m": places[2, 0], "y_m": places[2, 1]}
    (second := threading.Thread(target=ours.report, args=[rows])).start()
    with baton.connect(other.address) as line:
        receipts = line.send_all(spawns)
    first.join()
    second.join()
    seen = keyed(ours, "race")
    assert (list(seen.index), list(seen.id)) == (keys, [receipt.id for receipt in receipts])
    assert seen.report_tick.notna().all()


def test_reports_are_refused_while_the_clock_stands_still(make_world):
    world = make_world()
    with baton.connect(world.gateway().address) as ours:
        ours.report(key=7, x_m=1, y_m=1)
        world.run("clock", "pause")
        eventually(lambda: ours.clock.time().phase == "paused", "the pause")
        with pytest.raises(baton.NotRunningError):
            ours.report(key=np.array([7, 8]), x_m=2, y_m=2)
        later = ours.tick_due() + 5
        (director := threading.Thread(target=world.run, args=["clock", "resume"])).start()
        assert ours.clock.wait(later).tick >= later
        director.join()
        assert ours.report(key=["7", "8"], x_m=3, y_m=3) == baton.Tally(applied=2)
        assert list(ours.snapshot().x_m) == [3, 3]


def test_the_command_line_shows_what_was_reported(world, ours):
    tick = ours.tick_due()
    sent = {"key": ["shown"], "x_m": 500, "y_m": 500, "altitude_m": 310.5, "heading_deg": 90}
    ours.report(sent, tick=tick)
    [entity] = keyed(ours, "shown").id
    listed = json.loads(world.run("snapshot", "--json"))["entities"]
    found = json.loads(world.run("where", entity, "--json"))["entity"]
    expected = {"key": "shown", "report_tick": tick, "altitude_m": 310.5, "heading_deg": 90}
    for shown in (next(it for it in listed if it["id"] == entity), found):
        assert {part: shown.get(part) for part in expected} == expected


def test_a_table_with_no_keys_is_invalid_unless_it_says_so(gateway):
    for path, table in [("/v1/reports", {"x_m": 5, "y_m": 5}), ("/v1/removals", {"tick": 5})]:
        with pytest.raises(urllib.error.HTTPError) as refusal:
            gateway.json(path, table)
        assert (refusal.value.code, b"key" in refusal.value.read()) == (400, True)
        assert gateway.json(path, table | {"key": []})["failures"] == []


def test_a_part_of_a_table_does_not_race_with_one_that_has_its_keys_first_row(monkeypatch):
    monkeypatch.setattr(reports, "PART_BYTES", 1)
    call = Mock(**{"future.return_value.result.return_value": reports.wire.Tally()})
    table = {"key": ["a", "b", "a"], "name": ["Tanker", "Engine", None]}
    reports.send(MagicMock(), call, reports.wire.Reports, table)
    steps = [name.split(".")[-1] for name, _, _ in call.mock_calls]
    assert steps == ["future", "future", "result", "result", "future", "result"]
