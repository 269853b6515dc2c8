"""The benchmark's processes: a scenario's world, and the services that are measured."""

import http.client
import json
import math
import os
import re
import socket
import ssl
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import baton

PATIENCE_S = 300


def wait_until(check: Callable[[], object], process: subprocess.Popen[bytes]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline and process.poll() is None:
        with suppress(OSError):
            if check():
                return
        time.sleep(0.1)
    raise SystemExit(f"{process.args!r} did not get ready")


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def listens(port: int) -> bool:
    with socket.create_connection(("127.0.0.1", port)):
        return True


@contextmanager
def running(cores: list[int], log: Path, *command: object) -> Iterator[subprocess.Popen[bytes]]:
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    state = {**os.environ, "XDG_STATE_HOME": str(log.parent)}
    with log.open("ab") as out, subprocess.Popen(pinned, stdout=out, stderr=out, env=state) as it:
        try:
            yield it
        finally:
            it.terminate()


@contextmanager
def world(programs: Path, scenario: Path, scale: float, folder: Path) -> Iterator[Path]:
    """Plays the scenario with `scale` times its regions, entities and commands.

    Its servers keep their distance from each other. But they have no imitated links, which a
    gateway could not get through, so a gateway's own round trip is only that of loopback.
    """
    text = re.sub(r"(?m)^(clients_remote|agency_mbit_s) =.*", "", scenario.read_text())
    grid = [round(n * math.sqrt(scale)) for n in tomllib.loads(text)["world"]["regions"]]
    text = re.sub(r"(?m)^regions =.*", f"regions = {grid}", text.split("[watchers]")[0])
    text = re.sub(r"(?m)^(count|per_s) = (\d+)", lambda it: scaled(it, scale), text)
    text = re.sub(r"(?m)^(servers|agencies) = (\d+)", lambda it: at_most(it, 48 * scale), text)
    (copy := folder / "scenario.toml").write_text(text)
    kept, cores = folder / "world", sorted(os.sched_getaffinity(0))
    play = [programs / "baton-lab", "run", copy, "--set", "duration_s=900", "--keep", kept]
    with running(cores, folder / "world.log", *play) as process:
        wait_until(lambda: " behind" in (folder / "world.log").read_text(), process)
        yield kept


def scaled(line: re.Match[str], scale: float) -> str:
    return f"{line[1]} = {round(int(line[2]) * scale)}"


def at_most(line: re.Match[str], most: float) -> str:
    return f"{line[1]} = {min(int(line[2]), max(4, round(most)))}"


class RefusedError(OSError):
    pass


def cpu_s(task: Path) -> float:
    """`task` is the folder of a process or a thread in `/proc`."""
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def unless_refused(text: bytes) -> Any:
    answer = json.loads(text)
    if "error" in answer:
        raise RefusedError(answer["error"]["message"])
    return answer


@dataclass(frozen=True)
class Gateway:
    port: int
    pid: int
    tokens: Path

    def token(self, role: str = "view") -> str:
        return (self.tokens / f"{role}.token").read_text().strip()

    def trust(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.tokens / "certificate.pem")

    def python(self, role: str = "view") -> baton.Gateway:
        certificate = self.tokens / "certificate.pem"
        return baton.connect(f"localhost:{self.port}", token=self.token(role), ca_file=certificate)

    def opener(self, role: str = "view") -> Callable[..., http.client.HTTPResponse]:
        """Gets paths, or posts JSON to them, over one connection."""
        line = http.client.HTTPSConnection(
            "localhost", self.port, context=self.trust(), timeout=PATIENCE_S
        )
        head = {"Authorization": f"Bearer {self.token(role)}", "Content-Type": "application/json"}

        def ask(path: str, body: object = None) -> http.client.HTTPResponse:
            line.request("POST" if body else "GET", path, json.dumps(body) if body else None, head)
            return line.getresponse()

        return ask

    def caller(self, role: str = "view") -> Callable[..., Any]:
        ask = self.opener(role)
        return lambda *request: unless_refused(ask(*request).read())

    def lines(self, path: str) -> Iterator[Any]:
        return map(unless_refused, self.opener()(path))

    def cpu_s(self) -> float:
        return cpu_s(Path(f"/proc/{self.pid}"))

    def memory_mb(self, key: str) -> int:
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(status.partition(f"{key}:")[2].split()[0]) * 1024 // 10**6


@contextmanager
def gateway(programs: Path, world: Path, cores: list[int]) -> Iterator[Gateway]:
    port, tokens = free_port(), world.with_name("tokens")
    serve = ["gateway", "--world", world, "--tokens", tokens, "--listen", f"127.0.0.1:{port}"]
    with running(cores, world.with_name("gateway.log"), programs / "baton", *serve) as process:
        wait_until(lambda: listens(port), process)
        yield Gateway(port, process.pid, tokens)
