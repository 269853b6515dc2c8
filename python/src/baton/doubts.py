"""What may yet take effect through one run of a gateway, and which later writes it could undo."""

from collections.abc import Collection
from dataclasses import dataclass


@dataclass(frozen=True)
class DatedRows:
    """A table that gives each row a tick. Regions keep the newest, whichever comes first."""

    oldest: int
    newest: int
    removed: Collection[str] = ()
    reported: Collection[str] = ()


@dataclass(frozen=True, eq=False)
class Doubt:
    last_tick: int
    rows_tick: int | None = None
    """That of its newest row. There is none for commands, or for rows that the gateway dates."""
    removed: frozenset[str] = frozenset()
    """The keys that may have a removal from that tick, which beats a report from the same."""

    def could_undo(self, later: DatedRows | None) -> bool:
        if later is None or self.rows_tick is None:
            return True
        if self.rows_tick == later.oldest:
            return not self.removed.isdisjoint(later.reported)
        return self.rows_tick > later.oldest


class Doubts:
    """Threads share it with no lock, which a fork could copy while held."""

    def __init__(self) -> None:
        # It has one for dated rows and one for all else, unless threads have noted some at once.
        self._all: set[Doubt] = set()

    def note(self, last_tick: int, rows: DatedRows | None) -> None:
        new = Doubt(last_tick, rows.newest, frozenset(rows.removed)) if rows else Doubt(last_tick)
        alike = [it for it in self._all.copy() if (it.rows_tick is None) == (rows is None)]
        self._all.add(_merged([new, *alike]))
        self._all.difference_update(alike)

    def first_safe_tick(self, later: DatedRows | None) -> int:
        """From this tick on, a write through another run cannot be undone."""
        return max((it.last_tick + 1 for it in self._all.copy() if it.could_undo(later)), default=0)


def _merged(doubts: list[Doubt]) -> Doubt:
    rows_tick = max((it.rows_tick for it in doubts if it.rows_tick is not None), default=None)
    removed = frozenset(key for it in doubts if it.rows_tick == rows_tick for key in it.removed)
    return Doubt(max(it.last_tick for it in doubts), rows_tick, removed)
