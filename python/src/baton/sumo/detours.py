"""Sends vehicles round closed roads. One that has no other way pulls over until it has.

It parks, because a queue would block the exempt vehicles, and SUMO would in time teleport it past
the closure. All that is known of a vehicle is in SUMO, so a saved state has it too.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise

from .gates import Gates
from .roads import Roads
from .scenario import libsumo

# A stop of over half this length is one of ours.
WAIT_S = 1e9
SHUNNED_S = 1e7
SHORT_OF_THE_END_M = 0.5

vehicles = libsumo.vehicle


class Detours:
    def __init__(self, roads: Roads, gates: Gates) -> None:
        self._roads, self._gates = roads, gates

    def review_all(self) -> None:
        """For when the gates have changed."""
        for vehicle in vehicles.getIDList():
            wait = _wait_of(vehicle)
            is_parked = wait == 0 and vehicles.isStopped(vehicle)
            if wait is not None and not is_parked:
                vehicles.replaceStop(vehicle, wait, "")
            barrier = self._divert(vehicle)
            if is_parked and barrier and barrier[0] == vehicles.getRoadID(vehicle):
                continue
            if is_parked:
                vehicles.resume(vehicle)
            if barrier:
                self._pull_over(vehicle, *barrier)

    def review_newcomers(self) -> None:
        """Those that have just set off, and any that has come up to a gate all the same."""
        approaches = sorted({source for source, _ in self._gates.turns})
        near = (it for road in approaches for it in libsumo.edge.getLastStepVehicleIDs(road))
        for vehicle in (*libsumo.simulation.getDepartedIDList(), *near):
            if _wait_of(vehicle) is None and (barrier := self._divert(vehicle)):
                self._pull_over(vehicle, *barrier)

    def _divert(self, vehicle: str) -> tuple[str, str] | None:
        """Returns the turn that it still cannot take."""
        if not self._barrier(vehicle):
            return None
        ahead = _ahead_of(vehicle)
        # The quickest way to the end of a patrol or a circular line would leave out its rounds.
        has_rounds = len(set(ahead)) < len(ahead) and self._is_joined(ahead)
        kind = vehicles.getVehicleClass(vehicle)
        if not has_rounds and not self._gates.cut_off(ahead[0], ahead[-1], kind):
            self._reroute(vehicle)
        return self._barrier(vehicle) if self._gates.turns else None

    def _reroute(self, vehicle: str) -> None:
        if self._roads.have_permissions:
            vehicles.rerouteTraveltime(vehicle, False)
            return
        # SUMO's router looks at no junction's permissions if the network's file had none.
        kind, turns = vehicles.getVehicleClass(vehicle), self._gates.turns
        shunned = {target for (_, target), barred in turns.items() if kind in barred}
        for road in shunned:
            vehicles.setAdaptedTraveltime(vehicle, road, SHUNNED_S)
        vehicles.rerouteTraveltime(vehicle, False)
        for road in shunned:
            vehicles.setAdaptedTraveltime(vehicle, road)
        # That router would send it back.
        if vehicles.getParameter(vehicle, "has.rerouting.device") == "true":
            vehicles.setParameter(vehicle, "device.rerouting.period", "0")

    def _barrier(self, vehicle: str) -> tuple[str, str] | None:
        """The first turn that is closed, or missing because SUMO found the trip no route."""
        if vehicles.isRouteValid(vehicle):
            return None
        kind, closed = vehicles.getVehicleClass(vehicle), self._gates.turns
        turns = pairwise(_ahead_of(vehicle))
        return next(
            (it for it in turns if kind in closed.get(it, ()) or not self._is_joined(it)), None
        )

    def _is_joined(self, roads: Sequence[str]) -> bool:
        into = self._roads.turns_into
        return all(any(it.source == a for it in into.get(b, ())) for a, b in pairwise(roads))

    def _pull_over(self, vehicle: str, road: str, closed: str) -> None:
        kind = vehicles.getVehicleClass(vehicle)
        turning = [it.source_lane for it in self._roads.turns_into[closed] if it.source == road]
        lanes = [*turning, *(f"{road}_{n}" for n in range(libsumo.edge.getLaneNumber(road)))]
        lane = next((it for it in lanes if kind not in libsumo.lane.getDisallowed(it)), lanes[0])
        at_m = max(libsumo.lane.getLength(lane) - SHORT_OF_THE_END_M, 0)
        if vehicles.getRoadID(vehicle) == road:
            lane = vehicles.getLaneID(vehicle) or lane
            at_m = max(at_m, vehicles.getLanePosition(vehicle))
        index = int(lane.rpartition("_")[2])
        # If it is too fast to stop there, the gate stops it, and it is reviewed again.
        with suppress(libsumo.TraCIException):
            vehicles.setStop(vehicle, road, at_m, index, WAIT_S, libsumo.STOP_PARKING)


def _ahead_of(vehicle: str) -> Sequence[str]:
    """The rest of its route. On a junction it has left one road for the next."""
    is_on_a_junction = vehicles.getRoadID(vehicle).startswith(":")
    route: Sequence[str] = vehicles.getRoute(vehicle)
    return route[vehicles.getRouteIndex(vehicle) + is_on_a_junction :]


def _wait_of(vehicle: str) -> int | None:
    """The place among its stops of the one before a closure."""
    stops = enumerate(vehicles.getStops(vehicle))
    return next((place for place, stop in stops if stop.duration > WAIT_S / 2), None)
