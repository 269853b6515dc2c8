"""Holds what clients were told of their commands against the history."""

import math
from collections import Counter, defaultdict

STANDSTILL_S = 5
STANDS_STILL = ("paused", "not_started", "interrupted")


def rows_as_commands(record):
    """The event list's report, in the form of the other commands. Rows come in threes: spawn, set
    and retire.
    """
    for report in record["rows"]:
        for at, row in enumerate(report["rows"]):
            verb, spawn = ("spawn", "set", "retire")[at % 3], report["rows"][at - at % 3]
            outcome = {"applied": "applied", "sent": "unknown", "unknown": "unknown"}.get(
                row["state"], "failed"
            )
            yield {
                "client": "player",
                "user": "player",
                "agency": report["agency"],
                "verb": verb,
                "order": at,
                "entity": spawn.get("entity"),
                "mark": None if verb == "retire" else f"row-{row['number']}",
                "outcome": outcome,
                "code": row["state"],
                "tick": row.get("tick"),
                "row": row["number"],
            }


def _name(command):
    order = f"{command['verb']} {command['mark'] or ''}"
    return f"{order} of entity {command['entity']} by {command['client']}"


def _mark_changes(history):
    """For each entity, the ticks at which its mark became another."""
    changes = defaultdict(list)
    for tick in range(history.last_known + 1):
        for entity, (_, _, mark, *_) in history.exported.get(tick, {}).items():
            if not changes[entity] or changes[entity][-1][1] != mark:
                changes[entity].append((tick, mark))
    return changes


def check_effects(record, history, commands, complain):
    """Every effect has one command behind it, which was not reported as failed, and effects come in
    order.
    """
    by_mark = {it["mark"]: it for it in commands if it["mark"]}
    loaded, seen = {it["mark"]: it["agency"] for it in record["loaded"]}, {}
    keyed = history.keyed()
    for entity, changes in _mark_changes(history).items():
        newest = {}
        for tick, mark in changes:
            command = by_mark.get(mark)
            # A spawn with a key may be sent again after a removal.
            if mark in seen and entity not in keyed:
                complain(
                    53 if mark.startswith("row") else 12,
                    f"mark {mark} took effect at {seen[mark]}, and again at {(entity, tick)}",
                    command,
                )
            seen[mark] = entity, tick
            if tick == 0 and loaded.get(mark) == history.agency.get(entity):
                continue
            is_spawn = tick == history.born.get(entity)
            if is_spawn and entity in keyed:
                continue
            if (
                not command
                or (command["verb"] == "spawn") != is_spawn
                or (not is_spawn and command["entity"] != entity)
            ):
                complain(9, f"entity {entity} got mark {mark} at tick {tick}, which nobody sent it")
            elif command["outcome"] == "failed":
                complain(
                    54 if "row" in command else 14,
                    f"{_name(command)} failed ({command['code']}: {command.get('message')}), but "
                    f"applied at tick {tick}",
                    command,
                )
            elif command["outcome"] == "applied" and (command["entity"], command["tick"]) != (
                entity,
                tick,
            ):
                complain(
                    54 if "row" in command else 12,
                    f"{_name(command)} was acknowledged at tick {command['tick']}, but applied "
                    f"at {(entity, tick)}",
                    command,
                )
            else:
                sender = command["client"], command["user"]
                if newest.get(sender, command)["order"] > command["order"]:
                    promise = 13 if command["outcome"] == "applied" else 17
                    complain(
                        promise,
                        f"{_name(command)} applied at tick {tick}, after the later "
                        f"{_name(newest[sender])}",
                        command,
                    )
                newest[sender] = command
    if missing := sorted(it for it in loaded if seen.get(it, (0, 1))[1] != 0):
        complain(52, f"loaded entities are not in the world at tick 0: {missing}")
    return seen


def check_acknowledgements(history, commands, seen, complain):
    """Every acknowledged command is in the history."""
    told, last_set = defaultdict(Counter), {}
    for command in commands:
        entity, tick = command["entity"], command.get("tick")
        if command["outcome"] != "applied":
            continue
        if command.get("header") and history.header(command["region"], tick) not in (
            command["header"],
            None,
        ):
            complain(
                20,
                f"{_name(command)} was acknowledged in a block at tick {tick} that is not in the "
                "history",
                command,
            )
        if tick <= history.last:
            told[entity][tick] += 1
            applied = sum(
                count
                for (region, at), count in history.applied[entity].items()
                if at == tick and command.get("region", region) == region
            )
            if told[entity][tick] > applied:
                complain(
                    54 if "row" in command else 10,
                    f"{_name(command)} was acknowledged at tick {tick}, and is not in the history",
                    command,
                )
            if command["mark"] and tick <= history.last_known:
                last_set[entity, tick] = command
    by_mark = {it["mark"]: it for it in commands if it["mark"]}
    for (entity, tick), command in last_set.items():
        row = history.exported[tick].get(entity)
        if not row:
            if history.retired.get(entity) != tick:
                complain(
                    10,
                    f"{_name(command)} was acknowledged at tick {tick}, when there is no such "
                    "entity",
                    command,
                )
        elif row[2] != command["mark"]:
            other = by_mark.get(row[2], {})  # it may have been overwritten within its tick
            if seen[row[2]] != (entity, tick) or (
                other.get("client") == command["client"] and other["order"] < command["order"]
            ):
                complain(
                    10,
                    f"{_name(command)} was acknowledged at tick {tick}, but the entity then has "
                    f"{row[2]}",
                    command,
                )


def check_nothing_unasked(history, commands, seen, complain):
    """The history has no more commands than were sent."""
    possible = Counter()
    for command in commands:
        entity = command["entity"]
        if command["outcome"] == "applied":
            possible[entity] += 1
        elif command["outcome"] == "unknown" or command["mark"] in seen:
            possible[
                seen.get(command["mark"], [None])[0] if command["verb"] == "spawn" else entity
            ] += 1
    for entity, applied in history.applied.items():
        if applied.total() > possible[entity]:
            complain(
                12,
                f"{applied.total()} commands took effect on entity {entity}, and at most "
                f"{possible[entity]} can have",
            )
    asked = {
        it["entity"] for it in commands if it["verb"] == "retire" and it["outcome"] != "failed"
    }
    for entity in history.retired.keys() - asked - history.keyed():
        complain(
            9,
            f"entity {entity} was retired at tick {history.retired[entity]}, and nobody asked "
            "for that",
        )


def check_refusals(record, history, commands, complain):
    """The reason for a refusal is true, and a command is not left unknown in a world that runs."""
    retiring = {}
    for command in commands:
        if command["verb"] == "retire" and command["outcome"] != "failed":
            retiring.setdefault(command["entity"], command.get("sent", 0))
    for it in record["command"] + record["read"]:
        code, entity = it.get("code"), it.get("entity")
        what = (
            _name(it) if it["kind"] == "command" else f"a read of entity {entity} by {it['client']}"
        )
        if (
            code in ("not_found", "retired", "unknown_entity")
            and retiring.get(entity, it["at"] + 1) > it["at"]
        ):
            complain(
                15, f"{what} was answered `{code}` ({it['message']}), but the entity is live", it
            )
        elif code == "inconsistent":
            complain(
                15, f"{what} was answered `{code}` ({it['message']}), but at most f servers lie", it
            )
        elif code in STANDS_STILL and history.ran(it["sent"] - 3, it["at"], any):
            complain(
                15, f"{what} was answered `{code}`, but the world had been running for 3 s", it
            )
        elif (
            code in ("unknown", "unsigned")
            and history.ran(it["sent"] - 3, it["at"], all)
            and keeps_a_quorum(record, it)
        ):
            complain(16, f"{what} ended as {code} while every region ran: {it['message']}", it)


def keeps_a_quorum(record, entry):
    began = [it for it in record["round"] if it["at"] < entry["at"]]
    during = [it for it in began if it["at"] > entry["sent"] - 3]
    return all(it["keeps_a_quorum"] for it in began[-len(during) - 1 :])


def _has_left(history, entity, seen, by):
    """Whether it or its vehicle was released, or was still frozen, between two ticks."""
    vehicle = history.exported[seen["tick"]][entity][3]
    return any(
        it["id"] in (entity, vehicle)
        and it["released"] <= by
        and (it["judged" if it.get("accepted") else "settled"] or math.inf) > seen["tick"]
        and it["from"] == seen["region"]
        for it in history.releases.values()
    )


def check_named_retirements(record, history, complain):
    """One takes the entity exactly if that has been live where it was seen ever since."""
    finds = defaultdict(list)
    for read in (it for it in record["read"] if "entity" in it and "code" not in it):
        finds[read["entity"]].append(read)
    for command in (it for it in record["command"] if "seen" in it):
        entity, seen = command["entity"], command["seen"]
        later = (it["tick"] for it in finds[entity] if it["sent"] >= command["at"])
        answered_by = command.get("tick") or min(later, default=math.inf)
        if answered_by > history.last_known or entity not in history.exported[seen["tick"]]:
            continue
        is_named = history.owner(entity, seen["tick"]) == (seen["region"], seen["hops"])
        # A rider's vehicle may be released later in the tick that retires the rider.
        by = answered_by - (command["outcome"] == "applied")
        is_as_seen = is_named and not _has_left(history, entity, seen, by)
        what = f"{_name(command)}, as seen with {seen},"
        if command["outcome"] == "applied" and not is_as_seen:
            complain(9, f"{what} applied at tick {answered_by}, when it was not as seen", command)
        elif command.get("code") == "impossible" and is_as_seen:
            complain(15, f"{what} was refused, but it stayed until tick {answered_by}", command)


def check_rows(record, history, complain):
    """Every row that fell due well before the end applied, and none before its time or its cue."""
    cued = {it["row"] for it in record["cue"]}
    for report in record["rows"]:
        for at, row in enumerate(report["rows"]):
            first = at - at % 3 + 1
            due = (first + (0, 2, 9)[at % 3]) * report["ticks_between"]
            may_play = first % 30 != 28 or first in cued
            is_overdue = record["calm"] and due < record["calm"][0]["tick"]
            excused = ("skipped", "waiting", "sent") if first % 30 == 28 else ("skipped",)
            if row["state"] == "applied":
                if row["tick"] < due or not may_play:
                    complain(53, f"row {row['number']}, due at tick {due}, applied too soon: {row}")
            elif may_play and is_overdue and row["state"] not in excused:
                complain(
                    53,
                    f"row {row['number']}, due at tick {due}, is not applied at the end: {row}",
                )


def check_progress(record, history, complain):
    """While at most f servers are stopped and the clock runs, no region stands still for long."""
    for round, end in zip(record["round"], record["settled"], strict=False):
        if round["keeps_a_quorum"] and round["operation"] != "pause_and_step":
            for region in history.blocks:
                if (gap := history.standstill(region, round["at"], end["at"])) > STANDSTILL_S:
                    complain(
                        29,
                        f"region {region} had a quorum, and committed nothing for {gap:.1f} s",
                        round,
                    )


def check(record, history, complain):
    commands = record["command"] + list(rows_as_commands(record))
    seen = {}
    if history.exported:  # a run that broke off has no export, so nothing shows the marks
        seen = check_effects(record, history, commands, complain)
    if history.exported and record["custody"]:  # otherwise the export may lack a spawn's mark
        check_nothing_unasked(history, commands, seen, complain)
    check_acknowledgements(history, commands, seen, complain)
    check_refusals(record, history, commands, complain)
    check_named_retirements(record, history, complain)
    check_rows(record, history, complain)
    check_progress(record, history, complain)
