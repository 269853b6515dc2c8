"""What a call that writes tells the gateway, so that it undoes no later one once it is given up.

Each call is a caller of its own, with a random id and generation 0. So threads and forks share no
counter, and one thread's Ctrl-C gives up no other's call. A call that ends without its answer is
fenced: before the next write leaves, an empty call with that id and generation 1 must be answered.
That holds for all of a process's connections to one address, since a program that has given a call
up often connects again.
"""

import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from .errors import Metadata

TICK_HEADER = "baton-tick"
# How long a gateway keeps a command in force.
LIFE_TICKS = 6_000
# A long call gets another life for each so many commands or rows, since they wait their turn.
WRITES_PER_LIFE = 10_000
TICK_MAX = (1 << 32) - 1

Greeting = Callable[[Metadata], Metadata]
"""Makes a call that writes nothing with these headers, and returns the headers of its answer."""


@dataclass
class Call:
    headers: Metadata
    is_answered: bool = False
    """Set it once the gateway has answered all of the call. Otherwise it counts as given up."""


class Calls:
    def __init__(self) -> None:
        # It is emptied before each call, so it never has more than were under way at once.
        self._unfenced: set[str] = set()

    @contextmanager
    def begin(self, greet: Greeting, writes: int) -> Iterator[Call]:
        """If a greeting fails, this raises its error, and the call has not begun."""
        for old in self._unfenced.copy():
            greet(_naming(old, 1))
            # Not before, or another thread's write could pass the fence.
            self._unfenced.discard(old)
        caller = secrets.token_hex(16)
        call = Call(_naming(caller, 0))
        # A gateway that does not know the time yet tells no tick.
        if tick := dict(greet(call.headers)).get(TICK_HEADER):
            last = int(tick) + LIFE_TICKS * (1 + writes // WRITES_PER_LIFE)
            call.headers += (("baton-last-tick", str(min(last, TICK_MAX))),)
        try:
            yield call
        finally:
            if not call.is_answered:
                self._unfenced.add(caller)


_by_address: dict[str, Calls] = {}


def calls_to(address: str) -> Calls:
    return _by_address.setdefault(address, Calls())


def _naming(caller: str, generation: int) -> Metadata:
    return (("baton-caller", caller), ("baton-generation", str(generation)))
