"""A server dies, and its agency's standby takes its place with no operator."""

from random import Random

from . import operations
from .processes import Server
from .stage import Stage
from .strains import spell

FIRST_SEED = 130_000  # lower seeds keep the plans that they drew before these rounds existed
WAIT_S = 8


def _await_takeover(stage: Stage, standby: Server, leaver: Server) -> None:
    def takeovers() -> list[dict]:
        rows = stage.operate("status --timeout 2").value.get("takeovers", [])
        return [it for it in rows if it["standby"]["server"] == standby.number]

    [takeover] = stage.eventually(303, f"takeover by {standby.name}", takeovers)
    if takeover["retired"]["server"] != leaver.number:
        stage.record.complain(303, f"{leaver.name} is dead, and the takeover is {takeover}")


def leave_to_a_standby(stage: Stage, rng: Random) -> None:
    """The dead server then returns with its disk, while f of the standby's mates are down."""
    world, leaver = stage.world, operations.any_but_the_first(stage, rng)
    port, key = next(world.ports), world.next_key(leaver.agency)
    operations._amend(stage, leaver.agency, f"add-server {leaver.agency} 127.0.0.1:{port}")
    stage.record.add("fault", what="dead for good", name=leaver.name)
    leaver.retire()
    standby = operations.start_newcomer(stage, leaver.agency, key, port)
    _await_takeover(stage, standby, leaver)
    operations.await_whole(stage)
    stage.calm.wait()
    stage.settle()

    group = rng.choice([it for it in stage.groups.values() if standby in it])
    down = rng.sample([it for it in group if it is not standby], world.shape.f)
    for server in down:
        stage.record.add("fault", what="kill", name=server.name)
        server.kill()
    with leaver.lock:
        leaver.retired = False
        leaver.start()
        leaver.retired = True
    with spell(stage, f"the retired {leaver.name} back"):
        pass
    if leaver.is_healthy():
        stage.record.complain(39, f"the retired {leaver.name} says `ok`")
    leaver.kill()
    for server in down:
        server.start()


WEIGHTS = {leave_to_a_standby: 4}
