"""Times one gateway on a world of 1,024 regions and 10 million moving entities, or a share of it.

Each part has a new gateway. Meanwhile single commands are timed through it, and through an idle
one, which shows how much of their time is the servers'. It prints a line of JSON for each part,
and fails if an answer is wrong. The whole world needs 32 cores, 40 GB and 10 GB of disk.
"""

import argparse
import json
import os
import random
import resource
import tempfile
import time
from collections.abc import Callable
from itertools import product
from pathlib import Path

from .. import stage
from ..questions import Figures, check
from . import pages, reads, world, writes


def idle(_: stage.Gateway, it: world.World, seconds: int) -> Figures:
    def servers_cpu_s() -> float:
        return sum(stage.cpu_s(Path(f"/proc/{pid}")) for pid in it.pids)

    before, seconds = servers_cpu_s(), min(seconds, 6)
    time.sleep(seconds)
    return {"servers_cores": round((servers_cpu_s() - before) / seconds, 3)}


PARTS: dict[str, Callable[[stage.Gateway, world.World, int], Figures]] = {
    "idle": idle,
    "density": reads.density,
    "snapshot": reads.snapshot,
    "name": reads.name,
    "watch": reads.watch,
    "engines": reads.engines,
    "pages": pages.pages,
    # It adds entities, so it comes last.
    "feed": writes.feed,
}


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m lab.readers.whole", description=__doc__)
    add = parser.add_argument
    add("--programs", type=Path, default="target/release", help="has baton")
    add("--gateways", type=Path, nargs="+", help="folders with a baton each, to time in turn")
    add("--share", type=float, default=1, help="of the regions, entities, pages and writes")
    add("--cores", type=int, default=8, help="for the gateway")
    add("--seconds", type=int, default=10, help="for which a steady load is timed")
    add("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    add("--seed", type=int, default=random.randrange(10**6))
    add("--port", type=int, default=7400, help="of the first server")
    add("--keep", type=Path, help="a folder for the logs, and the genesis for the next run")
    return parser.parse_args()


def main() -> None:
    given = options()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    every = sorted(os.sched_getaffinity(0))
    cores, program = every[-given.cores :], (given.programs / "baton").absolute()
    os.sched_setaffinity(0, every[: -given.cores] or every)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        folder = (given.keep or Path(scratch)).absolute()
        folder.mkdir(exist_ok=True)
        with (
            world.played(program, given.share, folder, given.seed, given.port) as it,
            stage.gateway(given.programs, it.folder, sorted(os.sched_getaffinity(0))) as other,
        ):
            # People seldom cross a border.
            people = [entity for n, entity in enumerate(it.ids()) if n % 100 == 50][-8:]
            for part, programs in product(given.parts, given.gateways or [given.programs]):
                figures: Figures = {"share": given.share, "gateway": programs.name}
                with (
                    stage.gateway(programs, it.folder, cores) as gateway,
                    writes.one_by_one(gateway, people[:4], figures, "command_ms"),
                    writes.one_by_one(other, people[4:], figures, "idle_gateways_command_ms"),
                ):
                    figures |= PARTS[part](gateway, it, given.seconds)
                print(json.dumps({part: figures}, separators=(",", ":")), flush=True)
                check(not figures.get("unchecked"), "some pages could not be checked")


if __name__ == "__main__":
    main()
