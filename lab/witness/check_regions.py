"""Checks that a change of steward, or the move of a region, did just what was agreed."""

from .check_reports import Complain, Record


def check(record: Record, complain: Complain) -> None:
    for it in record["new_steward"]:
        for who, due, promise in [("former", "wrong_agency", 18), ("new", "applied", 48)]:
            if it[who] != due:
                what = f"the {who} steward's opening of region {it['region']}"
                complain(promise, f"every group was whole, and {what} ended as {it[who]}", it)
    for it in record["relocation"]:
        region, before = it["region"], it["before"]
        due = [*before[:region], before[it["beside"]], *before[region + 1 :]]
        what = f"the move of region {region} beside {it['beside']}"
        if it["after"] != due:
            complain(48, f"after {what} the groups are {it['after']}, and not {due}", it)
        seats = len(set(before[region]) - set(it["after"][region]))
        if seats > it["f"] * it["amendments"]:
            complain(50, f"{what} changed {seats} seats in {it['amendments']} amendments", it)
