"""What a gateway uses while something is done."""

import re
import subprocess
import time
from pathlib import Path

from ..questions import Figures
from ..stage import Gateway, cpu_s


class Meter:
    def __init__(self, gateway: Gateway) -> None:
        self.gateway, self.began = gateway, time.monotonic()
        self.cpu_s, self.threads, self.received = gateway.cpu_s(), self.by_thread(), self.taken_in()

    def by_thread(self) -> dict[Path, float]:
        found = {}
        for task in Path(f"/proc/{self.gateway.pid}/task").iterdir():
            try:
                found[task] = cpu_s(task)
            except OSError:
                continue
        return found

    def taken_in(self) -> int:
        """The bytes that have come on its open links to servers."""
        ask = ["ss", "-tinpHO", f"( sport != :{self.gateway.port} )"]
        lines = subprocess.check_output(ask, text=True).splitlines()
        ours = "".join(line for line in lines if f"pid={self.gateway.pid}," in line)
        return sum(map(int, re.findall(r"bytes_received:(\d+)", ours)))

    def read(self) -> Figures:
        seconds, threads = time.monotonic() - self.began, self.by_thread()
        used = {task: (it - self.threads.get(task, 0)) / seconds for task, it in threads.items()}
        busiest = sorted(used, key=lambda task: -used[task])[:4]
        return {
            "seconds": round(seconds, 2),
            "cores": round((self.gateway.cpu_s() - self.cpu_s) / seconds, 2),
            "threads": [f"{name_of(task)} {used[task]:.2f}" for task in busiest],
            "in_mb_per_s": round((self.taken_in() - self.received) / seconds / 1e6, 2),
            "peak_mb": self.gateway.memory_mb("VmHWM"),
        }


def name_of(task: Path) -> str:
    try:
        return (task / "comm").read_text().strip()
    except OSError:
        return "ended"
