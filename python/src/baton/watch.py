"""Following part of the world: a snapshot and then changes, kept as a table by id."""

import os
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from types import MappingProxyType
from typing import Any, Self

import grpc

from .entities import Entity, decode_entity
from .errors import UnavailableError, from_call
from .line import Line, is_taken_up
from .v1 import gateway_pb2 as wire

RETRY_S = 0.25


@dataclass(frozen=True)
class Update:
    """One whole tick, or `every_ticks` of them."""

    tick: int
    entities: Mapping[int, Entity]
    """All that is watched, each once. It is the watch's own table, so copy it to keep it."""
    changed: list[Entity]
    gone: list[int]
    """Retired, or out of the area. In a watch of over 512 regions, it may be in a stale one."""
    stale: dict[int, int | None]
    """Regions that are behind, with the last tick known of each. Their entities are as then."""
    reset: bool
    """It is a whole snapshot: the first, or after falling minutes behind or a change of world."""
    set_aside: list[Entity] = field(default_factory=list)
    """Those whose ids colluders have given to others too. None is in the table."""


class Watch:
    """An iterator of updates. Nothing waits for its reader, who just falls behind.

    If the gateway goes away it is tried again for `patience_s`, and the watch goes on where it was.
    """

    def __init__(
        self,
        line: Line,
        request: wire.WatchRequest,
        patience_s: float,
        last_tick: int | None = None,
    ) -> None:
        self._line, self._request, self._patience_s = line, request, patience_s
        self._last_tick = last_tick
        self._table: dict[int, Entity] = {}
        self._world = ""
        # Those that a snapshot lacked, and that may only be hidden in a stale region.
        self._missing: set[int] = set()
        self._stale: dict[int, int | None] = {}
        self._closed = threading.Event()
        # By process. A fork must leave its parent's alone.
        self._calls: dict[int, Any] = {}
        self._open()

    @property
    def _call(self) -> Any:
        return self._calls[os.getpid()]

    def _cancel(self) -> None:
        if os.getpid() in self._calls:
            self._call.cancel()

    def _open(self) -> None:
        self._calls[os.getpid()] = self._line.stub.Watch(self._request, metadata=self._line.auth)
        self._is_mid_tick = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        self._closed.set()
        self._cancel()

    def __iter__(self) -> Iterator[Update]:
        return self

    def __next__(self) -> Update:
        # After a Ctrl-C some parts of a tick may be lost, and gRPC is still waiting for the next.
        if (self._is_mid_tick or os.getpid() not in self._calls) and not self._closed.is_set():
            self._cancel()
            self._open()
        give_up = None
        while not self._closed.is_set():
            try:
                self._is_mid_tick = True
                update = self._apply(self._read_tick())
                self._is_mid_tick = False
                if update.tick == self._last_tick:
                    self.close()
                return update
            except grpc.RpcError as error:
                failure = from_call(error, self._line.address)
            except StopIteration:
                failure = UnavailableError(f"the gateway at {self._line.address} ended the watch")
            if give_up is None or is_taken_up(self._call):
                give_up = time.monotonic() + self._patience_s
            is_passing = isinstance(failure, UnavailableError) and not self._line.is_closed
            is_late = time.monotonic() >= give_up
            if (is_late or not is_passing) and not self._closed.is_set():
                raise failure
            if not self._closed.wait(RETRY_S):
                self._open()
        self._cancel()
        raise StopIteration

    def _read_tick(self) -> list[wire.Update]:
        """A tick that is cut short is dropped whole, so the table never shows half of one."""
        parts = [next(self._call)]
        while parts[-1].more:
            parts.append(next(self._call))
        return parts

    def _apply(self, parts: list[wire.Update]) -> Update:
        last, reset = parts[-1], any(part.reset for part in parts)
        changed = [decode_entity(entity) for part in parts for entity in part.entities]
        gone = {entity for part in parts for entity in part.gone}
        stale = {each.region: each.tick if each.HasField("tick") else None for each in last.stale}
        # If we are interrupted here, the table is of no tick, and only a snapshot mends it.
        self._request.resume = 0
        if reset:
            self._missing.update(self._table)
        self._missing.difference_update((entity.id for entity in changed), gone)
        if reset or stale != self._stale:
            gone |= self._settle_missing(dict(stale), last.world)
        self._table.update((entity.id, entity) for entity in changed)
        for entity in gone:
            self._table.pop(entity, None)
        self._request.resume = last.cursor
        set_aside = [decode_entity(entity) for part in parts for entity in part.set_aside]
        table = MappingProxyType(self._table)
        return Update(last.tick, table, changed, sorted(gone), stale, reset, set_aside)

    def _settle_missing(self, stale: dict[int, int | None], world: str) -> set[int]:
        """Returns those that are known to be gone, which none is while a region could hide it."""
        # One is still shown only if the gateway knows nothing of its region, and so cannot list it.
        unknown = {region for region, tick in stale.items() if tick is None}
        for entity in self._missing & self._table.keys():
            if self._table[entity].region not in unknown:
                del self._table[entity]
        gone = set() if stale and world == self._world else set(self._missing)
        self._missing -= gone
        self._stale, self._world = stale, world
        return gone
