"""Shows that the witness can fail. It doctors a real record in one way at a time, and demands the
right complaint.

    python3 -m lab.witness.selftest FOLDER [--baton PATH]

With --baton it first plays a short, calm world into the folder. Without, it takes the record that
is there.
"""

import argparse
import sys
from itertools import pairwise
from pathlib import Path

from . import record as records
from . import verdict
from .__main__ import play

# The world plays on until it has this many, so a busy machine gives as much to doctor.
COMMANDS_MIN = 1000


def _events(record, kind):
    """Each event of a kind in the history, with the tick that holds it."""
    for tick in record["tick"]:
        for event in tick["events"] if tick["reader"] == "subscriber" else ():
            if event["event"] == kind:
                yield tick, event


def _later_tick(record, tick, by):
    wanted = "subscriber", tick["region"], tick["tick"] + by
    return next(it for it in record["tick"] if (it["reader"], it["region"], it["tick"]) == wanted)


def _lone_set(record):
    """An acknowledged `set` through a gateway whose mark stayed for three ticks, and the exported
    row of each tick that has it.
    """
    for command in record["command"]:
        if command["verb"] == "set" and command.get("header") and command["order"] > 20:
            rows = [
                row for it in record["exported"] for row in it["rows"] if row[3] == command["mark"]
            ]
            if len(rows) > 2:
                return command, rows


def _snapshot(record):
    return next(
        it
        for it in record["read"]
        if it.get("tick", 0) > 40 and not it.keys() & {"entity", "regions", "asked"}
    )


def lose_an_acknowledged_write(record):
    command, _ = _lone_set(record)
    for tick, event in _events(record, "answered"):
        if tick["tick"] == command["tick"] and event["outcome"].get("applied") == command["entity"]:
            event["outcome"] = {"try_again": "busy"}
    return 10


def lose_only_its_effect(record):
    command, rows = _lone_set(record)
    before = next(
        row
        for row in record["exported"][command["tick"] - 1]["rows"]
        if row[0] == command["entity"]
    )
    for row in rows:
        row[3] = before[3]
    return 10


def double_an_entity_in_a_snapshot(record):
    entities = _snapshot(record)["entities"]
    entities.append({**entities[0], "region": entities[0]["region"] ^ 1})
    return 2


def drop_an_entity_from_a_snapshot(record):
    _snapshot(record)["entities"].pop()
    return 2


def keep_an_entity_in_the_region_that_it_left(record):
    tick, event = next(_events(record, "settled"))
    tick["events"].append({"event": "moved", "id": event["id"]})
    return 1


def accept_a_release_twice(record):
    tick, event = next(_events(record, "arrived"))
    _later_tick(record, tick, 1)["events"].append(event)
    return 3


def guess_a_verdict(record):
    next(_events(record, "settled"))[1]["accepted"] ^= True
    return 4


def rewind_a_subscriber(record):
    record["tick"].append(next(it for it in record["tick"] if it["reader"] == "subscriber"))
    return 19


def rewind_a_watch(record):
    updates = [it for it in record["update"] if it["watcher"] == "all" and it["tick"] > 40]
    earlier, later = next(it for it in pairwise(updates) if not it[1]["reset"])
    later["tick"] = earlier["tick"] - 1
    return 25


def hide_a_change_from_a_watch(record):
    whole = (it for it in record["update"] if not (it["regions"] or it["stale"] or it["more"]))
    update = next(it for it in whole if it["entities"] and it["tick"] > 40 and not it["gone"])
    update["entities"][0]["mark"] = "old"
    return 24


def tell_two_histories(record):
    next(it for it in record["tick"] if it["reader"] != "subscriber")["header"] = "00"
    return 20


def _repeat_an_old_snapshot(record, client):
    end = record["command"][-1]["at"] + 1
    record["read"].append({**_snapshot(record), "client": client, "sent": end, "at": end + 1})


def serve_a_stale_read(record):
    _repeat_an_old_snapshot(record, "a new client")
    return 22


def take_a_client_back_in_time(record):
    _repeat_an_old_snapshot(record, _lone_set(record)[0]["client"])
    return 21


def apply_a_command_twice(record):
    tick, event = next(it for it in _events(record, "answered") if "applied" in it[1]["outcome"])
    _later_tick(record, tick, 5)["events"].append(event)
    return 12


def bring_an_overwritten_mark_back(record):
    """As a command would that is sent again under a new number."""
    _lone_set(record)[1][1][3] = "between"
    return 12


def apply_a_command_that_failed(record):
    _lone_set(record)[0].update(outcome="failed", code="expired", message="")
    return 14


def apply_commands_out_of_order(record):
    _lone_set(record)[0]["order"] = -1
    return 13


def call_a_live_entity_retired(record):
    loaded = {it["id"] for it in record["genesis"][0]["entities"]}
    read = next(it for it in record["read"] if it.get("entity") in loaded)
    read.update(code="retired", message="")
    return 15


def call_a_world_whole_without_a_server(record):
    status = next(it for it in record["status"] if it["code"] == 0)
    status["away"] = {"name": "server-0", "how": "kill", "seconds": 1}
    return 39


def drop_an_owner_from_a_custody(record):
    record["custody"][0]["owners"].pop(1)
    return 57


def retire_a_live_entity_in_a_custody(record):
    record["custody"][0]["retired"] = 1
    return 57


def call_a_sound_custody_broken(record):
    record["custody"][0].update(code=1, error="BROKEN")
    return 57


def _hinder_a_start(record, code, lost):
    start = {"at": 1, "name": "server-0", "how": "unreadable files", "code": code, "lost": lost}
    record["hindered_start"].append(start)


def delete_an_unreadable_file(record):
    _hinder_a_start(record, 2, ["checkpoint"])
    return 37


def crash_in_a_hindered_start(record):
    _hinder_a_start(record, 101, [])
    return 32


def crash_on_a_full_disk(record):
    record["full_disks"].append({"at": 1, "codes": {"server-0": 2, "server-1": 101}})
    return 32


def run_on_with_full_disks(record):
    record["full_disks"].append({"at": 1, "codes": {"server-0": None, "server-1": None}})
    return 37


def _break_off(record):
    """As if the witness had ended before it collected what the world had kept."""
    for kind in ("rows", "audit", "exported", "custody", "branch"):
        record[kind].clear()
    return record


def lose_a_write_in_a_run_that_broke_off(record):
    promise = lose_an_acknowledged_write(record)
    _break_off(record)
    return promise


def stand_still_under_a_liar(record):
    since = record["tick"][-1]["at"]
    record["lie"].append({"since": since, "at": since + 10, "name": "server-0", "how": "silent"})
    return 61


DOCTORINGS = [
    lose_an_acknowledged_write,
    lose_only_its_effect,
    double_an_entity_in_a_snapshot,
    drop_an_entity_from_a_snapshot,
    keep_an_entity_in_the_region_that_it_left,
    accept_a_release_twice,
    guess_a_verdict,
    rewind_a_subscriber,
    rewind_a_watch,
    hide_a_change_from_a_watch,
    tell_two_histories,
    serve_a_stale_read,
    take_a_client_back_in_time,
    apply_a_command_twice,
    bring_an_overwritten_mark_back,
    apply_a_command_that_failed,
    apply_commands_out_of_order,
    call_a_live_entity_retired,
    call_a_world_whole_without_a_server,
    drop_an_owner_from_a_custody,
    retire_a_live_entity_in_a_custody,
    call_a_sound_custody_broken,
    delete_an_unreadable_file,
    crash_in_a_hindered_start,
    crash_on_a_full_disk,
    run_on_with_full_disks,
    lose_a_write_in_a_run_that_broke_off,
    stand_still_under_a_liar,
]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--baton")
    args = parser.parse_args()
    if args.baton:
        play(
            args.baton,
            args.folder,
            seed=1,
            seconds=12,
            only=["none", "nothing"],
            splits=False,
            commands_min=COMMANDS_MIN,
        )
    file, missed = args.folder / "record.jsonl", 0
    before = verdict.judge(records.read(file))
    print(f"the record as it is breaks promises {sorted(before)}")
    for doctor in DOCTORINGS:
        record = records.read(file)
        promise = doctor(record)
        new = [it for it in verdict.judge(record)[promise] if it not in before[promise]]
        print(
            f"{'caught' if new else 'MISSED'}: {doctor.__name__}, promise {promise}: "
            f"{new[0][1][:110] if new else ''}"
        )
        missed += not new
    if verdict.report(_break_off(records.read(file))) == 0:
        print("MISSED: a run that broke off passes")
        missed += 1
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
