"""Steps a scenario by the exercise's clock.

The bridge saves only when it closed roads. SUMO's time is the exercise's plus an offset, and SUMO
plays the same every time, so a bridge that is started again plays up to the present and finds the
same cars.

After an outage the clock goes back, and SUMO cannot. So SUMO is held a little ahead of the tick
that the world has reached, and the steps from that tick on are kept, to be sent again.
"""

import math
import time
from collections import deque
from collections.abc import Callable

from ..clock import GLANCE_S, Time
from ..gateway import Gateway
from .calls import RETRY_S, outlasting_a_gateway
from .closure_log import ClosureLog
from .closures import Closures
from .ground import Ground, extent
from .notices import warn
from .progress import Progress
from .roadblocks import Roadblocks
from .rows import Step, step_of
from .scenario import Scenario, ScenarioError
from .sender import Sender

# While SUMO is behind, its time is better spent on steps than on reports that are already old.
BEHIND_REPORT_S = 1
BEHIND_WARNING_S = 3
# In wall time. What the bridge knows of a sound world's progress is never as old as this.
AHEAD_S = 5
# How long SUMO waits for the closures while a region is down, which may be the one that keeps them.
CLOSURES_WAIT_S = 5


class Bridge:
    def __init__(self, gateway: Gateway, name: str, tolerance_m: float) -> None:
        self._gateway, self._name, self._prefix = gateway, name, f"{name}/"
        self._sender = Sender(gateway, self._prefix, tolerance_m)
        self._progress = Progress(gateway._line)
        self._kept: deque[Step] = deque()
        self._sent_tick = -1
        self._goes_without_closures = False

    def play(self, scenario: Scenario, offset_s: float) -> int:
        """Returns the scenario's last tick, once it has ended and its entities are gone."""
        ground = Ground(scenario, self._gateway.world)
        if not ground.meets_the_world():
            raise ScenarioError(f"the network is outside the world. It needs {extent(scenario)}")
        self.wait_for_a_region()
        roadblocks = Roadblocks(ground, ClosureLog(self._gateway.world, self._name, offset_s))
        with Closures(self._gateway._line, roadblocks.earlier) as closures:

            def prepare(tick: int) -> None:
                self._wait_for_closures(closures)
                roadblocks.prepare(scenario.next_time_s, tick, closures.take_changes())

            last_tick = self._step_through(scenario, ground, offset_s, prepare)
        self.clear()
        return last_tick

    def _step_through(
        self, scenario: Scenario, ground: Ground, offset_s: float, prepare: Callable[[int], None]
    ) -> int:
        tick_hz, last_tick, reported_at = self._gateway.world.tick_hz, -1, time.monotonic()
        while not scenario.is_over:
            exercise_s = scenario.next_time_s - offset_s
            prepare(tick := round(exercise_s * tick_hz))
            scenario.step()
            if tick <= last_tick:
                continue
            behind_s = (self._present() - tick) / tick_hz
            last_tick = tick
            if behind_s >= scenario.step_s and time.monotonic() < reported_at + BEHIND_REPORT_S:
                continue
            if behind_s > BEHIND_WARNING_S:
                warn("behind", f"SUMO is {behind_s:.0f} s behind the exercise")
            lead_s = tick / tick_hz - exercise_s
            self._send_when_due(step_of(scenario.traffic(), ground, self._prefix, tick, lead_s))
            reported_at = time.monotonic()
        return last_tick

    def clear(self) -> None:
        # A removal from before the last report would leave the entity.
        while not self._sender.clear(self.wait_for(self._sent_tick), self._progress.sound_regions):
            time.sleep(RETRY_S)
            self._progress.refresh()

    def now(self) -> Time:
        return outlasting_a_gateway(self._gateway.clock.time)

    def wait_for_a_region(self) -> None:
        """Until one is sound, the tick that is due may be one that the clock goes back from."""
        while not self._progress.sound_regions:
            time.sleep(GLANCE_S)
            self._progress.refresh()

    def wait_for(self, tick: int) -> int:
        """The present tick, once the clock runs and has come to this one."""
        return outlasting_a_gateway(lambda: self._gateway.clock.wait(tick)).tick

    def _wait_for_closures(self, closures: Closures) -> None:
        """Or SUMO would catch up, after its own start or a gateway's, through closed roads."""
        give_up, regions = time.monotonic() + CLOSURES_WAIT_S, len(self._gateway.world.regions)
        while not closures.are_current:
            is_late = self._goes_without_closures or time.monotonic() > give_up
            if is_late and len(self._progress.sound_regions) < regions:
                self._goes_without_closures = True
                warn("closures", "a region is down, so SUMO goes by the closures that it knows")
                return
            time.sleep(GLANCE_S)
            # This ends the bridge if its gateway has come back on another world.
            self.now()
            self._progress.refresh()
        self._goes_without_closures = False

    def _send_when_due(self, newest: Step) -> None:
        while self._kept and self._kept[0].tick <= min(self._progress.frontier, self._sent_tick):
            self._kept.popleft()
        self._kept.append(newest)
        while self._sent_tick < newest.tick:
            present = self._present(next(it.tick for it in self._kept if it.tick > self._sent_tick))
            self._sent_tick = min(self._sent_tick, present)
            if due := [step for step in self._kept if self._sent_tick < step.tick <= present]:
                self._sender.send(due[-1], self._progress.sound_regions)
                self._sent_tick = due[-1].tick

    def _present(self, awaited: int = 0) -> int:
        """The tick to play up to, once the clock runs. It naps if that is short of `awaited`."""
        now = outlasting_a_gateway(lambda: self._gateway.clock.wait(0))
        self._progress.refresh()
        ticks_per_s = self._gateway.world.tick_hz * now.speed
        present = min(now.tick, self._progress.frontier + math.ceil(AHEAD_S * ticks_per_s))
        if present < awaited:
            # The tick that is due may be nearly over.
            due_in_s = max(awaited - now.tick - 1, 0.1) / ticks_per_s
            time.sleep(min(GLANCE_S, due_in_s) if present == now.tick else GLANCE_S)
        return present
