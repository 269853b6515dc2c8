"""What operators are given: a server's metrics, the alerts on them, and the systemd units."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import sys

import pytest

from conftest import BATON, PATIENCE_S, ROOT, Process, eventually, need
from operating import check, scrape
from stored_world import own_network

DEPLOY = ROOT / "deploy"


@pytest.fixture(scope="module")
def metrics_url(world) -> str:
    """Of server 0, once it is healthy."""
    world.servers[0].kill()
    key = world.folder / "keys" / "agency-0.server-0.key"
    options = ["--world", world.folder, "--key", key, "--metrics", "127.0.0.1:0"]
    server = Process(world.folder.parent / "metrics.log", "serve", *options)
    world.cleanup.callback(server.kill)
    server.line()
    url = server.line().split()[-1]
    eventually(lambda: "baton_server_healthy 1\n" in scrape(url), "the server to be healthy")
    return url


def test_promtool_accepts_a_servers_metrics(metrics_url):
    text = scrape(metrics_url)
    check("promtool", "check", "metrics", given=text)
    assert 'region_standing{standing="voting"} 4\n' in text
    text = scrape(metrics_url + "/all")
    assert len(re.findall(r'region_standing\{region="\d",standing="voting"\} 1\n', text)) == 4
    assert scrape(metrics_url.replace("/metrics", "/healthz")) == "ok\n"


def test_silent_connections_do_not_hold_up_a_scrape(metrics_url):
    address = metrics_url.split("/")[2].split(":")
    with contextlib.ExitStack() as stack:
        # One after the other, they would take twice as long as the scrape waits.
        for _ in range(int(PATIENCE_S)):
            stack.enter_context(socket.create_connection(address, PATIENCE_S))
        assert "baton_server_healthy" in scrape(metrics_url)


def test_silent_endless_and_garbled_requests_do_not_stop_the_metrics(metrics_url):
    host, port = metrics_url.split("/")[2].split(":")
    for request in [b"", b"GET /" + b"x" * 20_000, b"\xff\x00\r\n\r\n"]:
        with socket.create_connection((host, int(port))) as stranger:
            stranger.sendall(request)
            assert "baton_server_info" in scrape(metrics_url)


def test_promtool_passes_the_alerts(tmp_path):
    shutil.copytree(DEPLOY, tmp_path, dirs_exist_ok=True)
    for name in ["baton-view.token", "baton-certificate.pem"]:
        (tmp_path / name).touch()
    check("promtool", "check", "config", tmp_path / "prometheus.yml")
    check("promtool", "test", "rules", DEPLOY / "alerts.test.yml")


@pytest.fixture(scope="module")
def recorders_metrics(world) -> str:
    """Of a recorder that has saved some ticks."""
    line = [BATON, "record", "watched", "--regions", "1-3", "--metrics", "127.0.0.1:0"]
    with subprocess.Popen(line, cwd=world.folder, stderr=subprocess.PIPE, text=True) as recorder:
        try:
            url = recorder.stderr.readline().split()[-1]
            eventually(lambda: re.search(r"\nbaton_recorder_tick [1-9]", scrape(url)), "a tick")
            return scrape(url)
        finally:
            recorder.kill()


def test_a_recorder_that_is_killed_has_the_tick_that_its_metrics_gave(recorders_metrics, world):
    check("promtool", "check", "metrics", given=recorders_metrics)
    values = dict(re.findall(r"^baton_recorder_(\w+) (.+)", recorders_metrics, re.MULTILINE))
    assert (values["regions"], values["gaps_total"]) == ("3", "0")
    assert float(values["free_bytes"]) > 0
    world.run("record", "rest", "--regions", 0, "--until", values["tick"])
    findings = json.loads(world.run("audit", "watched", "--with", "rest", "--json"))
    assert findings["ticks_checked"] >= int(values["tick"])


def test_every_alert_is_tested_has_a_runbook_and_reads_metrics_that_exist(
    metrics_url, gateway, recorders_metrics
):
    alerts = (DEPLOY / "alerts.yml").read_text()
    tested = re.findall(r"alertname: (\w+)", (DEPLOY / "alerts.test.yml").read_text())
    assert set(re.findall(r"alert: (\w+)", alerts)) == set(tested)
    headings = re.findall(r"^#+ (.+)", (ROOT / "docs" / "operating.md").read_text(), re.MULTILINE)
    anchors = {heading.lower().replace(" ", "-") for heading in headings}
    assert set(re.findall(r"runbook: (\S+)", alerts)) <= anchors
    served = scrape(metrics_url) + gateway.open("/metrics").read().decode() + recorders_metrics
    read = set(re.findall(r"baton_(?:server|gateway|recorder)_\w+", alerts))
    assert read and read <= set(re.findall(r"^\w+", served, re.MULTILINE))


@pytest.mark.parametrize(
    "name", ["baton-server.service", "baton-gateway.service", "baton-recorder.service"]
)
def test_systemd_accepts_the_unit_and_baton_its_options(name, tmp_path):
    unit = tmp_path / name
    unit.write_text((DEPLOY / name).read_text().replace("/usr/local/bin/baton", BATON))
    assert name not in check("systemd-analyze", "verify", unit)
    # Exposure is out of 100, and a unit with no hardening has 96.
    check("systemd-analyze", "security", "--offline=true", "--threshold=20", unit)
    command = re.search(r"ExecStart=(.+)", unit.read_text())[1].split()
    assert "Usage:" in check(*command, "--help")


def test_the_services_firewall_keeps_a_strangers_flood_from_filling_the_queue():
    """Nothing is accepted, and the queue has room for what one address may open in 20 s."""
    flood = """if True:
        import socket
        port = socket.create_server(("127.0.0.1", 7400), backlog=2_400)
        for _ in range(3_000):
            with socket.socket() as stranger:
                stranger.bind(("127.0.0.9", 0))
                stranger.setblocking(False)
                stranger.connect_ex(port.getsockname())
        with socket.socket() as member:
            member.settimeout(2)
            print("out" if member.connect_ex(port.getsockname()) else "in")"""
    unit = (DEPLOY / "baton-server.service").read_text().replace("/etc/baton", str(DEPLOY))
    load = [need("nft"), *re.search(r"ExecStartPre=\S+nft (.+)", unit)[1].split()]
    for loads, outcome in [(0, "out"), (2, "in")]:
        with own_network() as inside:
            for _ in range(loads):
                check(*inside, *load)
            assert check(*inside, sys.executable, "-c", flood).strip() == outcome
