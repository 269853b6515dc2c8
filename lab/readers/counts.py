"""Times counts by zone on a world of its own, and checks them against Shapely's.

Run it as `python -m lab.readers.counts`. See journal/shapes.md.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import shapely

from . import reads, stage
from .questions import Figures, check, spread, timed_s

SIDE_M = 16_000
ZONES = 100
QUESTION = "/v1/counts?by=shape&kind=person"


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m lab.readers.counts", description=__doc__)
    add = parser.add_argument
    add("--programs", type=Path, nargs="+", default=[Path("target/release")], help="in turn")
    add("--people", type=int, default=2_000_000)
    add("--cores", type=int, default=8, help="for the gateway")
    add("--port", type=int, default=7400, help="the first of the servers' four")
    add("--seed", type=int, default=random.randrange(10**6))
    return parser.parse_args()


def zones(places: np.ndarray, dice: np.random.Generator) -> list[shapely.Polygon]:
    """They tile the world. Like a census's, they are small in towns, and have crooked edges."""
    world = shapely.box(*places.min(axis=0), *places.max(axis=0)).buffer(0.002, quad_segs=1)
    cells = shapely.voronoi_polygons(
        shapely.multipoints(dice.choice(places, ZONES)), extend_to=world
    )
    fine = [cell.intersection(world).segmentize(7e-5) for cell in cells.geoms]
    return [shapely.transform(it, lambda at: at + 2e-4 * np.sin(at[:, ::-1] * 4e3)) for it in fine]


def measure(gateway: stage.Gateway, seed: int) -> Figures:
    drawn = zones(
        reads.whole_frame(gateway)[["lon", "lat"]].to_numpy(), np.random.default_rng(seed)
    )
    features = [
        {"properties": {"name": f"{n:03}"}, "geometry": it.__geo_interface__}
        for n, it in enumerate(drawn)
    ]
    with gateway.python("command") as it:
        draw_s, _ = timed_s(lambda: it.shapes.draw({"features": features}))
    get, times, refused = gateway.caller(), list[float](), 30
    began, cpu_s = time.perf_counter(), gateway.cpu_s()
    for _ in range(refused):
        time.sleep(random.uniform(0, 0.05))
        with suppress(stage.RefusedError):
            took_s, counts = timed_s(lambda: get(QUESTION))
            times, refused = [*times, took_s * 1e3], refused - 1
    busy_s, cpu_s = gateway.cpu_s() - cpu_s, gateway.cpu_s()
    time.sleep(time.perf_counter() - began)
    idle_s = gateway.cpu_s() - cpu_s

    frame = reads.whole_frame(gateway, counts["tick"])
    due = [int(shapely.intersects_xy(it, frame.lon, frame.lat).sum()) for it in drawn]
    check([row["count"] for row in counts["counts"]] == due, "the counts are not Shapely's")
    return {
        "counted": counts["total"],
        "points": int(shapely.get_num_coordinates(drawn).sum()),
        "draw_s": draw_s,
        "first_ms": times[0],
        "ms": spread(times[1:]),
        "cpu_ms": round(1e3 * (busy_s - idle_s) / len(times)),
        "refused": refused,
        "seed": seed,
    }


def main() -> None:
    given, every = options(), sorted(os.sched_getaffinity(0))
    others, cores = every[: -given.cores], every[-given.cores :]
    program = given.programs[0] / "baton"
    with tempfile.TemporaryDirectory() as scratch:
        world, size = Path(scratch) / "world", f"--size={SIDE_M}x{SIDE_M}"
        layout = ["--cut=64", size, "--origin=150.1,-33.5", f"--population={given.people}"]
        init = [program, "init", world, f"--port={given.port}", *layout]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        with stage.running(others, world.with_name("up.log"), program, "up", world) as up:
            start = [program, "clock", "start", "--world", world]
            stage.wait_until(lambda: not subprocess.run(start, capture_output=True).returncode, up)
            for programs in given.programs:
                with stage.gateway(programs, world, cores) as gateway:
                    print(json.dumps({str(programs): measure(gateway, given.seed)}), flush=True)


if __name__ == "__main__":
    main()
