"""Checks the rounds of `errands.py`."""

from .check_strains import TICK_HZ
from .processes import OUTCOME_UNKNOWN
from .world import OUTAGE_S

AT_ONCE_S = 3  # clock.md lets a command wait two seconds for the servers' word


def check_standstills(record, complain):
    for it in record["standstill"]:
        what = f"in a world that is {it['state']} at tick {it['last']},"
        if it["told"] != it["state"]:
            complain(42 if it["state"] == "paused" else 45, f"{what} it is {it['told']}", it)
        if it["reached"] > it["last"]:
            complain(40, f"{what} tick {it['reached']} was committed", it)
        if it["refusal"] != it["state"] or it["refused_in_s"] > AT_ONCE_S:
            answer = f"{it['refusal']} after {it['refused_in_s']:.1f} s"
            complain(46, f"{what} a new command's error was {answer}", it)
        if set(it["reads"]) != {it["last"]}:
            complain(46, f"{what} reads of now gave the ticks {it['reads']}", it)


def check_outages(record, complain):
    """The slack is for ticks that the subscribers had not got when the servers were killed."""
    for it in record["outage"]:
        played_s = it["ticks"] / TICK_HZ / it["speed"]
        if not it["is_interrupted"]:
            complain(45, "the world did not wait after a long outage", it)
        elif played_s > it["ran_s"] + OUTAGE_S / 2:
            complain(45, f"{it['ran_s']:.1f} s after a resume, it is {played_s:.1f} s further", it)


def check_rivals(record, complain):
    for it in record["rivals"]:
        codes, what = dict(it["told"]), f"after orders with (speed, exit status) {it['told']},"
        if it["after"] not in codes and (0 in codes.values() or it["after"] != it["before"]):
            complain(42, f"{what} the speed is {it['after']}", it)
        elif codes.get(it["after"], 0) not in (0, OUTCOME_UNKNOWN):
            complain(43, f"{what} the one for {it['after']} is in force", it)


def check_full_clients(record, complain):
    for it in record["full_clients"]:
        for name, code in it["codes"].items():
            if code not in (None, 0, 1, 2, OUTCOME_UNKNOWN):
                complain(32, f"{name}, whose disk was full, ended with {code}", it)
            elif "recording" in name and code == 0:
                complain(55, f"{name}, whose disk was full, ended as if it were complete", it)


def check(record, complain):
    check_standstills(record, complain)
    check_outages(record, complain)
    check_rivals(record, complain)
    check_full_clients(record, complain)
