"""Draws the rows that `curves` has measured, for the page on performance. It needs Matplotlib.

python3 -m lab.suite.plots docs/curves.csv docs/curves.svg
"""

import csv
import sys
from collections import defaultdict
from statistics import median
from typing import Any

import matplotlib.pyplot as plt  # type: ignore[import-not-found, unused-ignore]

# Each curve's title, and what varies.
CURVES = {
    "distance": ("Against distance", "round trip between agencies, ms"),
    "load": ("Against load, at 30 ms", "crossings a second at one border"),
}
LINES = {"transfer_p99": "p99 transfer", "handoff_p99": "p99 handoff", "handoff_p50": "p50 handoff"}


def draw(axes: Any, rows: list[dict[str, str]]) -> None:
    """A line goes through the medians of the runs, and its band spans them."""
    for column, label in LINES.items():
        runs = defaultdict(list)
        for row in rows:
            runs[int(row["point"])].append(int(row[column]))
        points = sorted(runs)
        low, middle, high = ([pick(runs[it]) for it in points] for pick in (min, median, max))
        axes.plot(points, middle, marker="o", markersize=4, label=label)
        axes.fill_between(points, low, high, alpha=0.2)
    axes.set(xlim=(0, None), ylim=(0, None), ylabel="ms")
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.locator_params(axis="x", nbins=5)
    axes.grid(alpha=0.3)
    axes.legend()


def main(source: str, picture: str) -> None:
    with open(source) as file:
        rows = list(csv.DictReader(file))
    # With these, the same rows give the same small file.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "baton"})
    figure, panels = plt.subplots(1, len(CURVES), figsize=(10, 3.8), layout="constrained")
    for axes, (curve, (title, varied)) in zip(panels, CURVES.items(), strict=True):
        draw(axes, [it for it in rows if it["curve"] == curve])
        axes.set(title=title, xlabel=varied)
    figure.savefig(picture, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
