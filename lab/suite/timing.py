"""Runs one command with its output in a file and a deadline, and says what it cost."""

import os
import re
import subprocess
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from lab.suite.leftovers import Offspring

ROOT = Path(__file__).resolve().parents[2]
LOGS = ROOT / "target" / "test-logs"
# Deadlines are for 16 cores or more. A smaller machine gets as much longer as it needs.
SLOWNESS = max(1.0, 16 / len(os.sched_getaffinity(0)))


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


def run(name: str, command: Sequence[str], deadline_s: float, folder: Path = ROOT) -> Outcome:
    """It fails if it is still running after `deadline_s`. It leaves no process behind."""
    LOGS.mkdir(parents=True, exist_ok=True)
    began = time.monotonic()
    offspring, is_overdue = Offspring(), False
    with log_of(name).open("w") as log:
        child = subprocess.Popen(
            command,
            cwd=folder,
            env=offspring.environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    while not (ended := os.wait4(child.pid, os.WNOHANG))[0]:
        if is_overdue := time.monotonic() > began + deadline_s:
            offspring.kill()
        time.sleep(0.02)
    offspring.kill()
    _, status, usage = ended
    child.returncode = os.waitstatus_to_exitcode(status)
    with log_of(name).open("a") as log:
        if is_overdue:
            print(f"\nIt passed its deadline of {deadline_s:.0f} s.", file=log)
            for test in unfinished_tests(log_of(name).read_text(errors="replace")):
                print(f"HUNG {test}", file=log)
        elif child.returncode < 0:
            print(f"\nIt was ended by signal {-child.returncode}.", file=log)
    wall_s = time.monotonic() - began
    # A script that sees its children killed can exit with 0 before its own turn comes.
    passed = child.returncode == 0 and not is_overdue
    return Outcome(name, passed, wall_s, usage.ru_utime + usage.ru_stime)


def unfinished_tests(output: str) -> list[str]:
    """Those that a Rust test program has called slow, and given no verdict on."""
    slow = re.findall(r"^test (\S+) has been running for over", output, re.MULTILINE)
    ended = re.findall(r"^test (\S+) .*\.\.\. \w", output, re.MULTILINE)
    return [it for it in slow if it not in ended]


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
