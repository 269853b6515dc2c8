"""Checks what operators are told, and how servers bear hindered starts, full disks and liars."""

from .check_commands import STANDSTILL_S


def check_starts(record, complain):
    """A server may refuse to start. It may not crash, or delete what it could not read."""
    for it in record["hindered_start"]:
        what = f"{it['name']}, started with {it['how']},"
        if it["code"] not in (None, 1, 2):
            complain(32, f"{what} ended with {it['code']}", it)
        if it["lost"]:
            complain(37, f"{what} deleted {it['lost'][:4]}", it)


def check_full_disks(record, complain):
    """A server stops with an error. The last ones may run on, for they have nothing to write."""
    for it in record["full_disks"]:
        for name, code in it["codes"].items():
            if code not in (None, 1, 2):
                complain(32, f"{name}, whose disk was full, ended with {code}", it)
        if set(it["codes"].values()) == {None}:
            complain(37, f"none of {list(it['codes'])} stopped, though none could write", it)


def check_rejoins_in_pauses(record, complain):
    """A server with an empty disk rejoins and becomes whole in a pause."""
    for it in record["emptied in a pause"]:
        if not it["standings"] or set(it["standings"]) - {"voting", "restoring"}:
            complain(33, f"in a pause, the replicas of {it['name']} are {it['standings']}", it)
        elif not it["health"].startswith("ok"):
            complain(33, f"long into a pause, {it['name']} says: {it['health']!r}", it)


def check_status(record, complain):
    lies = [it for it in record["fault"] if it["what"].startswith("lie: ")]
    for it in record["status"]:
        if (it["code"] == 0 or it.get("is_whole")) and (away := it["away"]):
            fault = "{seconds:.1f} s after `{how}` of {name}".format(**away)
            complain(39, f"`baton status` calls the world whole, {fault}", it)
        for name in it.get("liars", []):
            if it["code"] == 0:
                complain(39, f"`baton status` exits with 0, though the liar {name} has a seat", it)
            if not any(lie["name"] == name and lie["at"] < it["at"] for lie in lies):
                complain(38, f"`baton status` calls {name} a liar, which has not lied", it)


def check_custody(record, history, complain):
    for it in record["custody"]:
        entity = it["entity"]
        if it["code"] != 0:
            complain(57, f"the custody of entity {entity} ended with {it['code']}: {it['error']}")
            continue
        until = min(it["until"], history.last)
        shown = [tuple(owner) for owner in it["owners"] if owner[0] <= until]
        truth = [owner[:2] for owner in history.owners.get(entity, []) if owner[0] <= until]
        if shown != truth:
            wrong = sorted(set(shown) ^ set(truth))[:4]
            complain(57, f"the custody of entity {entity} differs in (since, region) {wrong}")
        ends = (it["retired"], history.retired.get(entity))
        said, true = (tick if tick and tick <= until else None for tick in ends)
        if said != true:
            complain(57, f"the custody of entity {entity} ends at tick {said}, and not {true}")


def check_lies(record, history, complain):
    for lie in (it for it in record["lie"] if it["is_alone"]):
        for region in history.blocks:
            if (gap := history.standstill(region, lie["since"], lie["at"])) > STANDSTILL_S:
                liar = f"{lie['name']} lied ({lie['how']})"
                complain(61, f"region {region} stood still for {gap:.1f} s while {liar}", lie)


def check(record, history, complain):
    check_starts(record, complain)
    check_full_disks(record, complain)
    check_rejoins_in_pauses(record, complain)
    check_status(record, complain)
    check_custody(record, history, complain)
    check_lies(record, history, complain)
