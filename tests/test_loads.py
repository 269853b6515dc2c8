"""Heavy honest loads through gateways, under the default quotas: nothing is ever "unknown"."""

import collections
import random
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import baton
import duckdb
from baton import Metres, Receipt, Spawn

from conftest import BATON, World

# About 900 spawns a second.
SMALL_BUDGET = ("--command-bytes-per-s", 192 << 10, "--patch-bytes-per-s", 0)


def crowd(count):
    return (Spawn("person", Metres(100 + n % 800, 100 + n % 797)) for n in range(count))


def test_a_town_is_spawned_into_one_region_with_a_receipt_for_each(make_world):
    with baton.connect(make_world().gateway().address) as ours:
        began = time.monotonic()
        receipts = ours.send_all(crowd(300_000))
        print(f"300,000 spawns took {time.monotonic() - began:.1f} s")
        assert {receipt.region for receipt in receipts} == {0}
        ids = [receipt.id for receipt in receipts]
        assert ids == list(range(ids[0], ids[0] + 300_000))


def test_commands_that_wait_their_turn_outlast_the_timeout_and_show_a_bar(make_world, capfd):
    world = make_world(*SMALL_BUDGET)
    with baton.connect(world.gateway("--timeout", 3).address) as ours:
        answers = ours.try_all(crowd(10_000), progress=True)
    assert all(isinstance(answer, Receipt) for answer in answers)
    assert answers[-1].tick - answers[0].tick > 3 * 20
    assert "10000/10000" in capfd.readouterr().err


def steer_through(world: World, count: int, ids: list[int]) -> tuple[collections.Counter, float]:
    """Sends 1,200 steers a second for 10 s, and returns the outcomes and the p99 wait."""
    gateways = [world.gateway() for _ in range(count)]

    def steer(gateway):
        began, chosen = time.monotonic(), random.sample(ids, 120 // count)
        batch = [{"steer": {"id": entity, "heading_deg": 90}} for entity in chosen]
        answers = gateway.json("/v1/commands", {"commands": batch})["answers"]
        return time.monotonic() - began, [answer["outcome"] for answer in answers]

    with ThreadPoolExecutor(200) as pool:
        jobs, began = [], time.monotonic()
        for step in range(100):
            time.sleep(max(0, began + step / 10 - time.monotonic()))
            jobs += [pool.submit(steer, gateway) for gateway in gateways]
        results = sorted(job.result() for job in jobs)
    outcomes = collections.Counter(outcome for _, told in results for outcome in told)
    return outcomes, results[len(results) * 99 // 100][0]


def test_ten_gateways_of_one_agency_do_as_well_as_one(make_world):
    world = make_world()
    with baton.connect(world.gateway().address) as ours:
        ids = [receipt.id for receipt in ours.send_all(crowd(4_000))]
    for count in (1, 10):
        outcomes, p99_s = steer_through(world, count, ids)
        print(f"{count} gateways: p99 {1000 * p99_s:.0f} ms")
        assert outcomes == {"applied": 12_000}


def load_parquet(folder, columns, compression="snappy"):
    """Why `baton init` refuses a file with one row."""
    file = folder / f"{compression}.parquet"
    row = f"select 'person' as kind, 10 as x_m, 10 as y_m, {columns}"
    duckdb.sql(f"copy ({row}) to '{file}' (compression {compression})")
    init = [BATON, "init", folder / compression, "--load", f"agency-0={file}"]
    done = subprocess.run(init, capture_output=True, text=True)
    return done.stderr if done.returncode else ""


def test_parquet_is_read_however_it_is_compressed(tmp_path):
    for compression in ("uncompressed", "snappy", "zstd", "gzip", "lz4", "brotli"):
        assert load_parquet(tmp_path, "'Ann' as name", compression) == ""


def test_an_infinite_number_in_parquet_is_not_taken_for_an_empty_cell(tmp_path):
    never = "'coast' as plan, 0 as heading_deg, 1 as speed_mps, 'inf'::double as depart_s"
    assert "row 1: depart_s: must be a number" in load_parquet(tmp_path, never)
    assert load_parquet(tmp_path, "'nan'::double as depart_s") == ""


def test_a_name_that_parquet_holds_as_bytes_is_loaded_as_its_text(tmp_path):
    """Some writers do not mark a column of text as such."""
    assert "row 1: name: must be text" in load_parquet(tmp_path, "from_hex('ff') as name", "zstd")
    assert load_parquet(tmp_path, "encode('Zoë Smith') as name") == ""
    assert "Zoë Smith".encode() in (tmp_path / "snappy" / "agency-0.load").read_bytes()


def test_an_interval_and_a_list_in_parquet_load_as_their_texts_do(tmp_path):
    def loaded(name, depart, tags):
        file = tmp_path / f"{name}.parquet"
        rows = f"""select 'person' as kind, 10 as x_m, 10 as y_m, {{'a': 1, 'b': 2}} as other,
            'coast' as plan, 0 as heading_deg, 1 as speed_mps,
            if(range % 3 > 0, {depart}, null) as depart_s, if(range % 2 > 0, {tags}, null) as tags
            from range(5000)"""
        duckdb.sql(f"copy ({rows}) to '{file}' (row_group_size 2048)")
        subprocess.run([BATON, "init", tmp_path / name, "--load", f"agency-0={file}"], check=True)
        return tomllib.loads((tmp_path / name / "world.toml").read_text())["region"]

    plain = loaded("plain", 87_600, "'night,medic'")
    assert loaded("typed", "interval '1 day 20 minutes'", "['night', 'medic']") == plain
    assert loaded("pandas", "'1 days 00:20:00'", "['night', null, 'medic']") == plain
    assert loaded("untagged", 87_600, "[]::varchar[]") != plain
    assert "an interval of months" in load_parquet(tmp_path, "interval 1 month as depart_s")
