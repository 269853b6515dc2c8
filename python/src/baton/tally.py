"""What became of a table of position reports or removals."""

from dataclasses import dataclass, field
from typing import NamedTuple, Self

from .errors import BatonError


class Failure(NamedTuple):
    row: int
    """Counted from 0."""
    key: str
    error: BatonError
    """Rows that failed for the same reason share the error of the first."""


@dataclass
class Tally:
    """Each row is counted once, or is among the failures. Any row may safely be sent again."""

    applied: int = 0
    left_out: int = 0
    """The key's last report was within the tolerance."""
    superseded: int = 0
    """The world has a report or a removal for that key which is as new, or newer."""
    failures: list[Failure] = field(default_factory=list)

    def check(self) -> Self:
        """Raises the first failure, if there is one."""
        if self.failures:
            row, key, error = self.failures[0]
            error.add_note(f"That is row {row}, key {key!r}; {len(self.failures)} failed in all.")
            raise error
        return self
