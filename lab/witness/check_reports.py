"""Holds what was said of each key, and answered, against the history: promises 14, 69 to 73."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from math import inf
from typing import Any

from .history import History
from .reporters import KEYS, SPAWNED_KEYS

Record = dict[str, list[dict[str, Any]]]
Complain = Callable[..., None]
TICK_HZ = 20
COAST_TICKS = 15 * TICK_HZ
IN_DOUBT = ("unknown", "lost")
TRIES = 2  # what fails at one gateway goes to the other


def check(record: Record, history: History, complain: Complain) -> None:
    removals = defaultdict(list)
    for key, _, body in _rows(record["keys_sent"], "removals"):
        removals[key].append(body["tick"])
    _check_lives(history, removals, complain)
    _check_effects(record, history, complain)
    _check_answers(record, history, _check_refusals(record, history, complain), complain)
    _check_counts(record, complain)
    _check_spawns(record, history, complain)


def _rows(entries: list[dict[str, Any]], path: str) -> Iterator[tuple[str, int, dict[str, Any]]]:
    """The key, number and table of each row that was sent to this path and has not failed."""
    for it in entries:
        answer = it.get("answer", {})
        if it["path"] == path and "error" not in answer:
            failed = [row for each in answer.get("failures", ()) for row in each["rows"]]
            for row, key in enumerate(it["body"]["key"]):
                if row not in failed:
                    yield key, row, it["body"]


def _newest(history: History, entity: int) -> int:
    return max((it["report_tick"] for _, it in history.reported[entity]), default=-1)


def _check_lives(history: History, removals: dict[str, list[int]], complain: Complain) -> None:
    for key, entities in history.holders.items():
        for old, new in pairwise(entities):
            if history.retired.get(old, inf) >= history.born[new]:
                complain(69, f"{key} is both entity {old} and {new} at tick {history.born[new]}")
        for entity in history.retired.keys() & entities if key in KEYS else ():
            if max(removals[key], default=-inf) < _newest(history, entity):
                complain(9, f"entity {entity} was retired, and no removal of {key} is new enough")


def _coasted(x_m: float, vx_mps: float, age_ticks: int, width_m: float) -> float:
    """A line stops at the last of its ticks that is in the world."""
    places = (x_m + vx_mps * it / TICK_HZ for it in range(min(age_ticks, COAST_TICKS), 0, -1))
    return next((it for it in places if 0 <= it < width_m), x_m)


def _check_effects(record: Record, history: History, complain: Complain) -> None:
    rows = _rows(record["keys_sent"], "reports")
    sent = {body["altitude_m"][row]: (key, row, body) for key, row, body in rows}
    effects = Counter(it["altitude_m"] for events in history.reported.values() for _, it in events)
    for number in (it for it, count in effects.items() if count > 1):
        complain(71, f"report {number} took effect {effects[number]} times")
    for entity, events in history.reported.items():
        for (_, old), (tick, new) in pairwise(events):
            if new["report_tick"] <= old["report_tick"]:
                complain(71, f"at tick {tick}, {new} undid {old}")
        for tick, event in events:
            key, row, body = sent.get(event["altitude_m"], (None, 0, {}))
            if entity not in history.holders.get(key, ()) or event["report_tick"] != body["tick"]:
                complain(73, f"nobody sent what tick {tick} has: {event}")
                continue
            width_m = record["keys_sent"][0]["size_m"][0]
            x_m = _coasted(body["x_m"][row], body["vx_mps"], tick - body["tick"], width_m)
            due = [x_m, body["y_m"][row]]
            if any(abs(a - b) > 0.002 for a, b in zip(due, event["from_m"], strict=True)):
                complain(73, f"its report puts it at {due} at tick {tick}, and not as in {event}")


def _refused_rows(entry: dict[str, Any]) -> list[int]:
    answer, rows = entry["answer"], range(len(entry["body"].get("key", [None])))
    failures = [answer["error"] | {"rows": rows}] if "error" in answer else answer.get("failures")
    return [row for it in failures or () if it["code"] not in IN_DOUBT for row in it["rows"]]


def _check_refusals(record: Record, history: History, complain: Complain) -> dict[str, list[int]]:
    """A row that was refused at every try has no effect. Gives each key's other removals."""
    sends = Counter(str(it["body"]) for it in record["keys_sent"])
    answers = record["keys_answered"]
    refusals = Counter((str(it["body"]), row) for it in answers for row in _refused_rows(it))

    def is_refused(body: dict[str, Any], row: int) -> bool:
        return refusals[str(body), row] >= TRIES * sends[str(body)]

    applied = {it["altitude_m"] for events in history.reported.values() for _, it in events}
    for key, row, body in _rows(record["keys_sent"], "reports"):
        if is_refused(body, row) and body["altitude_m"][row] in applied:
            complain(14, f"the report of {key} in {body} was refused, and took effect")
    marks = {row[2].encode().hex() for rows in history.exported.values() for row in rows.values()}
    for it in (it for it in record["keys_sent"] if it["path"] == "command"):
        if is_refused(it["body"], 0) and it["body"]["spawn"]["attributes"] in marks:
            complain(14, f"{it['body']} was refused, and took effect", it)
    removals, refused = defaultdict(list), defaultdict(list)
    for key, row, body in _rows(record["keys_sent"], "removals"):
        (refused if is_refused(body, row) else removals)[key].append(body["tick"])
    for key, ticks in refused.items():
        for entity in history.retired.keys() & history.holders.get(key, ()):
            if max(removals[key], default=-inf) < _newest(history, entity) <= max(ticks):
                complain(14, f"only a removal of {key} that was refused can have retired {entity}")
    return removals


def _check_counts(record: Record, complain: Complain) -> None:
    for it in record["keys_answered"]:
        body, answer = it["body"], it["answer"]
        if it["path"] != "command" and "error" not in answer:
            count = answer["applied"] + answer["left_out"] + answer["superseded"]
            if count + sum(len(each["rows"]) for each in answer["failures"]) != len(body["key"]):
                complain(72, f"{answer} does not count each row of {body} once", it)


def _check_spawns(record: Record, history: History, complain: Complain) -> None:
    sent_at = {str(it["body"]): it["at"] for it in record["keys_sent"]}
    for it in record["keys_answered"]:
        if tick := history.retired.get(entity := it["answer"].get("id")):
            region = history.owners[entity][-1][1]
            if history.blocks[region][tick]["at"] < sent_at.get(str(it["body"]), 0):
                complain(70, f"{it['body']} got entity {entity}, which was gone before that", it)


def _check_answers(
    record: Record, history: History, removals: dict[str, list[int]], complain: Complain
) -> None:
    known_until = history.known_until(record)
    answers = [it for it in record["keys_answered"] if it["at"] < known_until]
    for key, _, body in _rows(answers, "reports"):
        ticks = [_newest(history, it) for it in history.holders.get(key, ())] + removals[key]
        if max(ticks, default=-1) < body["tick"]:
            complain(72, f"a report of {key} from tick {body['tick']} was confirmed, and is lost")
    for key, _, body in _rows(answers, "removals"):
        for entity in set(history.holders.get(key, ())) - history.retired.keys():
            if key not in SPAWNED_KEYS and _newest(history, entity) <= body["tick"]:
                complain(71, f"entity {entity} outlives the removal of {key} at {body['tick']}")
    applied = {it["altitude_m"] for events in history.reported.values() for _, it in events}
    for it in answers:
        body, answer = it["body"], it["answer"]
        if it["path"] == "reports" and answer.get("applied", 0) > len(
            applied & {*body["altitude_m"]}
        ):
            complain(72, f"the history lacks rows of {body}, which was answered {answer}", it)
        if "id" in answer and answer["id"] not in history.holders.get(body["spawn"]["key"], ()):
            complain(70, f"{body} was answered with another key's entity, {answer['id']}", it)
