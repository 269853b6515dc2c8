"""What a call that writes tells the gateway, so that it undoes no later one once it is given up.

Each call is a caller of its own, with a random id and generation 0. So threads and forks share no
counter, and one thread's Ctrl-C gives up no other's call. A greeting tells it which run of a
gateway it goes through, and offers a last tick some seconds off, which it prolongs while it waits.

A call that leaves a write in doubt is remembered for all of the process's connections to that
agency's gateways. Before the next write through the same run, it is fenced: an empty call with its
id and generation 1 must be answered. A write through any other run waits for its last tick to pass,
if it could be undone. The calls of a program that has died are treated alike, and so are those that
another process of this program has given up: see `intents.py`.
"""

import secrets
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from .doubts import DatedRows, Doubts
from .errors import Metadata, UnavailableError
from .intents import Intent, Intents, log

RUN_HEADER = "baton-run"
FIRST_TICK_HEADER = "baton-first-tick"
LAST_TICK_HEADER = "baton-last-tick"
PROLONG_HEADER = "baton-prolong"
# An offer is taken up with the next ping, and both must fit in the 2 s before a change of speed.
PROLONG_EVERY_S = 0.5
# 20 minutes. With the default lease, no outage sets the clock back so far at a steady speed.
WAIT_MAX_LEASES = 80

Greeting = Callable[[Metadata], Metadata]
"""Makes a call that writes nothing with these headers, and returns the headers of its answer."""


class Call:
    def __init__(self, headers: Metadata, last_tick: int, intent: Intent) -> None:
        self._headers = (*headers, *_given(LAST_TICK_HEADER, last_tick))
        self._first_offer, self._last_tick, self._intent = last_tick, last_tick, intent
        intent.write(last_tick)
        self._lock, self._has_ended = threading.Lock(), threading.Event()
        self.is_answered = False
        """Set it once the gateway has answered all of the call. Otherwise it counts as given up."""
        self.has_unknown = False
        """Set it if one of those answers is `unknown`."""

    @property
    def headers(self) -> Metadata:
        """Each request names the same last tick, so that a prolongation can name them all."""
        is_prolonged = (last_tick := self._last_tick) > self._first_offer
        return self._headers + _given(PROLONG_HEADER, last_tick if is_prolonged else 0)

    def keep_alive(self, ping: Greeting) -> None:
        """Prolongs it until it ends. `ping` gives no headers if it fails."""
        offered = self._last_tick
        while not self._has_ended.wait(PROLONG_EVERY_S):
            with self._lock:
                if self._has_ended.is_set():
                    return
                if offered > self._last_tick:
                    self._intent.write(offered)
                    self._last_tick = offered
            answer = dict(ping(self.headers))
            offered = int(answer.get(LAST_TICK_HEADER, 0))

    def end(self) -> int:
        """Returns its last tick, which then stays as it is."""
        with self._lock:
            self._has_ended.set()
            return self._last_tick


@dataclass
class _Run:
    doubts: Doubts = field(default_factory=Doubts)
    # It is emptied before each call, so it never has more than were under way at once.
    unfenced: set[str] = field(default_factory=set)


class Calls:
    def __init__(self, intents: Intents) -> None:
        self._by_run: dict[str, _Run] = {}
        self._intents = intents

    @contextmanager
    def begin(
        self, greet: Greeting, fence: Greeting, ping: Greeting, rows: DatedRows | None
    ) -> Iterator[Call]:
        """If a greeting fails, this raises its error, and the call has not begun.

        `fence` must go by a route that writes. The other two may read.
        """
        caller = secrets.token_hex(16)
        told = dict(greet((*_naming(caller, 0), (FIRST_TICK_HEADER, "0"))))
        run = told.get(RUN_HEADER, "")
        ours, to_run = self._by_run.setdefault(run, _Run()), _given(RUN_HEADER, run)
        for old in ours.unfenced.copy():
            fence(_naming(old, 1) + to_run)
            # Not before, or another thread's write could pass the fence.
            ours.unfenced.discard(old)
        others = (it.doubts for name, it in self._by_run.copy().items() if name != run)
        now = int(told.get("baton-tick", 0))
        first_tick = max((it.first_safe_tick(rows) for it in others), default=0)
        lease = int(told.get(LAST_TICK_HEADER, 0)) - now
        first_tick = max(first_tick, self._pass_the_dead(run, (now, lease), fence, rows))
        headers = (*_naming(caller, 0), *to_run, (FIRST_TICK_HEADER, str(first_tick)))
        if first_tick > int(told.get("baton-tick", first_tick)):
            # The gateway answers when that tick has come.
            told = dict(greet(headers))
        intent = self._intents.begin(run, caller, rows)
        call = Call(headers, int(told.get(LAST_TICK_HEADER, 0)), intent)
        try:
            if LAST_TICK_HEADER in told:
                threading.Thread(target=call.keep_alive, args=[ping], daemon=True).start()
            yield call
        finally:
            if not call.is_answered:
                ours.unfenced.add(caller)
            last_tick = call.end()
            if call.has_unknown or not call.is_answered:
                ours.doubts.note(last_tick, rows)
                intent.give_up()
            else:
                intent.erase()

    def _pass_the_dead(
        self, run: str, ticks: tuple[int, int], fence: Greeting, rows: DatedRows | None
    ) -> int:
        """Fences the calls of dead programs at this run, and gives a first tick after the rest."""
        now, lease = ticks
        undoers = []
        for old in self._intents.of_the_dead(now):
            if old.run == run and not old.is_fenced and old.doubt.last_tick >= now:
                fence(_naming(old.caller, 1) + _given(RUN_HEADER, run))
                old.is_fenced = True
            if not (old.run == run and old.is_fenced) and old.doubt.could_undo(rows):
                undoers.append(old)
        if not (latest := max(undoers, key=lambda it: it.doubt.last_tick, default=None)):
            return 0
        if latest.doubt.last_tick - now > WAIT_MAX_LEASES * lease > 0:
            raise UnavailableError(
                f"{latest.file} says that a write of a program that has ended may take effect "
                f"until tick {latest.doubt.last_tick}, which is over 20 minutes off. Unless the "
                "clock has just been slowed or set back, delete that file"
            )
        if latest.doubt.last_tick > now:
            log.warning(
                "waiting for tick %d, until which a write of a program that has ended may take "
                "effect (see %s)",
                latest.doubt.last_tick,
                latest.file,
            )
        return latest.doubt.last_tick + 1


_by_agency: dict[tuple[str, str | None], Calls] = {}


def calls_of(world: str, agency: str | None) -> Calls:
    return _by_agency.setdefault((world, agency), Calls(Intents(world, agency)))


def _naming(caller: str, generation: int) -> Metadata:
    return (("baton-caller", caller), ("baton-generation", str(generation)))


def _given(name: str, value: str | int) -> Metadata:
    return ((name, str(value)),) if value else ()
