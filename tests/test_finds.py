"""Finding an entity whose past cannot all be read."""

import contextlib
from urllib.error import HTTPError

from conftest import eventually


def test_an_entity_is_found_though_its_handoff_cannot_be_read_in_time(make_world):
    world = make_world("--grid", "2x1", "--servers", 8)
    gateway, hasty = world.gateway(), world.gateway("--timeout", 2)
    plan = {"goto": {"x_m": 1005, "y_m": 500}}
    truck = gateway.spawn("vehicle", 995, 500, speed_mps=20, plan=plan)
    path = f"/v1/entities/{truck}"
    eventually(lambda: gateway.json(path)["handoffs"], "the handoff")
    assert gateway.json(path)["handoffs_problem"] is None
    for seat in gateway.json("/v1/world")["regions"][0]["group"]:
        world.servers[seat["server"]].kill()

    def find():
        with contextlib.suppress(HTTPError):
            return hasty.json(path)

    found = eventually(find, "the truck")
    assert (found["entity"]["region"], found["handoffs"]) == (1, [])
    assert "old blocks" in found["handoffs_problem"]
