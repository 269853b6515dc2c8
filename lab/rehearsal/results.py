"""What the machines of a rehearsal have left, and the shares of time that follow from it."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .plan import Scenario
from .sampler import CPU_STATES

Sample = dict[str, Any]
When = Callable[[Sample], bool]
# Of the time of a server's main thread. They add up to 1.
SHARES = ["computing", "sending", "a core", "the host", "the disk", "peers or the clock"]
# A sample with more than this outside a stretch of the run is not of that stretch.
SLACK_S = 0.5


def lines_of(path: Path) -> list[Any]:
    """A machine that died may have left half of a line, or no file."""
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def length_s(sample: Sample) -> float:
    return float(sample["to_s"] - sample["from_s"])


def overlaps(start: float, end: float) -> When:
    return lambda it: it["to_s"] > start + SLACK_S and it["from_s"] < end - SLACK_S


@dataclass(frozen=True)
class Outcome:
    """One machine's."""

    folder: Path
    record: dict[str, Any]
    report: dict[str, Any]
    samples: list[Sample]

    @staticmethod
    def read(folder: Path) -> "Outcome":
        record, path = json.loads((folder / "machine.json").read_text()), folder / "report.json"
        report = json.loads(path.read_text()) if path.exists() else {}
        return Outcome(folder, record, report, lines_of(folder / "samples.jsonl"))

    def rate(self, when: When, amount: Callable[[Sample], float]) -> float:
        """For each second."""
        chosen = list(filter(when, self.samples))
        return sum(map(amount, chosen)) / (sum(map(length_s, chosen)) or 1)

    def share(self, when: When, states: Iterable[str]) -> float:
        """Of the time of all its cores."""

        def total(keys: Iterable[str]) -> float:
            return self.rate(when, lambda it: sum(it["machine"][key] for key in keys))

        return total(states) / (total(CPU_STATES) or 1)


@dataclass(frozen=True)
class Results:
    scenario: Scenario
    # In order of index.
    outcomes: list[Outcome]

    @staticmethod
    def read(folders: list[Path]) -> "Results":
        found = [Outcome.read(it.parent) for top in folders for it in top.rglob("machine.json")]
        found.sort(key=lambda it: it.record["index"])
        if [it.record["role"] for it in found].count("judge") != 1:
            raise SystemExit("the folders must hold one run, with its judge's results")
        return Results(Scenario.read(found[0].folder / "scenario.toml"), found)

    def with_role(self, role: str) -> list[Outcome]:
        return [it for it in self.outcomes if it.record["role"] == role]

    @property
    def report(self) -> dict[str, Any]:
        return self.with_role("judge")[0].report

    @property
    def timed(self) -> When:
        return overlaps(self.scenario.warmup_s, self.scenario.end_s)

    def stretches(self) -> list[tuple[str, When]]:
        """The calm, and then each stampede and fault."""
        episodes = [(name, overlaps(start, end)) for name, start, end in self.scenario.episodes()]
        return [
            ("calm", lambda it: self.timed(it) and not any(when(it) for _, when in episodes)),
            *episodes,
        ]

    def shares(self, when: When) -> dict[int, list[float]]:
        """By server, in the order of `SHARES`."""
        seconds = defaultdict(list)
        for sample in (it for of in self.with_role("servers") for it in filter(when, of.samples)):
            for program in sample["programs"]:
                if program["name"].startswith("server "):
                    seconds[int(program["name"].split()[1])].append(divide(program, sample))
        totals = {n: [sum(it) for it in zip(*rows, strict=True)] for n, rows in seconds.items()}
        return {server: [it / sum(row) for it in row] for server, row in totals.items()}


def divide(server: Sample, sample: Sample) -> list[float]:
    """The seconds of one sample, in the order of `SHARES`."""
    main, probes, machine = server["main"], server["probes"], sample["machine"]
    sending = main["run"] * main["system"] / (main["user"] + main["system"] or 1)
    # The host takes its time from whatever is running, so each thread loses in proportion.
    busy = sum(machine[it] for it in ["user", "nice", "system", "irq", "softirq"])
    awake = [main["run"] - sending, sending, main["queued"]]
    awake.append(main["run"] * machine["steal"] / (busy or 1))
    asleep = max(0, length_s(sample) - sum(awake))
    disk = min(asleep, length_s(sample) * probes.get("disk", 0) / probes.get("all", 1))
    return [*awake, disk, asleep - disk]
