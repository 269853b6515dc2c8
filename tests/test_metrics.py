"""What a world's servers count, and the dashboard that shows it."""

import contextlib
import json
import re
import subprocess
import urllib.error
import urllib.parse
from collections import Counter
from pathlib import Path

import pytest

from conftest import ROOT, World, eventually, free_ports, need
from operating import check, scrape

WALKERS = 5
# The read that proves a key is counted, and the write of it is not.
HANDSHAKE_BYTES = 4_000
DASHBOARD = json.loads((ROOT / "deploy" / "dashboard.json").read_text())
TARGETS = [target for panel in DASHBOARD["panels"] for target in panel["targets"]]


def total(text, name, **labels):
    """The sum of a metric's samples that have these labels."""
    samples = re.findall(rf"^baton_server_{name}(\{{.*\}})? (.+)", text, re.MULTILINE)
    wanted = [f'{label}="{value}"' for label, value in labels.items()]
    return sum(float(value) for has, value in samples if all(it in has for it in wanted))


def crossings(text):
    counts = re.findall(r'crossings_total\{region="(\d)",step="(\w+)"\} (\d+)', text)
    return Counter({(int(region), step): int(count) for region, step, count in counts})


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    with contextlib.ExitStack() as cleanup:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("BATON_METRICS", "127.0.0.1:0")
            world = World(tmp_path_factory.mktemp("baton"), cleanup)
        yield world


@pytest.fixture(scope="module")
def urls(world):
    """Of each server's full page, once agency-0 has walked people from region 0 into region 1."""
    urls = [world.servers[server].line().split()[-1] + "/all" for server in range(4)]
    gateway, plan = world.gateway(), {"route": {"waypoints": [{"x_m": 1001, "y_m": 500}]}}
    for _ in range(WALKERS):
        gateway.send(drive={"id": gateway.spawn("person", 999, 500), "speed_mps": 5, "plan": plan})
    for url in urls:
        eventually(lambda url=url: crossings(scrape(url))[1, "accepted"] >= WALKERS, "arrivals")
    return urls


def test_each_server_counts_each_crossing_once_and_the_group_times_it(urls):
    pages = [scrape(url) for url in urls]
    for page in pages:
        check("promtool", "check", "metrics", given=page)
        assert crossings(page) == Counter({(0, "released"): WALKERS, (1, "accepted"): WALKERS})
        timed = total(page, "handoff_seconds_count")
        assert total(page, "transfer_seconds_count") == timed <= WALKERS
        # Each was released one tick before it crossed.
        ahead_s = total(page, "transfer_seconds_sum") - total(page, "handoff_seconds_sum")
        assert ahead_s == pytest.approx(timed * 0.05)
    assert total("".join(pages), "handoff_seconds_count") >= WALKERS


def test_the_usual_page_adds_up_the_regions_and_is_short(urls):
    page = scrape(urls[0].removesuffix("/all"))
    check("promtool", "check", "metrics", given=page)
    assert total(page, "crossings_total", step="accepted") == WALKERS
    assert set(re.findall(r"^(\w+)\{.*region=", page, re.MULTILINE)) == {"baton_server_region_tick"}
    assert len(re.findall(r"^baton_", page, re.MULTILINE)) <= 200


def test_the_use_of_a_quota_is_what_the_agency_holds(urls):
    def used(agency):
        return total(scrape(urls[0]), "quota_used_ratio", agency=agency, quota="entities_max")

    eventually(lambda: used("agency-0") == WALKERS / 320_000, "the walkers to be counted")
    assert used("agency-1") == 0


def test_one_server_receives_the_votes_that_another_has_sent(urls):
    def votes(server, other, direction):
        labels = {"peer_agency": f"agency-{other}", "traffic": "votes", "direction": direction}
        return total(scrape(urls[server]), "link_bytes_total", **labels)

    eventually(lambda: votes(0, 3, "sent") > 10 * HANDSHAKE_BYTES, "many votes")
    sent = votes(0, 3, "sent")
    eventually(lambda: votes(3, 0, "received") >= sent, "them to arrive")
    assert votes(3, 0, "received") <= votes(0, 3, "sent") + HANDSHAKE_BYTES


def test_only_the_agency_with_a_gateway_has_traffic_of_clients(urls):
    clients = [
        total("".join(map(scrape, urls)), "link_bytes_total", peer_agency=agency, traffic="clients")
        for agency in ("agency-0", "agency-1")
    ]
    assert clients[0] > clients[1] == 0


def test_the_bytes_written_and_sent_are_those_that_the_kernel_has_counted(urls, world):
    def by_the_kernel():
        figures = Path(f"/proc/{world.servers[0].child.pid}/io").read_text()
        return int(re.search(r"wchar: (\d+)", figures)[1])

    before, page, after = by_the_kernel(), scrape(urls[0]), by_the_kernel()
    counted = total(page, "written_bytes_total") + total(page, "link_bytes_total", direction="sent")
    # The kernel also counts the server's messages, its counter and its handshakes.
    assert 0.95 * before <= counted <= after
    assert total(page, "sync_seconds_count", file="log") > 0


def expression(target):
    return target["expr"].replace("$instance", ".*").replace("$__rate_interval", "1m")


def test_the_dashboards_expressions_parse_and_read_metrics_that_exist(urls, tmp_path):
    rules = [{"record": f"panel:{n}", "expr": expression(it)} for n, it in enumerate(TARGETS)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    assert f"{len(TARGETS)} rules" in check("promtool", "check", "rules", tmp_path / "rules.yml")
    read = set(re.findall(r"baton_\w+", json.dumps(DASHBOARD)))
    assert read <= set(re.findall(r"^\w+", scrape(urls[0].removesuffix("/all")), re.MULTILINE))


@pytest.fixture
def query(urls, tmp_path):
    """Asks a Prometheus that scrapes the servers."""
    job = {"job_name": "baton", "static_configs": [{"targets": [it.split("/")[2] for it in urls]}]}
    config = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    address = f"127.0.0.1:{free_ports()}"

    def ask(expression):
        url = f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}"
        try:
            return json.loads(scrape(url))["data"]["result"]
        except urllib.error.URLError:
            return None

    command = [need("prometheus"), f"--web.listen-address={address}"]
    # Debian's build would otherwise take the machine's own settings and storage.
    command += [f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/data"]
    with subprocess.Popen(command) as prometheus:
        yield ask
        prometheus.kill()


def test_prometheus_has_a_series_for_each_line_of_the_dashboard_and_its_legend(query):
    for target in TARGETS:
        series = eventually(lambda it=target: query(expression(it)), target["expr"])
        named = set(re.findall(r"\{\{(\w+)\}\}", target["legendFormat"]))
        assert all(named <= it["metric"].keys() for it in series), target
