"""Where a machine's time goes, and that of the programs which this process has started."""

import os
import platform
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

PROC = Path("/proc")
JIFFIES = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# The call in which a server's thread for syncs waits when it has nothing to do.
FUTEX = {"x86_64": "202", "aarch64": "98"}.get(platform.machine())

Seconds = dict[str, float]


def stat_of(task: Path) -> list[str]:
    """The fields after the name: the state is the first."""
    return (task / "stat").read_text().rpartition(")")[2].split()


def seconds_of(task: Path) -> Seconds:
    stat, (run, queued, _) = stat_of(task), (task / "schedstat").read_text().split()
    user, system = (int(it) / JIFFIES for it in stat[11:13])
    return {"user": user, "system": system, "run": int(run) / 1e9, "queued": int(queued) / 1e9}


def since(now: Seconds, before: Seconds) -> Seconds:
    return {key: round(value - before.get(key, 0), 3) for key, value in now.items()}


def descendants() -> list[int]:
    children = defaultdict(list)
    for task in PROC.glob("[0-9]*"):
        with suppress(OSError):
            children[int(stat_of(task)[1])].append(int(task.name))
    found = list(children[os.getpid()])
    for pid in found:
        found += children[pid]
    return found


def name_of(process: Path) -> str:
    """A server's log has its number in the world. Its key's file has that in its agency."""
    if server := re.search(r"logs/server-(\d+)\.log$", str((process / "fd/2").readlink())):
        return f"server {server[1]}"
    words = (process / "cmdline").read_text().split("\0")
    program = Path(words[0]).name
    return words[1] if program.startswith("baton") else program


def by_name(threads: Iterable[tuple[str, Seconds]]) -> dict[str, Seconds]:
    """How long the threads of each name ran, and the longest that one ran or waited for a core."""
    kinds: dict[str, Seconds] = {}
    for name, used in threads:
        kind = kinds.setdefault(name, {"run": 0, "awake": 0})
        kind["run"] = round(kind["run"] + used["run"], 3)
        kind["awake"] = max(kind["awake"], round(used["run"] + used["queued"], 3))
    return kinds


def machine_totals() -> Seconds:
    jiffies = (PROC / "stat").read_text().split()[1:]
    totals = {state: int(it) / JIFFIES for state, it in zip(CPU_STATES, jiffies, strict=False)}
    # A tunnel's bytes pass through two devices, so only the busiest one counts.
    devices = [it.partition(":")[2].split() for it in (PROC / "net/dev").read_text().splitlines()]
    for key, column in [("received_mb", 0), ("sent_mb", 8)]:
        totals[key] = max(int(it[column]) for it in devices if it) / 1e6
    return totals


@dataclass
class Program:
    folder: Path
    # The totals at the last sample, of the process and of each thread.
    totals: Seconds = field(default_factory=dict)
    threads: dict[Path, Seconds] = field(default_factory=dict)
    sync_thread: Path | None = None
    probes: Counter[str] = field(default_factory=Counter)

    def probe(self) -> None:
        """Looks whether a server has nothing to do while its log is being synced."""
        if self.sync_thread and FUTEX:
            is_asleep = stat_of(self.main_thread())[0] in "SD"
            call = (self.sync_thread / "syscall").read_text().split()[0]
            self.probes.update(all=1, disk=is_asleep and call != FUTEX)

    def main_thread(self) -> Path:
        return self.folder / "task" / self.folder.name

    def sample(self) -> dict[str, Any]:
        threads, names = {}, {}
        for task in (self.folder / "task").iterdir():
            with suppress(OSError):
                names[task], threads[task] = (task / "comm").read_text().strip(), seconds_of(task)
        used = {task: since(it, self.threads.get(task, {})) for task, it in threads.items()}
        busiest, totals = max(used, key=lambda task: used[task]["run"]), seconds_of(self.folder)
        spent, memory = since(totals, self.totals), stat_of(self.folder)[21]
        sample = {
            "name": name_of(self.folder),
            "cpu_s": round(spent["user"] + spent["system"], 2),
            "rss_mb": int(memory) * os.sysconf("SC_PAGE_SIZE") // 10**6,
            "busiest": [names[busiest], used[busiest]["run"]],
            "main": used[self.main_thread()],
            "probes": self.probes,
        }
        if sample["name"] in ("drive", "run"):
            sample["threads"] = by_name((names[task], it) for task, it in used.items())
        self.totals, self.threads, self.probes = totals, threads, Counter()
        self.sync_thread = next((task for task in threads if names[task] == "sync"), None)
        return sample


class Sampler:
    def __init__(self, start: float) -> None:
        self.start, self.last = start, time.time()
        self.totals = machine_totals()
        self.programs: dict[int, Program] = {}

    def probe(self) -> None:
        for program in self.programs.values():
            with suppress(OSError):
                program.probe()

    def sample(self) -> dict[str, Any]:
        """What has been spent since the last. A program that ends meanwhile is left out."""
        now, totals, samples = time.time(), machine_totals(), []
        known = self.programs
        self.programs = {it: known.get(it) or Program(PROC / str(it)) for it in descendants()}
        for program in self.programs.values():
            with suppress(OSError, LookupError, ValueError):
                samples.append(program.sample())
        sample = {
            "from_s": round(self.last - self.start, 3),
            "to_s": round(now - self.start, 3),
            "machine": since(totals, self.totals),
            "programs": samples,
        }
        self.last, self.totals = now, totals
        return sample
