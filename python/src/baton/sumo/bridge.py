"""Steps a scenario by the exercise's clock.

The bridge saves nothing. SUMO's time is the exercise's plus an offset, and SUMO plays the same
every time, so a bridge that is started again plays up to the present and finds the same cars.

After an outage the clock goes back, and SUMO cannot. So SUMO is held a little ahead of the tick
that the world has reached, and the steps from that tick on are kept, to be sent again.
"""

import math
import time
from collections import deque

from ..clock import GLANCE_S, Time
from ..gateway import Gateway
from .calls import RETRY_S, outlasting_a_gateway
from .ground import Ground, extent
from .notices import warn
from .progress import Progress
from .rows import Step, step_of
from .scenario import Scenario, ScenarioError
from .sender import Sender

# While SUMO is behind, its time is better spent on steps than on reports that are already old.
BEHIND_REPORT_S = 1
BEHIND_WARNING_S = 3
# In wall time. What the bridge knows of a sound world's progress is never as old as this.
AHEAD_S = 5


class Bridge:
    def __init__(self, gateway: Gateway, name: str, tolerance_m: float) -> None:
        self._gateway, self._prefix = gateway, f"{name}/"
        self._sender = Sender(gateway, self._prefix, tolerance_m)
        self._progress = Progress(gateway._line)
        self._kept: deque[Step] = deque()
        self._sent_tick = -1

    def play(self, scenario: Scenario, offset_s: float) -> int:
        """Returns the scenario's last tick, once it has ended and its entities are gone."""
        ground, tick_hz = Ground(scenario, self._gateway.world), self._gateway.world.tick_hz
        if not ground.meets_the_world():
            raise ScenarioError(f"the network is outside the world. It needs {extent(scenario)}")
        self.wait_for_a_region()
        last_tick, reported_at = -1, time.monotonic()
        while not scenario.is_over:
            exercise_s = scenario.next_time_s - offset_s
            scenario.step()
            if (tick := round(exercise_s * tick_hz)) <= last_tick:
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
        self.clear()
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
