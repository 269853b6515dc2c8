"""Promise 16 in every round: the record must show why each command ended as unknown."""

import math
from collections import Counter

from .check_commands import STANDSTILL_S
from .check_strains import PENDING_S

TIMEOUT_S = 10  # the default of `--timeout`, which the gateways and the command line keep
CUTS = ("split", "cut links", "operators cut off")


def _next(entries, after):
    return min((it["at"] for it in entries if it["at"] > after), default=math.inf)


def _gateway_was_stopped(record, command):
    """In this round. It may take a while longer to start, and the Python package to connect."""
    gateway = command["client"].split("#")[0]
    return any(
        it["what"] in ("kill", "freeze")
        and gateway in it["name"]
        and it["at"] <= command["at"]
        and command["sent"] < _next(record["settled"], it["at"]) + TIMEOUT_S
        for it in record["fault"]
    )


def _links_were_cut(record, command):
    """A client that cannot reach a region cannot tell it from one that has stalled.

    A cut with `victims` leaves the servers' own links alone, and so excuses no other client.
    """
    client = command["client"].split("#")[0]
    heals = record["settled"] + [
        it for it in record["note"] if it.get("text") == "healed the network"
    ]
    return any(
        it["what"] in CUTS and it["at"] < command["at"] and command["sent"] < _next(heals, it["at"])
        for it in record["fault"]
        if client in it.get("victims", [client])
    )


def _was_overtaken(record, command):
    """By a pause. One that has lasted for long shows as a stall."""
    since = command["sent"] - PENDING_S
    return any(not it["runs"] and since < it["at"] < command["at"] for it in record["clock"])


def _was_held_up(history, entity, began, ended):
    """Whether it was frozen for long between two moments, or a region that had it stood still."""

    def moment(region, tick):
        return history.blocks[region].get(tick, {}).get("at", 0 if tick == 0 else math.inf)

    def has_stalled(region):
        return history.standstill(region, began, ended) > STANDSTILL_S

    if entity is None:  # the record does not say where a spawn was sent
        return any(map(has_stalled, history.blocks))
    stays = [(moment(region, since), region) for since, region, _ in history.owners.get(entity, ())]
    ends = [since for since, _ in stays[1:]] + [math.inf]
    regions = {
        it for (since, it), end in zip(stays, ends, strict=False) if since < ended and end > began
    }
    travellers = {entity} | {it[entity][3] for it in history.exported.values() if entity in it}
    for it in (it for it in history.releases.values() if it["id"] in travellers):
        thaw = (it["to"], it["judged"]) if it.get("accepted") else (it["from"], it["settled"])
        frozen_s = min(ended, moment(*thaw)) - max(began, moment(it["from"], it["released"]))
        if frozen_s > STANDSTILL_S:
            return True
        if frozen_s > 0:
            regions |= {it["from"], it["to"]}
    return any(map(has_stalled, regions))


def _is_explained(record, history, command):
    if command["code"] == "lost":  # only a gateway that dies may hang up
        return _gateway_was_stopped(record, command)
    # A region that has just stalled may still be a whole timeout behind.
    began = command["sent"] - TIMEOUT_S
    return (
        _gateway_was_stopped(record, command)
        or _links_were_cut(record, command)
        or _was_overtaken(record, command)
        or _was_held_up(history, command["entity"], began, command["at"])
    )


def check(record, history, complain):
    given_up = _next(record["stuck"], 0)  # such a run ends its gateways under their users
    batches, sizes = {}, Counter()
    for it in record["command"]:
        # One that timed out before it was sent needs a cause just as much.
        if (it["outcome"] == "unknown" or it.get("code") == "unsigned") and it["at"] < given_up:
            key = it["user"], it["sent"], it["entity"], it["code"]
            batches.setdefault(key, it)
            sizes[key] += 1
    for key, it in batches.items():
        if not _is_explained(record, history, it):
            what = f"{sizes[key]} of {it['user']}'s commands for entity {it['entity']}"
            complain(16, f"{what} ended as {it['code']}, with no cause: {it['message']}", it)
