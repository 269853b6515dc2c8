"""Plays the exercise: follow the world tick by tick, call the roll, and let each agency act."""

from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from itertools import dropwhile

import numpy as np

from baton import Command, Gateway, Receipt, UnavailableError, Update

from .agencies import Agency, Aviation, Council, FireService, Transport
from .geo import globe
from .roll_call import Roll, RollCall
from .timetable import draw_up
from .town import Rules, Town

ACT_EVERY_TICKS = 5
SAY_EVERY_S = 900
STALE_TICKS_MAX = 6_000


@dataclass(frozen=True)
class Outcome:
    residents: int
    at_refuge: int
    stayed: int
    cut_off: int
    """They would have left, and found no road open."""
    rode_buses: int
    commands: int
    spawned: dict[str, int]
    """By agency, as its gateway acknowledged;"""
    found: dict[str, int]
    """and as the last snapshot shows."""
    handoffs: dict[str, int]
    roll: Roll

    @property
    def all_accounted_for(self) -> bool:
        return self.roll.ticks_with_all == self.roll.ticks > 0 and self.found == self.spawned

    def __str__(self) -> str:
        roll = self.roll
        return (
            f"\n{self.at_refuge} residents are at their refuge, {self.stayed} stayed at home and "
            f"{self.cut_off} were cut off. {self.rode_buses} took a bus.\n"
            f"All {self.residents} were accounted for at {roll.ticks_with_all} of {roll.ticks} "
            f"ticks. At most {roll.most_waiting} were held at borders.\n"
            f"Entities spawned: {self.spawned}\nEntities found:   {self.found}\n"
            f"Handoffs:         {self.handoffs}, of which {roll.rider_handoffs} were of riders"
        )


class Dispatch:
    """Sends orders in the background, so that one that waits on a cut border delays no other."""

    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(32)
        self._unanswered: list[Future[list[Receipt]]] = []
        self._last_tick = 0
        self.applied = 0

    def send(self, gateway: Gateway, orders: list[Command]) -> None:
        if orders:
            self._unanswered.append(self._threads.submit(gateway.send_all, orders))

    def has_landed(self, tick: int) -> bool:
        """Whether all that was sent had taken effect by then. Raises if any order failed."""
        for answered in [future for future in self._unanswered if future.done()]:
            self._unanswered.remove(answered)
            self.applied += len(answered.result())
            self._last_tick = max(self._last_tick, *(each.tick for each in answered.result()))
        return not self._unanswered and self._last_tick <= tick


class Exercise:
    def __init__(self, town: Town, rules: Rules, gateways: Mapping[str, Gateway]) -> None:
        """Every agency spawns its entities."""
        self._town, self._rules, self._gateways = town, rules, gateways
        self._timetable = timetable = draw_up(town, rules)
        self._transport = Transport(gateways["transport"], town, rules, timetable)
        self._council = Council(gateways["council"], town, rules, timetable, self._transport.buses)
        self._fire = FireService(gateways["fire"], town, rules)
        self._aviation = Aviation(gateways["aviation"], town, rules)
        self._roll_call = RollCall(self._council.residents)

    def play(self, first_tick: int) -> Outcome:
        """The fire starts at `first_tick`. The council's gateway gives the common picture."""
        agencies: dict[str, Agency] = {
            "council": self._council,
            "transport": self._transport,
            "fire": self._fire,
            "aviation": self._aviation,
        }
        council, next_word_s = self._gateways["council"], 0.0
        mustered = council.tick_due() + 1
        dispatch = Dispatch()
        with council.watch() as watch:
            updates = map(_unless_lost, watch)
            for update in dropwhile(lambda early: early.stale or early.tick < mustered, updates):
                self._roll_call.call(update)
                now_s = (update.tick - first_tick) / council.world.tick_hz * self._rules.speed_up
                if now_s < 0 or update.tick % ACT_EVERY_TICKS:
                    continue
                for name, agency in agencies.items():
                    dispatch.send(self._gateways[name], list(agency.orders(now_s, update.entities)))
                travelling = _travelling(update)
                if now_s >= next_word_s:
                    next_word_s += SAY_EVERY_S
                    self._say(now_s, travelling, update)
                is_still = dispatch.has_landed(update.tick) and not travelling and not update.stale
                if is_still and now_s >= self._rules.end_s:
                    break
        return self._outcome(update.tick, dispatch.applied)

    def _say(self, now_s: float, travelling: int, update: Update) -> None:
        hours, minutes = divmod(int(now_s // 60), 60)
        stale = f"; not heard from: regions {sorted(update.stale)}" if update.stale else ""
        cells = self._fire.cells_lit
        print(
            f"{hours}:{minutes:02}  {travelling} on their way, {cells} cells burnt{stale}",
            flush=True,
        )

    def _outcome(self, tick: int, orders: int) -> Outcome:
        """From a snapshot through another agency's gateway, which the watch had no part in."""
        world, town = self._gateways["transport"].snapshot(tick=tick), self._town
        residents = world.loc[self._council.residents]
        off_m = globe(residents[["lon", "lat"]]) - globe(town.roads.nodes[town.refuges])
        arrived = (np.linalg.norm(off_m, axis=1) < 1) & (residents["state"] == "free").to_numpy()
        stays = np.isinf(self._timetable.leave_s)
        spawned = {
            "aviation": 1,
            "council": len(self._council.residents),
            "fire": len(self._fire.engines) + self._fire.cells_lit,
            "transport": len(self._transport.buses),
        }
        invitations = len(self._transport.buses)
        by_agency = world.groupby("agency", observed=False)["hops"]
        return Outcome(
            residents=len(residents),
            at_refuge=int(arrived.sum()),
            stayed=int((stays & ~arrived).sum()),
            cut_off=int((~stays & ~arrived).sum()),
            rode_buses=self._council.boarded,
            commands=orders + invitations + sum(spawned.values()) - self._fire.cells_lit,
            spawned=spawned,
            found={str(agency): int(count) for agency, count in by_agency.size().items()},
            handoffs={str(agency): int(hops) for agency, hops in by_agency.sum().items()},
            roll=self._roll_call.roll,
        )


def _unless_lost(update: Update) -> Update:
    for region, tick in update.stale.items():
        if update.tick - (tick or 0) > STALE_TICKS_MAX:
            raise UnavailableError(f"region {region} has stopped: see the servers' logs")
    return update


def _travelling(update: Update) -> int:
    """People and vehicles that are under way, or waiting at a border."""
    return sum(
        entity.kind != "aircraft" and (entity.is_moving or entity.to is not None)
        for entity in update.entities.values()
    )
