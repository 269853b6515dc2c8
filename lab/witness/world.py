"""Makes a world as agencies would (enrol, assemble, load, init-disks), and holds its processes."""

import itertools
import json
import re
import shutil
from dataclasses import dataclass

from . import network
from .processes import Process, Server

OUTAGE_S = 8
LEASE_S = 45  # longer than any disturbance, so that only the rounds of `splits.py` outlast it
SIDE_M = 1000
DEGREE_M = 111_000  # near enough, at the world's origin on the equator


@dataclass
class Shape:
    f: int
    agencies: int
    servers: int
    columns: int
    rows: int


SHAPES = [
    Shape(f=1, agencies=4, servers=8, columns=3, rows=2),  # two groups with no server in common
    Shape(f=1, agencies=4, servers=4, columns=2, rows=2),  # one group
    Shape(f=1, agencies=6, servers=6, columns=3, rows=2),  # groups that overlap
    Shape(f=1, agencies=8, servers=8, columns=2, rows=2),  # two groups with no agency in common
    Shape(f=2, agencies=7, servers=7, columns=2, rows=2),
]
LIMITS = [
    {"keep_ticks": 2400},  # the defaults
    {
        "keep_ticks": 2400,
        "checkpoint_ticks": 200,
        "checkpoint_delay_ticks": 20,
    },  # many checkpoints in a short run
    {
        "keep_ticks": 800,
        "checkpoint_ticks": 200,
        "checkpoint_delay_ticks": 20,
    },  # and old blocks are dropped
]


class World:
    """The folder `operator` has every key and learns of amendments. Clients have only `first`."""

    def __init__(self, baton, shape, first_port, crowd, rng, standby_s=None):
        self.baton, self.shape, self.folder = baton, shape, baton.folder
        self.regions = range(shape.columns * shape.rows)
        self.agencies = [f"agency-{it}" for it in range(shape.agencies)]
        self.ports = itertools.count(first_port)
        self._parties = iter(network.PARTIES)
        self._servers = []
        self._assemble(rng, standby_s)
        self._load(crowd, rng)
        self._make_servers()
        self.command_line_party = next(self._parties)
        self.gateways = [self.gateway(it) for it in self.agencies[:2]]

    @property
    def servers(self):
        return [it for it in self._servers if not it.retired]

    def client_of(self, agency):
        return f"--world first --key operator/keys/{agency}.key"

    def add_server(self, agency, key, port):
        number = len(self._servers)
        server = Server(
            self.baton, number, agency, key, next(self._parties), port, next(self.ports)
        )
        server.home.mkdir()
        shutil.copy(self.folder / "operator/world.toml", server.home)
        return server

    def enlist(self, server):
        self._servers.append(server)

    def _assemble(self, rng, standby_s):
        shape, ports = self.shape, [next(self.ports) for _ in range(self.shape.servers)]
        for at, agency in enumerate(self.agencies):
            servers = " ".join(f"--server 127.0.0.1:{it}" for it in ports[at :: shape.agencies])
            self.baton.must(f"enrol {agency} --name {agency} {servers}")
            shutil.copytree(
                self.folder / agency / "keys", self.folder / "operator/keys", dirs_exist_ok=True
            )
        cards = " ".join(f"{it}/{it}.card.toml" for it in self.agencies)
        grid = f"{shape.columns}x{shape.rows}"
        times = f"--outage {OUTAGE_S} --lease {LEASE_S}"
        times += f" --standby-after {standby_s}" if standby_s else ""
        self.baton.must(f"assemble {cards} --out operator -f {shape.f} --grid {grid} {times}")
        limits, file = rng.choice(LIMITS), self.folder / "operator/world.toml"
        for name, value in limits.items():
            file.write_text(re.sub(rf"\b{name} = \d+", f"{name} = {value}", file.read_text()))
        self.keep_ticks = limits["keep_ticks"]
        if limits is LIMITS[-1]:  # No run would fill the usual budget, and so drop a block.
            self.baton.variables["BATON_HISTORY_MIB"] = "0"
        self.stewards = re.findall(r'steward = "(.*)"', file.read_text())

    def _fire(self, rng):
        """One of the crowd, which is there to make checkpoints and logs large."""
        place = [
            rng.uniform(1, SIDE_M * it - 1) / DEGREE_M * 0.99
            for it in (self.shape.columns, self.shape.rows)
        ]
        properties = {
            "kind": "fire",
            "attributes": rng.randbytes(2000).hex(),
            "plan": "wander",
            "turn_s": 30,
            "speed_mps": 60,
        }
        return {
            "type": "Feature",
            "properties": properties,
            "geometry": {"type": "Point", "coordinates": place},
        }

    def _load(self, crowd, rng):
        """Two agencies load aircraft that cross a border every few ticks, for the whole run, and
        the crowd.
        """
        for agency in self.agencies[2:4]:
            shutil.copy(self.folder / "operator/world.toml", self.folder / agency)
            features = [self._fire(rng) for _ in range(crowd // 2)]
            for at in range(4):
                mark, x, y = (
                    f"{agency}-load-{at}",
                    SIDE_M * (1 + at % (self.shape.columns - 1)),
                    300 + 450 * at,
                )
                line = [[(x + it * 40 * (at + 1)) / DEGREE_M, y / DEGREE_M] for it in (-1, 1)]
                properties = {"kind": "aircraft", "name": mark, "plan": "patrol", "speed_mps": 400}
                geometry = {"type": "LineString", "coordinates": line}
                features.append({"type": "Feature", "properties": properties, "geometry": geometry})
                self.baton.record.add("loaded", mark=mark, agency=agency)
            collection = {"type": "FeatureCollection", "features": features}
            (self.folder / agency / "own.geojson").write_text(json.dumps(collection))
            self.baton.must(f"load --world {agency} {agency}/own.geojson")
        loads = [f"{it}/{it}.load" for it in self.agencies[2:4]]
        self.baton.must(f"load --world operator {loads[0]} {loads[1]}")
        self.baton.must(f"load --world {self.agencies[3]} {loads[0]}")
        ours, theirs = (
            (self.folder / it / "world.toml").read_text() for it in ("operator", self.agencies[3])
        )
        if ours != theirs:
            self.baton.record.complain(52, "two agencies with the same loads have different worlds")
        (self.folder / "first").mkdir()
        # A link to nowhere keeps its clients from saving amendments, so each must learn them anew.
        (self.folder / "first/amendments").symlink_to("nowhere/at/all")
        shutil.copy(self.folder / "operator/world.toml", self.folder / "first")

    def _make_servers(self):
        text = (self.folder / "operator/world.toml").read_text()
        listed = re.findall(
            r'\[\[server\]\].*\nagency = "(.*)"\nkey = .*\naddress = ".*:(\d+)"', text
        )
        for agency, port in listed:
            server = self.add_server(agency, self.next_key(agency), int(port))
            self.baton.must(f"init-disks operator --server {server.number} --data {server.data}")
            self.enlist(server)

    def next_key(self, agency):
        return (
            f"operator/keys/{agency}.server-{sum(it.agency == agency for it in self._servers)}.key"
        )

    def gateway(self, agency, suffix="", party=None):
        port, name = next(self.ports), f"gateway-{agency}{suffix}"
        line = f"gateway {self.client_of(agency)} --listen 127.0.0.1:{port} --tokens {name}.tokens"
        gateway = Process(self.baton, name, line, party or next(self._parties), port)
        gateway.agency, gateway.tokens = agency, self.folder / f"{name}.tokens"
        return gateway
