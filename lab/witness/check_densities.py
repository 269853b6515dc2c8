"""Holds each density, cell by cell, against the history at its one tick."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from .history import History
from .world import SIDE_M

Entry = dict[str, Any]
SIDE_MM = 1000 * SIDE_M
STEP_MM = 31_000  # more than the fastest of the witness's entities goes in a tick


def _box_mm(density: Entry) -> list[int]:
    return [round(1000 * it) for it in density["bbox_m"]]


def _corner_mm(history: History, region: int) -> tuple[int, int]:
    """Every world has two rows of regions."""
    row, column = divmod(region, len(history.blocks) // 2)
    return SIDE_MM * column, SIDE_MM * row


def _cells_of(
    history: History, density: Entry, entity: int, tick: int, reach_mm: int = 0
) -> list[int]:
    """Those within reach of it, if it is asked for. At a border it is on its owner's side."""
    region, *_, x_m, y_m = history.exported[tick][entity]
    box, kind = _box_mm(density), history.kind[entity]

    def lines(axis: int, at_m: float, count: int) -> range:
        least, begin, end = _corner_mm(history, region)[axis], box[axis], box[axis + 2]
        low, high = (
            min(max(round(1000 * at_m) + it, least), least + SIDE_MM - 1)
            for it in (-reach_mm, reach_mm)
        )
        first, last = ((it - begin) * count // (end - begin) for it in (low, high))
        return range(max(first, 0), min(last + 1, count))

    if kind not in density["question"].get("kind", [kind]):
        return []
    columns, rows = lines(0, x_m, density["columns"]), lines(1, y_m, density["rows"])
    return [row * density["columns"] + column for row in rows for column in columns]


def _wanted_regions(history: History, density: Entry) -> list[int]:
    west, south, east, north = _box_mm(density)
    corners = {it: _corner_mm(history, it) for it in history.blocks}
    return [
        region
        for region in density["question"].get("region", corners)
        if west - SIDE_MM < corners[region][0] < east
        and south - SIDE_MM < corners[region][1] < north
    ]


def _covers_what_was_asked(history: History, density: Entry) -> bool:
    question = density["question"]
    box = question.get("bbox_m", [0, 0, SIDE_M * len(history.blocks) // 2, 2 * SIDE_M])
    shape = [question.get("columns"), question.get("rows")]
    if side := question.get("cell_m"):
        lines = [it // side for it in box[:2]] + [math.ceil(it / side) for it in box[2:]]
        box, shape = [side * it for it in lines], [lines[2] - lines[0], lines[3] - lines[1]]
    return (density["bbox_m"], [density["columns"], density["rows"]]) == (box, shape)


def _at_borders(history: History, density: Entry, tick: int) -> Iterator[list[int]]:
    """Where each may count who has left the grid's regions, while the source does not know it."""
    regions = {it["region"] for it in density["regions"]}
    for entity, journeys in history.journeys.items():
        owner = history.owner(entity, tick)
        if entity in history.crowd or (owner and owner[0] in regions):
            continue
        for it in reversed(journeys):
            is_open = it["judged"] <= tick < (it["settled"] or math.inf)
            if is_open and it["from"] in regions and it["to"] not in regions:
                # If it was accepted at once, no export shows its last step to the border.
                reach_mm = STEP_MM if it["judged"] == it["released"] + 1 else 0
                yield _cells_of(history, density, entity, it["judged"] - 1, reach_mm)
                break


def _can_fill(extra: Counter[int], choices: list[list[int]]) -> bool:
    """Whether each extra count can have an entity of its own, of those that may be in its cell."""
    cells: dict[int, int] = {}

    def fill(cell: int, tried: set[int]) -> bool:
        for entity, choice in enumerate(choices):
            if cell in choice and entity not in tried:
                tried.add(entity)
                if entity not in cells or fill(cells[entity], tried):
                    cells[entity] = cell
                    return True
        return False

    return all(fill(it, set()) for it in extra.elements())


def _wrong_in(history: History, density: Entry) -> str | None:
    regions, ticks = ([it[key] for it in density["regions"]] for key in ("region", "tick"))
    if not _covers_what_was_asked(history, density):
        return f"it has {density['columns']} by {density['rows']} cells over {density['bbox_m']}"
    if sorted(regions + density["loading"]) != _wanted_regions(history, density):
        return f"it has the regions {regions}, and is loading {density['loading']}"
    if len(set(ticks)) > 1:
        return f"it has the ticks {ticks}"
    if not regions:
        return "it counts some, in no region" if density["counts"] else None
    if (tick := ticks[0]) > history.last_known:
        return None
    owned = (it for it, row in history.exported[tick].items() if row[0] in regions)
    truth = Counter(cell for it in owned for cell in _cells_of(history, density, it, tick))
    told = Counter(dict(density["counts"]))
    if missing := truth - told:
        return f"at tick {tick} its cells lack {dict(missing)}"
    if (extra := told - truth) and not _can_fill(extra, list(_at_borders(history, density, tick))):
        return f"at tick {tick} its cells have {dict(extra)} too many"
    is_whole = not density["question"].keys() & {"bbox_m", "region", "kind"}
    if is_whole and not density["loading"] and density["fire"] != len(history.crowd):
        return f"at tick {tick} it has {density['fire']} fires of {len(history.crowd)}"
    return None


def check(record: dict[str, list[Entry]], history: History, complain: Callable[..., None]) -> None:
    for it in record["density"]:
        if "error" not in it:
            wrong = _wrong_in(history, it)
        else:
            wrong = it["error"]["code"] == "invalid" and it["error"]["message"]
        if wrong:
            complain(393, f"a density of {it['question']} by {it['client']}: {wrong}", it)
