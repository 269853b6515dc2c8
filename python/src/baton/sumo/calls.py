"""Calls to the gateway that SUMO does not wait for, and which failures end the bridge."""

import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, TypeVar

import grpc

from .. import reports
from ..errors import BatonError, ForbiddenError, ImpossibleError, NotRunningError
from ..line import Line
from ..tally import Tally
from .notices import warn

T = TypeVar("T")

RETRY_S = 1
CALLS_MAX = 12
# A gateway that is short of time gets this long to take a call's rows in.
CANCEL_AFTER_S = 0.5


class Call:
    """One table on its way. It stands in for gRPC's method, so as to cancel every part."""

    tally: Future[Tally | None]

    def __init__(self, method: Any, columns: Mapping[str, Any]) -> None:
        self.columns, self.began = columns, time.monotonic()
        self._method, self._is_cancelled = method, False
        self._parts: list[Any] = []

    def future(self, *arguments: Any, **options: Any) -> Any:
        self._parts.append(part := self._method.future(*arguments, **options))
        if self._is_cancelled:
            part.cancel()
        return part

    def cancel(self) -> None:
        self._is_cancelled = True
        for part in self._parts:
            part.cancel()


class Calls:
    """A run of calls, each of which says all that still matters of those before it.

    One row for a halted region keeps its call open until the gateway's timeout. So old calls are
    cancelled, but for the oldest, whose answer says what is wrong.
    """

    def __init__(self, line: Line, method: Any, blank: Callable[[], reports.Message]) -> None:
        self._line, self._method, self._blank = line, method, blank
        self._threads = ThreadPoolExecutor(CALLS_MAX)
        self._open: list[Call] = []

    def start(self, columns: Mapping[str, Any]) -> None:
        if len(self._open) == CALLS_MAX:
            old = self._open.pop(1)
            wait([old.tally], max(0, old.began + CANCEL_AFTER_S - time.monotonic()))
            old.cancel()
            old.tally.result()
        self._open.append(call := Call(self._method, columns))
        call.tally = self._threads.submit(self._make, call)

    def take_answers(self) -> list[tuple[Mapping[str, Any], Tally]]:
        """The columns and the tally of each call that has been answered since the last time."""
        ended = [call for call in self._open if call.tally.done()]
        self._open = [call for call in self._open if call not in ended]
        return [(it.columns, tally) for it in ended if (tally := it.tally.result()) is not None]

    def _make(self, call: Call) -> Tally | None:
        try:
            tally = attempt(lambda: reports.send(self._line, call, self._blank, call.columns))
        except grpc.FutureCancelledError:
            return None
        if tally is not None:
            attempt(tally.check)
        return tally


def attempt(call: Callable[[], T]) -> T | None:
    """It raises only what no later call can get past, and warns of the rest."""
    try:
        return call()
    except ForbiddenError:
        raise
    except NotRunningError:
        return None
    except BatonError as error:
        warn(type(error), ". ".join([str(error), *getattr(error, "__notes__", [])]))
        return None


def outlasting_a_gateway(ask: Callable[[], T]) -> T:
    while True:
        try:
            return ask()
        except BatonError as error:
            # It has come back with other tokens, or on another world.
            if isinstance(error, ForbiddenError | ImpossibleError) and not _is_busy(error):
                raise
            warn(type(error), str(error))
            time.sleep(RETRY_S)


def _is_busy(error: BatonError) -> bool:
    cause = error.__context__
    return isinstance(cause, grpc.RpcError) and cause.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
