#!/usr/bin/env python3
"""Draws the plots in this folder from the CSVs beside them. Needs Python 3.11 and matplotlib.

To draw them all:

    journal/earlier-figures/plot.py

To replace a scenario's CSV with a new run's first:

    baton-lab run scenarios/split.toml --report split.json
    journal/earlier-figures/plot.py --run scenarios/split.toml split.json \\
        $(git rev-parse --short HEAD) '32 cores, quiet'
"""

import argparse
import csv
import json
import math
import tomllib
from itertools import groupby
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

HERE = Path(__file__).parent
SERIES_COLUMNS = "second,handoff_p50_ms,handoff_p99_ms,handoffs,fault,commit,machine"
BLUE, RED, GREY = "#1f5f9e", "#c2401f", "#666666"
STYLE = {
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.axisbelow": True,
    "axes.spines.right": False,
    "axes.spines.top": False,
    "axes.titlesize": "medium",
    "figure.constrained_layout.use": True,
    "grid.color": "#dddddd",
    "legend.frameon": False,
    # Text stays text, and the same figures give the same file.
    "svg.fonttype": "none",
    "svg.hashsalt": "baton",
}

Rows = list[dict[str, str]]


def column(rows: Rows, name: str) -> list[float]:
    return [float(row[name]) if row[name] else math.nan for row in rows]


def faults_during(scenario: dict, second: int) -> str:
    return " + ".join(
        f"{fault['do']}: {fault['how']}" if "how" in fault else fault["do"]
        for fault in scenario.get("fault", [])
        if fault["at_s"] < second + 1 and second < fault["at_s"] + fault.get("for_s", math.inf)
    )


def write_series(scenario_file: Path, report_file: Path, commit: str, machine: str) -> None:
    scenario = tomllib.loads(scenario_file.read_text())
    report = json.loads(report_file.read_text())
    if report["name"] != scenario["name"]:
        raise SystemExit(f"{report_file} is a report of {report['name']}, not {scenario['name']}")
    with (HERE / f"{scenario['name']}.csv").open("w", newline="") as file:
        out = csv.writer(file, lineterminator="\n")
        out.writerow(SERIES_COLUMNS.split(","))
        for second, waits in enumerate(report["handoff_ms_by_second"]):
            figures = [waits["p50"], waits["p99"], waits["count"]]
            out.writerow([second, *figures, faults_during(scenario, second), commit, machine])


def shade_faults(rows: Rows, panels: list[Axes]) -> None:
    for fault, during in groupby(rows, key=lambda row: row["fault"]):
        if not fault:
            continue
        seconds = column(list(during), "second")
        start, end = seconds[0], seconds[-1] + 1
        for panel in panels:
            panel.axvspan(start, end, color="#f2e6c9", linewidth=0, zorder=0)
        on_top = panels[0].get_xaxis_transform()
        panels[0].text((start + end) / 2, 1.01, fault, transform=on_top, ha="center", va="bottom")


def series(name: str, rows: Rows) -> Figure:
    figure, (waits, counts) = plt.subplots(2, sharex=True, height_ratios=[3, 1], figsize=(8, 4.5))
    figure.suptitle(f"{name}.toml: one run of {rows[0]['commit']} ({rows[0]['machine']})")
    edges = range(len(rows) + 1)
    for percentile, colour in [("p99", RED), ("p50", BLUE)]:
        values = column(rows, f"handoff_{percentile}_ms")
        waits.stairs(values, edges, baseline=None, color=colour, linewidth=1.6, label=percentile)
    low, high = waits.get_ylim()
    if high > 2_000:
        waits.set_yscale("log")
        waits.yaxis.set_major_locator(LogLocator(subs=(1, 3)))
        waits.yaxis.set_minor_formatter(NullFormatter())
        waits.set_ylim(30, 1.3 * high)
    else:
        waits.set_ylim(min(low, 0), 1.05 * high)
    waits.set_ylabel("handoff, ms")
    waits.legend(loc="upper right")
    counts.stairs(column(rows, "handoffs"), edges, fill=True, color=GREY, alpha=0.6)
    counts.set(xlim=(0, len(rows)), xlabel="when the crossing was due, s", ylabel="handoffs/s")
    for panel in (waits, counts):
        panel.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    shade_faults(rows, [waits, counts])
    return figure


def compare(title: str, rows: Rows, by: str, measures: dict[str, str]) -> Figure:
    """A panel for each measure, and in it a dot for each run, so that the worse ones show too."""
    figure, panels = plt.subplots(1, len(measures), figsize=(8, 3.2))
    figure.suptitle(title)
    variants = list(dict.fromkeys(row[by] for row in rows))
    commits = list(dict.fromkeys(row["commit"] for row in rows))
    marks = {
        commit: {"color": f"C{n}", "marker": "os^Dv"[n % 5]} for n, commit in enumerate(commits)
    }
    for panel, (measure, label) in zip(panels, measures.items(), strict=True):
        for place, variant in enumerate(variants):
            runs = [row for row in rows if row[by] == variant]
            for n, (run, value) in enumerate(zip(runs, column(runs, measure), strict=True)):
                aside = min(0.15, 0.7 / len(runs)) * (n - (len(runs) - 1) / 2)
                panel.plot(place + aside, value, markersize=5, **marks[run["commit"]])
        panel.set_xticks(range(len(variants)), variants)
        panel.set(title=label, xlabel=by, xlim=(-0.5, len(variants) - 0.5))
        panel.set_ylim(0, 1.1 * panel.get_ylim()[1])
    if by != "commit":
        keys = [Line2D([], [], linestyle="", label=name, **mark) for name, mark in marks.items()]
        figure.legend(handles=keys, loc="outside lower center", ncols=4)
    return figure


def baseline(_: str, rows: Rows) -> Figure:
    measures = {
        "handoff_p50_ms": "p50 handoff, ms",
        "handoff_p99_ms": "p99 handoff, ms",
        "cores": "cores, all servers",
    }
    return compare("Against the baseline: a dot for each run", rows, "commit", measures)


def scaling(_: str, rows: Rows) -> Figure:
    measures = {
        "handoff_p99_ms": "p99 handoff, ms",
        "cores_per_server": "cores a server",
        "rss_mb_per_server": "memory a server, MB",
    }
    rows = sorted(rows, key=lambda row: int(row["servers"]))
    return compare("As the world grows: a dot for each run", rows, "servers", measures)


PLOTS = {"stampede": series, "split": series, "scaling": scaling, "baseline": baseline}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--run", nargs=4, metavar=("SCENARIO", "REPORT", "COMMIT", "MACHINE"))
    if run := parser.parse_args().run:
        write_series(Path(run[0]), Path(run[1]), run[2], run[3])
    plt.rcParams.update(STYLE)
    for name, draw in PLOTS.items():
        table = HERE / f"{name}.csv"
        if not table.exists():
            print(f"skipped {name}.svg: there is no {table.name}")
            continue
        with table.open(newline="") as file:
            figure = draw(name, list(csv.DictReader(file)))
        figure.savefig(table.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
