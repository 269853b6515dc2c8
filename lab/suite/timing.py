"""Runs one command with its output in a file, and says what it cost."""

import os
import subprocess
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LOGS = ROOT / "target" / "test-logs"


@dataclass(frozen=True)
class Outcome:
    name: str
    passed: bool
    wall_s: float
    cpu_s: float

    def __str__(self) -> str:
        verdict = "ok" if self.passed else "FAILED"
        return f"{verdict:<7} {self.name:<36} {self.wall_s:5.0f} s {self.cpu_s:6.0f} s of CPU"


def log_of(name: str) -> Path:
    return LOGS / f"{name}.log"


def run(name: str, command: Sequence[str], folder: Path = ROOT) -> Outcome:
    LOGS.mkdir(parents=True, exist_ok=True)
    began = time.monotonic()
    with log_of(name).open("w") as log:
        child = subprocess.Popen(
            command, cwd=folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    _, status, usage = os.wait4(child.pid, 0)
    child.returncode = os.waitstatus_to_exitcode(status)
    if child.returncode < 0:
        with log_of(name).open("a") as log:
            print(f"\nIt was ended by signal {-child.returncode}.", file=log)
    wall_s = time.monotonic() - began
    return Outcome(name, child.returncode == 0, wall_s, usage.ru_utime + usage.ru_stime)


def show(outcome: Outcome) -> None:
    output = log_of(outcome.name).read_text(errors="replace")
    print(f"==== {outcome}\n{output}", flush=True)


def conclude(outcomes: Iterable[Outcome]) -> bool:
    """Whether all passed. It prints the failures' output, and then all the times."""
    by_time = sorted(outcomes, key=lambda it: -it.wall_s)
    for outcome in by_time:
        if not outcome.passed:
            show(outcome)
    print(*by_time, sep="\n", flush=True)
    return all(it.passed for it in by_time)
