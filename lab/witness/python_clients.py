"""Load through the Python package, and so over gRPC. It is recorded just as the rest is.

Importing this needs the package and its extra `frames`, which `make .venv/installed` provides.
"""

import time

import baton
import pandas as pd

from .clients import KINDS, Client, GatewayUser

_CODES = [
    (baton.OutcomeUnknownError, "unknown"),
    (baton.NotFoundError, "not_found"),
    (baton.NotRunningError, "paused"),
    (baton.ImpossibleError, "impossible"),
    (baton.ForbiddenError, "forbidden"),
    (baton.UnavailableError, "unavailable"),
    (baton.InvalidError, "out_of_range"),
    (baton.BatonError, "unclassified"),
]


def _error(error):
    code = next(code for kind, code in _CODES if isinstance(error, kind))
    return {"code": code, "message": str(error)}


def _connect(stage, gateway):
    """One connection serves for the whole run, however often the gateway restarts."""
    token = (gateway.tokens / "command.token").read_text().strip()
    certificate = gateway.tokens / "certificate.pem"
    while not stage.load_ends.is_set():
        try:
            return baton.connect(f"127.0.0.1:{gateway.port}", token=token, ca_file=certificate)
        except baton.UnavailableError:
            time.sleep(0.2)


def _seen(entity_id, it):
    """From an `Entity`, or a row of a data frame."""
    return {
        "id": int(entity_id),
        "region": int(it.region),
        "hops": int(it.hops),
        "agency": it.agency,
        "mark": it.attributes.decode(),
        "vehicle": None if pd.isna(it.vehicle) else int(it.vehicle),
        "is_crossing": it.state == "crossing",
        "place": [float(it.x_m), float(it.y_m)],
    }


def _plan(plan):
    match plan:
        case {"patrol": {"a": a, "b": b}}:
            return baton.Patrol(baton.Metres(*a.values()), baton.Metres(*b.values()))
        case {"orbit": {"centre": centre, "radius_m": radius_m}}:
            return baton.Orbit(baton.Metres(*centre.values()), radius_m)
        case {"route": {"waypoints": waypoints}}:
            return baton.Route([baton.Metres(*it.values()) for it in waypoints])


def _command(command):
    """From the form that it has in JSON."""
    match command:
        case {"spawn": {"kind": kind, "at": at, "attributes": mark}}:
            return baton.Spawn(kind, baton.Metres(*at.values()), attributes=bytes.fromhex(mark))
        case {"set": {"id": entity, "attributes": mark}}:
            return baton.Set(entity, bytes.fromhex(mark))
        case {"drive": {"id": entity, "speed_mps": speed_mps, "plan": plan}}:
            return baton.Drive(entity, speed_mps, _plan(plan))
        case {"board": {"id": entity, "vehicle": vehicle}}:
            return baton.Board(entity, vehicle)
        case {"retire": fields}:
            return baton.Retire(**fields)


def _answer(answer):
    if isinstance(answer, baton.BatonError):
        return _error(answer)
    where = {"region": answer.region, "tick": answer.tick, "certificate": None}
    return {"outcome": "applied", "id": answer.entity, **where}


class PythonUser(GatewayUser):
    def run(self):
        self.connection = _connect(self.stage, self.gateway)
        super().run()

    def deliver(self, commands):
        answers = list(map(_answer, self.connection.try_all(map(_command, commands))))
        if answers[0].get("outcome") != "applied":
            time.sleep(0.1)  # its gateway may be down
        return answers

    def gateway_for_a_read(self):
        return self.gateway

    def ask(self, gateway, path, entity=None, regions=(), asked=None, name=None):
        try:
            if entity is not None:
                it = self.connection.find(name or entity)
                return {"tick": it.tick, "entities": [_seen(it.id, it)], "handoffs": []}
            frame = self.connection.snapshot(regions=regions, kinds=KINDS, tick=asked)
        except baton.BatonError as error:
            return _error(error)
        entities = [_seen(it.Index, it) for it in frame.itertuples()]
        return {"tick": frame.attrs["tick"], "entities": entities}


class PythonWatcher(Client):
    """Records the package's own table, whole, after each update."""

    def run(self):
        self.connection, self.shown = _connect(self.stage, self.world.gateways[1]), set()
        super().run()

    def act(self):
        try:
            with self.connection.watch(kinds=KINDS, every_ticks=5) as watch:
                for update in watch:
                    self.add(update)
                    if self.stage.load_ends.is_set():
                        return
        except baton.UnavailableError:
            pass

    def add(self, update):
        self.record.add(
            "update",
            watcher=self.name,
            regions=None,
            tick=update.tick,
            reset=update.reset,
            more=False,
            entities=[_seen(*it) for it in update.entities.items()],
            gone=sorted(self.shown - update.entities.keys()),
            stale=[{"region": region, "tick": tick} for region, tick in update.stale.items()],
        )
        self.shown = set(update.entities)
