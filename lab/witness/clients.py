"""The load: clients that send commands, read and watch, and record all that they send and are told.

Each spawn and each `set` carries a *mark*, a text that is used once, so that its effect can be
found later.
"""

import http.client
import itertools
import json
import ssl
import subprocess
import time
import zlib

from .processes import HANG_S, OUTCOME_UNKNOWN
from .world import SIDE_M

_marks = itertools.count()
KINDS = ["person", "vehicle", "aircraft"]  # fires are the crowd, which only a census reads
FILTER = "kind=" + ",".join(KINDS)
BROKEN = (OSError, http.client.HTTPException, ValueError)


def entity_seen(it):
    """One form for an entity, from the gateway's or the command line's."""
    return {
        "id": it["id"],
        "region": it["region"],
        "hops": it["hops"],
        "agency": it["agency"],
        "mark": bytes.fromhex(it["attributes"]).decode(),
        "vehicle": it.get("vehicle"),
        "is_crossing": (it.get("state") or it["status"]) == "crossing",
        "place": it.get("at_m") or [it["x_m"], it["y_m"]],
    }


def all_seen(entities):
    return [entity_seen(it) for it in entities if it["kind"] in KINDS]


def crowd_in(snapshot):
    fires = (it for it in snapshot["entities"] if it["kind"] not in KINDS)
    return [
        [it["id"], it["region"], it["hops"], it["agency"], zlib.crc32(it["attributes"].encode())]
        for it in fires
    ]


def authorization(gateway, role):
    return {"Authorization": "Bearer " + (gateway.tokens / f"{role}.token").read_text().strip()}


def connection_to(gateway, timeout):
    trust = ssl.create_default_context(cafile=gateway.tokens / "certificate.pem")
    return http.client.HTTPSConnection("127.0.0.1", gateway.port, timeout=timeout, context=trust)


def request(gateway, path, body=None, role="control", timeout=HANG_S):
    headers = {"Content-Type": "application/json", **(authorization(gateway, role) if role else {})}
    connection = connection_to(gateway, timeout)
    connection.request("POST" if body else "GET", f"/v1/{path}", body and json.dumps(body), headers)
    return connection.getresponse()


def call(record, gateway, path, body=None):
    """A gateway's answer. The code `unsent` means that it was not there, and `lost` that it went
    away.
    """
    try:
        return json.load(request(gateway, path, body))
    except ConnectionRefusedError:
        return {"error": {"code": "unsent"}}
    except BROKEN as error:
        if isinstance(error, TimeoutError):
            record.complain(32, f"{gateway.name} did not answer {path} {body or ''} in {HANG_S} s")
        return {"error": {"code": "lost"}}


class Client:
    """Does one thing after another until the load ends."""

    def __init__(self, stage, rng, name):
        self.stage, self.world, self.record, self.rng, self.name = (
            stage,
            stage.world,
            stage.record,
            rng,
            name,
        )

    def run(self):
        while not self.stage.load_ends.wait(self.rng.uniform(0, 0.08)):
            self.act()


class GatewayUser(Client):
    """Commands a few entities of its own through one gateway, and reads through either."""

    def __init__(self, stage, rng, name, gateway):
        super().__init__(stage, rng, name)
        self.gateway, self.vehicles, self.people, self.order = gateway, [], [], itertools.count()

    def act(self):
        rng, mine = self.rng, self.vehicles + self.people
        choice = rng.random()
        if len(self.vehicles) < 2 or (choice < 0.04 and len(mine) < 5):
            self.spawn()
        elif choice < 0.06:
            entity = rng.choice(mine)
            retire = rng.choice([self.retire, self.retire_as_seen, self.retire_as_seen])
            if retire(entity):
                (self.vehicles if entity in self.vehicles else self.people).remove(entity)
        elif choice < 0.16:
            self.send(("drive", rng.choice(self.vehicles), self.motion()))
        elif choice < 0.17:
            self.send(("set", rng.choice(self.stage.loaded), {}))  # another agency's
        elif choice < 0.30:
            self.send(*[("set", rng.choice(mine), {}) for _ in range(6)])
        elif choice < 0.65:
            entity = rng.choice(mine)
            self.send(("set", entity, {}))
            if rng.random() < 0.5:
                self.read(f"entities/{entity}?handoffs={rng.choice([0, 0, 3])}", entity=entity)
        elif choice < 0.72:
            entity = rng.choice(self.stage.loaded)
            name = self.stage.names[entity]
            self.read(f"entity?name={name}&handoffs={rng.choice([0, 3])}", entity=entity, name=name)
        elif choice < 0.85:
            entity = rng.choice(mine + self.stage.loaded)
            self.read(f"entities/{entity}?handoffs={rng.choice([0, 3])}", entity=entity)
        elif choice < 0.91:
            self.read(f"snapshot?{FILTER}")
        elif choice < 0.96:
            region = rng.choice(self.world.regions)
            self.read(f"snapshot?{FILTER}&region={region}", regions=[region])
        else:
            tick = max(0, self.stage.common_tick() - rng.randrange(200))
            self.read(f"snapshot?{FILTER}&tick={tick}", asked=tick)

    def retire(self, entity, **seen):
        """Says whether it may be gone."""
        return self.send(("retire", entity, seen))[0]["outcome"] != "failed"

    def retire_as_seen(self, entity):
        """Names where it was just found, now and then with hops that it does not have."""
        path = f"entities/{entity}?handoffs=0"
        if "code" in (before := self.read(path, entity=entity)):
            return False
        [it] = before["entities"]
        hops = it["hops"] + (self.rng.random() < 0.2)
        may_be_gone = self.retire(entity, region=it["region"], tick=before["tick"], hops=hops)
        self.read(path, entity=entity)  # its tick is no earlier than a refusal's
        return may_be_gone

    def corner(self):
        return SIDE_M * self.rng.randrange(1, self.world.shape.columns), SIDE_M

    def motion(self):
        """To and fro over a border, round a corner where four regions meet, or along a route."""
        rng, (x, y) = self.rng, self.corner()

        def near(reach):
            return {"x_m": x + rng.uniform(-reach, reach), "y_m": y + rng.uniform(-reach, reach)}

        plans = [
            {"patrol": {"a": near(200), "b": near(200)}},
            {"orbit": {"centre": near(5), "radius_m": rng.uniform(40, 200)}},
            {"route": {"waypoints": [near(300) for _ in range(8)]}},
        ]
        return {"speed_mps": rng.choice([50, 200, 600]), "plan": rng.choice(plans)}

    def spawn(self):
        """A vehicle, which sometimes takes a rider aboard before it sets off."""
        x, y = self.corner()
        at = {"x_m": x + self.rng.uniform(-50, 50), "y_m": y + self.rng.uniform(-50, 50)}
        vehicle = self.send(("spawn", None, {"kind": "vehicle", "at": at}))[0]["entity"]
        if vehicle is None:
            return
        self.vehicles.append(vehicle)
        if not self.people:
            person = self.send(("spawn", None, {"kind": "person", "at": at}))[0]["entity"]
            if person is not None:
                self.people.append(person)
                self.send(("board", person, {"vehicle": vehicle}))
        self.send(("drive", vehicle, self.motion()))

    def send(self, *orders):
        """Sends (verb, entity, fields) orders in one request, and gives the record of each."""
        entries, commands = [], []
        for verb, entity, fields in orders:
            mark = f"m{next(_marks)}" if verb in ("spawn", "set") else None
            body = {**fields, **({"attributes": mark.encode().hex()} if mark else {})}
            commands.append({verb: body if entity is None else {"id": entity, **body}})
            entries.append(
                {"verb": verb, "entity": entity, "mark": mark, "order": next(self.order)}
                | ({"seen": fields} if verb == "retire" and fields else {})
            )
        starts, sent = self.gateway.starts, self.record.now()
        for entry, answer in zip(entries, self.deliver(commands), strict=True):
            error = answer.get("error", answer)
            if answer.get("outcome") == "applied":
                entry.update(
                    outcome="applied",
                    entity=answer["id"],
                    region=answer["region"],
                    tick=answer["tick"],
                )
                entry["header"] = (answer["certificate"] or {}).get("header")
            else:
                outcome = "unknown" if error["code"] in ("unknown", "lost") else "failed"
                entry.update(outcome=outcome, code=error["code"], message=error.get("message"))
            if entry.get("code") != "unsent":
                client = f"{self.gateway.name}#{starts}"
                self.record.add(
                    "command",
                    client=client,
                    user=self.name,
                    agency=self.gateway.agency,
                    sent=sent,
                    **entry,
                )
        if any(it.get("code") == "unsent" for it in entries):
            time.sleep(0.1)
        return entries

    def deliver(self, commands):
        """Gives an answer to each."""
        if len(commands) == 1:
            return [call(self.record, self.gateway, "command", commands[0])]
        reply = call(self.record, self.gateway, "commands", {"commands": commands})
        return reply.get("answers") or [reply] * len(commands)

    def gateway_for_a_read(self):
        return self.rng.choice(self.world.gateways)

    def read(self, path, **question):
        gateway = self.gateway_for_a_read()
        client, sent = f"{gateway.name}#{gateway.starts}", self.record.now()
        told = self.ask(gateway, path, **question)
        self.record.add("read", client=client, user=self.name, sent=sent, **question, **told)
        return told

    def ask(self, gateway, path, **_):
        answer = call(self.record, gateway, path)
        if "error" in answer:
            return {"code": answer["error"]["code"], "message": answer["error"].get("message")}
        if "entity" in answer:
            return found(answer, answer["entity"]["tick"])
        return {"tick": answer["tick"], "entities": all_seen(answer["entities"])}


def found(answer, tick):
    def ends(it):
        return [
            [it[end][key] for key in ("region", "tick", "header")] for end in ("release", "accept")
        ]

    return {
        "tick": tick,
        "entities": [entity_seen(answer["entity"])],
        "handoffs": list(map(ends, answer["handoffs"])),
    }


class CommandLineUser(Client):
    """Renames and finds its agency's loaded aircraft. Each call is a new client with only the first
    world file.
    """

    def act(self):
        agency, record = self.world.agencies[2], self.record
        entity, choice, sent = (
            self.rng.choice(self.stage.loaded_by[agency]),
            self.rng.random(),
            record.now(),
        )
        client = f"command-line#{sent}"

        def run(line):
            return self.world.baton.run(
                f"{line} --json {self.world.client_of(agency)}", self.world.command_line_party
            )

        if choice < 0.5:
            mark = f"m{next(_marks)}"
            ran = run(f"send set {entity} {mark}")
            if ran.value.get("applied"):
                told = {
                    "outcome": "applied",
                    **{it: ran.value["certificate"][it] for it in ("region", "tick", "header")},
                }
            else:
                code = ran.value.get("rejection") or _code_of(ran.error)
                code = "unknown" if ran.code == OUTCOME_UNKNOWN else code
                told = {
                    "outcome": "unknown" if code == "unknown" else "failed",
                    "code": code,
                    "message": ran.error,
                }
            record.add(
                "command",
                client=client,
                user=client,
                order=0,
                agency=agency,
                sent=sent,
                verb="set",
                entity=entity,
                mark=mark,
                **told,
            )
        else:
            question = {"entity": entity} if choice < 0.8 else {}
            ran = run(f"where {entity} --handoffs 1" if question else "snapshot")
            if not ran.ok:
                told = {"code": _code_of(ran.error), "message": ran.error}
            elif question:
                told = found(ran.value, ran.value["tick"])
            else:
                told = {"tick": ran.value["tick"], "entities": all_seen(ran.value["entities"])}
            record.add("read", client=client, sent=sent, **question, **told)
        time.sleep(0.2)


def _code_of(message):
    """The gateway's code for what the command line says in words."""
    words = {
        "may have taken effect": "unknown",
        "nothing was sent": "unsigned",
        "is paused": "paused",
        "not started": "not_started",
        "not been started": "not_started",
        "interrupted": "interrupted",
        "retired": "retired",
        "no such entity": "not_found",
    }
    return next((code for phrase, code in words.items() if phrase in message), "unavailable")


class Watcher(Client):
    """Watches through a gateway. When the stream ends, it resumes from its cursor at either."""

    def __init__(self, stage, rng, name, regions):
        super().__init__(stage, rng, name)
        self.regions, self.cursor = regions, 0

    def act(self):
        self.watch(self.rng.choice(self.world.gateways), self.rng.uniform(2, 40))

    def watch(self, gateway, seconds, must_go_on=False):
        """The first update's entry says from which cursor it was `resumed`, and when."""
        path = f"watch?{FILTER}&every_ticks={self.rng.choice([1, 1, 5])}&resume={self.cursor}"
        path += f"&region={','.join(map(str, self.regions))}" if self.regions else ""
        leaves = time.monotonic() + seconds
        asked = {"resumed": self.cursor, "sent": self.record.now(), "must_go_on": must_go_on}
        try:
            for line in request(gateway, path, role="view", timeout=15):
                update = json.loads(line)
                if "error" in update:
                    return
                self.cursor, update["entities"] = update["cursor"], all_seen(update["entities"])
                self.record.add(
                    "update", watcher=self.name, regions=self.regions, **asked, **update
                )
                asked = {}
                if self.stage.load_ends.is_set() or time.monotonic() > leaves:
                    return
        except BROKEN:
            pass


def subscribe(stage, region, reader, first, options):
    """Starts `baton watch`, and gives the process and a function that records its ticks until it
    ends.
    """
    client = stage.world.client_of(stage.world.agencies[0])
    words = f"watch {region} --json --from {first} {options} {client}"
    child = stage.world.baton.popen(words.split(), stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def follow():
        for line in child.stdout:
            if line.endswith("\n"):
                tick = json.loads(line)
                stage.record.add("tick", reader=reader, first=first, **tick)
                if reader == "subscriber":
                    stage.on_tick(region, tick["tick"])
        return child.wait(), child.stderr.read().strip()

    return child, follow
