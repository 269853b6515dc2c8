"""Checks a whole record, and says which promises broke. The numbers are those of
lab/promises.md.
"""

from collections import Counter, defaultdict

from . import (
    check_commands,
    check_densities,
    check_errands,
    check_operating,
    check_power_cuts,
    check_quitters,
    check_reads,
    check_reports,
    check_splits,
    check_strains,
    check_unknowns,
)
from .history import History

KINDS_OF_EVERY_RUN = [
    "genesis", "round", "tick", "command", "read", "update", "status", "due", "calm",
    "rows", "audit", "damaged_audit", "dated", "exported", "custody", "branch",
]  # fmt: skip


def judge(record):
    """The complaints, as {promise: [(seconds into the run or None, text)]}."""
    complaints = defaultdict(list)

    def complain(promise, text, entry=None):
        complaints[promise].append(((entry or {}).get("at"), text))

    for it in record["complaint"]:
        complain(it["promise"], it["text"], it)
    _check_exits(record, complain)
    if record["genesis"]:
        history = History(record, complain)
        _check_end(record, history, complain)
        check_commands.check(record, history, complain)
        check_unknowns.check(record, history, complain)
        check_reads.check(record, history, complain)
        check_densities.check(record, history, complain)
        check_reports.check(record, history, complain)
        check_quitters.check(record, history, complain)
        check_operating.check(record, history, complain)
        check_strains.check(record, history, complain)
        check_errands.check(record, complain)
        check_splits.check(record, history, complain)
        check_power_cuts.check(record, complain)
    return complaints


def _check_exits(record, complain):
    for it in record["exit"]:
        if it["code"] == 2 and any(
            may["name"] == it["name"] and 0 < it["at"] - may["at"] < 5
            for may in record["may_refuse"]
        ):
            continue
        promise = 31 if it["name"].startswith("server") else 55 if "recording" in it["name"] else 32
        complain(promise, f"{it['name']} ended by itself with {it['code']}: {it['last']}", it)


def _check_end(record, history, complain):
    for audit in record["audit"]:
        if audit["code"] != 0:
            complain(
                56,
                f"the audit of `{audit['name']}` ended with {audit['code']}: "
                f"{audit['report'].get('violations') or audit['error']}",
            )
        elif record["calm"] and audit["report"]["ticks_checked"] < record["calm"][0]["tick"]:
            complain(
                55,
                f"`{audit['name']}` has only {audit['report']['ticks_checked']} of "
                f"{history.last} ticks",
            )
    for it in record["damaged_audit"]:
        if it["code"] == 0:
            complain(56, f"the audit passes a recording whose byte {it['byte']} is {it['how']}")
    for calm in record["calm"]:
        # The export is whole once custody is asked for. No answer after its end can be checked.
        if record["custody"] and (last := max(history.exported, default=None) or 0) < calm["tick"]:
            complain(57, f"the export ends at tick {last}, and the world ran past {calm['tick']}")
        for release in history.releases.values():
            if release["released"] < calm["tick"] < history.last and not release["settled"]:
                complain(8, f"a release is still open at the end: {release}")
        for entity in (it["id"] for it in record["genesis"][0]["entities"]):
            if history.last > calm["tick"] + 40 and history.owners[entity][-1][0] < calm["tick"]:
                complain(
                    8,
                    f"entity {entity} patrols over a border, and has not crossed since tick "
                    f"{history.owners[entity][-1][0]}",
                )


def gaps(record):
    """Why this record cannot show that the promises held, even if it draws no complaint."""
    for failure in record["failure"]:
        yield f"the witness itself failed: {failure['text'].strip()}"
    if not record["end"]:
        yield "the run broke off before its end, so some checks could not be made"
    elif missing := [it for it in KINDS_OF_EVERY_RUN if not record[it]]:
        yield f"it has no entry of the kinds {missing}, so there was nothing to check"
    elif not any(it["outcome"] == "applied" for it in record["command"]):
        yield "no command was applied"
    elif record["keys_sent"] and not any(
        it["answer"].get("applied") for it in record["keys_answered"]
    ):
        yield "no report was applied"
    elif record["tidied"] and not any(
        check_quitters.is_confirmed(it["answer"]) for it in record["given_up"]
    ):
        yield "no write was confirmed after one that was given up"
    elif all("code" in it for it in record["read"]):
        yield "no read was answered"
    elif record["density"] and not any(it.get("counts") for it in record["density"]):
        yield "no density counted anybody"


def summary(record):
    outcomes = Counter(it["outcome"] for it in record["command"])
    handoffs = sum(
        event["event"] == "arrived"
        for it in record["tick"]
        if it["reader"] == "subscriber"
        for event in it["events"]
    )
    return (
        f"{len(record['round'])} rounds, {len(record['fault'])} faults, "
        f"{len(record['amendment'])} amendments, "
        f"{sum(it['acts'] for it in record['lie'])} lies; "
        f"{outcomes['applied']} commands applied, {outcomes['failed']} failed and "
        f"{outcomes['unknown']} unknown; {len(record['given_up'])} calls given up; "
        f"{sum('code' not in it for it in record['read'])} reads, {len(record['update'])} "
        f"updates of watches, {sum('counts' in it for it in record['density'])} densities, "
        f"{handoffs} handoffs"
    )


def report(record):
    """Prints the verdict, and gives the exit status."""
    complaints = judge(record)
    print(summary(record))
    for promise, found in sorted(complaints.items()):
        print(f"BROKEN: promise {promise}, {len(found)} times")
        shown = Counter()
        for at, text in found:
            rounds = [it for it in record["round"] if at is not None and it["at"] <= at]
            when = (
                "round {number} ({operation}, with {disturbance})".format(**rounds[-1])
                if rounds
                else ""
            )
            shown[when] += 1
            if shown[when] <= 2:
                print(f"  {at:.1f} s, {when}: {text}" if when else f"  {text}")
    for it in record["without"]:
        print(f"this run was without {it['text']}")
    if complaints:
        return 1
    if gap := next(gaps(record), None):
        print(f"no verdict: {gap}")
        return 2
    print("every promise that was checked held")
    return 0
