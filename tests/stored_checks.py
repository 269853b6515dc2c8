"""Holds a stored world against what the release said of it. Answers may have gained fields."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from stored_world import pick, until

KINDS = ["aircraft", "fire", "person", "vehicle"]


def same(path, expected, found):
    """Compares two JSON values. What was found may have more fields."""
    if isinstance(expected, dict) and isinstance(found, dict):
        for key, value in expected.items():
            assert key in found, f"{path}.{key} is missing"
            same(f"{path}.{key}", value, found[key])
    elif isinstance(expected, list) and isinstance(found, list):
        for i, pair in enumerate(zip(expected, found, strict=False)):
            same(f"{path}[{i}]", *pair)
        assert len(expected) == len(found), (
            f"{path}: expected {len(expected)} items, found {len(found)}"
        )
    else:
        assert expected == found, f"{path}: expected {expected!r}, found {found!r}"


def check_files(world, expected):
    """What needs no server."""
    same("world", expected["world"], world.description())
    same("injects", expected["injects"], world.injects())
    if expected["audit"]:
        same("audit", expected["audit"], world.audit())
        same("custody", expected["custody"], world.custody(expected["custody"]["id"]))
        export = expected["export"]
        same("export", export, world.export(export["every"], export["columns"]))
        same("branches_at", expected["branches_at"], world.branches_at())


def switch_on(world, expected):
    # An unpacked disk is a copy: see "Move a disk" in docs/operating.md.
    for key in expected["disks"]:
        world.run("trust-disk", "--moved", "--key", world.folder / key)
    up = world.start("up", world.folder)

    def has_settled():
        if up.poll() is None:
            same("clock.state", expected["clock"]["state"], world.clock()["state"])
            status = json.loads(world.call("status", "--json").stdout or "null")
            assert status and all(r["quorum"] for r in status["regions"]), "a region has no quorum"

    until(has_settled)
    assert up.poll() is None, f"`baton up` ended: {up.log.read_text()[-400:]}"


def check_standing(world, expected):
    """What the servers have, before the clock moves."""
    same("clock", expected["clock"], world.clock())
    same(
        "entities",
        expected["entities"],
        until(lambda: world.snapshot("--tick", expected["tick"]))[1],
    )
    for region in sorted({c["region"] for c in expected["commands"]}):
        commands = [c for c in expected["commands"] if c["region"] == region]
        first, last = min(c["tick"] for c in commands), max(c["tick"] for c in commands)
        lines = world.run("watch", region, "--from", first, "--ticks", last - first + 1, "--json")
        ticks = [json.loads(line) for line in lines.splitlines()]
        same(
            f"the ticks of region {region}",
            list(range(first, last + 1)),
            [t["tick"] for t in ticks],
        )
        applied = Counter(
            (t["tick"], e["agency"], e["outcome"]["applied"])
            for t in ticks
            for e in t["events"]
            if e["event"] == "answered" and "applied" in e["outcome"]
        )
        lost = Counter((c["tick"], c["agency"], c["entity"]) for c in commands) - applied
        assert not lost, (
            f"commands: region {region} lacks these (tick, agency, entity): {list(lost)[:3]}"
        )


def closures(world, expected):
    """Sends one entity of each kind into each region, and lists the kinds that it refuses."""

    def send(probe):
        region, kind = probe
        start, goal = ("{},{}".format(*place) for place in expected["ways_in"][region])
        return world.send(
            "agency-0",
            "spawn",
            kind,
            "--at",
            start,
            "--speed",
            10,
            "--to",
            goal,
            "--attributes",
            "probe",
        )

    probes = [(region, kind) for region in range(expected["world"]["regions"]) for kind in KINDS]
    with ThreadPoolExecutor(4) as pool:
        ids = list(pool.map(send, probes))

    def verdicts():
        entities = {e["id"]: e for e in world.snapshot()[1]}
        refused = [[] for _ in expected["ways_in"]]
        for (region, kind), probe in zip(probes, ids, strict=True):
            assert probe in entities, f"a {kind} that was just spawned is missing"
            if entities[probe]["region"] != region:
                assert entities[probe]["status"] == "refused", (
                    f"a {kind} cannot cross into region {region}"
                )
                refused[region].append(kind)
        return refused

    return until(verdicts)


def check_keys(world, expected):
    """Each key still names its entity, and a row that was superseded still is."""
    keyed = [e for e in expected["entities"] if e["key"]]
    rows = expected["stale_rows"]
    for agency in sorted({it["agency"] for it in keyed + rows} - set(expected["heirs"])):
        post, place = world.gateway(agency), {"x_m": 5, "y_m": 5}
        for entity in (e for e in keyed if e["agency"] == agency):
            spawn = {"spawn": {"kind": "person", "at": place, "key": entity["key"]}}
            same(entity["key"], entity["id"], until(partial(post, "command", spawn))["id"])
        for row in (row for row in rows if row["agency"] == agency):
            tally = until(partial(post, "reports", pick(row, "key tick") | place))
            same(row["key"], {"applied": 0, "superseded": 1, "failures": []}, tally)
    now = [e for e in until(world.snapshot)[1] if e["key"]]
    same("later, the keys", [pick(e, "id agency key") for e in keyed], now)


def check_members(world, expected):
    """An admitted agency commands, and so does an heir. One that was expelled does not."""
    for agency in expected["admitted"]:
        world.send(agency, "spawn", "person", "--at", "5,5")
    for agency in expected["heirs"]:
        own = next(e for e in expected["entities"] if e["agency"] == agency and not e["lent_to"])
        world.send(agency, "set", own["id"], "Inherited")
        seizure = world.call("send", "--agency", agency, "--timeout", 3, "set", own["id"], "Seized")
        assert seizure.returncode, f"{agency} was expelled, and still commands"


def check_going_on(world, expected):
    """The exercise goes on, with its recording, event list, plans, invitation and closures."""
    recorder = world.start("record", world.recording)
    change = "start" if expected["clock"]["state"] == "not_started" else "resume"
    until(lambda: world.clock()["state"] == "running" or world.run("clock", change))
    same(
        "amendments",
        expected["amendments"],
        until(lambda: world.json("amend", "status"))["edition"],
    )
    # The council makes one of its own for each upgrade that the world has been through.
    made_with = expected["made_with"]
    upgrades = 1 + (made_with.get("first_format", made_with["format"]) < made_with["format"])
    joined = {"crews_edition": expected["amendments"] + upgrades}
    until(lambda: same("amendments", joined, world.json("amend", "status")))
    until(lambda: world.run("status"))

    # The last row waits for its cue. It renames the fire that the first row made.
    world.run("inject", world.events, "--cue", expected["injects"][-1]["number"])
    world.run("inject", world.events)
    rows, made = world.injects(), set()
    for before, after in zip(expected["injects"], rows, strict=True):
        was_played = before["state"] == "applied"
        same(
            f"later, row {before['number']}", before if was_played else {"state": "applied"}, after
        )
        made |= set() if was_played else {after["entity"]}

    tick, entities = world.snapshot("--tick", max(row["tick"] for row in rows))
    now = {e["id"]: e for e in entities}
    assert tick > expected["tick"], f"the world went back to tick {tick}"
    assert len(now) == len(entities), "an id is listed twice"
    same("later, the fire", b"Played on".hex(), now[rows[0]["entity"]]["attributes"])
    stored = {e["id"]: e for e in expected["entities"]}
    for entity in stored.values():
        lasting = pick(entity, "agency kind riders key report_tick offered_to lent_to")
        same(f"later, entity {entity['id']}", lasting, now.get(entity["id"]))
        assert now[entity["id"]]["hops"] >= entity["hops"], f"entity {entity['id']} has lost hops"
    spawned, retired = (
        {c["entity"] for c in expected["commands"] if verb in c["command"]}
        for verb in ("spawn", "retire")
    )
    alive = set(stored) | made | (spawned - retired)
    assert alive <= set(now), f"later, these entities are missing: {sorted(alive - set(now))}"
    # A spawn that had no answer when the servers were killed may have applied, but only once.
    extra = Counter(e["attributes"] for e in entities if e["id"] not in alive)
    extra -= Counter(c["spawn"]["attributes"] for c in expected["unanswered"])
    assert not extra, f"later, there are entities that nobody made: {list(extra)}"

    walker = stored[expected["walker"]]  # It goes due east.
    x, y = now[walker["id"]]["at_m"]
    due = (
        walker["at_m"][0]
        + walker["speed_mps"] * (tick - expected["tick"]) / expected["world"]["tick_hz"]
    )
    assert abs(x - due) < 0.06 and y == walker["at_m"][1], (
        f"the walker is at {x}, {y}, and its plan says {due}"
    )

    if invitation := expected["invitation"]:
        place = "{},{}".format(*now[invitation["vehicle"]]["at_m"])
        guest = world.send(invitation["agency"], "spawn", "person", "--at", place)
        world.send(invitation["agency"], "board", guest, invitation["vehicle"])
    same("closures", expected["closures"], closures(world, expected))
    if made_with["format"] >= 10:
        check_keys(world, expected)
        check_members(world, expected)

    last = world.json("clock", "pause")["tick"]

    def is_recorded():
        if recorder.poll() is None:
            audit = world.audit()
            assert audit["start_tick"] + audit["ticks_checked"] >= last, (
                "the recording does not go on"
            )
            assert audit["clock"]["proven_until"] >= last, "a pause leaves the last ticks undated"

    until(is_recorded)
    assert recorder.poll() is None and world.stop(recorder) == 0, (
        f"the recorder failed: {recorder.log.read_text()[-400:]}"
    )
    verdict = {"ok": True, "cut_short": False, "start_tick": expected["first_tick"], "evidence": []}
    same("later, the audit", verdict, world.audit())
