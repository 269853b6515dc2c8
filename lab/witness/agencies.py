"""An agency joins, and is expelled again, by the procedures of docs/amending.md."""

import shutil

from . import operations
from .stage import Stage

FIRST_SEED = 95_000  # lower seeds keep the plans that they drew before these rounds existed


def edition(stage: Stage) -> int | None:
    return stage.operate("amend status --timeout 3").value.get("edition")


def await_edition(stage: Stage) -> int:
    def told() -> list[int]:  # in a list, since edition 0 is an answer too
        return [it] if (it := edition(stage)) is not None else []

    return stage.eventually(74, "status of the amendments", told)[0]


def propose(stage: Stage, change: str, proposer: str | None = None) -> None:
    """The founders approve it, until one of them fails."""
    founders = [f"--world operator --agency {it}" for it in stage.world.agencies]
    proposal = stage.baton.run(f"amend propose {change} {proposer or founders[0]} --json")
    for founder in founders if proposal.ok else []:
        if not stage.baton.run(f"amend approve {proposal.value['id']} --no-wait {founder}").ok:
            break


def agree(stage: Stage, change: str, proposer: str | None = None) -> None:
    """A proposal is lost if the council restarts, and is made again."""

    def is_enacted() -> bool:
        now = edition(stage)
        if now == before:
            propose(stage, change, proposer)
        return now is not None and now > before

    before = await_edition(stage)
    stage.eventually(74, f"enactment of `{change}`", is_enacted)
    stage.record.add("amendment", change=change)


def _command(stage, name):
    """Only a command that the region has taken as the agency's own gets a certified rejection."""
    line = f"send --world {name} open 0 --json"
    given = stage.eventually(
        74, f"answer to {name}", lambda: stage.baton.run(line).value.get("rejection")
    )
    if given != "wrong_agency":
        stage.record.complain(74, f"`baton {line}` was rejected as {given}")


def _try_the_key(stage, key):
    for line in ("snapshot", "send spawn fire --at 5,5"):
        if stage.baton.run(f"{line} --timeout 2 --world first --key {key}").ok:
            stage.record.complain(75, f"`baton {line}` worked with the retired {key}")


def admit_and_expel(stage, rng):
    """It has a folder of its own, and may bring a server. Its key is changed in between."""
    world, name = stage.world, f"visitor-{round(stage.record.now())}"
    home, port = world.folder / name, next(world.ports) if rng.random() < 0.7 else None
    stage.baton.must(
        f"enrol {name} --name {name}" + (f" --server 127.0.0.1:{port}" if port else "")
    )
    shutil.copy(world.folder / "operator/world.toml", home)
    agree(stage, f"admit {name}/{name}.card.toml")
    key = f"{name}/keys/{name}.server-0.key"
    server = port and operations.start_newcomer(stage, name, key, port)
    operations.await_whole(stage)
    _command(stage, name)

    agree(stage, f"quota {name} --entities-max 7")
    agree(stage, f"rekey {name}", proposer=f"--world {name}")
    operations.await_whole(stage)
    _command(stage, name)
    _try_the_key(stage, f"{name}/keys/{name}.key")

    agree(stage, f"expel {name} --heir {rng.choice(world.agencies)}")
    operations.await_whole(stage)
    for key in home.glob("keys/*.key"):
        _try_the_key(stage, key.relative_to(world.folder))
    if server:
        server.retire()


WEIGHTS = {admit_and_expel: 4}
