"""A large world of moving entities on a dozen servers, made with `baton` alone."""

import math
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from ..stage import running, wait_until

REGIONS = 1_024
ENTITIES = 10_000_000
SERVERS = 12
AGENCIES = 4
REGION_M = 1_000
# Each agency has one named aircraft, and one named engine, among so many.
AIRCRAFT_IN = 5_000
ENGINE_IN = 200


@dataclass(frozen=True)
class World:
    folder: Path
    program: Path
    side: int
    entities: int
    pids: list[int]

    @property
    def side_m(self) -> int:
        return self.side * REGION_M

    @property
    def share(self) -> float:
        """Of the pages and the writes. A larger world gets no more."""
        return min(1, self.entities / ENTITIES)

    @property
    def latecomers(self) -> int:
        """Those of its entities that are not in the genesis, which an early count may lack."""
        return 0

    @property
    def turnover(self) -> float:
        """The most by which commands can have changed the number of its entities."""
        return 0

    @property
    def aircraft(self) -> int:
        return AGENCIES * len(range(1, self.entities // AGENCIES, AIRCRAFT_IN))

    def ids(self) -> list[int]:
        """Those of the gateway's own agency, in the order of its table."""
        lines = (self.folder / "agency-0.ids.csv").read_text().splitlines()[1:]
        return [int(line.split(",")[1]) for line in lines]


def row(agency: int, number: int) -> str:
    if number % AIRCRAFT_IN == 1:
        return f"aircraft,wander,70,5,Tanker {agency}-{number},plane"
    if number % ENGINE_IN == 0:
        return f"vehicle,wander,17,10,Engine {agency}-{number},fire engine"
    return "vehicle,wander,14,15,," if number % 100 < 35 else "person,wander,1.5,30,,"


def write_table(path: Path, agency: int, count: int, side_m: int, seed: int) -> None:
    """A fifth of them are in towns, which have about four times as many as the country."""
    dice = np.random.default_rng([seed, agency])
    towns = np.random.default_rng(seed).uniform(0, side_m, (max(1, side_m**2 // 10**8), 2))
    places = dice.uniform(0, side_m, (count, 2))
    in_town = dice.random(count) < 0.2
    near = towns[dice.integers(len(towns), size=count)] + dice.normal(0, 1_100, (count, 2))
    places[in_town] = near[in_town] % side_m
    with path.open("w") as file:
        file.write("x_m,y_m,kind,plan,speed_mps,turn_s,name,type\n")
        whole = places.astype(int).clip(1, side_m - 1).tolist()
        file.writelines(f"{x},{y},{row(agency, n)}\n" for n, (x, y) in enumerate(whole))


def make(program: Path, folder: Path, side: int, entities: int, seed: int, port: int) -> None:
    tables = [folder.with_name(f"table-{agency}.csv") for agency in range(AGENCIES)]
    for agency, table in enumerate(tables):
        write_table(table, agency, entities // AGENCIES, side * REGION_M, seed)
    loads = [f"--load=agency-{agency}={table}" for agency, table in enumerate(tables)]
    shape = [f"--grid={side}x{side}", f"--servers={SERVERS}", f"--port={port}"]
    subprocess.run([program, "init", folder, *shape, *loads], check=True, capture_output=True)
    for spare in [*tables, *folder.glob("*.load")]:
        spare.unlink()


@contextmanager
def played(program: Path, share: float, folder: Path, seed: int, port: int) -> Iterator[World]:
    """Plays a copy of `folder/genesis-SHARE`, which is made if an earlier run has not left it."""
    side = round(math.sqrt(REGIONS * share))
    entities = ENTITIES * side**2 // REGIONS // AGENCIES * AGENCIES
    genesis, world = folder / f"genesis-{share}", folder / "world"
    if not genesis.exists():
        make(program, genesis, side, entities, seed, port)
    shutil.rmtree(world, ignore_errors=True)
    shutil.copytree(genesis, world, ignore=shutil.ignore_patterns("genesis"))
    cores, at = sorted(os.sched_getaffinity(0)), f"--world={world}"
    serve = [program, "serve", at, "--history-mib=512", f"--run-folder={world / 'run'}"]
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, world, ignore_errors=True)
        servers = [
            stack.enter_context(running(cores, folder / "servers.log", *serve, f"--key={key}"))
            for key in sorted(world.glob("keys/*.server-*.key"))
        ]

        def succeeds(*command: str) -> bool:
            return subprocess.run([program, *command, at], capture_output=True).returncode == 0

        wait_until(lambda: succeeds("status"), servers[0])
        wait_until(lambda: succeeds("clock", "start"), servers[0])
        yield World(world, program, side, entities, [it.pid for it in servers])
