"""Tells a late driver from late servers."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .results import Outcome, Results, length_s

LAGS = ["tick_lag_ms", "command_ms", "offer_lag_ms", "answer_lag_ms"]
CLIENTS = ["observer", "commander", "feeder"]
# A lag of less than this is nobody's fault.
LATE_MS = 500
# A thread that is awake for this share of a sample has had no time to spare.
SATURATED = 0.9


@dataclass(frozen=True)
class Driver:
    machine: int
    # The judge's figures of it.
    report: dict[str, Any]
    # For each of `CLIENTS`, the greatest share of a sample in which one ran or waited for a core.
    awake: dict[str, float]
    host_took: float

    def p99(self, key: str) -> float:
        return float(self.report[key]["p99"] or 0)

    @property
    def blame(self) -> str:
        """Observers and commanders read the same ticks, so each is a check on the other."""
        ticks, commands, offers, answers = map(self.p99, LAGS)
        is_slow = {kind: share > SATURATED for kind, share in self.awake.items()}
        causes = {
            "observers": ticks > LATE_MS and (is_slow["observer"] or ticks > 2 * answers > 0),
            "commanders": offers > LATE_MS
            or (answers > LATE_MS and (is_slow["commander"] or answers > 2 * ticks)),
            "feeders": is_slow["feeder"],
        }
        if named := [cause for cause, holds in causes.items() if holds]:
            return "its " + " and ".join(named)
        return "servers or links" if max(ticks, commands) > LATE_MS else ""


def awake(results: Results, outcome: Outcome, kind: str) -> float:
    shares = (
        program["threads"][kind]["awake"] / length_s(sample)
        for sample in filter(results.timed, outcome.samples)
        for program in sample["programs"]
        if kind in program.get("threads", {})
    )
    return max(shares, default=0.0)


def of(results: Results) -> Iterator[Driver]:
    """The judge numbers drivers as they call, and each has said in its log which it is."""
    reports = results.report.get("drivers", [])
    for outcome in results.with_role("driver"):
        log = outcome.folder / "program.log"
        said = re.findall(r"part (\d+) of", log.read_text(errors="replace") if log.exists() else "")
        if said and int(said[-1]) < len(reports):
            shares = {kind: awake(results, outcome, kind) for kind in CLIENTS}
            host_took = outcome.share(results.timed, ["steal"])
            yield Driver(outcome.record["index"], reports[int(said[-1])], shares, host_took)
