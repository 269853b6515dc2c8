"""Operations that bring their own fault: hindered starts, full disks, cut-off operators and liars.

Each waits for the round's disturbance to end, so that it alone decides which servers run.
"""

import contextlib
import json
import os
import resource
import subprocess
import time

from . import disturbances, network
from .clients import FILTER, GatewayUser
from .world import SIDE_M

# Lower seeds keep the plans that they drew before these rounds existed.
FIRST_SEED, FIRST_SEED_WITH_FULL_DISKS = 10_000, 20_000
LIES = [
    "silent", "slow", "censor", "equivocate", "duplicate",
    "erase", "seize", "replay", "forge", "mislead",
]  # fmt: skip
# Root reads any file, unless it gives up these two capabilities.
AS_A_PLAIN_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def await_health(stage):
    stage.calm.wait()
    stage.settle()


def _a_healthy_group(stage, rng):
    await_health(stage)
    return stage.groups[rng.choice(stage.world.regions)]


def _start_hindered(stage, servers, how, wrapper, unreadable=()):
    """Starts stopped servers under `wrapper` for a second, and records how each fared."""
    children = {}
    for server in servers:
        with open(server.log, "a") as log:
            argv = [*wrapper, stage.baton.path]
            words = server.line.split()
            children[server] = stage.baton.popen(words, server.party, argv, stdout=log, stderr=log)
    time.sleep(1)
    for server, child in children.items():
        code = child.poll()
        child.kill()
        child.wait()
        lost = [it.name for it in unreadable if it.parent == server.data and not it.exists()]
        stage.record.add("hindered_start", name=server.name, how=how, code=code, lost=lost)


def _kill(stage, servers):
    for server in servers:
        stage.record.add("fault", what="kill", name=server.name)
        server.kill()


def _start_again(stage, servers):
    for server in servers:
        server.start()
    stage.eventually(31, "healthy world after a hindered start", stage.is_well)


def start_with_few_files(stage, rng):
    """A whole group starts under limits on open files, so no mate can make up for a loss."""
    group = _a_healthy_group(stage, rng)
    _kill(stage, group)
    for limit in sorted(rng.sample(range(8, 28), 4)):
        _start_hindered(stage, group, f"{limit} open files", ["prlimit", f"--nofile={limit}"])
    _start_again(stage, group)


def start_with_unreadable_files(stage, rng):
    """A whole group may not read its checkpoints, and then some other files."""
    group = _a_healthy_group(stage, rng)
    _kill(stage, group)
    for is_chosen in (lambda it: "checkpoint" in it.name, lambda _: rng.random() < 0.3):
        files = [it for server in group for it in sorted(server.data.iterdir()) if is_chosen(it)]
        modes = {it: it.stat().st_mode for it in files}
        for file in files:
            file.chmod(0)
        wrapper = AS_A_PLAIN_USER if os.geteuid() == 0 else []
        _start_hindered(stage, group, f"{len(files)} unreadable files", wrapper, files)
        for file in (it for it in files if it.exists()):
            file.chmod(modes[file])
    _start_again(stage, group)


def _newest_size(server):
    """The length of the file that the server wrote last."""
    files = []
    for file in server.data.iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.append(file.stat())
    return max(files, key=lambda it: it.st_mtime).st_size


def fill_the_disks(stage, rng):
    """A whole group's disks fill under load, so no mate can make up for a loss.

    A limit on the length of files stands in for a full disk. It cuts one write short and refuses
    the later ones, with another error than a full disk gives.
    """
    group = _a_healthy_group(stage, rng)
    _kill(stage, group)
    # They inherit Python's deafness to SIGXFSZ, and log to a pipe, which the limit spares.
    options = {"restore_signals": False, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    # They run as no party, for a process may only set the limits of those with its own group id.
    children = {it: stage.baton.popen(it.line.split(), **options) for it in group}
    try:
        stage.eventually(31, "healthy group", lambda: all(it.is_healthy() for it in group))
        time.sleep(2)
        for room in (lambda it: _newest_size(it) + rng.randrange(5000), lambda _: 0):
            for server, child in children.items():
                if child.poll() is None:
                    resource.prlimit(child.pid, resource.RLIMIT_FSIZE, (room(server),) * 2)
            time.sleep(2)
        codes = {server.name: child.poll() for server, child in children.items()}
        stage.record.add("full_disks", codes=codes)
    finally:
        for server, child in children.items():
            child.kill()
            with open(server.log, "a") as log:
                log.write(child.communicate()[0])
    _start_again(stage, group)


def pause_across_a_split(stage, rng):
    """A quorum serves both gateways, while the operators pause the world beyond a split.

    Once the split has healed, a read of "now" must see what that quorum acknowledged.
    """
    world = stage.world
    group = _a_healthy_group(stage, rng)
    quorum = rng.sample(group, 2 * world.shape.f + 1)
    row, column = divmod(list(stage.groups.values()).index(group), world.shape.columns)
    centre = {"x_m": (column + 0.5) * SIDE_M, "y_m": (row + 0.5) * SIDE_M}
    # The load's users soon all wait for regions beyond the split, so the round brings its own.
    user = GatewayUser(stage, rng, f"cut-off-user#{stage.record.now()}", world.gateways[0])
    disturbances.cut_off(stage, quorum, [it.party for it in world.gateways])
    stage.change_clock("pause --timeout 3", world.command_line_party)
    time.sleep(1)
    user.send(("spawn", None, {"kind": "person", "at": centre}))
    disturbances.heal(stage)
    for _ in range(4):
        time.sleep(2)
        user.read(f"snapshot?{FILTER}")


def status_without_a_server(stage, rng):
    """One server is killed, frozen or cut off from its mates, so it is not safe to stop another."""
    for how in ("kill", "freeze", "cut off"):
        server = rng.choice(_a_healthy_group(stage, rng))
        stage.record.add("fault", what=how, name=server.name)
        if how == "cut off":
            disturbances.cut_off(stage, [server])
        else:
            getattr(server, how)()
        since = stage.record.now()
        for wait in (1, 3):
            time.sleep(wait)
            away_s = stage.record.now() - since
            stage.status({"name": server.name, "how": how, "seconds": away_s})
        network.cut([])
        server.revive()


def founders(stage):
    """The tampered server can only be one that the first world file lists."""
    return [it for it in stage.world.servers if it.number < stage.world.shape.servers]


@contextlib.contextmanager
def lying(stage, server, how, is_alone=False, world="operator"):
    """The lab's tampered server takes an honest one's key, disk and address.

    Meanwhile that one counts as retired, so that no disturbance starts it. If the liar `is_alone`,
    with no other fault, every region must go on.
    """
    disk = stage.world.folder / f"{world}/data/server-{server.number}"
    disk.parent.mkdir(exist_ok=True)
    disk.symlink_to(server.data)
    stage.record.add("fault", what=f"lie: {how}", name=server.name)
    was_retired = server.retired
    server.retire()
    stage.excused.add(server.number)
    words = ["drill-server", world, "--server", server.number, "--runner", os.getpid()]
    words += ["--listen", f"127.0.0.1:{server.port}"]
    program, since = [stage.baton.path.with_name("baton-lab")], stage.record.now()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with open(server.log, "a") as log:
        liar = stage.baton.popen(words, server.party, program, stderr=log, **pipes)
    try:
        print(json.dumps(_orders(server, how)), file=liar.stdin, flush=True)
        yield
    finally:
        code = liar.poll()
        liar.kill()
    acts = sum(json.loads(it)["count"] for it in liar.communicate()[0].splitlines())
    disk.unlink()
    if code is not None:
        raise RuntimeError(f"the liar ended with {code}: see {server.log}")
    stage.record.add("lie", name=server.name, how=how, since=since, acts=acts, is_alone=is_alone)
    server.retired = was_retired
    server.start()


def lie(stage, rng):
    await_health(stage)
    with lying(stage, rng.choice(founders(stage)), rng.choice(LIES), is_alone=True):
        time.sleep(10)


def _orders(server, how):
    """In the form of `Orders`, in lab/drill/src/faults/orders.rs."""
    instant, late = {"secs": 0, "nanos": 0}, {"secs": 0, "nanos": 120_000_000}
    order = {"fault": 0, "how": how, "delay": late, "accomplices": [server.number]}
    return {
        "delay": instant, "jitter": instant, "deaf_to": [], "skew_us": 0,
        "may_lose_power": False, "may_tamper": True, "lies": [order],
    }  # fmt: skip


WEIGHTS = {
    start_with_few_files: 3, start_with_unreadable_files: 3, pause_across_a_split: 3,
    status_without_a_server: 2, lie: 5, fill_the_disks: 3,
}  # fmt: skip
NEED_ISOLATION = {pause_across_a_split, status_without_a_server}
