"""Holds snapshots, finds, watches, the export and the branch against the history."""

import math
from collections import Counter, defaultdict

from .check_commands import keeps_a_quorum

RECENT_S = 5  # at the highest speed that is played, this is within the least `keep_ticks`


def _difference(history, entity, tick, place=True):
    """How an entity that a client was shown differs from the truth at a tick, or None."""
    owner, row = history.owner(entity["id"], tick), history.exported[tick].get(entity["id"])
    if owner is None or row is None:
        return f"entity {entity['id']} is shown, and does not exist then"
    vehicle = (
        entity["vehicle"] if entity["is_crossing"] else row[3]
    )  # the command line shows one or the other
    truth = (*owner, row[2], vehicle, history.agency[entity["id"]])
    shown = tuple(entity[it] for it in ("region", "hops", "mark", "vehicle", "agency"))
    if shown != truth:
        return f"entity {entity['id']} is shown as {shown}, and is {truth}"
    if place and math.dist(entity["place"], row[4:]) > 0.01:
        return f"entity {entity['id']} is shown at {entity['place']}, and is at {row[4:]}"


def _differences(history, entities, tick, regions=None, place=True):
    counts = Counter(it["id"] for it in entities)
    wanted = {
        it for it in history.existing(tick) if not regions or history.owner(it, tick)[0] in regions
    }
    yield from (f"entity {it} is shown {count} times" for it, count in counts.items() if count > 1)
    yield from (f"entity {it} is missing" for it in wanted - counts.keys())
    yield from (f"entity {it} does not belong in it" for it in counts.keys() - wanted)
    yield from filter(None, (_difference(history, it, tick, place) for it in entities))


def check_answers(record, history, complain):
    for read in record["read"]:
        if read.get("code") == "out_of_range" and "asked" in read and "kept" in read["message"]:
            complain(
                27,
                f"{read['client']} cannot read the recent tick {read['asked']}: {read['message']}",
                read,
            )
        if read.get("code") == "invalid" and "name" in read:
            complain(390, f"a name with one bearer was refused: {read['message']}", read)
        if "code" in read or read["tick"] > history.last_known:
            continue
        tick = read["tick"]
        if "entity" not in read:
            wrong = next(_differences(history, read["entities"], tick, read.get("regions")), None)
            if wrong or read.get("asked", tick) != tick:
                complain(
                    2,
                    f"a snapshot of tick {tick} by {read['client']}: "
                    f"{wrong or 'another tick was asked for'}",
                    read,
                )
            continue

        def end(region, tick):
            return [region, tick, history.header(region, tick)]

        newest = [it for it in reversed(history.journeys[read["entity"]]) if it["judged"] <= tick][
            : len(read["handoffs"])
        ]
        handoffs = [[end(it["from"], it["released"]), end(it["to"], it["judged"])] for it in newest]
        if (shown := read["entities"][0]["id"]) != read["entity"]:
            complain(23, f"{read['client']} sought entity {read['entity']}, and got {shown}", read)
        elif wrong := _difference(history, read["entities"][0], tick):
            complain(23, f"a find at tick {tick} by {read['client']}: {wrong}", read)
        elif read["handoffs"] != handoffs:
            complain(
                23,
                f"a find of entity {read['entity']} at tick {tick} lists {read['handoffs']}, and "
                f"its last handoffs are {handoffs}",
                read,
            )


def check_freshness(record, complain):
    """A read of "now" is no older than its client's earlier answers, and misses no command that was
    acknowledged.
    """
    answers = [it for it in record["command"] + record["read"] if it.get("tick") is not None]
    reads = [it for it in answers if it["kind"] == "read" and "asked" not in it]
    moments = sorted(
        [(it["at"], 1, it) for it in answers] + [(it["sent"], 0, it) for it in reads],
        key=lambda it: it[:2],
    )
    told, acknowledged = defaultdict(int), {}
    for _, is_answer, it in moments:
        if is_answer:
            told[it["client"]] = max(told[it["client"]], it["tick"])
            for scope in (
                [("entity", it["entity"]), ("region", it["region"]), "all"]
                if it["kind"] == "command"
                else []
            ):
                acknowledged[scope] = max(
                    acknowledged.get(scope, it), it, key=lambda it: it["tick"]
                )
            continue
        scope = (
            ("entity", it["entity"])
            if "entity" in it
            else ("region", it["regions"][0])
            if "regions" in it
            else "all"
        )
        if it["tick"] < told[it["client"]]:
            complain(
                21,
                f"{it['client']} read tick {it['tick']} as now, after an answer of tick "
                f"{told[it['client']]}",
                it,
            )
        elif it["tick"] < (command := acknowledged.get(scope, it))["tick"]:
            ago = it["sent"] - command["at"]
            complain(
                22,
                f"{it['client']} read tick {it['tick']} as now, {ago:.3f} s after "
                f"{command['client']} had an acknowledgement of tick {command['tick']}",
                it,
            )


def check_watches(record, history, complain):
    tables, ticks = defaultdict(dict), {}
    for update in record["update"]:
        name, tick = update["watcher"], update["tick"]
        table = tables[name]
        if update["reset"]:
            table.clear()
        elif name not in ticks or tick < ticks[name]:
            complain(
                25,
                f"watch `{name}` went from tick {ticks.get(name)} to {tick} with no reset",
                update,
            )
        ticks[name] = tick
        table.update((it["id"], it) for it in update["entities"])
        for entity in update["gone"]:
            table.pop(entity, None)
        if (
            not update["more"]
            and tick <= history.last_known
            and (wrong := _wrong_in_table(history, table, update))
        ):
            complain(
                24,
                f"watch `{name}` at tick {tick}, with {len(update['stale'])} regions stale: "
                f"{wrong}",
                update,
            )


def check_resumes(record, history, complain):
    """A watch begins anew without a cursor. With a recent one, in a sound world, it goes on."""
    last = {}
    for update in record["update"]:
        name, before = update["watcher"], last.get(update["watcher"])
        last[name] = update
        if update.get("resumed") == 0 and not update["reset"]:
            complain(25, f"watch `{name}` gave no cursor, and got no reset", update)
        elif update.get("resumed") and update["reset"]:
            # A gateway that cannot load some region's past has to begin anew.
            is_sound = history.ran(before["at"] - 3, update["at"], all)
            is_sound = is_sound and keeps_a_quorum(record, update)
            if update["must_go_on"] or (is_sound and update["at"] - before["at"] < RECENT_S):
                what = f"watch `{name}` gave the cursor of tick {before['tick']}"
                complain(25, f"{what}, and was reset at tick {update['tick']}", update)


def _is_leaving(history, entity, regions, tick):
    return any(
        it["from"] in regions and it["released"] <= tick < (it["settled"] or math.inf)
        for it in history.journeys[entity]
    )


def _wrong_in_table(history, table, update):
    tick, stale = update["tick"], {it["region"] for it in update["stale"]}
    fresh = set(update["regions"] or history.blocks) - stale
    for entity in history.exported[tick].keys() | table.keys():
        owner = history.owner(entity, tick)
        if owner and owner[0] in fresh:
            wrong = (
                _difference(history, table[entity], tick, place=False)
                if entity in table
                else f"entity {entity} is missing"
            )
        else:  # it is shown until the region that it left has the verdict
            wrong = None
            if entity in table and not stale and not _is_leaving(history, entity, fresh, tick):
                region = table[entity]["region"]
                wrong = f"entity {entity} is shown in region {region}, and is with {owner}"
        if wrong:
            return wrong


def check_export(history, complain):
    for tick in range(history.last_known + 1):
        rows = history.exported.get(tick, {})
        truth = {it: history.owner(it, tick) for it in history.existing(tick)}
        if wrong := {(it, *row[:2]) for it, row in rows.items()} ^ {
            (it, *owner) for it, owner in truth.items()
        }:
            complain(
                57,
                f"the export and the replay differ at tick {tick} in (entity, region, hops) "
                f"{sorted(wrong)[:4]}",
            )
        for entity, (region, _, _, vehicle, *_) in rows.items():
            if vehicle is not None and rows.get(vehicle, [None])[0] != region:
                complain(
                    7,
                    f"at tick {tick}, rider {entity} is not in the region of its vehicle {vehicle}",
                )


def check_branch(record, history, complain):
    for branch in record["branch"]:
        tick = branch["tick"]
        if tick <= history.last_known and (
            wrong := next(_differences(history, branch["entities"], tick, place=False), None)
        ):
            complain(58, f"the branch at tick {tick}: {wrong}")
        ids, lasting = (
            [it["id"] for it in branch["later"]],
            {it["id"] for it in branch["entities"] if not it["mark"].startswith("row")},
        )
        if len(ids) != len(set(ids)) or lasting - set(ids):
            complain(
                58,
                f"once the branch at tick {tick} has run, it has entities {sorted(ids)}, and "
                f"must have {sorted(lasting)} once each",
            )
        marks = Counter(it["mark"] for it in branch["later"])
        for before, after in zip(record["rows"][0]["rows"], branch["rows"], strict=False):
            had_applied = before["state"] == "applied" and before["tick"] <= tick
            is_kept = after["state"] == "applied" and after["tick"] <= tick
            if had_applied != is_kept or marks[f"row-{before['number']}"] > 1:
                complain(
                    59, f"a row is {before} in the world, and {after} in its branch at tick {tick}"
                )


def check_crowd(record, history, complain):
    for promise, kind in [(2, "census"), (58, "branch")]:
        for census in (it for it in record[kind] if it["tick"] <= history.last):
            truth = [
                [it, *history.owner(it, census["tick"]), history.agency[it], checksum]
                for it, checksum in history.crowd.items()
            ]
            if sorted(census["crowd"]) != sorted(truth):
                wrong = set(map(tuple, truth)) ^ set(map(tuple, census["crowd"]))
                complain(
                    promise,
                    f"the crowd in the {kind} of tick {census['tick']} differs in "
                    f"{sorted(wrong)[:4]}",
                    census,
                )


def check(record, history, complain):
    check_answers(record, history, complain)
    check_freshness(record, complain)
    check_watches(record, history, complain)
    check_resumes(record, history, complain)
    check_export(history, complain)
    check_crowd(record, history, complain)
    check_branch(record, history, complain)
