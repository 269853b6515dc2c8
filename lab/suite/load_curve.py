"""Prints the crossings that a border carries against those that it is offered.

    taskset -c 0-3 python3 -m lab.suite.load_curve --f 2 20000 40000 80000 160000

Give it too few cores. The same crowd comes to the border at each rate in turn, and the rate that
is carried counts until its last handoff. It exits with 1 if more load carries over a tenth less.
"""

import argparse
import sys
from pathlib import Path

from lab.suite.curves import LAB, play

CROWD = 480_000
# A small copy of the scenario's world, so that the crowd is most of its work.
WORLD: dict[str, object] = {
    "warmup_s": 3,
    "world.regions": [10, 6],
    "world.agencies": 14,
    "world.servers": 14,
    "crowd.residents.count": 100_000,
    "crowd.cars.count": 60_000,
    "crowd.engines.count": 2_900,
    "crowd.fronts.count": 6_000,
    "commands.0.per_s": 2_000,
    "commands.1.per_s": 1_000,
    "watchers.count": 15,
    "stampede.0.from": [4, 3],
    "stampede.0.to": [5, 3],
    "stampede.0.at_s": 1,
}


def carried(lab: Path, f: int, offered: int) -> float:
    """Plays one audited run, and prints its row."""
    for_s = CROWD / offered
    crowd = {"stampede.0.per_s": offered, "stampede.0.for_s": for_s}
    settings = WORLD | crowd | {"world.f": f, "duration_s": for_s + 2}
    report = play("one-border", settings, lab)
    handoff, lag = report["stampede_handoff_ms"], report["stampede_bystander_tick_lag_ms"]
    rate: float = handoff["count"] / (for_s + handoff["max"] / 1000)
    print(f"| {offered:,} | {rate:,.0f} | {handoff['p99']:,.0f} | {lag['p99']:,.0f} |", flush=True)
    return rate


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("offered", type=int, nargs="+", help="crossings a second")
    parser.add_argument("--f", type=int, default=1, help="groups have 3f+1 servers")
    parser.add_argument("--lab", type=Path, default=LAB)
    args = parser.parse_args()
    print("| offered | carried | p99 handoff, ms | bystanders' p99 lag, ms |")
    print("| --- | --- | --- | --- |")
    rates = [carried(args.lab, args.f, offered) for offered in sorted(args.offered)]
    if any(rate < 0.9 * max(rates[: n + 1]) for n, rate in enumerate(rates)):
        sys.exit("more load has lowered what is carried by over a tenth")


if __name__ == "__main__":
    main()
