"""Says where a rehearsal's time went, in Markdown. README.md says how each figure is taken."""

import json
from collections import Counter
from collections.abc import Iterable, Iterator
from operator import itemgetter
from statistics import fmean, median
from typing import Any

from . import drivers
from .results import SHARES, Outcome, Results, length_s, lines_of

Row = list[object]
Group = dict[str, Any]

LAST_LISTED = 8
# A late group has this many times the median group's work, or its servers' wait for a core.
STANDS_OUT = 2
BUSY = ["user", "nice", "system", "irq", "softirq"]


def cell(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 10 else f"{value:.2g}"
    return "" if value is None else f"{value:,}" if isinstance(value, int) else str(value)


def table(title: str, head: list[str], rows: Iterable[Row]) -> str:
    lines = [head, ["---"] * len(head), *([cell(it) for it in row] for row in rows)]
    body = "".join(f"| {' | '.join(line)} |\n" for line in lines)
    return f"### {title}\n\n{body}" if len(lines) > 2 else ""


def percent(shares: Iterable[float]) -> Row:
    return [f"{it:.0%}" for it in shares]


def figures(latency: dict[str, Any]) -> Row:
    return [latency["p50"], latency["p99"], latency["max"]]


def limits_ms(results: Results) -> dict[str, float]:
    tables, tick = results.scenario.tables, 1e3 / results.scenario.tick_hz
    way = tables.get("network", {}).get("rtt_ms", 0) / 2
    four_ways = 4 * way + tables.get("disk", {}).get("sync_ms", 0)
    transfer = max(four_ways, tick + way)
    handoffs = dict.fromkeys(["background_handoff_ms", "stampede_handoff_ms"], transfer - tick)
    writes = {"command_ms": four_ways + tick / 2, "report_ms": four_ways}
    return handoffs | {"transfer_ms": transfer, "tick_lag_ms": way} | writes


def against_limits(results: Results) -> Iterator[Row]:
    for key, limit in limits_ms(results).items():
        if (latency := results.report[key])["count"]:
            times = latency["p99"] / limit if limit else None
            yield [key, latency["count"], *figures(latency), float(limit), times]


def phases(results: Results) -> Iterator[Row]:
    found = results.report["phases"]
    for key, part in [("half_ms", "half"), ("nine_tenths_ms", "90%"), ("all_ms", "all")]:
        yield [f"a tick, until {part} of the groups have it", *figures(found["ticks"][key])]
    for kind in ["background", "stampede"]:
        for key, latency in found[kind].items():
            if latency["count"]:
                yield [f"{kind} crossing: {key.removesuffix('_ms')}", *figures(latency)]


def by_lag(results: Results) -> list[Group]:
    return sorted(results.report["phases"]["groups"], key=lambda it: -it["tick_lag_ms"]["p99"])


def last_groups(results: Results) -> list[Group]:
    groups = by_lag(results)
    return groups[: -(-len(groups) // 10)]


def shares_of_time(results: Results) -> Iterator[Row]:
    last = {server for group in last_groups(results) for server in group["servers"]}
    for stretch, when in results.stretches():
        shares = results.shares(when)
        for whose, is_last in [("the first 90%", False), ("the last 10%", True)]:
            if rows := [row for server, row in shares.items() if (server in last) == is_last]:
                yield [stretch, whose, len(rows), *percent(map(fmean, zip(*rows, strict=True)))]


def handoffs_by_stretch(results: Results) -> Iterator[Row]:
    seconds = enumerate(results.report["handoff_ms_by_second"], round(results.scenario.warmup_s))
    samples = [{"from_s": at, "to_s": at + 1} | it for at, it in seconds if it["count"]]
    for stretch, when in results.stretches():
        if chosen := list(filter(when, samples)):
            p50s, p99s = ([it[key] for it in chosen] for key in ["p50", "p99"])
            yield [stretch, len(chosen), median(p50s), median(p99s), max(p99s)]


def reasons(results: Results) -> Iterator[tuple[Group, list[float], str]]:
    """Each late group, its busy and held-up shares, and why it was late."""
    shares, f = results.shares(results.timed), results.scenario.tables["world"]["f"]
    faults = [set(it["servers"]) for it in results.report["faults"]]

    def load(group: Group) -> list[float]:
        # A quorum does without its f worst servers.
        rows = [shares.get(it, [0.0] * len(SHARES)) for it in group["servers"]]
        return [sorted(sum(row[at : at + 2]) for row in rows)[-f - 1] for at in (0, 2)]

    usual = [median(it) for it in zip(*map(load, by_lag(results)), strict=True)]
    for group in last_groups(results):
        (busy, held_up), seats = load(group), set(group["servers"])
        causes = {
            "a fault took its quorum": any(f < len(seats & it) < len(seats) - f for it in faults),
            "more work": busy > STANDS_OUT * usual[0],
            "slower machines": held_up > max(STANDS_OUT * usual[1], 0.01),
        }
        named = [cause for cause, holds in causes.items() if holds]
        is_hit = any(0 < len(seats & it) < len(seats) for it in faults)
        other = "a fault took a seat, or waiting for others" if is_hit else "waiting for others"
        yield group, [busy, held_up], " and ".join(named) or other


def last_ones(results: Results) -> Iterator[Row]:
    for group, load, why in list(reasons(results))[:LAST_LISTED]:
        counts = itemgetter("crossings", "blocks", "leader_changes")(group)
        servers = " ".join(map(str, group["servers"]))
        yield [servers, *figures(group["tick_lag_ms"]), *counts, *percent(load), why]


def usage(results: Results, outcome: Outcome) -> dict[str, float]:
    when, samples = results.timed, outcome.samples
    threads = [
        (p["busiest"][1] / length_s(it)) for it in filter(when, samples) for p in it["programs"]
    ]
    return {
        "cores": outcome.rate(when, lambda it: sum(p["cpu_s"] for p in it["programs"])),
        "busy %": 100 * outcome.share(when, BUSY),
        "host took %": 100 * outcome.share(when, ["steal"]),
        "busiest thread %": 100 * max(threads, default=0),
        "peak GB": max((sum(p["rss_mb"] for p in it["programs"]) for it in samples), default=0)
        / 1e3,
        "disk GB": outcome.record.get("disk_mb", 0) / 1e3,
        "Mbit/s in": 8 * outcome.rate(when, lambda it: it["machine"]["received_mb"]),
        "Mbit/s out": 8 * outcome.rate(when, lambda it: it["machine"]["sent_mb"]),
        "clock off, ms": abs((outcome.record["clock"] or {"behind_ms": 0.0})["behind_ms"]),
    }


def machines(results: Results) -> Iterator[Row]:
    for role in dict.fromkeys(it.record["role"] for it in results.outcomes):
        outcomes = results.with_role(role)
        columns = zip(*(usage(results, it).values() for it in outcomes), strict=True)
        exits = Counter(str(it.record["exit"]) for it in outcomes)
        ended = ", ".join(f"{count} with {code}" for code, count in exits.items())
        yield [
            role,
            ended,
            *(f"{cell(float(median(it)))}; {cell(float(max(it)))}" for it in columns),
        ]


def late_drivers(results: Results) -> Iterator[Row]:
    for it in drivers.of(results):
        p99s = [it.p99(key) for key in drivers.LAGS]
        shares = percent([*it.awake.values(), it.host_took])
        yield [it.machine, *p99s, it.report["reports"]["failed"], *shares, it.blame]


def faults(results: Results) -> Iterator[Row]:
    for it in results.report["faults"]:
        times = itemgetter("longest_stall_ms", "replaced_ms", "heal_ms", "whole_ms")(it)
        yield [it["what"], it["regions_hit"], *times, it["handoff_ms"]["p99"]]


def verdict(results: Results) -> Iterator[str]:
    for key in ["ok", "problems", "entities", "handoffs", "commands", "reports", "leader_changes"]:
        yield f"{key}: {json.dumps(results.report.get(key))}"
    if behind := [it["judge_behind_s"] for it in results.report.get("drivers", [])]:
        yield f"the judge was up to {max(behind):.1f} s behind its drivers"
    yield f"violations: {len(results.report.get('violations', []))}"
    shares = [it.report for it in results.with_role("servers") if it.report]
    costs = [it["cost"] for it in shares if it["cost"]["server_cores"] is not None]
    links = sum((Counter(it["agency_mbit_s"]) for it in costs), Counter[str]()).values()
    yield (
        f"servers on {len(costs)} machines: {sum(it['server_cores'] for it in costs):.1f} cores, "
        f"and {max(links, default=0):.0f} Mbit/s from the busiest agency"
    )
    yield from (f"problem: {problem}" for it in shares for problem in it["problems"])
    if acts := [sum(it) for it in zip(*(it["acts"] for it in shares), strict=True)]:
        yield f"liars' acts, by fault: {acts}"
    if recorders := results.with_role("recorder"):
        listed = lines_of(recorders[0].folder / "recorders.jsonl")
        named = sum(it["named"] for line in listed for it in line["recorders"])
        lags = [it["lag_s"] or 0 for of in recorders for it in filter(results.timed, of.samples)]
        yield (
            f"recorders: {named} named halfway, and "
            f"{median(lags or [0]):.1f} s behind, at worst {max(lags, default=0):.1f}"
        )
    for outcome in results.with_role("pages") + results.with_role("reader"):
        yield from (f"{part}: {json.dumps(it)}" for part, it in outcome.report.items())


def markdown(results: Results) -> str:
    times, columns = ["p50", "p99", "worst"], list(usage(results, results.outcomes[0]))
    parts = [
        "".join(f"- {line}\n" for line in verdict(results)),
        table("Machines: the median; the most", ["role", "exited", *columns], machines(results)),
    ]
    if not results.report.get("phases", {}).get("groups"):
        return "\n".join([*parts, "The judge has left no figures.\n"])
    last = ["servers", *(f"lag {it}" for it in times), "crossings", "blocks", "leader changes"]
    stalls = ["longest stall", "replaced", "healed", "whole", "handoff p99"]
    seconds = ["seconds", "median p50", "median p99", "worst p99"]
    lags = [it.removesuffix("_ms").replace("_", " ") for it in drivers.LAGS]
    of_drivers = ["machine", *lags, "reports failed", *drivers.CLIENTS, "host took", "late"]
    tally = Counter(why for *_, why in reasons(results))
    parts += [
        table(
            "Against the limit, in ms",
            ["", "count", *times, "limit", "p99 over it"],
            against_limits(results),
        ),
        table("Phases, in ms", ["", *times], phases(results)),
        table("Each second's handoffs, in ms", ["", *seconds], handoffs_by_stretch(results)),
        table("Faults, in ms", ["", "regions hit", *stalls], faults(results)),
        table(
            "Servers' time: at work, and waiting for",
            ["", "groups", "servers", *SHARES],
            shares_of_time(results),
        ),
        table(
            "Why the last 10% of groups were last", ["", "groups"], map(list, tally.most_common())
        ),
        table("The very last", [*last, "busy", "held up", "why"], last_ones(results)),
        table("Drivers: p99 in ms, and time awake", of_drivers, late_drivers(results)),
    ]
    return "\n".join(filter(None, parts))
