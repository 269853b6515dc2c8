"""Checks the rounds of `power_cuts.py`."""

import re

from .check_splits import Complain, Record
from .check_strains import TICK_HZ


def check(record: Record, complain: Complain) -> None:
    """With f servers dead, no quorum has the 2f+2 members that a doubtful vote needs."""
    for it in record["halt_in_doubt"]:
        cut = sorted(it["health"])
        what = f"with f dead, and the counters of servers {cut} lost,"
        # Votes from before the cut still count, but were for no later tick than this.
        due = it["tick_due"] + it["cut_after_s"] * TICK_HZ * it["speed"] + 1
        if it["reached"] > due:
            complain(34, f"{what} region {it['region']} went on to tick {it['reached']}", it)
        for number, page in it["health"].items():
            if page.startswith("ok"):
                complain(39, f"{what} server {number} says `ok`", it)
        if it["code"] == 0:
            complain(39, f"{what} `baton status` exits with 0", it)
        if sorted(re.findall(r"server (\d+)", " ".join(it["advice"]))) != cut:
            complain(36, f"{what} the advice of `baton status` is {it['advice']}", it)
