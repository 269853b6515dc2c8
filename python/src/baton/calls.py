"""What a call that writes tells the gateway, so that it undoes no later one once it is given up.

Each call has a random id, and begins with a greeting, whose answer names a moment. Regions refuse
its writes if another program has written since. While it waits, it keeps showing the gateway newer
moments, and so the gateway asks again. A call that is given up, or whose program is killed, shows
no more. The same requests prolong its last tick, so it does not stay in force for long either.
"""

import logging
import os
import secrets
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache

from .errors import Metadata

SINCE_HEADER = "baton-since"
LAST_TICK_HEADER = "baton-last-tick"
PROLONG_HEADER = "baton-prolong"
# A call that is overtaken waits for its next ping, and most calls have ended by the second.
PING_AFTER_MIN_S = 0.05
# An offer is taken up with the next ping, and both must fit in the 2 s before a change of speed.
PING_AFTER_MAX_S = 0.5
# With more calls open, each pings as seldom as it may.
FEW_CALLS = 16

Greeting = Callable[[Metadata], Metadata]
"""Makes a call that writes nothing with these headers, and returns the headers of its answer."""


class _Program:
    """Its calls do not overtake each other, so threads can write one entity at full speed."""

    def __init__(self) -> None:
        self.begin()

    def begin(self) -> None:
        self.open: set[Call] = set()
        self.rename()

    def rename(self) -> None:
        """From now on its writes overtake those that it has given up."""
        self.name = secrets.token_hex(16)


_program = _Program()
if sys.platform != "win32":
    os.register_at_fork(after_in_child=_program.begin)


class Call:
    def __init__(self, naming: Metadata, greeted: dict[str, str]) -> None:
        self._naming, self._since = naming, greeted.get(SINCE_HEADER, "")
        self._first_offer = self._last_tick = int(greeted.get(LAST_TICK_HEADER, 0))
        self._lock, self._has_ended = threading.Lock(), threading.Event()
        self.is_settled = False
        """Set it once nothing of it can take effect any more. Otherwise it counts as given up."""

    @property
    def headers(self) -> Metadata:
        """Each request names the same last tick, so that a prolongation can name them all."""
        since, last_tick = self._since, self._last_tick
        given = {
            SINCE_HEADER: since,
            # It is read second, so no call writes under an old name what it has learnt since.
            "baton-writer": _program.name,
            LAST_TICK_HEADER: self._first_offer,
            PROLONG_HEADER: last_tick if last_tick > self._first_offer else 0,
        }
        return self._naming + tuple((name, str(value)) for name, value in given.items() if value)

    def keep_alive(self, ping: Greeting) -> None:
        """Shows that it is waited for, until it ends. `ping` gives no headers if it fails."""
        began = time.monotonic()
        while True:
            is_prompt = len(_program.open) <= FEW_CALLS
            pause = min(max((time.monotonic() - began) / 4, PING_AFTER_MIN_S), PING_AFTER_MAX_S)
            if self._has_ended.wait(pause if is_prompt else PING_AFTER_MAX_S):
                return
            # The second shows at once the moment that the first has brought.
            for _ in range(2 if is_prompt else 1):
                with self._lock:
                    if self._has_ended.is_set():
                        return
                    headers = self.headers
                answer = dict(ping(headers))
                self._since = answer.get(SINCE_HEADER, self._since)
                self._last_tick = max(self._last_tick, int(answer.get(LAST_TICK_HEADER, 0)))

    def end(self) -> None:
        with self._lock:
            self._has_ended.set()
        # Not before, or a last ping could give its writes the new name.
        if not self.is_settled:
            _program.rename()


@contextmanager
def begin(greet: Greeting, ping: Greeting) -> Iterator[Call]:
    """If the greeting fails, this raises its error, and the call has not begun."""
    naming = (("baton-caller", secrets.token_hex(16)),)
    # With a first tick, the gateway answers once it knows the time.
    greeted = dict(greet((*naming, ("baton-first-tick", "0"))))
    if LAST_TICK_HEADER in greeted and SINCE_HEADER not in greeted:
        _warn_of_an_old_gateway()
    call = Call(naming, greeted)
    try:
        _program.open.add(call)
        if LAST_TICK_HEADER in greeted or SINCE_HEADER in greeted:
            threading.Thread(target=call.keep_alive, args=[ping], daemon=True).start()
        yield call
    finally:
        call.end()
        _program.open.discard(call)


@cache
def _warn_of_an_old_gateway() -> None:
    logging.getLogger("baton").warning(
        "the gateway is older than this package, or a proxy drops its header %s: "
        "a write that is given up may undo a later one",
        SINCE_HEADER,
    )
