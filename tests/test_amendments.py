"""Clients and folders that have not heard of an amendment."""

import json
import re
import shutil
import subprocess
import tomllib

import baton
import pytest

from conftest import BATON, PATIENCE_S, ROOT, Gateway, eventually, free_ports

PATIENT = ["--timeout", PATIENCE_S]


def second_folder(world, name, agency):
    """It has the first world file and the agency's first key, and no amendment."""
    folder = world.folder.parent / name
    (folder / "keys").mkdir(parents=True)
    for file in ["world.toml", f"keys/{agency}.key"]:
        shutil.copy(world.folder / file, folder / file)
    return folder


def enact(world, name, *change, waits=True):
    draft = f"{name}.toml"
    world.run("amend", "draft", draft, *change)
    for agency in range(4):
        world.run("amend", "sign", draft, "--agency", f"agency-{agency}")
    world.run("amend", "submit", draft, *PATIENT, *([] if waits else ["--no-wait"]))


def admit(world, name, *servers):
    world.run("enrol", f"../{name}", "--name", name, *servers)
    enact(world, name, "admit", f"../{name}/{name}.card.toml", waits=not servers)
    return ["--key", f"../{name}/keys/{name}.key"]


def spawn(world, *options):
    command = ["spawn", "vehicle", "--at", "5,5", "--name", "E7", "--json"]
    return json.loads(world.run("send", *command, *PATIENT, *options))["entity"]


def test_a_folder_that_lacks_an_admission_can_name_the_new_agency(world):
    ours, theirs = spawn(world), spawn(world, *admit(world, "parks"))
    for verb in ["offer", "invite"]:
        folder = second_folder(world, verb, "agency-0")
        assert "applied" in world.run("send", verb, ours, "parks", "--world", folder, *PATIENT)
    folder = second_folder(world, "where", "agency-0")
    found = world.run("where", "E7", "--of", "parks", "--world", folder, "--json", *PATIENT)
    assert json.loads(found)["entity"]["id"] == theirs
    listed = world.folder / "list.csv"
    listed.write_text(f"number,time,command\n1,0,invite id={ours} parks")
    # It asks only for a moment, which a busy machine may not meet.
    folders = (second_folder(world, f"list-{attempt}", "agency-0") for attempt in range(5))
    check = [BATON, "inject", listed, "--report"]
    assert any(not subprocess.run(check, cwd=it, timeout=PATIENCE_S).returncode for it in folders)
    world.run("check")


def test_a_frame_names_an_agency_that_was_admitted_after_python_connected(world, gateway):
    with baton.connect(gateway.address) as ours:
        van = spawn(world, *admit(world, "press"))
        eventually(lambda: "press" in gateway.json("/v1/world")["agencies"], "the amendment")
        assert ours.snapshot().agency[van] == "press"
        assert "press" in ours.world.agencies


def test_a_machine_that_was_off_during_a_rekey_takes_the_key_that_it_was_given(world):
    folder = second_folder(world, "off", "agency-1")
    admit(world, "roads")
    enact(world, "rekey", "rekey", "agency-1")
    [key] = (world.folder / "keys").glob(f"agency-1.{'?' * 16}.key")
    shutil.copy(key, folder / "keys")
    truck = spawn(world, "--world", folder)
    found = json.loads(world.run("where", truck, "--json", *PATIENT))
    assert found["entity"]["agency"] == "agency-1"


def test_the_gateways_service_stops_on_a_retired_key_so_as_to_get_the_new_one(make_world):
    world = make_world("--grid", "1x1")
    state = second_folder(world, "state", "agency-1")
    key = (state / "keys" / "agency-1.key").rename(state.parent / "agency.key")
    unit = (ROOT / "deploy" / "baton-gateway.service").read_text()
    unit = unit.replace("${STATE_DIRECTORY}", str(state))
    unit = unit.replace("${CREDENTIALS_DIRECTORY}", str(key.parent))
    options = re.search(r"ExecStart=\S+ gateway (.+)", unit)[1].split()

    def start():
        gateway = Gateway(state.parent / "service.log", *options, *PATIENT)
        world.cleanup.callback(gateway.kill)
        gateway.spawn("vehicle", 5, 5)
        return gateway.child

    service = start()
    enact(world, "rekey", "rekey", "agency-1")
    # The unit starts it again after any failure but 2.
    assert service.wait(PATIENCE_S) == 1
    # So it does for as long as the new key is late.
    again = [BATON, "gateway", *options, "--listen", "127.0.0.1:0"]
    assert subprocess.run(again, check=False, timeout=PATIENCE_S).returncode == 1
    assert "\nStartLimitIntervalSec=0\n" in unit.split("[Service]")[0]
    [new] = (world.folder / "keys").glob(f"agency-1.{'?' * 16}.key")
    shutil.copy(new, key)
    start()


def test_an_admitted_agency_commands_before_its_server_has_started(make_world):
    world = make_world("--grid", "2x1")
    parks = admit(world, "parks", "--server", f"127.0.0.1:{free_ports()}")
    for place in ["500,500", "1500,500"]:
        assert "applied" in world.run("send", "spawn", "person", "--at", place, *parks, *PATIENT)


def test_a_gateway_that_holds_other_agencies_keys_signs_with_their_new_ones(make_world):
    world = make_world("--grid", "1x1")
    gateway = world.gateway(agency=None)
    for agency in ["agency-1", "agency-2", "agency-3"]:
        enact(world, agency, "rekey", agency)
    with baton.connect(gateway.address, role="control") as director:
        director.snapshot()
        director.clock.pause()
    eventually(lambda: gateway.json("/v1/time")["clock"]["phase"] == "paused", "the pause")


def test_a_second_try_gives_back_no_key_that_the_first_has_changed(world):
    world.run("record", "kept", "--until", 2)
    # It stands for the parent: it shares the keys, and hears of no amendment.
    parent = world.folder.parent / "parent"
    shutil.copytree(world.folder, parent, ignore=shutil.ignore_patterns("data", "keys"))
    (parent / "keys").symlink_to(world.folder / "keys")

    def branch(out, name):
        line = [BATON, "branch", world.folder / "kept", out, "--name", name]
        subprocess.run(line, cwd=parent, check=True, timeout=PATIENCE_S)
        return tomllib.loads((parent / out / "world.toml").read_text())

    first = branch("first", "first")
    enact(world, "leak", "rekey", "agency-2")
    key = branch("second", "second")["agency"][2]["key"]
    assert key != first["agency"][2]["key"]
    assert key in (world.folder / "leak.toml").read_text()
    assert branch("first-again", "first") == first


def second_try(world, *changes, refused=(), options=()):
    """The branch that a folder makes which shares the keys, and has not heard of these changes."""
    world.run("record", "kept", "--until", 2)
    parent = world.folder.parent / "parent"
    shutil.copytree(world.folder, parent, ignore=shutil.ignore_patterns("data", "keys"))
    (parent / "keys").symlink_to(world.folder / "keys")
    for change in changes[:-1]:
        enact(world, change[0], *change)
    enact(world, "leak", *changes[-1], waits=False)

    def is_enacted():
        subprocess.run(
            [BATON, "amend", "status"], cwd=world.folder, check=False, timeout=PATIENCE_S
        )
        return any((world.folder / "keys").glob("changed-*"))

    eventually(is_enacted, "the amendment")
    branch = ["branch", world.folder / "kept", "second"]
    for wrong, words in refused:
        line = [BATON, *branch, *wrong]
        ran = subprocess.run(line, cwd=parent, check=False, timeout=PATIENCE_S, capture_output=True)
        assert (ran.returncode, words in ran.stderr.decode()) == (2, True), ran.stderr
        assert not (parent / "second").exists()
    for line in [[*branch, *options], ["init-disks", "second"]]:
        subprocess.run([BATON, *line], cwd=parent, check=True, timeout=PATIENCE_S)
    return tomllib.loads((parent / "second" / "world.toml").read_text())


def test_a_second_try_gives_no_seat_to_a_server_that_the_first_has_replaced(make_world):
    world = make_world("--grid", "1x1")
    second = second_try(world, ["replace", 0, "--address", f"127.0.0.1:{free_ports()}"])
    assert second["parent"]["retired"] == [0]
    assert second["server"][-1]["key"] in (world.folder / "leak.toml").read_text()


def test_a_second_try_gives_no_seat_to_a_server_whose_heir_does_not_fit(make_world):
    world = make_world("--grid", "1x1")
    # The heir is then its agency's third server, and the branch lacks the second.
    spare = ["add-server", "agency-0", f"127.0.0.1:{free_ports()}"]
    heir = ["replace", 0, "--address", f"127.0.0.1:{free_ports()}"]
    key = "ab" * 32
    refused = [
        ([], "names its next server with `--heir 0`"),
        (["--heir", f"0={key}"], "whoever has it would vote as agency-0"),
        (["--heir", "0=9"], "none of the branch's"),
        (["--heir", "0=1"], "gives one agency two members"),
        (["--heir", "0", "--heir", "1"], "--heir names server 1"),
    ]
    second = second_try(world, spare, heir, refused=refused, options=["--heir", "0"])
    assert second["parent"]["retired"] == [0]
    assert second["server"][4]["key"] in (world.folder / "add-server.toml").read_text()


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="known issue R1263")
def test_a_second_try_needs_nothing_from_an_agency_that_the_first_has_expelled(make_world):
    world = make_world("--grid", "5x1", "--agencies", 5)
    second = second_try(world, ["expel", "agency-4", "--heir", "agency-0"])
    assert second["parent"]["retired"] == [4]
