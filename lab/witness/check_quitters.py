"""Holds the calls that were given up against the history: promises 273 and 274."""

from collections.abc import Callable
from typing import Any

from .history import Effect, History
from .quitters import LATER_ALTITUDE_M

Json = dict[str, Any]


def is_confirmed(answer: Json) -> bool:
    return "error" not in answer and not answer.get("failures")


def check(record: dict[str, list[Json]], history: History, complain: Callable[..., None]) -> None:
    tidied = {key: it["tick"] for it in reversed(record["tidied"]) for key in it["keys"]}
    known_until = history.known_until(record)
    for it in record["given_up"]:
        key, answer, whole = it["key"], it["answer"], history.effects[it["key"]]
        story = f"the {it['old']} of {key} was given up ({it['how']})"
        effects = [each for each in whole if each.tick <= tidied.get(key, history.last)]
        if "last_tick" in it:
            for late in (each for each in effects if it["last_tick"] < each.tick <= it["played"]):
                complain(274, f"{story}, with the last tick {it['last_tick']}, and did {late}", it)
        elif it["has_restarted"]:  # a gateway forgets its calls
            continue
        if "given it up" in answer.get("error", {}).get("message", ""):
            complain(15, f"{story}, and the {it['later']} after it was refused: {answer}", it)
        if not is_confirmed(answer):
            continue
        if undoing := _undoing(it["later"], answer, effects):
            complain(273, f"{story}, and undid the confirmed {it['later']}: {undoing}", it)
        if it["later"] == "report" and it["at"] < known_until and not any(map(_is_later, whole)):
            complain(273, f"{story}, and the next report was lost to it: {answer}", it)


def _is_later(effect: Effect) -> bool:
    return effect.altitude_m == LATER_ALTITUDE_M


def _undoing(later: str, answer: Json, effects: list[Effect]) -> list[Effect]:
    """What the old write did after the later one, and against it."""

    def after(is_own: Callable[[Effect], bool]) -> list[Effect]:
        own = [place for place, it in enumerate(effects) if is_own(it)]
        return effects[own[-1] + 1 :] if own else []

    if later == "drive":
        return after(lambda it: (it.what, it.tick) == ("answered", answer["tick"]))
    if later == "report":
        return [it for it in after(_is_later) if it.what != "spawned"]
    if later == "spawn":
        return [it for it in effects if (it.what, it.entity) == ("retired", answer["id"])]
    return [it for it in effects if it.what == "spawned"][1:]
