"""Callers who ask for densities of every form, and record the cells that they are told."""

from random import Random
from typing import Any

from . import clients
from .processes import Process
from .stage import Stage
from .world import SIDE_M, Shape

FIRST_SEED = 140_000  # lower seeds keep the load that they had before these callers existed
FIRST_WIDE_SEED = 150_000
# Only a world of over 64 regions is drawn from certified squares.
WIDE = Shape(f=1, agencies=4, servers=8, columns=33, rows=2)
CELLS_MAX = 512


def ask(stage: Stage, gateway: Process, question: dict[str, Any]) -> dict[str, Any]:
    """Records the answer and gives it. Only the cells that have somebody are kept."""
    words = (
        f"{name}={','.join(map(str, it)) if isinstance(it, list) else it}"
        for name, it in question.items()
    )
    sent = stage.record.now()
    told = clients.call(stage.record, gateway, f"density?{'&'.join(words)}")
    if "error" not in told:
        told["counts"] = [[cell, count] for cell, count in enumerate(told["counts"]) if count]
        told["fire"] = sum(told["fire"])
    stage.record.add("density", client=gateway.name, sent=sent, question=question, **told)
    return told


def await_the_pause(stage: Stage, gateway: Process, tick: int) -> None:
    """A world this small is played on to a pause's tick, also for one who allows older counts."""

    def is_of_the_pause() -> bool:
        told = ask(stage, gateway, {"cell_m": 128, "max_age_s": 60})
        return told.get("loading") == [] and all(it["tick"] == tick for it in told["regions"])

    what = f"density of the pause on {gateway.name}"
    stage.eventually(393, what, is_of_the_pause, in_a_pause=True)


class Counter(clients.Client):
    """If nobody else uses its gateway, that has no mirror, and so counts from checkpoints."""

    def __init__(self, stage: Stage, rng: Random, name: str, gateway: Process) -> None:
        super().__init__(stage, rng, name)
        self.gateway = gateway

    def act(self) -> None:
        rng, area = self.rng, self.area()
        question = area | self.cells(area)
        if rng.random() < 0.5:
            question["max_age_s"] = rng.choice([1, 5, 60, 60])
        if rng.random() < 0.2:
            question["kind"] = rng.sample(clients.KINDS, rng.randint(1, 2))
        ask(self.stage, self.gateway, question)
        self.stage.load_ends.wait(0.1)

    def area(self) -> dict[str, Any]:
        """The world, any box, or all regions but one or two, which entities then cross unseen."""
        rng, shape, regions = self.rng, self.world.shape, self.world.regions
        sides = SIDE_M * shape.columns, SIDE_M * shape.rows
        (west, east), (south, north) = (sorted(rng.sample(range(it + 1), 2)) for it in sides)
        some = sorted(rng.sample(regions, len(regions) - rng.randint(1, 2)))
        return rng.choice([{}, {}, {"bbox_m": [west, south, east, north]}, {"region": some}])

    def cells(self, area: dict[str, Any]) -> dict[str, Any]:
        rng, shape = self.rng, self.world.shape
        if rng.random() < 0.4:
            return {"columns": rng.choice([1, 7, 128, CELLS_MAX]), "rows": rng.choice([1, 2, 50])}
        west, south, east, north = area.get("bbox_m", [0, 0, SIDE_M * shape.columns, 0])
        least = max(east - west, north - south) / (CELLS_MAX - 2)
        sides = [it for it in (1, 8, 16, 50, 64, 128, 256, 1000) if it >= least]
        return {"cell_m": rng.choice(sides)}
