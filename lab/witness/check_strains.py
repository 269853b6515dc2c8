"""Checks the clock, and the rounds of `strains.py` and `mishaps.py`."""

import math

from .check_commands import STANDSTILL_S
from .processes import OUTCOME_UNKNOWN

TICK_HZ = 20
EARLY_S = 0.05  # servers measure each other's clocks, and we the gateway's, with some error
PENDING_S = 15  # a speed that was asked for so recently may not have taken effect yet


def check_not_early(record, history, complain):
    """From each `due` to the next, no tick comes before the highest speed of that time allows."""
    ends = [it["at"] for it in record["due"][1:]] + [math.inf]
    for due, until in zip(record["due"], ends, strict=False):
        asked = (it for it in record["speed_asked"] if due["at"] - PENDING_S < it["at"] < until)
        ticks_per_s = TICK_HZ * max(it["speed"] for it in [due, *asked])
        wrong = [it for it in record["clocks_mended"] if due["at"] < it["at"] < until]
        allowed_s = EARLY_S + max((it["early_s"] for it in wrong), default=0)
        for region, blocks in history.blocks.items():
            for it in (it for it in blocks.values() if due["at"] < it["at"] < until):
                early_s = due["since"] + (it["tick"] - due["tick"] - 1) / ticks_per_s - it["at"]
                if it["tick"] > due["tick"] and early_s > allowed_s:
                    what = f"tick {it['tick']} of region {region}"
                    complain(40, f"{what} came at least {early_s:.2f} s before it was due", it)
                    break


def check_the_past(record, complain):
    first = {}
    for it in record["dated"]:
        if (was := first.setdefault(it["tick"], it["unix_ms"])) != it["unix_ms"]:
            complain(43, f"tick {it['tick']} was due at {was} ms, and now at {it['unix_ms']}", it)


def check_spells(record, history, complain):
    """Every region goes on, every gateway has commands applied, and no read is turned away."""
    gateways = {it["client"].split("#")[0] for it in record["command"]} - {"command-line"}
    for spell in record["spell"]:
        since, until, what = spell["since"], spell["at"], spell["what"]
        for region in history.blocks:
            if (gap := history.standstill(region, since, until)) > STANDSTILL_S:
                complain(29, f"region {region} stood still for {gap:.1f} s with {what}", spell)
        applied = (it for it in record["command"] if it["outcome"] == "applied")
        served = {it["client"].split("#")[0] for it in applied if since < it["at"] < until}
        for gateway in sorted(gateways - served):
            complain(29, f"{gateway} had no command applied with {what}", spell)
        for read in record["read"]:
            if read.get("code") == "unavailable" and since < read["sent"] and read["at"] < until:
                complain(29, f"a read by {read['client']}, with {what}: {read['message']}", read)


def check_directions(record, complain):
    for it in record["direction"]:
        what = f"the order for speed {it['asked']} ended with {it['code']} ({it['error']})"
        if it["code"] == 0 and it["after"] != it["asked"]:
            complain(42, f"{what}, but the speed is {it['after']}", it)
        elif it["code"] not in (0, OUTCOME_UNKNOWN) and it["after"] != it["before"]:
            complain(43, f"{what}, but the speed went from {it['before']} to {it['after']}", it)
        elif it["code"] != 0 and not it["may_fail"]:
            complain(44, f"{what}, though every server could be reached", it)


def check_submissions(record, complain):
    for it in record["submission"]:
        what = f"`baton amend submit` ended with {it['code']} ({it['error']})"
        if it["code"] == 0 and not it["is_enacted"]:
            complain(48, f"{what}, but the amendment is not enacted", it)
        elif it["code"] not in (0, OUTCOME_UNKNOWN) and it["is_enacted"]:
            complain(14, f"{what}, but the amendment is enacted", it)


def check_rollbacks(record, complain):
    for it in record["rollback"]:
        if not it["has_rejoined"]:
            complain(34, f"{it['name']} votes from a disk that was rolled back in place", it)


def check(record, history, complain):
    check_not_early(record, history, complain)
    check_the_past(record, complain)
    check_spells(record, history, complain)
    check_directions(record, complain)
    check_submissions(record, complain)
    check_rollbacks(record, complain)
