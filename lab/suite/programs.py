"""Runs one group of the Rust test programs that `make test-build` has built and listed.

`cargo test` would run them one after another. It would also put its own `baton`, with the feature
`testing`, in place of the one that other parts are running at that moment.
"""

import argparse
import json
import sys
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

from lab.suite.timing import ROOT, SLOWNESS, conclude, run, show

BUILT = ROOT / "target" / "test-build.json"
DEADLINE_S = 25 * 60 * SLOWNESS

# These only compute, in made-up time, so a busy machine makes them slower and nothing else.
# The longest come first.
SIMULATED = [
    "simulator",
    "drill",
    "server",
    "spec",
    "audit",
    "group",
    "client-session",
    "region",
    "protocol",
    "setup",
]

# Real servers share one disk, and each program starts many, so those programs take turns.
AT_ONCE = {"simulated": 4, "processes": 1, "outsider": 1}


@dataclass(frozen=True)
class Program:
    path: str
    folder: Path
    target: str

    @property
    def name(self) -> str:
        return f"{self.folder.name}-{self.target}"

    @property
    def rank(self) -> int | None:
        """Its place in `SIMULATED`, by its own name or its package's."""
        names = [it for it in (self.name, self.folder.name) if it in SIMULATED]
        return SIMULATED.index(names[0]) if names else None

    @property
    def group(self) -> str:
        if self.name == "baton-lab-outsider":
            return "outsider"
        return "processes" if self.rank is None else "simulated"


def built() -> list[Program]:
    programs = []
    for message in map(json.loads, BUILT.read_text().splitlines()):
        if message["reason"] == "compiler-artifact" and message["profile"]["test"]:
            name, kind = message["target"]["name"], message["target"]["kind"][0]
            folder = Path(message["manifest_path"]).parent
            target = name if kind == "test" else f"{kind}-{name}"
            programs.append(Program(message["executable"], folder, target))
    return programs


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs one group of the Rust test programs.")
    parser.add_argument("group", choices=AT_ONCE)
    parser.add_argument("--deadline", type=float, default=DEADLINE_S, help="seconds for each")
    options = parser.parse_args()
    group = options.group
    programs = [it for it in built() if it.group == group]
    if not programs:
        sys.exit(f"{BUILT} lists no test program of the group {group}")
    programs.sort(key=lambda it: (it.rank, it.name))
    with ThreadPoolExecutor(AT_ONCE[group]) as pool:
        runs = [
            pool.submit(run, it.name, [it.path], options.deadline, it.folder) for it in programs
        ]
        try:
            for ended in as_completed(runs):
                if ended.result().passed:
                    show(ended.result())
        finally:
            pool.shutdown(cancel_futures=True)
    sys.exit(0 if conclude(it.result() for it in runs) else 1)


if __name__ == "__main__":
    main()
