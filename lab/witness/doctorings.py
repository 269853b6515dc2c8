"""Ways to falsify a real record. Each changes it, and gives the promise that must then break."""

from itertools import pairwise

from .check_quitters import is_confirmed
from .history import History
from .quitters import KEY_PREFIX, LATER_ALTITUDE_M, OLD_ALTITUDE_M


def _events(record, kind):
    """Each event of a kind in the history, with the tick that holds it. The quitters' entities have
    checks of their own, and are left out.
    """
    births = (it for _, it in _all_events(record, "spawned"))
    theirs = {it["id"] for it in births if it.get("key", "").startswith(KEY_PREFIX)}
    return (it for it in _all_events(record, kind) if it[1].get("id") not in theirs)


def _all_events(record, kind):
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


def double_a_key(record):
    for _, event in _events(record, "spawned"):
        if "key" in event:
            event["key"] = "key 0"
    return 69


def answer_a_spawn_with_a_stranger(record):
    spawn = {"path": "command", "body": {"spawn": {"key": "key 0"}}}
    record["keys_answered"][0] |= spawn | {
        "answer": {"id": record["genesis"][0]["entities"][0]["id"]}
    }
    return 70


def undo_a_report(record):
    tick, event = next(_events(record, "reported"))
    tick["events"].insert(tick["events"].index(event), event)
    return 71


def lose_a_confirmed_report(record):
    for tick, event in list(_events(record, "reported")):
        tick["events"].remove(event)
    return 72


def misplace_a_report(record):
    next(_events(record, "reported"))[1]["from_m"][1] += 0.01
    return 73


def _refuse_all(record, path):
    record["keys_answered"] = [it for it in record["keys_answered"] if it["path"] != path]
    refusal = {"answer": {"error": {"code": "paused"}}}
    record["keys_answered"] += 2 * [
        it | refusal for it in record["keys_sent"] if it["path"] == path
    ]
    return 14


def apply_a_refused_report(record):
    return _refuse_all(record, "reports")


def apply_a_refused_removal(record):
    return _refuse_all(record, "removals")


def apply_a_refused_spawn_with_a_key(record):
    spawn = next(it["body"]["spawn"] for it in record["keys_sent"] if it["path"] == "command")
    record["exported"][-1]["rows"][0][3] = bytes.fromhex(spawn["attributes"]).decode()
    return _refuse_all(record, "command")


def count_a_row_twice(record):
    answers = (it["answer"] for it in record["keys_answered"])
    next(it for it in answers if "left_out" in it)["left_out"] += 1
    return 72


def answer_a_spawn_with_a_removed_entity(record):
    keys = {it["id"]: it["key"] for _, it in _events(record, "spawned") if "key" in it}
    tick, event = next(it for it in _events(record, "retired") if it[1]["id"] in keys)
    body = {"spawn": {"key": keys[event["id"]], "attributes": ""}}
    call = {"path": "command", "body": body, "at": tick["at"] + 0.001}
    record["keys_sent"].append(call)
    record["keys_answered"].append(call | {"answer": {"id": event["id"]}})
    return 70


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
    """One that is still away. On a busy machine it may be back by the time of the verdict."""
    history = History(record, complain=lambda *_: None)
    tick, event = next(
        (tick, event)
        for tick, event in _events(record, "settled")
        if (owner := history.owner(event["id"], tick["tick"])) and owner[0] != tick["region"]
    )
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


def _unknown_while_the_others_stall(record, code):
    """A command for a new vehicle, long after any pause. Only its region ticks, once a second."""
    tick, vehicle = [it for it in _events(record, "spawned") if it[1]["kind"] == "vehicle"][-1]
    for it in record["tick"]:
        it["at"] = 10_000 + it["tick"] - tick["tick"] if it["region"] == tick["region"] else 20_000
    told = {"outcome": "unknown", "code": code, "message": "", "sent": 10_000.2, "at": 10_000.4}
    record["command"].append(_lone_set(record)[0] | {"entity": vehicle["id"], "mark": None} | told)


def leave_a_command_unknown_in_a_region_that_runs(record):
    _unknown_while_the_others_stall(record, "unknown")
    return 16


def leave_a_command_unknown_while_another_client_is_cut_off(record):
    _unknown_while_the_others_stall(record, "unknown")
    record["fault"].append({"what": "cut links", "name": "", "victims": ["other"], "at": 10_000})
    return 16


def hang_up_on_a_command_in_a_stall(record):
    _unknown_while_the_others_stall(record, "lost")
    for it in record["tick"]:
        it["at"] = 0
    return 16


def call_a_world_whole_without_a_server(record):
    status = next(it for it in record["status"] if it["code"] == 0)
    status["away"] = {"name": "server-0", "how": "kill", "seconds": 1}
    return 39


def _seat_a_liar(record, code):
    status = next(it for it in record["status"] if it["code"] == 0)
    record["fault"].append({"at": 0, "what": "lie: seize", "name": "server-1"})
    status.update(code=code, liars=["server-1"])
    return status


def call_a_world_whole_but_for_a_liar_without_a_server(record):
    _seat_a_liar(record, code=3)["away"] = {"name": "server-0", "how": "kill", "seconds": 1}
    return 39


def call_a_world_safe_with_a_seated_liar(record):
    _seat_a_liar(record, code=0)
    return 39


def call_an_honest_server_a_liar(record):
    _seat_a_liar(record, code=3)["liars"].append("server-0")
    return 38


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


def break_off(record):
    """As if the witness had ended before it collected what the world had kept."""
    for kind in ("rows", "audit", "exported", "custody", "branch", "end"):
        record[kind].clear()
    return record


def lose_a_write_in_a_run_that_broke_off(record):
    promise = lose_an_acknowledged_write(record)
    break_off(record)
    return promise


def stand_still_under_a_liar(record):
    since = record["tick"][-1]["at"]
    lie = {"name": "server-0", "how": "silent", "is_alone": True}
    record["lie"].append({"since": since, "at": since + 10, **lie})
    return 61


def export_nothing(record):
    record["exported"].clear()
    return 57


def export_only_the_first_ticks(record):
    del record["exported"][20:]
    return 57


def commit_a_tick_early(record):
    """The last one, just as the first note of the schedule was made."""
    last = next(it for it in reversed(record["tick"]) if it["reader"] == "subscriber")
    last["at"] = record["due"][0]["at"] + 0.0001
    return 40


def commit_earlier_than_the_wrong_clocks_are(record):
    record["clocks_mended"].append({"at": record["due"][0]["at"] + 0.0001, "early_s": 1})
    return commit_a_tick_early(record)


def _a_spell(record):
    """Makes one of the whole load."""
    spell = {"what": "nothing", "since": record["command"][0]["at"], "at": record["calm"][0]["at"]}
    record["spell"].append(spell)
    return spell


def stand_still_in_a_spell(record):
    _a_spell(record)["at"] = record["tick"][-1]["at"] + 10
    return 29


def answer_no_command_of_a_gateway_in_a_spell(record):
    spell, client = _a_spell(record), _lone_set(record)[0]["client"]
    for command in (it for it in record["command"] if it["client"] == client):
        command["at"] = spell["at"] + 1
    return 29


def call_a_sound_region_unreachable_in_a_spell(record):
    _a_spell(record)
    read = _snapshot(record)
    read.update(code="unavailable", message="", sent=record["spell"][0]["since"] + 0.1)
    return 29


def _direct(record, code, after, may_fail=True):
    told = {"code": code, "error": "", "may_fail": may_fail}
    record["direction"].append({"at": 1, "before": 1, "asked": 2, "after": after, **told})


def lose_a_change_of_the_clock(record):
    _direct(record, code=0, after=1)
    return 42


def make_a_change_of_the_clock_that_failed(record):
    _direct(record, code=1, after=2)
    return 43


def refuse_operators_whose_clock_is_wrong(record):
    _direct(record, code=1, after=1, may_fail=False)
    return 44


def lose_an_amendment(record):
    record["submission"].append({"at": 1, "code": 0, "error": "", "is_enacted": False})
    return 48


def enact_an_amendment_that_was_refused(record):
    record["submission"].append({"at": 1, "code": 2, "error": "", "is_enacted": True})
    return 14


def vote_from_a_disk_that_was_rolled_back(record):
    record["rollback"].append({"at": 1, "name": "server-0", "has_rejoined": False})
    return 34


def _step(record, standings, health):
    told = {"standings": standings, "health": health}
    record["emptied in a pause"].append({"at": 1, "name": "server-0", **told})
    return 33


def stay_out_of_one_group_after_a_step(record):
    return _step(record, ["voting", "rejoining"], "ok")


def answer_nothing_after_a_step(record):
    return _step(record, [], "ok")


def fetch_no_history_in_a_pause(record):
    return _step(record, ["voting"], "fetching its history")


def _last_update(record):
    return [it for it in record["update"] if it["watcher"] == "all"][-1]


def keep_a_table_without_a_cursor(record):
    _last_update(record).update(resumed=0, reset=False)
    return 25


def reset_a_watch_that_gave_its_cursor(record):
    update = _last_update(record)
    update.update(resumed=1, reset=True, must_go_on=True, sent=update["at"])
    return 25


def _name_a_retirement(record, hops, **told):
    """In tick 1, of a loaded aircraft that is still live then."""
    released = {event["id"] for tick, event in _events(record, "released") if tick["tick"] == 1}
    it = next(it for it in record["genesis"][0]["entities"] if it["id"] not in released)
    seen = {"region": it["region"], "tick": 0, "hops": hops}
    command = {**_lone_set(record)[0], "verb": "retire", "mark": None, "entity": it["id"]}
    record["command"].append({**command, "seen": seen, "tick": 1, **told})


def retire_another_than_was_seen(record):
    _name_a_retirement(record, hops=1)
    return 9


def refuse_to_retire_what_was_seen(record):
    _name_a_retirement(record, hops=0, outcome="failed", code="impossible", message="")
    return 15


def change_the_past(record):
    first = record["dated"][0]
    record["dated"].append({**first, "unix_ms": first["unix_ms"] + 50})
    return 43


def pass_a_damaged_recording(record):
    record["damaged_audit"][0]["code"] = 0
    return 56


def _stand(record, **wrong):
    right = {"state": "paused", "told": "paused", "refusal": "paused", "refused_in_s": 0}
    record["standstill"].append({"at": 1, "last": 9, "reached": 9, "reads": [9], **right, **wrong})


def forget_a_pause(record):
    _stand(record, told="running")
    return 42


def commit_in_a_pause(record):
    _stand(record, reached=10)
    return 40


def leave_a_new_command_waiting_in_a_pause(record):
    _stand(record, refused_in_s=10)
    return 46


def answer_no_read_in_a_pause(record):
    _stand(record, reads=[9, None])
    return 46


def run_on_after_an_outage(record):
    record["outage"].append({"at": 1, "is_interrupted": False, "ticks": 0, "speed": 1, "ran_s": 3})
    return 45


def play_the_ticks_that_were_given_up(record):
    record["outage"].append({"at": 1, "is_interrupted": True, "ticks": 300, "speed": 1, "ran_s": 3})
    return 45


def _split_for_long(record, pause=(), **wrong):
    """The world was paused at tick 9, and a region that was cut off played on to tick 500."""
    told = {"code": 0, "error": "", "last_tick": 9, "unreached": [0], **dict(pause or ())}
    right = {
        "at": 1, "since": 0, "healed": 1, "far": [0], "near": [], "council_is_near": True,
        "speed": 1, "reached": 500, "is_level": True, "unread": None,
        "clock": {"state": "paused", "last_tick": 500}, "pause": None if pause is None else told,
    }  # fmt: skip
    record["long_split"].append(right | wrong)


def stop_a_group_that_is_cut_off(record):
    since = record["end"][0]["at"]
    _split_for_long(record, None, since=since, healed=since + 20, clock={"state": "running"})
    return 29


def interrupt_a_world_for_a_split(record):
    _split_for_long(record, None, clock={"state": "interrupted"})
    return 45


def lose_a_pause_in_a_split(record):
    _split_for_long(record, clock={"state": "running"})
    return 42


def move_a_pause_back(record):
    _split_for_long(record, clock={"state": "paused", "last_tick": 8})
    return 42


def pause_a_world_after_refusing_to(record):
    _split_for_long(record, {"code": 2}, council_is_near=False)
    return 43


def refuse_a_pause_with_a_quorum_of_the_council(record):
    _split_for_long(record, {"code": 3})
    return 44


def name_no_group_that_missed_a_pause(record):
    _split_for_long(record, {"unreached": []})
    return 41


def play_on_beyond_the_lease(record):
    _split_for_long(record, reached=1000)
    return 40


def move_a_pause_that_every_group_had(record):
    moved = {"at": 1, "told": 9, "tick": 10, "speed": 1, "keeps_a_quorum": True}
    record["moved_pause"].append(moved)
    return 41


def leave_a_region_ahead(record):
    _split_for_long(record, is_level=False)
    return 30


def answer_no_snapshot_after_a_split(record):
    _split_for_long(record, unread="ask for tick 9")
    return 46


def put_off_a_command_after_a_split(record):
    failures = [{"region": 0, "what": "command", "code": "unknown"}]
    record["unserved"].append({"at": 1, "gateway": "gateway-agency-0", "failures": failures})
    return 16


def _close_and_open(record, code, events):
    """A closure that ended with `code`, and an opening that was acknowledged at tick 20."""
    ticks = [it for it in record["tick"] if (it["reader"], it["region"]) == ("subscriber", 0)]
    for tick, kinds in events:
        ticks[tick - 1]["events"].append({"event": "closed", "kinds": kinds})
    record["closure"] += [
        {"at": 0.1, "sent": 0, "region": 0, "kinds": ["person"], "code": code, "tick": None},
        {"at": 0.3, "sent": 0.2, "region": 0, "kinds": [], "code": None, "tick": 20},
    ]


def undo_an_opening_with_an_old_closure(record):
    _close_and_open(record, "unknown", [(20, []), (20, ["person"])])
    return 17


def apply_a_closure_that_failed(record):
    _close_and_open(record, "interrupted", [(19, ["person"]), (20, [])])
    return 14


def apply_a_closure_twice(record):
    _close_and_open(record, "unknown", [(18, ["person"]), (19, ["person"]), (20, [])])
    return 12


def lose_an_opening(record):
    _close_and_open(record, "unknown", [])
    return 10


def lose_both_rivals(record):
    record["rivals"].append({"at": 1, "before": 1, "told": [[2, 0], [3, 2]], "after": 1})
    return 42


def let_a_rival_that_failed_win(record):
    record["rivals"].append({"at": 1, "before": 1, "told": [[2, 0], [3, 2]], "after": 3})
    return 43


def crash_a_player_on_a_full_disk(record):
    record["full_clients"].append({"at": 1, "codes": {"player": 101}})
    return 32


def call_a_recording_on_a_full_disk_complete(record):
    record["full_clients"].append({"at": 1, "codes": {"second-recording": 0}})
    return 55


def _halt_in_doubt(record, **changes):
    timing = {"tick_due": 100, "cut_after_s": 0.5, "speed": 2, "reached": 121}
    told = {"health": {"1": "region 0: doubtful"}, "code": 1, "advice": ["DOUBTFUL: server 1"]}
    record["halt_in_doubt"].append({"at": 1, "region": 0, **timing, **told, **changes})


def commit_with_a_doubtful_vote(record):
    _halt_in_doubt(record, reached=122)
    return 34


def call_a_doubtful_server_well(record):
    _halt_in_doubt(record, health={"1": "ok"})
    return 39


def call_a_world_in_doubt_whole(record):
    _halt_in_doubt(record, code=0)
    return 39


def name_the_wrong_server_as_doubtful(record):
    _halt_in_doubt(record, advice=["DOUBTFUL: server 2"])
    return 36


def drop_a_row_from_a_data_frame(record):
    reads = (it for it in record["read"] if it.get("user", "").endswith("python"))
    next(it for it in reads if "entity" not in it and it.get("entities"))["entities"].pop()
    return 2


def raise_an_error_for_a_command_that_applied(record):
    marks = {row[3] for it in record["exported"] for row in it["rows"]}
    commands = (it for it in record["command"] if it["user"].endswith("python"))
    command = next(it for it in commands if it["mark"] in marks)
    command.update(outcome="failed", code="unavailable", message="")
    return 14


def keep_an_old_entity_in_a_python_watch(record):
    updates = (it for it in record["update"] if it["watcher"] == "python")
    next(it for it in updates if not it["stale"])["entities"][0]["hops"] += 1
    return 24


def _given_up(record, later, is_wanted=lambda _: True):
    """The first call that was given up for such a write, and what happened to its key."""
    calls = (it for it in record["given_up"] if it["later"] == later and is_wanted(it))
    given_up = next(it for it in calls if is_confirmed(it["answer"]))
    return given_up, History(record, lambda *_: None).effects[given_up["key"]]


def _add_event(record, at, event):
    tick = next(it for it in record["tick"] if (it["reader"], it["tick"]) == ("subscriber", at))
    tick["events"].append(event)


def undo_a_drive_with_a_report_that_was_given_up(record):
    answer = _given_up(record, "drive")[0]["answer"]
    report = {"event": "reported", "id": answer["id"], "altitude_m": OLD_ALTITUDE_M}
    _add_event(record, answer["tick"] + 1, report)
    return 273


def undo_a_report_with_a_retirement_that_was_given_up(record):
    report = next(it for it in _given_up(record, "report")[1] if it.altitude_m == LATER_ALTITUDE_M)
    _add_event(record, report.tick + 1, {"event": "retired", "id": report.entity})
    return 273


def undo_a_spawn_with_a_removal_that_was_given_up(record):
    answer = _given_up(record, "spawn")[0]["answer"]
    _add_event(record, answer["tick"] + 1, {"event": "retired", "id": answer["id"]})
    return 273


def undo_a_retirement_with_a_spawn_that_was_given_up(record):
    given_up, _ = _given_up(record, "retire")
    spawn = {"event": "spawned", "id": -1, "kind": "vehicle", "agency": "", "key": given_up["key"]}
    _add_event(record, given_up["answer"]["tick"] + 1, spawn)
    return 273


def let_a_report_that_was_given_up_supersede_the_next(record):
    entities = {it.entity for it in _given_up(record, "report")[1]}
    for _, event in _all_events(record, "reported"):
        if event["id"] in entities:
            event["altitude_m"] = OLD_ALTITUDE_M
    return 273


def apply_a_call_after_its_last_tick(record):
    given_up = next(it for it in record["given_up"] if "last_tick" in it)
    entity = History(record, lambda *_: None).effects[given_up["key"]][0].entity
    _add_event(record, given_up["last_tick"] + 1, {"event": "retired", "id": entity})
    return 274


def refuse_a_live_call_as_given_up(record):
    refusal = {"code": "expired", "message": "its caller has given it up"}
    record["given_up"][0]["answer"] = {"error": refusal}
    return 15


def _density(record):
    """One of the whole world, in many cells."""
    return next(
        it
        for it in record["density"]
        if it.get("counts")
        and not (it["loading"] or it["question"].keys() & {"bbox_m", "region", "kind"})
        and it["columns"] > 1
    )


def count_an_entity_twice_in_a_density(record):
    _density(record)["counts"][0][1] += 1
    return 393


def leave_an_entity_out_of_a_density(record):
    _density(record)["counts"][0][1] -= 1
    return 393


def move_a_cell_of_a_density(record):
    counts = _density(record)["counts"]
    counts[-1][0] += 1
    return 393


def mix_two_ticks_in_a_density(record):
    _density(record)["regions"][-1]["tick"] += 1
    return 393


def leave_a_region_out_of_a_density_unnamed(record):
    _density(record)["regions"].pop()
    return 393


def count_a_region_that_is_loading(record):
    density = _density(record)
    rows = History(record, lambda *_: None).exported[density["regions"][0]["tick"]]
    density["loading"] = sorted({row[0] for row in rows.values()})
    density["regions"] = [it for it in density["regions"] if it["region"] not in density["loading"]]
    return 393


OF_PYTHON = [
    drop_a_row_from_a_data_frame,
    raise_an_error_for_a_command_that_applied,
    keep_an_old_entity_in_a_python_watch,
]
DOCTORINGS = [
    lose_an_acknowledged_write,
    lose_only_its_effect,
    apply_a_refused_report,
    apply_a_refused_removal,
    apply_a_refused_spawn_with_a_key,
    count_a_row_twice,
    answer_a_spawn_with_a_removed_entity,
    leave_a_command_unknown_while_another_client_is_cut_off,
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
    leave_a_command_unknown_in_a_region_that_runs,
    hang_up_on_a_command_in_a_stall,
    call_a_world_whole_without_a_server,
    call_a_world_whole_but_for_a_liar_without_a_server,
    call_a_world_safe_with_a_seated_liar,
    call_an_honest_server_a_liar,
    drop_an_owner_from_a_custody,
    retire_a_live_entity_in_a_custody,
    call_a_sound_custody_broken,
    delete_an_unreadable_file,
    crash_in_a_hindered_start,
    crash_on_a_full_disk,
    run_on_with_full_disks,
    lose_a_write_in_a_run_that_broke_off,
    stand_still_under_a_liar,
    export_nothing,
    export_only_the_first_ticks,
    commit_a_tick_early,
    commit_earlier_than_the_wrong_clocks_are,
    stand_still_in_a_spell,
    answer_no_command_of_a_gateway_in_a_spell,
    call_a_sound_region_unreachable_in_a_spell,
    lose_a_change_of_the_clock,
    make_a_change_of_the_clock_that_failed,
    refuse_operators_whose_clock_is_wrong,
    lose_an_amendment,
    enact_an_amendment_that_was_refused,
    vote_from_a_disk_that_was_rolled_back,
    stay_out_of_one_group_after_a_step,
    answer_nothing_after_a_step,
    fetch_no_history_in_a_pause,
    keep_a_table_without_a_cursor,
    reset_a_watch_that_gave_its_cursor,
    retire_another_than_was_seen,
    refuse_to_retire_what_was_seen,
    change_the_past,
    pass_a_damaged_recording,
    forget_a_pause,
    commit_in_a_pause,
    leave_a_new_command_waiting_in_a_pause,
    answer_no_read_in_a_pause,
    run_on_after_an_outage,
    play_the_ticks_that_were_given_up,
    stop_a_group_that_is_cut_off,
    interrupt_a_world_for_a_split,
    lose_a_pause_in_a_split,
    move_a_pause_back,
    pause_a_world_after_refusing_to,
    refuse_a_pause_with_a_quorum_of_the_council,
    name_no_group_that_missed_a_pause,
    play_on_beyond_the_lease,
    move_a_pause_that_every_group_had,
    leave_a_region_ahead,
    answer_no_snapshot_after_a_split,
    put_off_a_command_after_a_split,
    undo_an_opening_with_an_old_closure,
    apply_a_closure_that_failed,
    apply_a_closure_twice,
    lose_an_opening,
    lose_both_rivals,
    let_a_rival_that_failed_win,
    crash_a_player_on_a_full_disk,
    call_a_recording_on_a_full_disk_complete,
    commit_with_a_doubtful_vote,
    call_a_doubtful_server_well,
    call_a_world_in_doubt_whole,
    name_the_wrong_server_as_doubtful,
    double_a_key,
    answer_a_spawn_with_a_stranger,
    undo_a_report,
    lose_a_confirmed_report,
    misplace_a_report,
    undo_a_drive_with_a_report_that_was_given_up,
    undo_a_report_with_a_retirement_that_was_given_up,
    undo_a_spawn_with_a_removal_that_was_given_up,
    undo_a_retirement_with_a_spawn_that_was_given_up,
    let_a_report_that_was_given_up_supersede_the_next,
    apply_a_call_after_its_last_tick,
    refuse_a_live_call_as_given_up,
    count_an_entity_twice_in_a_density,
    leave_an_entity_out_of_a_density,
    move_a_cell_of_a_density,
    mix_two_ticks_in_a_density,
    leave_a_region_out_of_a_density_unnamed,
    count_a_region_that_is_loading,
]
