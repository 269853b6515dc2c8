"""Which entity a name stands for, while names change, loans are made and regions are down."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError

from conftest import PATIENCE_S, eventually


def send(world, agency, *command):
    options = ["--agency", f"agency-{agency}", "--timeout", PATIENCE_S, "--json"]
    return json.loads(world.run("send", *options, *command))["entity"]


def test_a_find_by_name_never_gives_an_entity_that_has_just_lost_it(gateway):
    engine, done = gateway.spawn("vehicle", 5, 5, name="Command"), threading.Event()

    def read():
        names = set()
        while not done.is_set():
            try:
                names.add(gateway.json("/v1/entity?name=Command")["name"])
            except HTTPError as error:
                if error.code != 404:
                    raise
        return names

    with ThreadPoolExecutor(4) as pool:
        readers = [pool.submit(read) for _ in range(4)]
        try:
            for name in ["Reserve", "Command"] * 30:
                gateway.send(label={"id": engine, "name": name})
        finally:
            done.set()
    assert set().union(*(reader.result() for reader in readers)) == {"Command"}


def test_another_agency_cannot_make_a_name_ambiguous_for_its_bearers_commander(world):
    ours, theirs = (
        send(world, agency, "spawn", "vehicle", "--at", "5,5", "--name", "E7") for agency in (0, 1)
    )
    assert send(world, 1, "offer", "E7", "agency-0") == theirs
    assert send(world, 0, "drive", "E7") == ours
    assert send(world, 0, "accept", "E7") == theirs
    assert send(world, 0, "offer", "E7", "agency-2") == ours
    assert send(world, 0, "retire", "E7") == ours

    kept = send(world, 1, "spawn", "vehicle", "--at", "5,5", "--name", "E8")
    assert send(world, 0, "label", "E7", "--name", "E8") == theirs
    assert send(world, 1, "drive", "E8") == kept
    assert send(world, 1, "recall", "E8") == theirs


def test_a_name_is_found_in_a_named_region_though_another_entity_waits_for_a_dead_one(make_world):
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway = world.gateway()
    engine = gateway.spawn("vehicle", 1500, 500, name="E7")
    for seat in gateway.json("/v1/world")["regions"][0]["group"][:2]:
        world.servers[seat["server"]].kill()
    send(world, 0, "spawn", "vehicle", "--at", "1001,500", "--speed", 20, "--to", "990,500")

    def is_one_crossing():
        features = gateway.json("/v1/entities.geojson?region=1")["features"]
        return any(it["properties"]["state"] == "crossing" for it in features)

    eventually(is_one_crossing, "a release")
    found = world.run("where", "E7", "--regions", 1, "--timeout", PATIENCE_S, "--json")
    assert json.loads(found)["entity"]["id"] == engine
