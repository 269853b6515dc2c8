"""Holds what lenders and borrowers did and were told against the rules of a loan: promise 77.

What readers are shown of a loan is checked with the rest of the entity, in `check_reads.py`.
"""

from itertools import pairwise

from .check_reports import Complain, Record
from .history import History
from .loans import Command, Loan, Step


def _loans_during(steps: list[Step], command: Command) -> list[Loan]:
    """All that the entity can have had while the command was under way."""

    def is_over(it: Command) -> bool:
        return it["outcome"] == "applied" and it["at"] < command["sent"]

    first = max((at for at, it in enumerate(steps) if is_over(it.command)), default=0)
    later = (it for it in steps[first + 1 :] if it.command["sent"] <= command["at"])
    return [steps[first].loan, *(it.loan for it in later if it.command["verb"] != "retire")]


def _check_effects(history: History, complain: Complain) -> None:
    for entity, steps in history.loans.items():
        for before, step in pairwise(steps):
            if not before.loan.allows(step.command, history.agency[entity]):
                what = "{agency}'s {verb}".format(**step.command)
                text = f"{what} of entity {entity} applied at tick {step.tick}, under {before.loan}"
                complain(77, text, step.command)


def _check_refusals(record: Record, history: History, complain: Complain) -> None:
    # The history of a run that got stuck may lack the last steps.
    for it in record["command"] if record["calm"] else ():
        if it.get("code") in ("forbidden", "impossible") and it["entity"] in history.loans:
            loans = _loans_during(history.loans[it["entity"]], it)
            if all(loan.allows(it, history.agency[it["entity"]]) for loan in loans):
                what = "{agency}'s {verb} of entity {entity} was refused as {code}".format(**it)
                complain(77, f"{what}, under {loans}", it)


def _check_custody(record: Record, history: History, complain: Complain) -> None:
    for it in (it for it in record["custody"] if it["code"] == 0 and "loans" in it):
        until, steps = min(it["until"], history.last), history.loans.get(it["entity"], [])
        truth = [[b.tick, *b.loan] for a, b in pairwise(steps) if a.loan != b.loan]
        told, truth = ([step for step in each if step[0] <= until] for each in (it["loans"], truth))
        if told != truth:
            wrong = [step for step in told + truth if (step in told) != (step in truth)]
            complain(77, f"the custody of entity {it['entity']} differs in the loans {wrong[:4]}")


def check(record: Record, history: History, complain: Complain) -> None:
    _check_effects(history, complain)
    _check_refusals(record, history, complain)
    _check_custody(record, history, complain)
