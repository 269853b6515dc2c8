"""Sets up and runs the exercise's world on this machine, with the commands of docs/joining.md.

Real agencies would each do their own part, in their own folder. Here all share one.
"""

import random
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from typing import IO, Self

import baton

from .town import Town

AGENCIES = ("aviation", "council", "fire", "transport")
SERVERS_EACH = 2
# Time to write the disks before the world starts. If one proves too short, the next is tried.
HEAD_STARTS_S = (3, 10, 30, 90)
# Time to spawn before the fire starts.
WARM_UP_S = 5
# A command for an entity that is crossing a cut border is answered when the cut heals.
COMMAND_TIMEOUT_S = 280
FAULTS = Path(__file__).with_name("faults.toml")


class WorldError(Exception):
    pass


class LocalWorld:
    def __init__(self, program: str, folder: Path, town: Town, regions: int) -> None:
        self._program, self._folder, self._world = program, folder, folder / "world"
        self._running = ExitStack()
        self.map_links: dict[str, str] = {}
        self.gateways: dict[str, baton.Gateway] = {}
        ports = _free_ports(len(AGENCIES) * SERVERS_EACH)
        for agency in AGENCIES:
            servers = [f"--server=127.0.0.1:{ports.pop()}" for _ in range(SERVERS_EACH)]
            self._do("enrol", self._world, "--name", agency, *servers)
        # Nobody lives in the far corner, but the map must reach it.
        (west, south), (east, north) = town.box
        rows = [f"{lon},{lat},1" for lon, lat in town.people.homes]
        homes = folder / "homes.csv"
        homes.write_text("\n".join(["lon,lat,people", *rows, f"{east},{north},0\n"]))
        self._assemble("--cut", regions, "--population-file", homes, f"--origin={west},{south}")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._running.close()

    @property
    def first_tick(self) -> int:
        return WARM_UP_S * self.gateways["council"].world.tick_hz

    def start(self, drill_s: float | None) -> None:
        """With `drill_s`, the servers are a drill's, which plays its faults over that long."""
        if drill_s is None:
            self._servers = self._launch("up", self._world, output=subprocess.DEVNULL)
        else:
            times = {
                "warmup_s": WARM_UP_S,
                "duration_s": drill_s,
                "fault.0.at_s": drill_s * 0.45,
                "fault.0.for_s": min(drill_s * 0.2, 10),
            }
            self._servers = self._launch(
                *("run", FAULTS, "--world", self._world),
                *(f"--set={key}={value}" for key, value in times.items()),
                *("--record", self._folder / "recording", "--report", self._folder / "drill.json"),
                program=self._find_lab(),
            )
        for agency in AGENCIES:
            self._open_gateway(agency)

    def finish(self) -> bool:
        """Stops the servers. A drill then prints its report; false if that is not a pass."""
        self._servers.terminate()
        return self._servers.wait() == 0

    def _assemble(self, *the_map: object) -> None:
        """The world file names its start, and the disks can only be made afterwards."""
        for head_start_s in HEAD_STARTS_S:
            start = datetime.fromtimestamp(time.time() + head_start_s, UTC)
            self._do(
                "assemble",
                *self._world.glob("*.card.toml"),
                *("--out", self._world, "--name", "evacuation", "--start", f"{start:%FT%T.%fZ}"),
                *(*the_map, "--patches-per-server", 4),
            )
            self._do("init-disks", self._world)
            if (left_s := start.timestamp() - time.time()) > 0:
                # The agencies spawn at once, and must not be long before the start.
                time.sleep(max(0, left_s - HEAD_STARTS_S[0]))
                return
            shutil.rmtree(self._world / "data")
            (self._world / "world.toml").unlink()
        raise WorldError(f"the disks in {self._world} took over {HEAD_STARTS_S[-1]} s to make")

    def _find_lab(self) -> Path:
        lab = Path(shutil.which(self._program) or self._program).absolute().with_name("baton-lab")
        if not lab.is_file():
            raise WorldError(f"a drill needs the program {lab}, which `make build` makes")
        return lab

    def _open_gateway(self, agency: str) -> None:
        log = self._folder / f"{agency}-gateway.log"
        process = self._launch(
            *("gateway", "--world", self._world, "--agency", agency),
            *("--listen", "127.0.0.1:0", "--timeout", COMMAND_TIMEOUT_S, "--until-end-of-input"),
            output=subprocess.PIPE,
            log=self._running.enter_context(log.open("w")),
        )
        assert process.stdout
        if not (words := process.stdout.readline().split()):
            raise WorldError(f"{agency}'s gateway did not start: {log.read_text()}")
        last = next(line for line in process.stdout if line.startswith("the live map: "))
        links = Path(last.removeprefix("the live map: its links are in ").strip()).read_text()
        self.map_links[agency] = dict(map(str.split, links.splitlines()))["view"]
        self.gateways[agency] = self._running.enter_context(baton.connect(words[-1]))

    def _do(self, *arguments: object) -> None:
        try:
            done = subprocess.run([self._program, *map(str, arguments)], capture_output=True)
        except FileNotFoundError:
            raise WorldError(f"there is no program {self._program}: give --baton") from None
        if done.returncode:
            raise WorldError(f"baton {arguments[0]}: {done.stderr.decode().strip()}")

    def _launch(
        self,
        *arguments: object,
        program: Path | None = None,
        output: int | None = None,
        log: IO[str] | None = None,
    ) -> subprocess.Popen[str]:
        command = [program or self._program, *map(str, arguments)]
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=output, stderr=log, text=True
        )
        self._running.enter_context(process)
        self._running.callback(process.kill)
        return process


def _free_ports(count: int) -> list[int]:
    """Below those that Linux gives to outgoing connections, so none is taken in the meantime."""
    ports: list[int] = []
    for port in random.sample(range(8_500, 10_000), 1_000):
        with socket.socket() as probe:
            if len(ports) < count and probe.connect_ex(("127.0.0.1", port)):
                ports.append(port)
    return ports
