"""Times a gateway's watches, finds and snapshots on a scenario, beside Redis and Arrow Flight.

It prints a line of JSON for each part, and fails if an answer is wrong. See docs/performance.md.
"""

import argparse
import json
import os
import random
import resource
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import pandas as pd

from . import others, reads, stage, watches
from .questions import Figures, Questions, timed_s

PARTS = ["watches", "restart", "small", "large", "redis", "flight"]


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m lab.readers", description=__doc__)
    add = parser.add_argument
    add("--programs", type=Path, default="target/release", help="has baton and baton-lab")
    add("--scenario", type=Path, default="scenarios/field.toml")
    add("--scale", type=float, default=1, help="times the world's size, and the 1,000 watches")
    add("--cores", type=int, default=2, help="for the gateway, Redis and Flight, in turn")
    add("--warmup", type=int, default=15, help="seconds of watching before the timed ones")
    add("--seconds", type=int, default=20, help="of watching that are timed")
    add("--parts", nargs="+", choices=PARTS, default=PARTS)
    add("--seed", type=int, default=random.randrange(10**6))
    add("--keep", type=Path, help="a new folder for the world and the logs")
    return parser.parse_args()


def report(part: str, figures: Figures) -> None:
    print(json.dumps({part: figures}, separators=(",", ":")), flush=True)


def of_gateway(
    given: argparse.Namespace, world: Path, cores: list[int], dice: random.Random
) -> tuple[pd.DataFrame, Questions]:
    with ExitStack() as running:
        gateway = running.enter_context(stage.gateway(given.programs, world, cores))
        cold_s, frame = timed_s(lambda: reads.whole_frame(gateway))
        report("world", {"entities": len(frame), "cold_frame_s": cold_s, "seed": given.seed})
        reads.check_against_command_line(frame, given.programs / "baton", world)
        # The scenario retires some of its vehicles.
        questions = Questions.about(frame[frame.kind != "vehicle"], dice)
        if "small" in given.parts:
            report("small", reads.small_reads(gateway, questions, frame.agency.iloc[0]))
        if "large" in given.parts:
            cpu_s = gateway.cpu_s()
            time.sleep(2)
            idle = {"idle_cores": round((gateway.cpu_s() - cpu_s) / 2, 2)}
            report("large", reads.large_reads(gateway, questions) | idle)
        watchers = watches.choose(frame, round(1_000 * given.scale), dice)
        for part in (it for it in ("watches", "restart") if it in given.parts):
            if part == "restart":
                running.close()
                gateway = running.enter_context(stage.gateway(given.programs, world, cores))
            figures, watchers = watches.play(gateway, watchers, given.warmup, given.seconds)
            report(part, figures)
        if tick := max((it.tick for it in watchers if it.cursor), default=0):
            tables = watches.check_tables(watchers, reads.whole_frame(gateway, tick))
            report("checked", {"tables": tables})
    return frame, questions


def main() -> None:
    given = options()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    every = sorted(os.sched_getaffinity(0))
    cores = every[-given.cores :]
    os.sched_setaffinity(0, every[: -given.cores])
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        folder = (given.keep or Path(scratch)).absolute()
        folder.mkdir(exist_ok=True)
        with stage.world(given.programs, given.scenario, given.scale, folder) as world:
            frame, questions = of_gateway(given, world, cores, random.Random(given.seed))
        for part, measure in [("redis", others.in_redis), ("flight", others.in_flight)]:
            if part in given.parts:
                report(part, measure(frame, questions, cores, folder))


if __name__ == "__main__":
    main()
