"""The exercise's clock, which every agency shares."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from time import sleep
from typing import Literal

import grpc

from .errors import (
    InvalidError,
    OutcomeUnknownError,
    encoding,
    from_call,
    is_gateways_word,
    plainly,
)
from .line import Line
from .v1 import clock_pb2 as wire
from .v1.gateway_pb2 import GetTimeRequest, GetWorldRequest

Phase = Literal["not_started", "running", "paused", "interrupted"]
PHASES: dict[int, Phase] = {
    wire.PHASE_NOT_STARTED: "not_started",
    wire.PHASE_RUNNING: "running",
    wire.PHASE_PAUSED: "paused",
    wire.PHASE_INTERRUPTED: "interrupted",
}
EPOCH = datetime.fromtimestamp(0, UTC)
# How soon a wait notices that the clock has been changed.
GLANCE_S = 0.1
MILLISECOND = timedelta(milliseconds=1)


@dataclass(frozen=True)
class Time:
    tick: int
    """The newest tick that is due."""
    exercise: timedelta
    """That tick, as the time since the exercise began."""
    wall: datetime
    """By the servers, whatever this machine's clock says."""
    phase: Phase
    speed: float
    runs_from: datetime | None
    """When a clock that stands still will move, if that has been agreed."""
    pauses_at: datetime | None
    unreached: tuple[int, ...] = ()
    """After a change, the regions that may have played on without it. A pause then moves up."""
    called_off: tuple[tuple[datetime, float], ...] = ()
    """After a change, the time and speed of each planned change of speed that it called off."""


class Clock:
    """`Gateway.clock`. A change needs the control token, and f other gateways that countersign.

    Each takes effect in two seconds, and returns then. With `at`, it returns once it is agreed.
    """

    def __init__(self, line: Line, tick_hz: int) -> None:
        self._line, self._tick_hz = line, tick_hz

    def time(self, tick: int | None = None) -> Time:
        """Now, or when that tick was due."""
        with encoding("tick"):
            line, request = self._line, GetTimeRequest(tick=tick)
        with plainly(line.address):
            return _decode(line.stub.GetTime(request, metadata=line.metadata))

    def wait(self, tick: int) -> Time:
        """Returns once the clock runs and that tick is due, however it is paused or sped up."""
        while (now := self.time()).tick < tick or now.phase != "running":
            nap_s = GLANCE_S
            if now.phase == "running":
                # The tick that is due may be nearly over.
                nap_s = min(nap_s, max(tick - now.tick - 1, 0.1) / self._tick_hz / now.speed)
            sleep(nap_s)
        return now

    def start(self, *, speed: float | None = None, at: datetime | None = None) -> Time:
        return self._change(_at_speed(wire.CHANGE_START, speed), at)

    def pause(self, *, at: datetime | None = None) -> Time:
        return self._change(wire.ClockChange(change=wire.CHANGE_PAUSE), at)

    def resume(self, *, speed: float | None = None, at: datetime | None = None) -> Time:
        """Goes on from where the world stopped, after a pause or an outage."""
        return self._change(_at_speed(wire.CHANGE_RESUME, speed), at)

    def step(self, ticks: int = 1) -> Time:
        """Plays some ticks of a paused world. Many may still be playing when it returns."""
        with encoding("ticks"):
            if not 0 < ticks < 1 << 32:
                raise InvalidError(f"ticks: give 1 or more, not {ticks}")
            change = wire.ClockChange(change=wire.CHANGE_STEP, ticks=ticks)
        return self._change(change, None)

    def set_speed(self, speed: float, *, at: datetime | None = None) -> Time:
        """From 0.1 to `World.speed_max` times real time."""
        return self._change(_at_speed(wire.CHANGE_SPEED, speed), at)

    def catch_up(self) -> Time:
        """After an outage, plays every tick that was missed, as fast as the servers can."""
        return self._change(wire.ClockChange(change=wire.CHANGE_CATCH_UP), None)

    def _change(self, change: wire.ClockChange, at: datetime | None) -> Time:
        if at is not None:
            if not isinstance(at, datetime) or at.tzinfo is None or at < EPOCH:
                raise InvalidError("at: give a datetime to come, with its time zone")
            change.at_unix_ms = (at - EPOCH) // MILLISECOND
        line = self._line
        # Asked first, so that a gateway which was never reached is not taken for one that died.
        with plainly(line.address):
            line.stub.GetWorld(GetWorldRequest(), metadata=line.metadata)
        try:
            return _decode(line.stub.ChangeClock(change, metadata=line.metadata))
        except grpc.RpcError as error:
            if is_gateways_word(error):
                raise from_call(error, line.address) from None
            raise OutcomeUnknownError(
                f"the gateway at {line.address} gave no answer, so the clock may have changed, "
                f"or may yet: {error.details()}"
            ) from None


def _at_speed(change: wire.Change.ValueType, speed: float | None) -> wire.ClockChange:
    with encoding("speed"):
        return wire.ClockChange(change=change, speed=speed)


def _decode(time: wire.Time) -> Time:
    def date(unix_ms: int) -> datetime:
        return EPOCH + unix_ms * MILLISECOND

    clock = time.clock
    return Time(
        tick=time.tick_due,
        unreached=tuple(time.unreached),
        called_off=tuple((date(plan.at_unix_ms), plan.speed) for plan in time.called_off),
        exercise=timedelta(seconds=time.exercise_s),
        wall=date(time.unix_ms),
        phase=PHASES[clock.phase],
        speed=clock.speed,
        runs_from=date(clock.runs_from_unix_ms) if clock.HasField("runs_from_unix_ms") else None,
        pauses_at=date(clock.pauses_at_unix_ms) if clock.HasField("pauses_at_unix_ms") else None,
    )
