"""A SUMO scenario, played in this process. Other modules take libsumo from here."""

import gzip
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, redirect_stdout
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from tempfile import TemporaryDirectory
from xml.etree import ElementTree

import numpy as np
from numpy.typing import NDArray

# It may print advice as it loads, and a shell reads what `--extent` prints.
with redirect_stdout(sys.stderr):
    import libsumo as libsumo

Points = NDArray[np.float64]
"""A row of two numbers for each point."""

PEDESTRIAN = "pedestrian"
# Its place among the counts that SUMO saves of its people, and of its containers.
WAITING_FOR_A_RIDE = 7
FLOWS = {"flow", "personFlow", "containerFlow"}
SAVE_GENERATORS = "--save-state.rng"
GZIP_MAGIC = b"\x1f\x8b"


class ScenarioError(Exception):
    pass


@dataclass(frozen=True)
class Traffic:
    """The vehicles and the people at one step. Each column has the vehicles first."""

    vehicles: Sequence[str]
    people: Sequence[str]
    classes: list[str]
    places: Points
    speeds_mps: NDArray[np.float64]
    angles_deg: NDArray[np.float64]
    """Clockwise from the network's y axis."""
    teleporting: Sequence[str]
    """Other vehicles, which SUMO has lifted out of a jam, and which have no place meanwhile."""


class Scenario:
    """libsumo has one simulation for the whole process."""

    def __init__(self, config: Path, options: Sequence[str]) -> None:
        self._config = config
        self._classes: dict[str, str] = {}
        if not any(it.startswith(SAVE_GENERATORS) for it in options):
            options = [*options, SAVE_GENERATORS]
        with self._plainly():
            libsumo.start(["sumo", "--configuration-file", str(config), *options])
        self.step_s: float = libsumo.simulation.getDeltaT()
        self.corners: Points = np.array(libsumo.simulation.getNetBoundary())
        # SUMO leaves those who wait for a ride out of its count of what is still to happen. If they
        # come from a saved state it subtracts them twice, and the count stays short by that many.
        state = libsumo.simulation.getOption("load-state")
        self._uncounted = _waiting_in(Path(state)) if state else 0
        if state and (why := _why_inexact(Path(state))):
            raise ScenarioError(
                f"{why}, so after --load-state SUMO would give other traffic than before. Leave "
                "out --load-state: the scenario is then played from its beginning, which is exact"
            )

    @staticmethod
    def close() -> None:
        """Finishes the files that the scenario writes, if one is loaded."""
        if libsumo.isLoaded():
            libsumo.close()

    @property
    def next_time_s(self) -> float:
        """The time of the state that the next step gives, as SUMO's own outputs date it."""
        return float(libsumo.simulation.getTime())

    @property
    def is_over(self) -> bool:
        if (end_s := libsumo.simulation.getEndTime()) >= 0:
            return bool(self.next_time_s >= end_s)
        expected = libsumo.simulation.getMinExpectedNumber() + self._uncounted
        return bool(expected <= 0) and not libsumo.vehicle.getIDCount()

    def step(self) -> None:
        with self._plainly():
            libsumo.simulationStep()

    def traffic(self) -> Traffic:
        vehicle, person = libsumo.vehicle, libsumo.person
        vehicles, people = vehicle.getIDList(), person.getIDList()
        known = self._classes
        self._classes = {it: known.get(it) or vehicle.getVehicleClass(it) for it in vehicles}
        # One entity at a time, while SUMO has it in the processor's cache.
        rows = (
            (*domain.getPosition(name), domain.getSpeed(name), domain.getAngle(name))
            for domain, names in [(vehicle, vehicles), (person, people)]
            for name in names
        )
        numbers = _table(rows, 4)
        return Traffic(
            vehicles,
            people,
            [*self._classes.values(), *[PEDESTRIAN] * len(people)],
            places=numbers[:, :2],
            speeds_mps=numbers[:, 2],
            angles_deg=numbers[:, 3],
            teleporting=vehicle.getTeleportingIDList(),
        )

    @property
    def is_on_earth(self) -> bool:
        """Without a projection, SUMO gives metres when it is asked for degrees."""
        here, a_metre_on = self.lon_lat(self.corners[0] + [[0, 0], [0, 1]])
        return bool(abs(a_metre_on[1] - here[1]) < 0.5)

    def lon_lat(self, places: Points) -> Points:
        return _table(map(libsumo.simulation.convertGeo, *places.T.tolist()), 2)

    @contextmanager
    def _plainly(self) -> Iterator[None]:
        try:
            yield
        except (libsumo.TraCIException, libsumo.FatalTraCIError) as error:
            raise ScenarioError(f"SUMO cannot play {self._config}: {error}") from None


def _waiting_in(state: Path) -> int:
    """Those who wait for a ride in a saved state. libsumo would not list the containers."""
    counts = (it.attrib["state"] for it in _elements(state) if it.tag == "transportables")
    return sum(int(it.split()[WAITING_FOR_A_RIDE]) for it in counts)


def _why_inexact(state: Path) -> str | None:
    """Why the state that has just been loaded would not go on as the run that saved it did."""
    lists = [libsumo.simulation.getOption(it) for it in ("route-files", "additional-files")]
    names = [name.strip() for names in lists for name in names.split(",") if name.strip()]
    # These come out otherwise even if the generators are as they were.
    for path in [*map(Path, names), state]:
        for element in _elements(path):
            has_odds = "probability" in element.attrib or "exp" in element.get("period", "")
            if element.tag == "routeDistribution" or (element.tag in FLOWS and has_odds):
                return f"the {element.tag} {element.get('id', '')} in {path} is random"
    if not (saved := _generators(state)):
        return f"{state} was saved without {SAVE_GENERATORS}"
    with TemporaryDirectory() as folder:
        libsumo.simulation.saveState(str(again := Path(folder, "state.xml")))
        if _generators(again) != saved:
            return 'something random, such as arrivalPos="random", was drawn a second time'
    return None


def _generators(state: Path) -> dict[str, str]:
    return next((dict(it.attrib) for it in _elements(state) if it.tag == "rngState"), {})


def _elements(path: Path) -> Iterator[ElementTree.Element]:
    """Those of one of SUMO's files, and of the files that it includes."""
    # SUMO too goes by a file's first bytes, whatever its name.
    with path.open("rb") as start:
        is_packed = start.read(len(GZIP_MAGIC)) == GZIP_MAGIC
    with gzip.open(path) if is_packed else path.open("rb") as file:
        for _, element in ElementTree.iterparse(file):
            if element.tag == "include":
                yield from _elements(path.parent / element.attrib["href"])
            yield element
            element.clear()


def _table(rows: Iterator[tuple[float, ...]], width: int) -> NDArray[np.float64]:
    return np.fromiter(chain.from_iterable(rows), np.float64).reshape(-1, width)
