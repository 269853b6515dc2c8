"""Measures how many positions one process can report, and checks where the entities end up.

python report_rate.py --keys 250000 --steps 20
"""

import argparse
import time

import numpy as np

import baton


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateway", help="host:port, by default as for baton.connect")
    parser.add_argument("--keys", type=int, default=100_000)
    parser.add_argument("--steps", type=int, default=20)
    options = parser.parse_args()
    with baton.connect(options.gateway) as gateway:
        measure(gateway, options.keys, options.steps)


def measure(gateway: baton.Gateway, count: int, steps: int) -> None:
    world, dice = gateway.world, np.random.default_rng(1)
    keys = [f"car {n}" for n in range(count)]
    size = np.max([(far.x, far.y) for _, far in world.regions], axis=0)[:, None]
    # The crowd is densest in the south-west.
    start = (0.1 + 0.8 * dice.random((2, count)) ** 2) * size
    velocity, first = dice.uniform(-1, 1, (2, count)), gateway.tick_due()

    def step() -> baton.Tally:
        tick = gateway.tick_due()
        x, y = start + velocity * (tick - first) / world.tick_hz
        columns = {"x_m": x, "y_m": y, "vx_mps": velocity[0], "vy_mps": velocity[1]}
        return gateway.report(columns, key=keys, tick=tick, check=False)

    began = time.monotonic()
    while failures := step().failures:
        if not isinstance(failures[0].error, baton.OutcomeUnknownError):
            raise failures[0].error
    print(f"{count} keys got their entities in {time.monotonic() - began:.1f} s")
    began, cpu = time.monotonic(), time.process_time()
    applied = sum(step().check().applied for _ in range(steps))
    took, cpu = time.monotonic() - began, time.process_time() - cpu
    print(f"{applied / took:.0f} reports a second, at {1e6 * cpu / applied:.2f} µs each in Python")

    frame = gateway.snapshot(agencies=[world.agency])
    truth = start + velocity * (frame.attrs["tick"] - first) / world.tick_hz
    seen = frame.set_index("key").loc[keys]
    error = np.hypot(seen.x_m - truth[0], seen.y_m - truth[1])
    print(f"{len(seen)} entities, off by {np.median(error):.3f} m, or {error.max():.3f} at most")


if __name__ == "__main__":
    main()
