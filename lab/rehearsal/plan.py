"""What every machine of a rehearsal is given alike: the scenario, the machines and the start."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Each role, and the port that it takes unless its line gives another.
PORTS = {"servers": 7400, "driver": 0, "judge": 7300, "recorder": 7400, "pages": 0, "reader": 0}


@dataclass(frozen=True)
class Machine:
    index: int
    role: str
    host: str
    port: int

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def name(self) -> str:
        return f"{self.index}-{self.role}"


def read_machines(path: Path) -> list[Machine]:
    """Each line is `ROLE HOST` or `ROLE HOST:PORT`, and `#` starts a comment."""
    machines: list[Machine] = []
    for number, line in enumerate(path.read_text().splitlines(), 1):
        if not (words := line.partition("#")[0].split()):
            continue
        host, _, port = words[-1].partition(":")
        if len(words) != 2 or words[0] not in PORTS or not (port or "0").isdecimal():
            roles = ", ".join(PORTS)
            raise SystemExit(f"{path}:{number}: expected one of {roles}, then HOST or HOST:PORT")
        machines.append(Machine(len(machines), words[0], host, int(port or PORTS[words[0]])))
    listed = [it.role for it in machines]
    if listed.count("judge") != 1 or "servers" not in listed or "driver" not in listed:
        raise SystemExit(f"{path}: a rehearsal needs servers, a driver and exactly one judge")
    return machines


@dataclass(frozen=True)
class Scenario:
    """Its times are seconds from the world's start."""

    path: Path
    tables: dict[str, Any]

    @staticmethod
    def read(path: Path) -> "Scenario":
        return Scenario(path.absolute(), tomllib.loads(path.read_text()))

    @property
    def warmup_s(self) -> float:
        return float(self.tables.get("warmup_s", 0))

    @property
    def end_s(self) -> float:
        return self.warmup_s + float(self.tables["duration_s"])

    @property
    def tick_hz(self) -> int:
        return int(self.tables["world"]["tick_hz"])

    def agency(self, number: int) -> str:
        """The name of an agency, counting round."""
        world = self.tables["world"]
        names = world.get("agency_names") or [f"agency-{n}" for n in range(world["agencies"])]
        return str(names[number % len(names)])

    def episodes(self) -> list[tuple[str, float, float]]:
        """Each stampede and fault, with its start and end."""
        found = []
        for it in self.tables.get("stampede", []) + self.tables.get("fault", []):
            start = self.warmup_s + it["at_s"]
            end = min(start + it.get("for_s", self.end_s), self.end_s)
            found.append((it.get("how", it.get("do", "stampede")), start, end))
        return found


@dataclass(frozen=True)
class Plan:
    scenario: Scenario
    machines: list[Machine]
    # The world's, in Unix seconds.
    start: int
    programs: Path

    def with_role(self, role: str) -> list[Machine]:
        return [it for it in self.machines if it.role == role]

    @property
    def judge(self) -> Machine:
        return self.with_role("judge")[0]
