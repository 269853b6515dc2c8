"""Ways to falsify loans, changes of steward and moves of regions. See `doctorings.py`."""

from typing import Any

from .check_reports import Record
from .history import History
from .loans import Command


def _borrowed_set(record: Record) -> Command:
    wanted = "borrower", "set", "applied"
    return next(it for it in record["command"] if (it["user"], it["verb"], it["outcome"]) == wanted)


def _blame(record: Record, command: Command, agency: str) -> None:
    """Makes another agency the sender of a command that applied."""
    where = "subscriber", command["region"], command["tick"]
    tick = next(it for it in record["tick"] if (it["reader"], it["region"], it["tick"]) == where)
    answer = {"agency": command["agency"], "outcome": {"applied": command["entity"]}}
    next(it for it in tick["events"] if answer.items() <= it.items())["agency"] = agency
    command["agency"] = agency


def let_a_lender_command_what_it_lent(record: Record) -> int:
    _blame(record, _borrowed_set(record), "agency-0")
    return 77


def let_a_stranger_command_what_is_lent(record: Record) -> int:
    _blame(record, _borrowed_set(record), "agency-3")
    return 77


def accept_what_was_offered_to_another(record: Record) -> int:
    for command in (it for it in record["command"] if it["verb"] == "offer"):
        command["to"] = "agency-2"
    record["custody"].clear()  # which would differ too
    return 77


def let_a_borrower_lend_on(record: Record) -> int:
    _borrowed_set(record).update(verb="offer", to="agency-2")
    record["custody"].clear()
    return 77


def let_a_borrower_retire(record: Record) -> int:
    """The history ends with the borrower's command, which retires the vehicle."""
    command = _borrowed_set(record)
    record["tick"] = [it for it in record["tick"] if it["tick"] <= command["tick"]]
    where = "subscriber", command["region"], command["tick"]
    tick = next(it for it in record["tick"] if (it["reader"], it["region"], it["tick"]) == where)
    sender = {"agency": command["agency"], "client": "0", "number": 0}
    tick["events"] += [
        {"event": "answered", **sender, "outcome": {"applied": command["entity"]}},
        {"event": "retired", "id": command["entity"]},
    ]
    record["calm"].clear()
    return 77


def refuse_a_borrower(record: Record) -> int:
    """Between its acceptance and its next command, which applied."""
    history = History(record, complain=lambda *_: None)
    command = _borrowed_set(record)
    steps = history.loans[command["entity"]]
    count = next(at for at, it in enumerate(steps) if it.command is command)
    for at, step in enumerate(steps):  # so that none overlaps the refusal
        step.command.update(sent=at, at=at + 0.1)
    refusal = {"outcome": "failed", "code": "forbidden", "message": "", "mark": None}
    record["command"] = [it for it in record["command"] if it["outcome"] != "failed"]
    record["command"].append(command | refusal | {"sent": count - 0.5, "at": count - 0.4})
    return 77


def show_a_false_loan(record: Record) -> int:
    finds = (it for it in record["read"] if "entity" in it and "code" not in it)
    next(finds)["entities"][0]["loan"] = [None, "agency-3"]
    return 23


def date_a_loan_wrongly_in_a_custody(record: Record) -> int:
    next(it for it in record["custody"] if it["loans"])["loans"][0][0] -= 1
    return 77


def _new_steward(record: Record, **changes: str) -> None:
    answers = {"former": "wrong_agency", "new": "applied"}
    record["new_steward"].append({"at": 1, "region": 0, **answers, **changes})


def obey_a_former_steward(record: Record) -> int:
    _new_steward(record, former="applied")
    return 18


def refuse_a_new_steward(record: Record) -> int:
    _new_steward(record, new="forbidden")
    return 48


def _relocation(record: Record, **changes: Any) -> None:
    groups = {"before": [[0, 1, 2, 3], [2, 3, 4, 5]], "after": [[2, 3, 4, 5]] * 2}
    move = {"region": 0, "beside": 1, "amendments": 2, "f": 1}
    record["relocation"].append({"at": 1, **move, **groups, **changes})


def move_a_region_half_way(record: Record) -> int:
    _relocation(record, after=[[1, 2, 3, 4], [2, 3, 4, 5]])
    return 48


def move_too_many_seats_at_once(record: Record) -> int:
    _relocation(record, amendments=1)
    return 50


OF_RIGHTS = [
    let_a_lender_command_what_it_lent,
    let_a_stranger_command_what_is_lent,
    accept_what_was_offered_to_another,
    let_a_borrower_lend_on,
    let_a_borrower_retire,
    refuse_a_borrower,
    show_a_false_loan,
    date_a_loan_wrongly_in_a_custody,
    obey_a_former_steward,
    refuse_a_new_steward,
    move_a_region_half_way,
    move_too_many_seats_at_once,
]
