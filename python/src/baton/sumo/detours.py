"""Sends vehicles round closed roads. One that has no other way pulls over until it has.

It parks, because a queue would block the exempt vehicles, and SUMO would in time teleport it past
the closure. All that is known of a vehicle is in SUMO, so a saved state has it too.
"""

from collections.abc import Sequence
from itertools import pairwise

from .gates import Gates
from .notices import say
from .roads import Roads
from .scenario import libsumo

# A stop of over half this length is one of ours.
WAIT_S = 1e9
SHUNNED_S = 1e7
SHORT_OF_THE_END_M = 0.5
FASTEST_MPS = 70
PERIOD = "device.rerouting.period"
# A vehicle's parameter, which has the period while its rerouting is held.
HELD_PERIOD = "baton.rerouting.period"

vehicles = libsumo.vehicle


class Detours:
    def __init__(self, roads: Roads, gates: Gates) -> None:
        self._roads, self._gates = roads, gates
        self._reviewed: dict[str, str] = {}
        """The id of each vehicle's route at the last step. It only saves work."""

    def review_all(self) -> None:
        """For when the gates have changed."""
        barred = set().union(*self._gates.turns.values())
        for vehicle in vehicles.getIDList():
            if vehicles.getVehicleClass(vehicle) not in barred:
                _release_rerouting(vehicle)
            self._review(vehicle)
        self._reviewed = {it: vehicles.getRouteID(it) for it in vehicles.getIDList()}
        self._hold_those_near()

    def review_new_routes(self) -> None:
        """Those of the vehicles that have just set off or teleported, or that SUMO has rerouted."""
        before, self._reviewed = self._reviewed, {}
        for vehicle in vehicles.getIDList():
            self._reviewed[vehicle] = route = vehicles.getRouteID(vehicle)
            if route != before.get(vehicle) and not self._is_provided_for(vehicle):
                self._review(vehicle)
        self._hold_those_near()

    def _is_provided_for(self, vehicle: str) -> bool:
        """Whether it will wait just where it has to, if anywhere."""
        barrier, wait = self._barrier(vehicle), _wait_of(vehicle)
        if barrier is None or wait is None:
            return barrier is None and wait is None
        return bool(libsumo.lane.getEdgeID(vehicles.getStops(vehicle)[wait].lane) == barrier[0])

    def _review(self, vehicle: str) -> None:
        wait = _wait_of(vehicle)
        is_parked = wait == 0 and vehicles.isStopped(vehicle)
        if wait is not None and not is_parked:
            vehicles.replaceStop(vehicle, wait, "")
        barrier = self._divert(vehicle)
        if is_parked and barrier and barrier[0] == vehicles.getRoadID(vehicle):
            return
        if is_parked:
            vehicles.resume(vehicle)
        if barrier:
            self._pull_over(vehicle, *barrier)

    def _hold_those_near(self) -> None:
        """Or one could be rerouted and pass a gate within a step."""
        barred = set().union(*self._gates.turns.values())
        reach_m = FASTEST_MPS * libsumo.simulation.getDeltaT()
        for road in self._roads.within(reach_m, (source for source, _ in self._gates.turns)):
            for vehicle in libsumo.edge.getLastStepVehicleIDs(road):
                if vehicles.getVehicleClass(vehicle) in barred:
                    _hold_rerouting(vehicle)

    def _divert(self, vehicle: str) -> tuple[str, str] | None:
        """Returns the turn that it still cannot take."""
        if not self._barrier(vehicle):
            return None
        _hold_rerouting(vehicle)
        ahead, kind = _ahead_of(vehicle), vehicles.getVehicleClass(vehicle)
        # The quickest way to the end of a patrol or a circular line would leave out its rounds.
        has_rounds = len(set(ahead)) < len(ahead)
        if not has_rounds and not self._gates.cut_off(ahead[0], ahead[-1], kind):
            self._reroute(vehicle, kind)
        return self._barrier(vehicle)

    def _reroute(self, vehicle: str, kind: str) -> None:
        shunned = {target for (_, target), barred in self._gates.turns.items() if kind in barred}
        for road in shunned:
            vehicles.setAdaptedTraveltime(vehicle, road, SHUNNED_S)
        vehicles.rerouteTraveltime(vehicle, False)
        for road in shunned:
            vehicles.setAdaptedTraveltime(vehicle, road)

    def _barrier(self, vehicle: str) -> tuple[str, str] | None:
        """The first turn ahead that is closed to it."""
        kind, closed = vehicles.getVehicleClass(vehicle), self._gates.turns
        return next((it for it in pairwise(_ahead_of(vehicle)) if kind in closed.get(it, ())), None)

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
        while True:
            try:
                vehicles.setStop(vehicle, road, at_m, index, WAIT_S, libsumo.STOP_PARKING)
                return
            except libsumo.TraCIException as error:
                if not (speed_mps := vehicles.getSpeed(vehicle)):
                    say(f"warning: {vehicle} cannot be stopped before {closed}: {error}")
                    return
                # It is too near to brake as it would like.
                vehicles.setPreviousSpeed(vehicle, max(speed_mps - 1, 0))


def _hold_rerouting(vehicle: str) -> None:
    """SUMO's own router knows of no closure, and would choose the empty road."""
    has_device = vehicles.getParameter(vehicle, "has.rerouting.device") == "true"
    if has_device and float(period := vehicles.getParameter(vehicle, PERIOD)):
        vehicles.setParameter(vehicle, HELD_PERIOD, period)
        vehicles.setParameter(vehicle, PERIOD, "0")


def _release_rerouting(vehicle: str) -> None:
    if period := vehicles.getParameter(vehicle, HELD_PERIOD):
        vehicles.setParameter(vehicle, PERIOD, period)
        vehicles.setParameter(vehicle, HELD_PERIOD, "")


def _ahead_of(vehicle: str) -> Sequence[str]:
    """The rest of its route. On a junction it has left one road for the next."""
    is_on_a_junction = vehicles.getRoadID(vehicle).startswith(":")
    route: Sequence[str] = vehicles.getRoute(vehicle)
    return route[vehicles.getRouteIndex(vehicle) + is_on_a_junction :]


def _wait_of(vehicle: str) -> int | None:
    """The place among its stops of the one before a closure."""
    stops = enumerate(vehicles.getStops(vehicle))
    return next((place for place, stop in stops if stop.duration > WAIT_S / 2), None)
