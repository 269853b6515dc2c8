"""A world that a release has stored, unpacked and driven through the command line.

Its addresses are part of its id, so it runs in a network namespace of its own.
"""

import contextlib
import hashlib
import json
import os
import re
import shutil
import subprocess
import tarfile
import time
from pathlib import Path

from conftest import BATON, PATIENCE_S, lacking, need

STORED = Path(__file__).with_name("stored")


def until(attempt):
    """Repeats an attempt until none of its assertions fails."""
    end = time.monotonic() + PATIENCE_S
    while True:
        try:
            return attempt()
        except AssertionError:
            if time.monotonic() > end:
                raise
            time.sleep(0.1)


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {path: hashlib.blake2b(path.read_bytes()).digest() for path in files}


def pick(value, keys):
    return {key: value.get(key) for key in keys.split()}


@contextlib.contextmanager
def own_network():
    """Yields the words that make a command run where only a fresh loopback device exists."""
    script = f"{need('ip')} link set lo up && echo up && read end"
    command = [need("unshare"), "--map-root-user", "--net", "sh", "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            lacking("a network namespace cannot be made")
        target = f"--target={holder.pid}"
        yield [need("nsenter"), target, "--user", "--net", "--preserve-credentials"]


@contextlib.contextmanager
def unpacked(case, into):
    """Yields the world of `stored/CASE.tar.xz`, and stops and deletes it afterwards."""
    expected = json.loads((STORED / f"{case}.json").read_text())
    with tarfile.open(STORED / f"{case}.tar.xz") as tar:
        tar.extraction_filter = getattr(tarfile, "tar_filter", None)
        tar.extractall(into)
    with own_network() as network:
        world = StoredWorld(into / "world", expected, network)
        try:
            yield world
        finally:
            for child in reversed(world.children):
                world.stop(child)
            # Hundreds of megabytes, which pytest would keep for three runs. The logs stay.
            for data in list(into.glob("*/data")):
                shutil.rmtree(data)


class StoredWorld:
    """`expected` is what the release said of the world before it was stored."""

    def __init__(self, folder, expected, network):
        self.folder, self.expected, self.network = folder, expected, network
        self.recording, self.events = folder / "recording", folder / "events.csv"
        self.scratch = folder.parent / "scratch"
        self.scratch.mkdir()
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("BATON_")}
        self.env.update(BATON_WORLD=str(folder), BATON_TIMEOUT=str(PATIENCE_S))
        # An earlier copy of this world may have left its counters in the machine's own folder.
        self.env["BATON_RUN_FOLDER"] = str(self.scratch / "run")
        self.children = []

    def call(self, *args, under=()):
        command = [*self.network, *under, BATON, *map(str, args)]
        return subprocess.run(
            command, env=self.env, capture_output=True, text=True, timeout=3 * PATIENCE_S
        )

    def run(self, *args):
        done = self.call(*args)
        assert done.returncode == 0, f"`baton {args[0]}`: {done.stderr or done.stdout}"
        return done.stdout

    def json(self, *args):
        return json.loads(self.run(*args, "--json").splitlines()[-1])

    def start(self, *args):
        with (self.scratch / f"{args[0]}-{len(self.children)}.log").open("w") as log:
            child = subprocess.Popen(
                [*self.network, BATON, *map(str, args)], env=self.env, stdout=log, stderr=log
            )
        child.log = Path(log.name)
        self.children.append(child)
        return child

    @staticmethod
    def stop(child):
        child.terminate()
        try:
            child.wait(PATIENCE_S)
        except subprocess.TimeoutExpired:
            child.kill()
        return child.wait()

    def gateway(self, agency):
        """Starts one, and returns a function that posts to it."""
        tokens = self.scratch / f"{agency}.tokens"
        child = self.start(
            "gateway", "--agency", agency, "--listen", "127.0.0.1:0", "--tokens", tokens
        )

        def address():
            found = re.search(r"https://127\.0\.0\.1:\d+", child.log.read_text())
            assert found, child.log.read_text()
            return found[0]

        url = until(address)
        curl = [*self.network, need("curl"), "--silent", "--fail-with-body", "--noproxy", "*"]
        curl += ["--cacert", tokens / "certificate.pem", "--max-time", str(PATIENCE_S)]
        curl += ["--oauth2-bearer", (tokens / "command.token").read_text().strip()]

        def post(path, body):
            command = [*curl, "--json", json.dumps(body), f"{url}/v1/{path}"]
            done = subprocess.run(command, capture_output=True, text=True)
            assert done.returncode == 0, f"/v1/{path}: {done.stdout}"
            return json.loads(done.stdout)

        return post

    def send(self, agency, *command):
        """An heir commands for an agency that was expelled."""
        agency = self.expected.get("heirs", {}).get(agency, agency)
        return self.json("send", "--agency", agency, *command)["entity"]

    # The readers below give what `expected` holds.

    def description(self):
        found = self.json("check", self.folder)
        agencies = [
            pick(a, "name key servers seats steward_of entities_max") for a in found["agencies"]
        ]
        parent = found["parent"] and pick(found["parent"], "tick")
        return pick(found, "name tick_hz f regions size_m") | {
            "parent": parent,
            "agencies": agencies,
        }

    def clock(self):
        return pick(self.json("clock"), "state tick exercise_s speed signers auto_resume")

    def snapshot(self, *args):
        found = self.json("snapshot", *args)
        fields = "id agency kind region at_m speed_mps attributes hops status vehicle name type"
        fields += " priority tags key report_tick altitude_m heading_deg offered_to lent_to"
        entities = sorted((pick(e, fields) for e in found["entities"]), key=lambda e: e["id"])
        for entity in entities:
            entity["riders"] = [e["id"] for e in entities if e["vehicle"] == entity["id"]]
        return found["tick"], entities

    def audit(self):
        found = self.json("audit", self.recording, "--world", self.folder)
        fields = "ok violations coverage cut_short start_tick ticks_checked"
        fields += " entities handoffs commands reused_ids evidence clock"
        return pick(found, fields)

    def custody(self, entity):
        def plain(value):
            if isinstance(value, dict) and "header" in value:
                return pick(value, "region tick")
            return value

        found = self.json("custody", entity, self.recording)
        owners = [{key: plain(value) for key, value in owner.items()} for owner in found["owners"]]
        return pick(found, "id kind agency") | {"owners": owners}

    def export(self, every, columns):
        """The last two columns are the longitude and the latitude."""
        file = self.scratch / "export.geojson"
        self.run("export", self.recording, file, "--every", every)
        features = json.loads(file.read_text())["features"]
        rows = [
            [f["properties"].get(c) for c in columns[:-2]] + f["geometry"]["coordinates"]
            for f in features
        ]
        return {"every": every, "columns": columns, "rows": rows}

    def branches_at(self):
        again = self.json(
            "branch",
            self.recording,
            self.scratch / "again",
            "--world",
            self.folder,
            "--name",
            "again",
        )
        return again["parent"]["tick"]

    def injects(self):
        rows = self.json("inject", self.events, "--report")["rows"]
        return [pick(row, "number state tick entity exercise_time wall_time") for row in rows]
