"""What truly happened: the subscribers' events, replayed by the handoff rules H1 to H6 of
lab/spec/region.md.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import pairwise
from typing import Any, NamedTuple

from .quitters import KEY_PREFIX


class Effect(NamedTuple):
    """An event that only a write can have caused."""

    tick: int
    what: str
    entity: int
    altitude_m: float | None


class History:
    def __init__(self, record, complain):
        self.complain = complain
        genesis = record["genesis"][0]
        self.blocks = {region: {} for region in genesis["regions"]}
        self._read_ticks(record["tick"])
        self._clock = record["clock"]
        self._seconds = [{int(it["at"]) for it in ticks.values()} for ticks in self.blocks.values()]
        self.last = min(max(it, default=0) for it in self.blocks.values())

        self.owners = {
            it["id"]: [(0, it["region"], 0)] for it in genesis["entities"]
        }  # (since, region, hops)
        self.agency = {it["id"]: it["agency"] for it in genesis["entities"]}
        self.kind = dict.fromkeys(self.owners, "aircraft")
        self.crowd = {}  # the checksum of each one's attributes
        for entity, region, _, agency, checksum in genesis["crowd"]:
            self.owners[entity], self.agency[entity] = [(0, region, 0)], agency
            self.kind[entity], self.crowd[entity] = "fire", checksum
        self.born, self.retired = dict.fromkeys(self.owners, 0), {}
        self.releases = {}  # by (source, destination, number)
        self.journeys = defaultdict(
            list
        )  # each entity's accepted releases, as a traveller or a rider
        self.applied = defaultdict(
            Counter
        )  # for each entity, the commands that took effect by (region, tick)
        self.holders = defaultdict(list)  # the entities that each key has had
        self.reported = defaultdict(list)  # for each entity, (tick, event)
        # For each of the quitters' keys. Their entities are left out of `applied` and `reported`.
        self.effects, self._quitters_keys = defaultdict(list), {}
        self._frozen, self._command_ids, self._closed = set(), {}, defaultdict(list)
        for tick in range(1, self.last + 1):
            for region, blocks in self.blocks.items():
                for event in blocks.get(tick, {}).get("events", ()):
                    getattr(self, "_on_" + event["event"], self._on_other)(region, tick, event)
                    self._note_effect(tick, event)
        for entity in self._quitters_keys:
            self.applied.pop(entity, None)
            self.reported.pop(entity, None)

        # The export has what the events do not show. For each tick:
        # id -> (region, hops, mark, vehicle, x, y).
        self.exported = {
            it["tick"]: {row[0]: row[1:] for row in it["rows"]} for it in record["exported"]
        }
        self.last_known = min(self.last, max(self.exported, default=-1))

    def owner(self, entity, tick):
        """(region, hops) at the end of a tick, or None if it does not exist then."""
        if not self.born.get(entity, tick + 1) <= tick < self.retired.get(entity, tick + 1):
            return None
        changes = self.owners[entity]
        return changes[bisect_right(changes, tick, key=lambda it: it[0]) - 1][1:]

    def existing(self, tick):
        """All but the crowd."""
        return {
            it
            for it in self.born.keys() - self.crowd.keys()
            if self.born[it] <= tick < self.retired.get(it, tick + 1)
        }

    def keyed(self):
        return {entity for entities in self.holders.values() for entity in entities}

    def known_until(self, record: dict[str, list[dict[str, Any]]]) -> float:
        """The history may end before the tick of an answer that came at this time, or later."""
        ends = (it[self.last]["at"] for it in self.blocks.values() if self.last in it)
        return min([*ends, *(it["at"] for it in record["calm"])]) if record["calm"] else 0

    def header(self, region, tick):
        return self.blocks[region].get(tick, {}).get("header")

    def standstill(self, region, began, ended):
        """The longest time between two moments in which the subscriber got no tick."""
        ticks = (it["at"] for it in self.blocks[region].values() if began < it["at"] < ended)
        return max(b - a for a, b in pairwise([began, *ticks, ended]))

    def ran(self, began, ended, regions):
        """Whether no pause was asked for, and `any` or `all` regions committed in each second."""
        clock = [it for it in self._clock if it["at"] < ended]
        paused = not clock or not clock[-1]["runs"] or any(it["at"] > began for it in clock)
        return not paused and regions(
            ticking >= set(range(int(began), int(ended) + 1)) for ticking in self._seconds
        )

    def _read_ticks(self, ticks):
        expected = {}
        for it in sorted(ticks, key=lambda it: it["reader"] != "subscriber"):
            reader, region, tick = it["reader"], it["region"], it["tick"]
            if tick != (due := expected.get((reader, region), it["first"])):
                self.complain(
                    19, f"{reader} got tick {tick} of region {region} when {due} was next", it
                )
            expected[reader, region] = tick + 1
            known = (
                self.blocks[region].setdefault(tick, it)
                if reader == "subscriber"
                else self.blocks[region].get(tick, it)
            )
            if (known["header"], known["events"]) != (it["header"], it["events"]):
                self.complain(
                    20,
                    f"{reader} was told another tick {tick} of region {region} than the subscriber",
                    it,
                )

    def _note_effect(self, tick: int, event: dict[str, Any]) -> None:
        what, outcome = event["event"], event.get("outcome", ())
        entity = outcome["applied"] if "applied" in outcome else event.get("id")
        if event.get("key", "").startswith(KEY_PREFIX):
            self._quitters_keys[entity] = event["key"]
        if entity in self._quitters_keys and what in ("spawned", "answered", "reported", "retired"):
            effect = Effect(tick, what, entity, event.get("altitude_m"))
            self.effects[self._quitters_keys[entity]].append(effect)

    def _expect_live(self, region, tick, entity, what):
        owner = self.owner(entity, tick)
        if owner is None or owner[0] != region or entity in self._frozen:
            state = "frozen" if entity in self._frozen else f"with {owner}"
            self.complain(
                1, f"region {region} {what} entity {entity} at tick {tick}, while it was {state}"
            )

    def _on_other(self, region, tick, event):
        if "id" in event:
            self._expect_live(region, tick, event["id"], event["event"])

    def _on_had_key(self, *_: object) -> None:
        """It follows its entity's retirement."""

    def _on_closed(self, region, tick, event):
        self._closed[region] = event["kinds"]

    def _on_answered(self, region, tick, event):
        if "applied" in event["outcome"]:
            command = event["agency"], event["client"], event["number"]
            if command in self._command_ids:
                self.complain(
                    12,
                    f"command {command} applied at {self._command_ids[command]}, and again at "
                    f"{(region, tick)}",
                )
            self._command_ids[command] = region, tick
            if (entity := event["outcome"]["applied"]) is not None:
                self.applied[entity][region, tick] += 1
                if self.agency.get(entity, event["agency"]) != event["agency"]:
                    self.complain(
                        18, f"{event['agency']} commanded another's entity {entity} at tick {tick}"
                    )

    def _on_spawned(self, region, tick, event):
        entity = event["id"]
        if entity in self.born:
            return self.complain(
                1, f"region {region} spawned entity {entity} at tick {tick}, and that id was in use"
            )
        self.born[entity], self.owners[entity] = tick, [(tick, region, 0)]
        self.agency[entity], self.kind[entity] = event["agency"], event["kind"]
        if "key" in event:
            self.holders[event["key"]].append(entity)

    def _on_reported(self, region, tick, event):
        self._expect_live(region, tick, event["id"], "reported")
        self.reported[event["id"]].append((tick, event))

    def _on_retired(self, region, tick, event):
        self._expect_live(region, tick, event["id"], "retired")
        self.retired[event["id"]] = tick

    def _on_released(self, region, tick, event):
        self._expect_live(region, tick, event["id"], "released")
        self._frozen.add(event["id"])
        release = {
            "id": event["id"],
            "from": region,
            "to": event["to"],
            "released": tick,
            "judged": None,
            "settled": None,
        }
        if self.releases.setdefault((region, event["to"], event["number"]), release) is not release:
            self.complain(
                3, f"region {region} used release number {event['number']} again at tick {tick}"
            )

    def _judge(self, region, tick, event, accepted):
        release = self.releases.get((event["from"], region, event["number"]))
        if (
            not release
            or release["id"] != event["id"]
            or release["released"] >= tick
            or release["judged"]
        ):
            return self.complain(
                3,
                f"region {region} judged entity {event['id']} at tick {tick}, and the release is "
                f"{release}",
            )
        if accepted == (self.kind.get(event["id"]) in self._closed[region]):
            self.complain(
                6, f"region {region}, closed to {self._closed[region]}, said {event} at tick {tick}"
            )
        release.update(judged=tick, accepted=accepted)
        return release

    def _on_refused(self, region, tick, event):
        self._judge(region, tick, event, False)

    def _on_arrived(self, region, tick, event):
        if release := self._judge(region, tick, event, True):
            self._frozen.discard(event["id"])
            for entity in [event["id"], *event["riders"]]:
                owner = self.owner(entity, tick)
                if owner is None or owner[0] != release["from"]:
                    self.complain(
                        1,
                        f"entity {entity} came to region {region} from {release['from']} at tick "
                        f"{tick}, but was with {owner}",
                    )
                else:
                    self.owners[entity].append((tick, region, owner[1] + 1))
                    self.journeys[entity].append(release)

    def _on_settled(self, region, tick, event):
        release = self.releases.get((region, event["to"], event["number"]))
        if (
            not release
            or release["settled"]
            or (release["judged"] or tick) >= tick
            or release["accepted"] != event["accepted"]
        ):
            return self.complain(
                4, f"region {region} said {event} at tick {tick}, and the release is {release}"
            )
        release["settled"] = tick
        if not event["accepted"]:
            self._frozen.discard(event["id"])
