"""An agency joins, and is expelled again, by the procedures of docs/amending.md."""

import shutil

from . import operations

FIRST_SEED = 95_000  # lower seeds keep the plans that they drew before these rounds existed


def _agree(stage, change, proposer=None):
    """The founders approve it. A proposal is lost if the council restarts, and is made again."""
    founders = [f"--world operator --agency {it}" for it in stage.world.agencies]

    def edition():
        def status():
            told = stage.operate("amend status --timeout 3").value
            return "edition" in told and told

        return stage.eventually(74, "status of the amendments", status)["edition"]

    def is_enacted():
        if edition() > before:
            return True
        proposal = stage.baton.run(f"amend propose {change} {proposer or founders[0]} --json")
        for founder in founders if proposal.ok and "id" in proposal.value else []:
            if not stage.baton.run(f"amend approve {proposal.value['id']} --no-wait {founder}").ok:
                break
        return False

    before = edition()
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
    _agree(stage, f"admit {name}/{name}.card.toml")
    key = f"{name}/keys/{name}.server-0.key"
    server = port and operations.start_newcomer(stage, name, key, port)
    operations.await_whole(stage)
    _command(stage, name)

    _agree(stage, f"quota {name} --entities-max 7")
    _agree(stage, f"rekey {name}", proposer=f"--world {name}")
    operations.await_whole(stage)
    _command(stage, name)
    _try_the_key(stage, f"{name}/keys/{name}.key")

    _agree(stage, f"expel {name} --heir {rng.choice(world.agencies)}")
    operations.await_whole(stage)
    for key in home.glob("keys/*.key"):
        _try_the_key(stage, key.relative_to(world.folder))
    if server:
        server.retire()


WEIGHTS = {admit_and_expel: 4}
