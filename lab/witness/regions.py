"""A region gets another steward, or moves to other servers, by proposal and approval."""

from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

from . import agencies, clients, operations
from .stage import Stage

FIRST_SEED = 97_100  # lower seeds keep the plans that they drew before these rounds existed


def change_a_steward(stage: Stage, rng: Random) -> None:
    """The old steward closes the region first. The new one opens it, through its gateway."""
    world, region = stage.world, rng.choice(stage.world.regions)
    former = world.stewards[region]
    gateway = rng.choice([it for it in world.gateways if it.agency != former])

    def answer_to_the_former() -> str | None:
        told = stage.operate(f"send --agency {former} open {region}").value
        return "applied" if told.get("applied") else told.get("rejection")

    def answer_to_the_new() -> str | None:
        told = clients.call(stage.record, gateway, "command", {"close": {"region": region}})
        answer = told.get("error", told).get("code") or told.get("outcome")
        return answer if answer in ("applied", "forbidden") else None

    stage.operate(f"send --agency {former} close {region} vehicle")
    agencies.agree(stage, f"steward {gateway.agency} {region}")
    world.stewards[region] = gateway.agency
    operations.await_whole(stage)
    stage.record.add(
        "new_steward",
        region=region,
        former=stage.eventually(30, "answer to a former steward", answer_to_the_former),
        new=stage.eventually(30, "answer to a steward", answer_to_the_new),
    )


def _moves(stage: Stage) -> list[tuple[int, int]]:
    """Each region with another that it can be put beside, and leave every server a seat."""
    groups = {region: set(group) for region, group in stage.groups.items()}
    return [
        (region, beside)
        for region, group in groups.items()
        for beside, goal in groups.items()
        if group != goal and all(sum(it in each for each in groups.values()) > 1 for it in group)
    ]


def _groups(status: dict[str, Any]) -> list[list[int]]:
    return [sorted(seat["server"] for seat in it["replicas"]) for it in status.get("regions", ())]


def _settled_groups(stage: Stage) -> list[list[int]]:
    return [sorted(it.number for it in group) for group in stage.groups.values()]


def relocate_a_region(stage: Stage, rng: Random) -> None:
    """A world with only one group first gets another server. A move that fails is proposed anew."""
    if not _moves(stage):
        operations.add_a_server(stage, rng)
        stage.settle()
    if not _moves(stage):
        return
    (region, beside), before = rng.choice(_moves(stage)), _settled_groups(stage)
    change, editions = f"relocate {region} --beside {beside}", [agencies.await_edition(stage)]

    # The last approval waits between steps, and meanwhile the clock may have to be set going.
    with ThreadPoolExecutor(1) as pool:
        attempt = pool.submit(agencies.propose, stage, change)

        def progress() -> str | None:
            nonlocal attempt
            if _groups(stage.status().value)[region : region + 1] == [before[beside]]:
                return "moved"
            if (edition := agencies.edition(stage) or 0) > editions[-1]:
                editions.append(edition)
                return "stepped"
            if attempt.done():
                attempt.result()
                attempt = pool.submit(agencies.propose, stage, change)
            return None

        while stage.eventually(48, f"step of `{change}`", progress) != "moved":
            pass
        stage.eventually(32, "end of the last approval", attempt.done)
        attempt.result()
    stage.record.add("amendment", change=change)
    operations.await_whole(stage)
    stage.settle()
    stage.record.add(
        "relocation",
        region=region,
        beside=beside,
        before=before,
        after=_settled_groups(stage),
        amendments=agencies.await_edition(stage) - editions[0],
        f=stage.world.shape.f,
    )


WEIGHTS = {change_a_steward: 5, relocate_a_region: 7}
