"""The parts of lab/rehearsal that need no servers."""

import socket
import sys
import time
from threading import Thread

import pytest

from conftest import ROOT

sys.path.append(str(ROOT))

from lab.rehearsal import clock, drivers, plan, results, sampler  # noqa: E402

FOLDER = ROOT / "lab" / "rehearsal"


@pytest.mark.parametrize("line", ["judge", "umpire a", "driver a:b", "driver a b"])
def test_a_bad_line_of_the_list_is_named(tmp_path, line):
    (path := tmp_path / "machines.txt").write_text(f"# ours\nservers a\n{line}\n")
    with pytest.raises(SystemExit, match=r"machines\.txt:3: expected"):
        plan.read_machines(path)


def test_a_clock_is_compared_to_within_half_of_the_trip():
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind(("127.0.0.1", 0))
    Thread(target=clock.tell, args=[link, lambda: time.time() + 7], daemon=True).start()
    reading = clock.compare(*link.getsockname(), time.time() + 300)
    assert abs(reading.behind_ms - 7_000) <= reading.trip_ms / 2 + 0.01


@pytest.mark.parametrize(
    ("command", "log", "name"),
    [
        ("baton-lab drill-server d --server 12", "d/logs/server-12.log", "server 12"),
        ("baton serve --key keys/agency-3.server-7.key", "d/logs/server-87.log", "server 87"),
        ("/bin/baton record kept", "program.log", "record"),
    ],
)
def test_a_server_is_known_by_its_number_in_the_world(tmp_path, command, log, name):
    (tmp_path / "cmdline").write_text(command.replace(" ", "\0"))
    (tmp_path / "fd").mkdir()
    (tmp_path / "fd" / "2").symlink_to(tmp_path / log)
    assert sampler.name_of(tmp_path) == name


@pytest.mark.parametrize(
    ("ticks", "offers", "answers", "saturated", "blame"),
    [
        (90, 5, 90, None, ""),
        (9_000, 5, 8_000, None, "servers or links"),
        (9_000, 5, 90, None, "its observers"),
        (90, 5, 9_000, None, "its commanders"),
        (90, 9_000, 90, None, "its commanders"),
        (9_000, 5, 8_000, "observer", "its observers"),
        (90, 5, 90, "feeder", "its feeders"),
    ],
)
def test_a_late_driver_is_told_from_late_servers(ticks, offers, answers, saturated, blame):
    p99s = zip(drivers.LAGS, [ticks, offers + answers, offers, answers], strict=True)
    report = {key: {"p99": it} for key, it in p99s}
    awake = {kind: 1.0 if kind == saturated else 0.3 for kind in drivers.CLIENTS}
    assert drivers.Driver(0, report, awake, 0).blame == blame


def test_a_servers_seconds_are_divided_among_all_that_it_did():
    machine = dict.fromkeys(sampler.CPU_STATES, 0) | {"user": 15, "system": 5, "steal": 5}
    server = {
        "main": {"user": 1.5, "system": 0.5, "run": 4, "queued": 2},
        "probes": {"all": 100, "disk": 5},
    }
    sample = {"from_s": 10, "to_s": 20, "machine": machine}
    assert results.divide(server, sample) == [3, 1, 2, 1, 0.5, 2.5]


def test_the_calm_is_the_timed_part_without_its_stampedes_and_faults():
    stretches = results.Results(plan.Scenario.read(FOLDER / "small.toml"), []).stretches()
    samples = [{"from_s": at + 0.01, "to_s": at + 5.01} for at in range(0, 65, 5)]
    starts = {name: [int(it["from_s"]) for it in samples if when(it)] for name, when in stretches}
    assert starts == {
        "calm": [5, 10, 20, 30, 40, 45, 50, 55],
        "stampede": [15],
        "split": [25],
        "equivocate": [35],
    }
