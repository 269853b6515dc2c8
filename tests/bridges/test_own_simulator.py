"""The loop that docs/reports.md gives for a simulator with no bridge of its own."""

import re
import subprocess
import sys

from bridging import entity, resume_after_an_outage

from conftest import PATIENCE_S, ROOT

SIMULATOR = """
class simulator:
    is_running = lambda: True
    step = lambda: {"key": "car", "x_m": 5, "y_m": 5}
    arrived = lambda: []
"""


def test_the_manuals_loop_goes_on_from_the_tick_that_an_outage_stopped_at(make_world, monkeypatch):
    world = make_world("--outage", 8, "--grid", "1x1")
    gateway = world.gateway()
    monkeypatch.setenv("BATON_GATEWAY", world.gateway("--timeout", 2).address)
    loop = re.search(r"```python\n(.*?)```", (ROOT / "docs" / "reports.md").read_text(), re.DOTALL)
    simulator = subprocess.Popen([sys.executable, "-c", SIMULATOR + loop[1]])
    world.cleanup.callback(simulator.wait, PATIENCE_S)
    world.cleanup.callback(simulator.kill)
    entity(gateway, "car")
    reached = resume_after_an_outage(world, gateway, 8)
    entity(gateway, "car", lambda it: it["report_tick"] > reached + 20)
