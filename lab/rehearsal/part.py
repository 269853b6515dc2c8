"""One machine's part in a rehearsal: it runs its role's program, and samples it until that ends."""

import json
import math
import os
import random
import resource
import shutil
import socket
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import asdict, dataclass
from http.client import HTTPConnection
from pathlib import Path
from threading import Thread

from . import clock
from .plan import Machine, Plan
from .sampler import Sampler

SAMPLE_S = 5
PROBES_PER_S = 10
# After the run's end. The servers stop by themselves after 45 s, and a judge may be far behind.
PATIENCE_S = {"judge": 1_800, "driver": 1_800, "servers": 90}
OTHERS_PATIENCE_S = 150
LOG_BYTES_KEPT = 100_000
# The judge reads all over 20 GB, so it gets huge pages.
SETTINGS = {"judge": {"MIMALLOC_ALLOW_THP": "1"}}


@dataclass(frozen=True)
class Part:
    plan: Plan
    me: Machine
    # Both are this machine's own folders.
    scratch: Path
    results: Path

    def play(self, sets_clock: bool) -> int:
        """Returns its program's exit code."""
        self.prepare()
        record = asdict(self.me) | {"clock": self.meet_judge(sets_clock), "exit": None}
        (self.results / "machine.json").write_text(json.dumps(record))
        if self.me.role in ("recorder", "pages", "reader"):
            subprocess.run(self.lab("folder", f"--dir={self.scratch / 'world'}"), check=True)
        with (self.scratch / "program.log").open("wb") as log:
            settings = os.environ | SETTINGS.get(self.me.role, {})
            program = subprocess.Popen(self.command(), stdout=log, stderr=log, env=settings)
        try:
            self.watch(program)
        finally:
            stop(program)
            record |= {"exit": program.returncode, "disk_mb": megabytes_in(self.scratch)}
            (self.results / "machine.json").write_text(json.dumps(record))
            for path in self.scratch.glob("*.log"):
                (self.results / path.name).write_bytes(path.read_bytes()[-LOG_BYTES_KEPT:])
        return program.returncode

    def prepare(self) -> None:
        if self.results.exists():
            raise SystemExit(f"{self.results} has the results of another run")
        self.results.mkdir(parents=True)
        shutil.copyfile(self.plan.scenario.path, self.results / "scenario.toml")
        servers = "".join(f"{it.address}\n" for it in self.plan.with_role("servers"))
        (self.scratch / "machines.txt").write_text(servers)
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

    def meet_judge(self, sets_clock: bool) -> dict[str, float] | None:
        """Returns how this machine's clock stands when its program starts."""
        judge = self.plan.judge
        if self.me == judge:
            link = socket.socket(type=socket.SOCK_DGRAM)
            link.bind((self.listens_on(), judge.port))
            Thread(target=clock.tell, args=[link], daemon=True).start()
            return None
        if sets_clock:
            clock.step(clock.compare(judge.host, judge.port, self.plan.start))
        return asdict(clock.compare(judge.host, judge.port, self.plan.start))

    def listens_on(self) -> str:
        return self.me.host if self.me.host == "127.0.0.1" else "0.0.0.0"

    def lab(self, verb: str, *more: str) -> list[str]:
        plan, machines = self.plan, self.scratch / "machines.txt"
        shared = [str(plan.scenario.path), f"--machines={machines}", f"--start={plan.start}"]
        return [str(plan.programs / "baton-lab"), verb, *shared, *more]

    def baton(self, verb: str, *more: str) -> list[str]:
        return [str(self.plan.programs / "baton"), verb, f"--world={self.scratch / 'world'}", *more]

    def command(self) -> list[str]:
        plan, me, peers = self.plan, self.me, self.plan.with_role(self.me.role)
        place, report = peers.index(me), f"--report={self.results / 'report.json'}"
        match me.role:
            case "servers":
                disks = f"--dir={self.scratch / 'disks'}"
                return self.lab("share", "--real-links", f"--machine={place}", disks, report)
            case "driver":
                return self.lab("drive", f"--judge={plan.judge.address}")
            case "judge":
                drivers = f"--drivers={len(plan.with_role('driver'))}"
                return self.lab("run", drivers, f"--listen={self.listens_on()}:{me.port}", report)
            case "recorder":
                return self.baton(
                    "record",
                    str(self.scratch / f"kept-{place + 1}"),
                    f"--agency={plan.scenario.agency(place)}",
                    f"--share={place + 1}/{len(peers)}",
                    f"--until={int(plan.scenario.end_s * plan.scenario.tick_hz)}",
                    f"--metrics=127.0.0.1:{me.port}",
                )
            case _:
                paths = [plan.scenario.path, plan.programs, self.scratch / "world", self.results]
                viewers = [sys.executable, "-m", f"{__package__}.viewers", me.role, str(plan.start)]
                return [*viewers, *map(str, paths)]

    def watch(self, program: subprocess.Popen[bytes]) -> None:
        start, end_s = self.plan.start, self.plan.scenario.end_s
        deadline = start + end_s + PATIENCE_S.get(self.me.role, OTHERS_PATIENCE_S)
        sampler = Sampler(start)
        if self.me in self.plan.with_role("recorder")[:1]:
            Thread(target=self.list_recorders, args=[start + end_s / 2], daemon=True).start()
        with (self.results / "samples.jsonl").open("w") as samples:
            while program.poll() is None and time.time() < deadline:
                due = start + SAMPLE_S * (math.floor((time.time() - start) / SAMPLE_S) + 1)
                # The probes come at random, or they would keep step with the ticks.
                while (rest := random.expovariate(PROBES_PER_S)) < due - time.time():
                    time.sleep(rest)
                    sampler.probe()
                time.sleep(max(0, due - time.time()))
                sample = sampler.sample()
                if self.me.role == "recorder":
                    sample["lag_s"] = self.recorders_lag_s()
                print(json.dumps(sample, separators=(",", ":")), file=samples, flush=True)

    def recorders_lag_s(self) -> float | None:
        line = HTTPConnection("127.0.0.1", self.me.port, timeout=1)
        with suppress(OSError, IndexError):
            line.request("GET", "/metrics")
            page = line.getresponse().read().decode()
            return float(page.split("\nbaton_recorder_lag_seconds ")[1].split()[0])
        return None

    def list_recorders(self, at: float) -> None:
        """Keeps the world's own word on who is named."""
        time.sleep(max(0, at - time.time()))
        with (self.results / "recorders.jsonl").open("w") as listed:
            subprocess.run(self.baton("recorders", "--json"), stdout=listed, check=False)


def stop(program: subprocess.Popen[bytes]) -> None:
    program.terminate()
    try:
        program.wait(30)
    except subprocess.TimeoutExpired:
        program.kill()
        program.wait()


def megabytes_in(folder: Path) -> int:
    return sum(it.stat().st_size for it in folder.rglob("*") if it.is_file()) // 10**6
