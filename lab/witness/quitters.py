"""Callers that give a write up, as real ones do, and then write something else for the same key.

Each attempt has a key of its own, so all that happens to it is the work of one of two writes.
"""

import collections
import itertools
import json
import random
import socket
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

from .clients import BROKEN, Client, authorization, call, connection_to
from .processes import HANG_S, Process
from .stage import Stage
from .world import SIDE_M

FIRST_SEED = 110_000
KEY_PREFIX = "quit "
WRITES = ["drive", "report", "removal", "retire", "spawn"]
OLD_ALTITUDE_M, LATER_ALTITUDE_M = 1, 2
# How long an entity is left, so that a late effect can show.
DWELL_S = 3
LAST_TICK_PATIENCE_S = 5
# A gateway closes the connection first, and gives its call up next.
HANG_UP_S = 0.1

Json = dict[str, Any]
Write = tuple[str, Json]  # a path and a body


class Request:
    """One over a connection of its own, whose body leaves only when it is told to."""

    def __init__(self, gateway: Process, write: Write, headers: dict[str, object]) -> None:
        path, self.body = write[0], json.dumps(write[1]).encode()
        self.connection = connection_to(gateway, HANG_S)
        self.connection.connect()
        self.connection.putrequest("POST", f"/v1/{path}")
        usual = {"Content-Type": "application/json", "Content-Length": len(self.body)}
        for name, value in (usual | authorization(gateway, "command") | headers).items():
            self.connection.putheader(name, str(value))

    def send_head(self) -> None:
        self.connection.endheaders()

    def send_body(self) -> None:
        self.connection.send(self.body)

    def send(self) -> None:
        self.connection.endheaders(self.body)

    def answer(self) -> Json:
        return dict(json.load(self.connection.getresponse()))

    def hang_up(self) -> None:
        """Returns once the gateway has closed its end too."""
        end = self.connection.sock
        end.shutdown(socket.SHUT_WR)
        with suppress(ConnectionError):
            while end.recv(1 << 16):
                pass

    def close(self) -> None:
        self.connection.close()


class Quitter(Client):
    def __init__(self, stage: Stage, rng: random.Random, name: str, gateway: Process) -> None:
        super().__init__(stage, rng, name)
        self.gateway, self.numbers, self.generation = gateway, itertools.count(), 0
        self.untidy: collections.deque[tuple[float, str]] = collections.deque()

    def act(self) -> None:
        self.tidy()
        key = f"{KEY_PREFIX}{self.name} {next(self.numbers)}"
        made = call(self.record, self.gateway, *self.write("spawn", key, 0, 0))
        if "id" in made:
            with suppress(*BROKEN):
                self.change_mind(key, made["id"], made["tick"])
        else:
            time.sleep(0.2)
        if made.get("error", {}).get("code") != "unsent":
            self.untidy.append((self.record.now() + DWELL_S, key))

    def tidy(self) -> None:
        """What happens to a key after the tick that this records may be its doing."""
        if keys := [key for due, key in self.untidy if due < self.record.now()]:
            self.record.add("tidied", keys=keys, tick=self.stage.common_tick())
            if call(self.record, self.gateway, "removals", {"key": keys}).get("failures") == []:
                self.untidy = collections.deque(list(self.untidy)[len(keys) :])

    def write(self, what: str, key: str, entity: int, altitude_m: int) -> Write:
        def near_a_border() -> Json:
            return {"x_m": SIDE_M + self.rng.uniform(-20, 20), "y_m": SIDE_M / 2}

        patrol = {"patrol": {"a": near_a_border(), "b": near_a_border()}}
        writes: dict[str, Write] = {
            "drive": ("command", {"drive": {"id": entity, "speed_mps": 30, "plan": patrol}}),
            "report": ("reports", {"key": key, "altitude_m": altitude_m, **near_a_border()}),
            "removal": ("removals", {"key": key}),
            "retire": ("command", {"retire": {"id": entity}}),
            "spawn": ("command", {"spawn": {"key": key, "kind": "vehicle", "at": near_a_border()}}),
        }
        return writes[what]

    def change_mind(self, key: str, entity: int, tick: int) -> None:
        old, later, starts = self.rng.choice(WRITES), self.rng.choice(WRITES), self.gateway.starts
        give_up = self.rng.choice([self.hang_up, self.time_out, self.time_out, self.outwait])
        path, body = self.write(old, key, entity, OLD_ALTITUDE_M)
        if path == "command" and self.rng.random() < 0.5:
            path, body = "commands", {"commands": [body]}
        told: Json = {"key": key, "old": old, "later": later, "how": give_up.__name__}

        def go_on(headers: dict[str, object], **more: int) -> None:
            write = self.write(later, key, entity, LATER_ALTITUDE_M)
            with closing(Request(self.gateway, write, headers)) as request:
                request.send()
                answer = request.answer() | {"certificate": None}
            has_restarted = self.gateway.starts != starts
            self.record.add("given_up", **told, **more, answer=answer, has_restarted=has_restarted)

        give_up((path, body), tick, go_on)

    def be_impatient(self) -> None:
        time.sleep(self.rng.uniform(0, self.rng.choice([0.01, 0.06, 0.2])))

    def hang_up(self, old: Write, _: int, go_on: Callable[..., None]) -> None:
        """It has no id, and its link is sound."""
        with closing(Request(self.gateway, old, {})) as request:
            request.send()
            self.be_impatient()
            request.hang_up()
        time.sleep(HANG_UP_S)
        go_on({})

    def time_out(self, old: Write, _: int, go_on: Callable[..., None]) -> None:
        """It raises its generation. Its link delays the hang-up, and the request or its body."""

        def headers() -> dict[str, object]:
            return {"baton-caller": self.name, "baton-generation": self.generation}

        with closing(Request(self.gateway, old, headers())) as request:
            steps, in_time = [request.send_head, request.send_body], self.rng.choice([0, 1, 2, 2])
            for step in steps[:in_time]:
                step()
            self.be_impatient()
            self.generation += 1
            go_on(headers())
            for step in steps[in_time:]:
                step()
            request.answer()

    def outwait(self, old: Write, tick: int, go_on: Callable[..., None]) -> None:
        """It has no id, and goes on when every region has played the old call's last tick."""
        last, ends = tick + self.rng.randrange(8), time.monotonic() + LAST_TICK_PATIENCE_S
        with closing(Request(self.gateway, old, {"baton-last-tick": last})) as request:
            if is_in_time := self.rng.random() < 0.7:
                request.send()
            while (played := self.stage.common_tick()) < last + 4:
                if time.monotonic() > ends:
                    return
                time.sleep(0.02)
            go_on({}, last_tick=last, played=played)
            if not is_in_time:
                request.send()
            request.answer()
