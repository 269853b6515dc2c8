"""A bus crosses a border with its riders, and other people's tools read the record of it."""

import itertools
import json
import struct
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pytest

from conftest import BATON, PATIENCE_S, eventually, need


def baton(*arguments: object) -> dict:
    line = [BATON, *map(str, arguments), "--json"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=2 * PATIENCE_S)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout)


def read(*arguments: object) -> dict:
    return baton(*arguments, "--its-own-world")


@dataclass
class Trip:
    recording: Path
    bus: int
    riders: list[int]
    # By then the first rider has got off, and the bus has stopped.
    last_tick: int


@pytest.fixture(scope="module")
def trip(world, tmp_path_factory) -> Trip:
    def ask(*arguments: object) -> dict:
        return baton(*arguments, "--world", world.folder, "--timeout", PATIENCE_S)

    bus = ask("send", "spawn", "vehicle", "--at", "990,500", "--attributes", "bus")["entity"]
    riders = [ask("send", "spawn", "person", "--at", "985,505")["entity"] for _ in range(3)]
    for rider in riders:
        ask("send", "board", rider, bus)
    ask("send", "drive", bus, "--speed", 20, "--to", "1010,500")
    eventually(lambda: ask("where", bus)["entity"]["at_m"] == [1010, 500], "the bus to arrive")
    last_tick = ask("send", "alight", riders[0])["certificate"]["tick"]
    recording = tmp_path_factory.mktemp("trip") / "kept"
    assert ask("record", recording, "--until", last_tick)["ticks"][0] == 0
    return Trip(recording, bus, riders, last_tick)


def test_a_riders_chain_is_proven_by_the_handoff_of_its_bus(trip):
    findings = read("audit", trip.recording)
    assert (findings["entities"], findings["handoffs"]["done"]) == (4, 1)
    _, crossing = read("custody", trip.bus, trip.recording)["owners"]
    assert (crossing["from"], crossing["region"], crossing["aboard"]) == (0, 1, None)
    assert crossing["release"]["tick"] < crossing["accept"]["tick"] == crossing["since"]
    assert all(len(crossing[side]["signers"]) >= 3 for side in ["release", "accept"])
    for rider in trip.riders:
        born, carried = read("custody", rider, trip.recording)["owners"]
        assert (born["by"], born["region"]) == ("spawn", 0)
        assert carried == {**crossing, "aboard": trip.bus}


def test_duckdb_finds_one_owner_at_every_tick_and_the_riders_with_the_bus(trip, tmp_path):
    file = tmp_path / "trip.parquet"
    exported = read("export", trip.recording, file, "--to", trip.last_tick)
    database = duckdb.connect()
    database.read_parquet(str(file)).create_view("trip")

    def rows(query: str, *values: object) -> list[tuple]:
        return database.execute(query, values).fetchall()

    assert rows("select count(*) from trip") == [(exported["rows"],)]
    for entity in [trip.bus, *trip.riders]:
        born, crossed = (o["since"] for o in read("custody", entity, trip.recording)["owners"])
        owners = [(tick, int(tick >= crossed)) for tick in range(born, trip.last_tick + 1)]
        assert rows("select tick, region from trip where entity = ? order by 1", entity) == owners

    apart = """select count(*) > 0, count(*) filter ((r.x_m, r.region) != (bus.x_m, bus.region))
               from trip r join trip bus on (r.aboard, r.tick) = (bus.entity, bus.tick)"""
    assert rows(apart) == [(True, 0)]
    end = "select kind, status, aboard, hops, attributes from trip where tick = ? order by entity"
    assert rows(end, trip.last_tick) == [
        ("vehicle", "free", None, 1, b"bus"),
        ("person", "free", None, 1, b""),
        *2 * [("person", "aboard", trip.bus, 1, b"")],
    ]
    assert rows("select count(distinct epoch_ms(time) - 50 * tick) from trip") == [(1,)]


def exported(trip, folder: Path, columns: str, *options: object) -> list[tuple]:
    file = folder / f"{len(list(folder.iterdir()))}.parquet"
    read("export", trip.recording, file, "--to", trip.last_tick, *options)
    return duckdb.sql(f"select {columns} from '{file}'").fetchall()


def test_a_velocity_leads_to_the_next_place_for_a_rider_too(trip, tmp_path):
    crossed = read("custody", trip.bus, trip.recording)["owners"][1]
    waits = crossed["since"] - crossed["release"]["tick"] - 1
    for entity in [trip.bus, trip.riders[1]]:
        track = exported(trip, tmp_path, "x_m, vx_mps, vy_mps", "--entity", entity)
        track = [it for it in track if it[0] >= 990]
        assert {vx for _, vx, _ in track} == {0, 20} and {vy for _, _, vy in track} == {0}
        # If its crossing takes over a tick, as on a busy machine, it waits at the region's edge.
        assert [vx for x, vx, _ in track if x == 999.999] == [0] * waits
        steps = [it for it in itertools.pairwise(track) if 999.999 not in (it[0][0], it[1][0])]
        assert all(x + vx / 20 == after[0] for (x, vx, _), after in steps)


def test_each_choice_gives_the_rows_that_a_query_of_the_whole_export_does(trip, tmp_path):
    def rows(*options: object) -> list[tuple]:
        return exported(trip, tmp_path, "tick, entity", *options)

    rows()
    last_second = trip.last_tick // 20
    for options, where in [
        (["--entity", f"{trip.riders[0]},{trip.bus}"], f"entity in {trip.riders[0], trip.bus}"),
        (["--agency", "agency-0,agency-2", "--kind", "vehicle"], "kind = 'vehicle'"),
        (["--regions", 1], "region = 1"),
        (["--bbox-m", "987,0,1005,501"], "x_m >= 987 and x_m < 1005"),
        (["--bbox", "150.1108,-34,151,-33"], "lon > 150.1108"),
        (["--bbox", "150.1108,-34,-170,-33"], "lon > 150.1108"),
        (["--bbox", "-180,-90,180,90"], "true"),
        (
            ["--from", f"0:{last_second // 60:02}:{last_second % 60:02}"],
            f"exercise_s >= {last_second}",
        ),
    ]:
        due = duckdb.sql(f"select tick, entity from '{tmp_path}/0.parquet' where {where}")
        assert rows(*options) == due.fetchall() != [], options
    assert rows("--agency", "agency-1") == []


def test_the_events_of_an_entity_tell_its_story_at_the_ticks_of_its_custody(trip, tmp_path):
    born, crossed = read("custody", trip.bus, trip.recording)["owners"]
    options = ["--events=spawned,released,arrived", "--entity", trip.bus]
    assert exported(trip, tmp_path, "tick, event, region, neighbour, kind", *options) == [
        (born["since"], "spawned", 0, None, "vehicle"),
        (crossed["release"]["tick"], "released", 0, 1, "vehicle"),
        (crossed["since"], "arrived", 1, 0, "vehicle"),
    ]
    last = exported(trip, tmp_path, "event, entity, x_m", "--events", "--from", trip.last_tick)
    assert last == [("applied", trip.riders[0], 1010), ("changed", trip.riders[0], 1010)]


def test_an_event_of_a_whole_region_has_no_entity_and_no_place(make_world):
    world = make_world("--grid", "1x1")
    tick = json.loads(world.run("send", "close", 0, "vehicle", "--json"))["certificate"]["tick"]
    world.run("record", "kept", "--until", tick)
    for name in ["closed.parquet", "closed.geojson"]:
        world.run("export", "kept", name, "--events=closed")
    query = f"select tick, detail, entity, geometry from '{world.folder}/closed.parquet'"
    assert duckdb.sql(query).fetchall() == [(tick, "vehicle", None, None)]
    (feature,) = json.loads((world.folder / "closed.geojson").read_text())["features"]
    assert (feature["geometry"], feature["properties"]["detail"]) == (None, "vehicle")


def test_an_export_is_geoparquet_with_a_point_for_each_row(trip, tmp_path):
    file = tmp_path / "trip.parquet"
    read("export", trip.recording, file, "--to", trip.last_tick)
    metadata = f"select value from parquet_kv_metadata('{file}') where key = 'geo'"
    ((text,),) = duckdb.sql(metadata).fetchall()
    column = {"encoding": "WKB", "geometry_types": ["Point"]}
    geo = {"version": "1.1.0", "primary_column": "geometry", "columns": {"geometry": column}}
    assert json.loads(text) == geo
    rows = duckdb.sql(f"select geometry, lon, lat from '{file}'").fetchall()
    assert rows and all(struct.unpack("<BIdd", wkb) == (1, 1, lon, lat) for wkb, lon, lat in rows)


def test_duckdb_reads_an_export_of_many_row_groups(make_world, tmp_path):
    world = make_world("--population", 10_000)
    baton("record", tmp_path / "kept", "--world", world.folder, "--until", 30)
    file = tmp_path / "town.parquet"
    read("export", tmp_path / "kept", file, "--to", 30)
    census = f"select tick, count(*), count(distinct entity) from '{file}' group by 1 order by 1"
    assert duckdb.sql(census).fetchall() == [(tick, 10_000, 10_000) for tick in range(31)]
    groups = f"select num_row_groups > 1 from parquet_file_metadata('{file}')"
    assert duckdb.sql(groups).fetchall() == [(True,)]


def test_gdal_opens_the_geojson_and_finds_the_bus_on_the_earth(trip, tmp_path):
    def ogrinfo(*arguments: object) -> str:
        line = [need("ogrinfo"), "-al", *map(str, arguments), file]
        done = subprocess.run(line, capture_output=True, text=True, check=True)
        assert not done.stderr
        return done.stdout

    file = tmp_path / "trip.geojson"
    exported = read("export", trip.recording, file, "--to", trip.last_tick)
    summary = ogrinfo("-so")
    for line in [f"Feature Count: {exported['rows']}", "Geometry: Point", "time: DateTime"]:
        assert line in summary
    # 1,010 m east and 500 m north of 150.1 E, 33.5 S, give or take a metre.
    about = ["-spat", 150.11086, -33.49550, 150.11088, -33.49548]
    found = ogrinfo(*about, "-where", f"tick = {trip.last_tick} and kind = 'vehicle'")
    assert found.count("OGRFeature") == 1 and "region (Integer) = 1" in found


@pytest.mark.parametrize("form", ["geojson", "parquet"])
def test_an_export_loads_to_the_millimetre_even_at_the_worlds_edge(make_world, tmp_path, form):
    places = "select 'vehicle' kind, range * 10.101::double x_m, x_m y_m from range(100)"
    duckdb.sql(places).write_parquet(str(tmp_path / "diagonal.parquet"))
    world = make_world("--grid", "1x1", "--load", f"agency-0={tmp_path}/diagonal.parquet")
    world.run("record", "kept", "--until", 2)
    world.run("export", "kept", f"start.{form}", "--from", 0, "--to", 0)
    place = ["--grid", "1x1", "--origin", "150.1,-33.5"]
    world.run("init", "again", *place, "--load", f"agency-0=start.{form}")
    first, again = (world.folder / it / "genesis/0.bin" for it in [".", "again"])
    assert again.read_bytes() == first.read_bytes()


def test_an_export_of_long_attributes_takes_little_memory(make_world):
    world = make_world("--grid", "1x1")
    heavy = {"spawn": {"kind": "fire", "at": {"x_m": 5, "y_m": 5}, "attributes": "ab" * 4000}}
    world.gateway().json("/v1/commands", {"commands": [heavy] * 500})
    last = json.loads(world.run("clock", "--json"))["tick"] + 200
    world.run("record", "kept", "--until", last)
    # A child's peak starts at its parent's, so a small process is its parent.
    measure = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True);"
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    export = [sys.executable, "-c", measure, BATON, "export", "kept", "all.parquet"]
    peak_kb = int(subprocess.check_output(export, cwd=world.folder).split()[-1])
    query = f"select sum(octet_length(attributes)) from '{world.folder}/all.parquet'"
    [(written,)] = duckdb.sql(query).fetchall()
    assert peak_kb * 1024 < 400_000_000 <= written
