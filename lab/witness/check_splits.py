"""Checks the rounds of `splits.py`, and how far any pause has moved."""

import math
from collections.abc import Callable
from typing import Any

from .check_commands import STANDSTILL_S
from .check_strains import TICK_HZ
from .history import History
from .processes import OUTCOME_UNKNOWN
from .splits import CLOSED_TO
from .stage import STUCK_S
from .world import LEASE_S

BLOCK_TICKS = 40  # a group may finish the block that it had begun
RENEWAL_S = 3  # a group's lease may have been this old when it was cut off

Json = dict[str, Any]
Record = dict[str, list[Json]]
Complain = Callable[[int, str, Json], None]


def _check_progress(split: Json, history: History, complain: Complain) -> None:
    """Within the lease, no group that keeps its quorum stops, unless it may know of a pause."""
    pause = split["pause"]
    if pause and pause["code"] in (0, OUTCOME_UNKNOWN):
        return
    until = min(split["healed"], split["since"] + LEASE_S - RENEWAL_S)
    for region in split["far"] + split["near"]:
        if (gap := history.standstill(region, split["since"], until)) > STANDSTILL_S:
            complain(29, f"region {region} kept its quorum, and stood for {gap:.1f} s", split)


def _check_pause(split: Json, pause: Json, complain: Complain) -> None:
    clock, what = split["clock"], f"a pause ended with {pause['code']} ({pause['error']})"
    is_paused = clock.get("state") == "paused"
    if pause["code"] != 0:
        if pause["code"] != OUTCOME_UNKNOWN and is_paused:
            complain(43, f"{what}, but the world is paused", split)
        if split["council_is_near"]:
            complain(44, f"{what}, though a quorum of the council could be reached", split)
        return
    if not is_paused or clock["last_tick"] < pause["last_tick"]:
        complain(42, f"it was paused at tick {pause['last_tick']}, and is now {clock}", split)
    if unnamed := set(split["far"]) - set(pause["unreached"] or ()):
        complain(41, f"the pause did not name the regions {unnamed} that were cut off", split)
    _check_lease(split, split["reached"] - pause["last_tick"], complain)


def _check_lease(entry: Json, ticks_past_a_pause: int, complain: Complain) -> None:
    if ticks_past_a_pause > LEASE_S * TICK_HZ * entry["speed"] + BLOCK_TICKS:
        complain(40, f"{ticks_past_a_pause} ticks were played past a pause: over a lease", entry)


def check_moved_pauses(record: Record, complain: Complain) -> None:
    for it in record["moved_pause"]:
        if it["keeps_a_quorum"]:
            complain(41, f"the pause at tick {it['told']} moved to {it['tick']} for no fault", it)
        elif it.get("was_final"):
            complain(41, f"a pause at {it['told']} named no region, and moved to {it['tick']}", it)
        _check_lease(it, it["tick"] - it["told"], complain)


def check_long_splits(record: Record, history: History, complain: Complain) -> None:
    for split in record["long_split"]:
        _check_progress(split, history, complain)
        if split["pause"]:
            _check_pause(split, split["pause"], complain)
        elif split["clock"].get("state") != "running" and (
            split["council_is_near"] or split["healed"] - split["since"] < LEASE_S - RENEWAL_S
        ):
            complain(45, f"a split alone left the clock as {split['clock']}", split)
        if not split["is_level"]:
            complain(30, f"{STUCK_S} s after a split, the regions were not level", split)
        if split["unread"]:
            complain(46, f"after a split, the world cannot be read: {split['unread']}", split)
    for entry in record["unserved"]:
        for it in entry["failures"]:
            what = "a {what} in region {region} was `{code}`".format(**it)
            promise = 16 if it["what"] == "command" else 24
            complain(promise, f"once a split had healed, {what} at {entry['gateway']}", entry)


def check_closures(record: Record, history: History, complain: Complain) -> None:
    """Each closure is followed by openings, until one is acknowledged."""
    for closure in (it for it in record["closure"] if it["kinds"]):
        region = closure["region"]
        later = [
            it for it in record["closure"] if it["region"] == region and it["at"] > closure["at"]
        ]
        until = next((it["sent"] for it in later if it["kinds"]), math.inf)
        opened = next((it["tick"] for it in later if it["tick"] and it["at"] < until), math.inf)
        # (tick, kinds), in their order within a tick too.
        events = [
            (block["tick"], event["kinds"])
            for block in history.blocks[region].values()
            for event in block["events"]
            if event["event"] == "closed" and closure["sent"] < block["at"] < until
        ]
        closings = [at for at, (_, kinds) in enumerate(events) if kinds == CLOSED_TO]
        what = f"a closure of region {region} that ended as {closure['code'] or 'applied'}"
        if len(closings) > 1:
            complain(12, f"{what} applied more than once: {events}", closure)
        elif closings and closure["code"] not in (None, "unknown", "lost"):
            complain(14, f"{what} applied at tick {events[closings[0]][0]}", closure)
        if opened <= history.last and (opened, []) not in events:
            complain(10, f"the opening of region {region} at tick {opened} is lost", closure)
        elif closings and (opened, []) in events[: closings[-1]]:
            complain(17, f"{what} undid the opening of tick {opened}: {events}", closure)


def check(record: Record, history: History, complain: Complain) -> None:
    check_long_splits(record, history, complain)
    check_moved_pauses(record, complain)
    check_closures(record, history, complain)
