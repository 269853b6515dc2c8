"""Position reports, removals and spawns for a few keys, through two gateways of one agency.

One of the two is killed again and again, and what it left unanswered goes through the other.
Each report has an altitude of its own, by which its effect can be found later.
"""

import itertools
import random
import threading
from typing import Any

from .clients import Client, call
from .processes import Process
from .stage import Stage
from .world import SIDE_M

FIRST_SEED = 91_000
KEYS = [f"key {it}" for it in range(6)]
SPAWNED_KEYS = KEYS[:2]
_numbers = itertools.count()


class Reporter(Client):
    """It sends through the first of `gateways`, and kills that one now and then if `kills`."""

    def __init__(
        self, stage: Stage, rng: random.Random, gateways: list[Process], kills: bool
    ) -> None:
        super().__init__(stage, rng, f"{gateways[0].name}-reporter")
        self.gateways, self.kills = gateways, kills

    def act(self) -> None:
        send = self.rng.choice([self.report] * 4 + [self.remove, self.spawn])
        if not self.kills or self.rng.random() > 0.15:
            return send()
        killer = threading.Timer(self.rng.uniform(0, 0.4), self.gateways[0].kill)
        killer.start()
        send()
        killer.join()
        self.gateways[0].start()
        return None

    def report(self) -> None:
        keys = self.rng.sample(KEYS, 3)
        numbers, places = [next(_numbers) for _ in keys], [self.place() for _ in keys]
        columns = {
            "key": keys,
            "tick": self.tick(),
            "x_m": [it["x_m"] for it in places],
            "y_m": [it["y_m"] for it in places],
            "vx_mps": self.rng.choice([0, -20, 40]),
            "altitude_m": numbers,
            "kind": "aircraft",
            "attributes": [f"report-{it}".encode().hex() for it in numbers],
        }
        self.send("reports", columns)

    def remove(self) -> None:
        self.send("removals", {"key": [self.rng.choice(KEYS)], "tick": self.tick()})

    def spawn(self) -> None:
        key, mark = self.rng.choice(SPAWNED_KEYS), f"report-{next(_numbers)}".encode().hex()
        spawn = {"key": key, "kind": "aircraft", "at": self.place(), "attributes": mark}
        self.send("command", {"spawn": spawn})

    def send(self, path: str, body: dict[str, Any]) -> None:
        self.record.add("keys_sent", path=path, body=body, size_m=self.size_m())
        for gateway in self.gateways:
            answer = call(self.record, gateway, path, body)
            self.record.add("keys_answered", path=path, body=body, answer=answer)
            if "error" not in answer and not answer.get("failures"):
                return

    def size_m(self) -> list[int]:
        return [SIDE_M * self.world.shape.columns, SIDE_M * self.world.shape.rows]

    def place(self) -> dict[str, int]:
        return dict(zip(["x_m", "y_m"], map(self.rng.randrange, self.size_m()), strict=True))

    def tick(self) -> int:
        return max(0, self.stage.common_tick() - self.rng.randrange(12))
