"""Open bugs of the operator's tools, and of the Python package."""

import json
import os
import re
import shlex
import shutil
import subprocess
import time
from pathlib import Path
from urllib.error import HTTPError

import baton
import pytest

from conftest import BATON, PATIENCE_S, ROOT, eventually, free_ports, lacking
from known import demand, known
from test_amendments import enact
from test_html_report import feature

CUES = """number,time,cue,description,command
1,00:00:00,,The truck,"spawn vehicle --name Truck --at 100,500"
2,,yes,It drives off,drive @1 --speed 5 --heading 90
3,,yes,It is stopped,drive @1 --speed 0
"""


def attempt(world, *arguments, env=None):
    command = [BATON, *map(str, arguments)]
    return subprocess.run(command, cwd=world.folder, env=env, capture_output=True, text=True)


def clock(world, *change):
    return json.loads(world.run("clock", *change, "--json", "--timeout", PATIENCE_S))


def wrong_clock(error_s):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        lacking("libfaketime is not installed")
    steady = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    return {**os.environ, **steady, "LD_PRELOAD": str(library), "FAKETIME": f"{error_s:+}"}


@known("T3610")
def test_cues_keep_their_order_when_the_clock_is_put_right_between_them(make_world):
    world = make_world("--grid", "1x1")
    gateway, fast = world.gateway(), wrong_clock(600)
    (world.folder / "events.csv").write_text(CUES)

    def play(env):
        player = subprocess.Popen([BATON, "inject", "events.csv"], cwd=world.folder, env=env)
        world.cleanup.callback(player.wait)
        world.cleanup.callback(player.kill)
        return player

    def rows():
        said = attempt(world, "inject", "events.csv", "--report", "--json").stdout
        return json.loads(said.splitlines()[0])["rows"]

    player = play(fast)
    eventually(lambda: rows()[0]["state"] == "applied", "the truck")
    player.kill()
    for row, env in [(2, fast), (3, None)]:
        assert attempt(world, "inject", "events.csv", "--cue", row, env=env).returncode == 0
    assert play(None).wait(PATIENCE_S) == 0
    assert {it["state"] for it in rows()} == {"applied"}
    (truck,) = gateway.json("/v1/snapshot")["entities"]
    demand(truck["vx_mps"] == 0, "it was stopped first, and drives on")


@known("T3611")
def test_a_wait_counts_from_the_servers_time(make_world):
    world = make_world("--grid", "1x1")
    gateway, order = world.gateway(), ["clock", "pause", "--at", "+200s", "--timeout", PATIENCE_S]
    ran = attempt(world, *order, env=wrong_clock(600))
    assert ran.returncode == 0, ran.stderr
    planned = eventually(lambda: gateway.json("/v1/time")["clock"]["pauses_at_unix_ms"], "the plan")
    wait_s = planned / 1000 - time.time()
    demand(wait_s <= 201, f"the pause is {wait_s:.0f} s off")


@known("T3612")
def test_the_gateways_service_starts_in_a_branch_of_a_reconfigured_world(make_world, tmp_path):
    world, etc, state = make_world("--grid", "1x1"), tmp_path / "etc", tmp_path / "state"
    state.mkdir(0o700)
    unit = (ROOT / "deploy" / "baton-gateway.service").read_text()
    for name, path in [
        ("/usr/local/bin/baton", BATON),
        ("/etc/baton", etc),
        ("${CREDENTIALS_DIRECTORY}", etc),
        ("${STATE_DIRECTORY}", state),
    ]:
        unit = unit.replace(name, str(path))

    def errors_of_a_start():
        shutil.rmtree(etc, ignore_errors=True)
        etc.mkdir()
        shutil.copy(world.folder / "world.toml", etc)
        shutil.copy(world.folder / "keys" / "agency-0.key", etc / "agency.key")
        if (amendments := world.folder / "amendments").exists():
            shutil.copytree(amendments, etc / "amendments")
        for line in re.findall(r"(?m)^ExecStartPre=[-+]*(.*)", unit):
            subprocess.run(shlex.split(line), capture_output=True)
        command = shlex.split(re.search(r"(?m)^ExecStart=(.*)", unit)[1])
        command += ["--listen", f"127.0.0.1:{free_ports()}", "--until-end-of-input"]
        ran = subprocess.run(command, input="", capture_output=True, text=True, timeout=PATIENCE_S)
        return ran.stderr if ran.returncode else ""

    world.gateway().spawn("vehicle", 5, 5)
    enact(world, "quota", "quota", "agency-0", "--entities-max", 500_000)
    assert not errors_of_a_start()
    world.run("record", "kept", "--until", clock(world, "pause")["tick"])
    world.go_on_as_a_branch()
    errors = errors_of_a_start()
    demand("drafted for another world" not in errors, errors)
    assert not errors


@known("M3617")
def test_an_order_to_resume_from_an_hour_on_is_not_in_force_now(make_world):
    world = make_world("--grid", "1x1")
    assert not clock(world)["auto_resume"]
    ran = attempt(world, "clock", "auto-resume", "--at", "+1h", "--timeout", PATIENCE_S)
    assert ran.returncode == 0 or "--at" in ran.stderr
    demand(not clock(world)["auto_resume"], ran.stdout)


@known("G3632")
def test_a_drawing_in_a_pause_raises_not_running(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway()
    line = {"type": "LineString", "coordinates": [[150.101, -33.499], [150.102, -33.498]]}
    with baton.connect(gateway.address) as client:
        client.shapes.draw(line, name="Bridge")
        clock(world, "pause")
        eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")
        with pytest.raises(baton.ImpossibleError, match="paused") as refusal:
            client.shapes.draw(line, name="Ford")
    demand(isinstance(refusal.value, baton.NotRunningError), repr(refusal.value))


@known("G3650")
def test_a_turkish_name_in_capitals_makes_no_second_shape(make_world):
    gateway = make_world("--grid", "1x1").gateway()
    for name in ("Işık", "IŞIK"):
        try:
            gateway.json("/v1/shapes", feature(name, (150.101, -33.499, 150.102, -33.498)))
        except HTTPError as refusal:
            assert name == "IŞIK" and "Işık" in refusal.read().decode()

    def current():
        listed = gateway.json("/v1/shapes.geojson")
        return not listed["stale"] and listed["features"]

    shapes = eventually(current, "a list that is not stale")
    demand(len(shapes) == 1, [it["properties"]["baton_name"] for it in shapes])
