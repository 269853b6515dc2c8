"""Measures the handoff against distance or against load, as rows of `docs/curves.csv`.

    python3 -m lab.suite.curves distance 10 30 70 150
    python3 -m lab.suite.curves load 15000 60000 120000

Each row is one audited run, which needs root. `lab.suite.plots` draws them.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
LAB = ROOT / "target/release/baton-lab"
# Each has a scenario, the key that varies, other settings, and the handoffs that count.
CURVES: dict[str, tuple[str, str, dict[str, object], str]] = {
    "distance": ("field", "network.rtt_ms", {"duration_s": 10}, "handoff_ms"),
    "load": (
        "one-border",
        "stampede.0.per_s",
        {"duration_s": 8, "stampede.0.at_s": 1, "stampede.0.for_s": 6},
        "stampede_handoff_ms",
    ),
}


def play(scenario: str, settings: dict[str, object], lab: Path = LAB) -> Any:
    """The report of one run. The program ends if the run broke a promise, or did not finish."""
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "report.json")
        command = [str(lab), "run", str(ROOT / f"scenarios/{scenario}.toml"), f"--report={path}"]
        command += [f"--set={key}={value}" for key, value in settings.items()]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if run.returncode != 0:
            sys.exit(f"{scenario} failed with {settings}:\n{run.stderr}{run.stdout}")
        return json.loads(path.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("curve", choices=CURVES)
    parser.add_argument("points", type=int, nargs="+", help="round trips in ms, or crossings/s")
    args = parser.parse_args()
    scenario, key, settings, counted = CURVES[args.curve]
    for point in args.points:
        report = play(scenario, settings | {key: point})
        figures = [report[counted]["p50"], report[counted]["p99"], report["transfer_ms"]["p99"]]
        print(args.curve, point, *map(round, figures), sep=",", flush=True)


if __name__ == "__main__":
    main()
