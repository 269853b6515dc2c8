"""Rounds with a disk that is rolled back without a trace, and orders whose outcome is in doubt."""

import shutil
import threading
import time

from . import clients, disturbances, network, operations
from .hardships import await_health
from .processes import OUTCOME_UNKNOWN
from .strains import cut_off_the_operators, direct

FIRST_SEED = 40_000  # lower seeds keep the plans that they drew before these rounds existed


def _write_back(copy, data):
    """Over the same files, which so keep their times of birth."""
    for file in data.iterdir():
        if not (copy / file.name).exists():
            file.unlink()
    for file in copy.iterdir():
        shutil.copyfile(file, data / file.name)


def roll_back_in_place(stage, rng, server):
    """Leaves the server stopped, with the disk that it had some seconds before."""
    copy = server.home / "snapshot"
    server.freeze()
    time.sleep(0.2)  # for a write that it had begun
    shutil.copytree(server.data, copy)
    server.revive()
    await_health(stage)
    time.sleep(rng.choice([1, 3, 12]))
    stage.record.add("fault", what="old disk in place", name=server.name)
    server.kill()
    _write_back(copy, server.data)
    shutil.rmtree(copy)


def old_disk_in_place(stage, rng):
    """It does not look copied. Its mates may restart first, and so may it, offline."""
    await_health(stage)
    server = rng.choice(stage.world.servers)
    party, noticed = server.party, operations.times_noticed(server)
    roll_back_in_place(stage, rng, server)
    if rng.random() < 0.5:
        server.party = network.OFFLINE
        server.start()
        time.sleep(1)
        server.kill()
        server.party = party
    mates_restart = rng.random() < 0.4
    for mate in stage.world.servers if mates_restart else ():
        mate.kill()
    for each in stage.world.servers:
        each.start()
    await_health(stage)
    has_rejoined = operations.times_noticed(server) > noticed
    stage.record.add(
        "rollback", name=server.name, has_rejoined=has_rejoined, mates_restart=mates_restart
    )


def amend_while_cut_off(stage, rng):
    """What the operators are told of an amendment is true, and submitting it again is safe."""

    def enacted():
        stage.operate("amend status --timeout 3")  # which fetches them
        return len(list(stage.world.folder.glob("operator/amendments/*")))

    def submit_cut_off(file):
        before = enacted()
        cut_off_the_operators(stage, rng)
        line = f"amend submit {file} --no-wait --timeout 3"
        ran = stage.operate(line, stage.world.command_line_party)
        disturbances.heal(stage)
        # The world cannot be healthy yet, since the server has not moved to its new address.
        stage.eventually(30, "ticks in every region", stage.ticks_everywhere)
        time.sleep(3)
        told = {"code": ran.code, "error": ran.error[-300:]}
        stage.record.add("submission", is_enacted=enacted() > before, **told)

    await_health(stage)
    operations.change_an_address(stage, rng, first_try=submit_cut_off)


def direct_through_a_gateway(stage, rng):
    """Another gateway countersigns. Either may be frozen until the call's time is up."""
    await_health(stage)
    director, countersigner = stage.world.gateways
    if "--countersign" not in countersigner.line:
        stage.record.add("fault", what="kill", name=countersigner.name)
        countersigner.kill()
        countersigner.line += f" --countersign {director.agency}"
        countersigner.start()
        time.sleep(2)
    frozen, after_s = rng.choice(stage.world.gateways), rng.choice([0.02, 0.1, 0.5, 3])

    def freeze():
        time.sleep(after_s)
        stage.record.add("fault", what="freeze", name=frozen.name)
        frozen.freeze()
        time.sleep(6)
        frozen.revive()

    def order(speed):
        freezer = threading.Thread(target=freeze)
        freezer.start()
        answer = clients.call(stage.record, director, "clock", {"change": "speed", "speed": speed})
        freezer.join()
        if not (error := answer.get("error")):
            return 0, ""
        return OUTCOME_UNKNOWN if error["code"] in ("unknown", "lost") else 2, str(error)

    direct(stage, rng, order, may_fail=True)


WEIGHTS = {old_disk_in_place: 6, amend_while_cut_off: 5, direct_through_a_gateway: 4}
NEED_ISOLATION = {amend_while_cut_off}
