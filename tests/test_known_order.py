"""Open bugs in the order of one program's overlapping writes to a key."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import baton
import pytest

from conftest import eventually
from known import StillOpenError, demand

KEYS = [f"truck-{n}" for n in range(48)]


def races(issue):
    """The order is not forced, so a run may happen to pass."""
    return pytest.mark.xfail(strict=False, raises=StillOpenError, reason=f"known issue {issue}")


@pytest.mark.parametrize(
    ("writes", "gap_s", "is_contended", "lives"),
    [
        pytest.param(["report", "retire"], 0.035, False, False, marks=races("G4505")),
        pytest.param(["retire", "report"], 0.2, True, True, marks=races("G4506")),
        pytest.param(["remove", "report", "stop"], 0.2, True, True, marks=races("G4508")),
    ],
)
def test_one_gateways_writes_to_a_key_keep_their_order(
    make_world, writes, gap_s, is_contended, lives
):
    world = make_world()
    first, second = world.gateway(), world.gateway()

    def living():
        return {it["key"]: it["id"] for it in first.json("/v1/snapshot")["entities"]}

    with baton.connect(first.address) as ours:
        ours.report(key=KEYS, x_m=100, y_m=100)
        eventually(lambda: len(living()) == len(KEYS), "every key")
        ids = living()

        def play(key):
            stop = baton.Drive(ids[key], 5, baton.Stop())
            calls = {
                "report": lambda: ours.report(key=[key], x_m=110, y_m=100, check=False),
                "remove": lambda: ours.remove([key], check=False),
                "retire": lambda: ours.try_all([baton.Retire(ids[key])], progress=False),
                "stop": lambda: ours.try_all([stop], progress=False),
            }
            time.sleep(random.uniform(0, 0.3))
            with ThreadPoolExecutor(len(writes) + 1) as threads:
                if is_contended:
                    theirs = {"id": ids[key], "speed_mps": 3, "plan": {"stop": {}}}
                    threads.submit(second.send, drive=theirs)
                    time.sleep(random.uniform(0, 0.03))
                made = []
                for write in writes:
                    made.append(threads.submit(calls[write]))
                    time.sleep(gap_s)
            return [it.result() for it in made]

        with ThreadPoolExecutor(24 if is_contended else 6) as pool:
            list(pool.map(play, KEYS))
    left = set(living())
    demand(left == (set(KEYS) if lives else set()), f"{len(left)} of {len(KEYS)} keys live")
