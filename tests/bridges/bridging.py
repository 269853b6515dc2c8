"""What the tests of `baton bridge` share. Every address in them is on loopback."""

import os
import re
import time
import urllib.request

from conftest import PATIENCE_S, Process, eventually


class Bridge(Process):
    def __init__(self, world, *arguments, agency="agency-1", under=()):
        common = ["--world", world.folder, "--agency", agency, "--timeout", PATIENCE_S]
        log = world.folder.parent / f"bridge-{agency}.log"
        super().__init__(
            log, "bridge", *arguments, *common, "--metrics", "127.0.0.1:0", under=under
        )
        world.cleanup.callback(self.kill)
        while "metrics" not in (line := self.line()):
            if line.startswith("listening"):
                self.address = ("127.0.0.1", int(line.rpartition(":")[2]))
        self.metrics = line.split()[-1]

    def pause(self):
        """A signal takes effect later, so this waits until every thread has stopped."""
        super().pause()
        stopped = os.WSTOPPED | os.WNOHANG | os.WNOWAIT
        eventually(lambda: os.waitid(os.P_PID, self.child.pid, stopped), "the bridge to stop")

    def counts(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(self.metrics, timeout=PATIENCE_S) as page:
            return page.read().decode()

    def received(self):
        """How many packets have had each outcome."""
        counts = re.findall(r'received_total{outcome="(\w+)"} (\d+)', self.counts())
        return {outcome: int(count) for outcome, count in counts}


def by_key(gateway):
    entities = gateway.json("/v1/snapshot")["entities"]
    keyed = {it["key"]: it for it in entities}
    assert len(keyed) == len(entities)
    return keyed


def entity(gateway, key, such_that=bool):
    return eventually(lambda: (it := by_key(gateway).get(key)) and such_that(it) and it, key)


def report(gateway, **columns):
    assert gateway.json("/v1/reports", columns)["failures"] == []


def run_s(gateway, seen, since_s):
    """For how long a thing should have gone on when it was seen. After 15 s it stands."""
    return min(gateway.json(f"/v1/time?tick={seen['tick']}")["exercise_s"] - since_s, 15)


def resume_after_an_outage(world, gateway, outage_s):
    """Returns the tick that the clock has gone back to."""
    for server in world.servers.values():
        server.kill()
    time.sleep(outage_s + 3)
    world.start_servers()

    def interruption():
        now = gateway.json("/v1/time")
        return now["clock"]["phase"] == "interrupted" and now

    reached = eventually(interruption, "the interruption")["tick_due"]
    world.run("clock", "resume")
    return reached
