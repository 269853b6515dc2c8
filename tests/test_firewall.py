"""`baton firewall` and its service, on hosts that are made-up addresses in network namespaces."""

import contextlib
import re
import shutil
import subprocess
import sys

import pytest

from conftest import BATON, PATIENCE_S, ROOT, eventually, free_ports, need
from operating import check
from stored_world import own_network

DEPLOY = ROOT / "deploy"
AGENCIES = ["fire", "police", "health", "roads"]
STRANGERS = ["10.9.0.1", "fd09::1"]
CALLS = """if True:
    import socket, sys
    for source in sys.argv[2:]:
        server = "fd00::1" if ":" in source else "10.0.0.1"
        try:
            socket.create_connection((server, int(sys.argv[1])), 1, (source, 0)).close()
            print(source)
        except TimeoutError:
            pass"""
# It accepts nothing, as a server that a flood has overwhelmed.
PORTS = """if True:
    import socket
    both = {"family": socket.AF_INET6, "dualstack_ipv6": True, "backlog": 100}
    ports = [socket.create_server(("", port), **both) for port in (7400, 7401)]
    print("listening", flush=True)
    input()"""
FLOOD = """if True:
    import socket
    for n in range(2_000):
        with socket.socket() as stranger:
            stranger.bind((f"10.9.1.{n % 200 + 1}", 0))
            stranger.setblocking(False)
            stranger.connect_ex(("10.0.0.1", 7400))"""


@contextlib.contextmanager
def running(*command):
    """Yields a process that has printed its first line, and ends with its input."""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        yield process
        process.stdin.write(b"\n")


class Hosts:
    """A server's machine, and at the other end of its cable one that has every other address."""

    def __init__(self, server, outside, etc):
        self.server, self.outside, self.etc = server, outside, etc

    def renew(self):
        """Runs the service's commands, and returns what the first said and its exit code."""
        unit = (
            (DEPLOY / "baton-firewall.service").read_text().replace("/usr/local/bin/baton", BATON)
        )
        unit = unit.replace("/etc/baton", str(self.etc))
        unit = unit.replace("/var/lib/baton-counter", str(self.etc / "counter"))
        write, load = (line.split() for line in re.findall(r"ExecStart(?:Post)?=(.+)", unit))
        done = subprocess.run([*self.server, *write], capture_output=True, text=True)
        assert done.returncode in (0, int(re.search(r"SuccessExitStatus=(\d)", unit)[1])), done
        check(*self.server, need("nft"), *load[1:])
        return done.stdout + done.stderr, done.returncode

    def admitted(self, *sources, port=7400):
        return check(*self.outside, sys.executable, "-c", CALLS, port, *sources).split()


@pytest.fixture
def hosts(tmp_path):
    """Agency n has its server at 10.n.0.1, and its clients in 10.n.5.0/24 and at fd0n::5."""
    etc, ip = tmp_path / "etc", need("ip")
    (etc / "cards").mkdir(parents=True)
    for n, name in enumerate(AGENCIES):
        sources = ["--connects-from", f"10.{n}.5.9/24,10.{n}.5.7", "--connects-from", f"fd0{n}::5"]
        check(
            BATON,
            "enrol",
            tmp_path / name,
            "--name",
            name,
            "--server",
            f"10.{n}.0.1:7400",
            *sources,
        )
        shutil.copy(tmp_path / name / f"{name}.card.toml", etc / "cards")
    check(BATON, "assemble", *etc.glob("cards/*"), "--grid", "1x1", "--out", etc)
    shutil.copy(tmp_path / "fire/keys/fire.server-0.key", etc / "server.key")
    holds = ["sh", "-c", "echo up && read end"]
    with own_network() as server, running(*server, "unshare", "--net", *holds) as holder:
        outside = [server[0], f"--target={holder.pid}", *server[2:]]
        near = [
            f"link add name near type veth peer name far netns {holder.pid}",
            "link set near up",
        ]
        near += ["addr add 10.0.0.1/24 dev near", "addr add fd00::1/64 dev near nodad"]
        near += ["route add 10.0.0.0/8 via 10.0.0.2", "route add fd00::/8 via fd00::2"]
        check(*server, ip, "-batch", "-", given="\n".join(near))
        far = ["link set lo up", "link set far up", "addr add 10.0.0.2/24 dev far"]
        far += [f"addr add {it}/64 dev far nodad" for it in ["fd00::2", "fd01::5", "fd09::1"]]
        far += [f"route add local 10.{n}.0.0/16 dev lo" for n in range(1, 10)]
        check(*outside, ip, "-batch", "-", given="\n".join(far))
        with running(*server, sys.executable, "-c", PORTS):
            yield Hosts(server, outside, etc)


def test_only_the_members_addresses_reach_the_servers_port(hosts):
    said, code = hosts.renew()
    assert code == 0 and "police connects from 10.1.5.0/24, 10.1.5.7/32, fd01::5/128" in said
    members = ["10.1.0.1", "10.1.5.200", "10.3.5.7", "fd01::5"]
    assert hosts.admitted(*members, "10.1.6.1", *STRANGERS) == members
    assert hosts.admitted(*STRANGERS, port=7401) == STRANGERS
    assert check(*hosts.server, sys.executable, "-c", CALLS, 7400, "10.0.0.1").strip()


@pytest.mark.parametrize("has_cards", [False, True])
def test_a_flood_from_many_addresses_keeps_no_member_out_whatever_it_sends(hosts, has_cards):
    """No handshake ends, so a stranger cannot show a knock that it has copied either."""
    if has_cards:
        hosts.renew()
    else:
        check(*hosts.server, need("nft"), "--file", DEPLOY / "firewall.nft")
    check(*hosts.outside, sys.executable, "-c", FLOOD)
    assert bool(hosts.admitted("10.1.0.1")) == has_cards


@pytest.mark.parametrize("card", ["missing", "old", "mistyped"])
def test_a_member_whose_addresses_are_unknown_is_never_locked_out(hosts, card):
    hosts.renew()
    path = hosts.etc / "cards/roads.card.toml"
    text = path.read_text()
    path.unlink()
    if card == "old":
        path.write_text(re.sub(r"connects_from = .*\n", "", text))
    elif card == "mistyped":
        path.write_text(text.replace("10.3.5.7/32", "10.3.5.7 }; flush ruleset"))
    said, code = hosts.renew()
    assert code == 1 and "OPEN TO ALL: no card says where roads connects from" in said
    assert ("must be an IP address or network" in said) == (card == "mistyped")
    assert hosts.admitted(*STRANGERS) == STRANGERS


def test_a_card_changes_the_firewall_and_not_the_world(hosts, tmp_path):
    card = hosts.etc / "cards/police.card.toml"
    card.write_text(card.read_text().replace("10.1.5.0/24", "10.8.0.0/16"))
    check(BATON, "enrol", hosts.etc / "cards", "--name", "parks", "--connects-from", "10.7.0.7")
    assert hosts.renew()[1] == 0
    assert hosts.admitted("10.8.1.1", "10.7.0.7", "10.1.5.200") == ["10.8.1.1", "10.7.0.7"]
    check(BATON, "check", hosts.etc, "--card", card)
    card.write_text(card.read_text().replace("10.8.0.0/16", "0.0.0.0/0"))
    said, code = hosts.renew()
    assert code == 1 and "OPEN TO STRANGERS: police" in said


def test_a_server_whose_name_is_not_found_keeps_its_last_address(hosts):
    hosts.renew()
    world = hosts.etc / "world.toml"
    world.write_text(world.read_text().replace("10.1.0.1:", "police.invalid:"))
    for _ in range(2):
        said, code = hosts.renew()
        assert code == 0 and "police.invalid:7400 was not found" in said
    assert hosts.admitted("10.1.0.1", STRANGERS[0]) == ["10.1.0.1"]


def test_an_ipv4_network_may_be_written_as_ipv6(hosts):
    card = hosts.etc / "cards/police.card.toml"
    card.write_text(card.read_text().replace("10.1.5.0/24", "::ffff:10.8.0.0/112"))
    assert hosts.renew()[1] == 0
    assert hosts.admitted("10.8.1.1", STRANGERS[0]) == ["10.8.1.1"]


def test_systemd_accepts_the_service_and_its_timer(tmp_path):
    units = [tmp_path / f"baton-firewall.{it}" for it in ["service", "timer"]]
    for unit in units:
        unit.write_text((DEPLOY / unit.name).read_text().replace("/usr/local/bin/baton", BATON))
    assert "baton-firewall" not in check("systemd-analyze", "verify", *units)
    # It runs as root, which alone costs more than the other services' bound of 20 leaves.
    check("systemd-analyze", "security", "--offline=true", "--threshold=25", units[0])


def test_it_follows_the_reconfigurations_that_the_server_has_heard_of(make_world, tmp_path):
    world, cards, out = make_world("--grid", "1x1"), tmp_path / "cards", tmp_path / "rules.nft"
    # As in /etc/baton, no reconfiguration is ever put beside this copy.
    first = shutil.copy(world.folder / "world.toml", tmp_path)
    key = world.folder / "keys/agency-0.server-0.key"
    write = [BATON, "firewall", "--world", first, "--key", key, "--cards", cards, "--out", out]

    def renew():
        return subprocess.run(write, capture_output=True, timeout=PATIENCE_S).returncode

    def enact(name, *change):
        world.run("amend", "draft", name, *change)
        for agency in range(4):
            world.run("amend", "sign", name, "--agency", f"agency-{agency}")
        world.run("amend", "submit", name, "--no-wait", "--timeout", PATIENCE_S)

    for n in range(4):
        check(BATON, "enrol", cards, "--name", f"agency-{n}", "--connects-from", f"10.{n}.0.0/16")
    assert renew() == 0
    enact("spare.toml", "add-server", "agency-1", f"127.0.0.9:{free_ports()}")
    eventually(lambda: renew() == 0 and "127.0.0.9/32" in out.read_text(), "the spare's address")

    world.run("enrol", "../parks", "--name", "parks", "--connects-from", "10.7.0.0/16")
    enact("parks.toml", "admit", "../parks/parks.card.toml")
    eventually(lambda: renew() == 1 and "0.0.0.0/0" in out.read_text(), "rules that let parks in")
    shutil.copy(world.folder.parent / "parks/parks.card.toml", cards)
    assert renew() == 0 and "10.7.0.0/16" in out.read_text()

    enact("expel.toml", "expel", "parks", "--heir", "agency-0")
    eventually(
        lambda: renew() == 0 and "10.7.0.0/16" not in out.read_text(), "parks to be shut out"
    )
