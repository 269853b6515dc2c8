"""`baton-lab demo`, left alone and with a visitor."""

import re
import subprocess

import baton
from lxml import html
from playwright.sync_api import expect

from conftest import BATON_LAB, MAP, PATIENCE_S, eventually

VERDICT = "audit: every promise held"


def test_with_no_map_and_no_visitor_it_plays_its_faults_and_ends(tmp_path):
    command = [BATON_LAB, "demo", "--web", tmp_path, "--html", tmp_path / "report.html"]
    demo = subprocess.run(command, capture_output=True, text=True, timeout=3 * PATIENCE_S)
    assert demo.returncode == 0, demo.stdout + demo.stderr
    assert "runs without one" in demo.stderr
    assert re.search(r"fault 0, kill, .* [1-9]\d* leader changes", demo.stdout)
    assert re.search(r"fault 1, split, .*\n.* healed \d", demo.stdout)
    played, _, reported = demo.stdout.partition(f"{tmp_path}/report.html has ")
    assert played.splitlines()[-1].startswith(VERDICT)
    assert reported.endswith(f"The report: file://{tmp_path}/report.html\n")
    report = html.parse(tmp_path / "report.html")
    assert report.xpath("string(//*[@id='verdict'])").startswith("The audit passed")
    plots = [report.xpath(f"//*[@id='{it}']//svg") for it in ["zones", "shelters", "others"]]
    assert list(map(len, plots)) == [4, 2, 1]


def test_a_visitor_cannot_break_it(page, tmp_path, request):
    log = tmp_path / "demo.log"
    with log.open("w") as output:
        command = [BATON_LAB, "demo", "--web", MAP, "--port", "0"]
        demo = subprocess.Popen(command, stdout=output, stderr=output)
    request.addfinalizer(demo.kill)
    link = eventually(lambda: re.search(r"The live map: (\S+)\n", log.read_text()), "the address")[
        1
    ]
    url, _, token = link.partition("/#pass=")
    url = "https://" + page.request.get(f"{url}/demo").json()["run"].partition("/")[0]
    view = {"Authorization": f"Bearer {baton.local_token(url, 'view')}"}
    command = {"Authorization": f"Bearer {baton.local_token(url, 'command')}"}
    assert page.request.get(f"{url}/demo").status == 401
    assert page.request.get(f"{url}/demo", headers=view).status == 200
    for path in ["stampede", "lie", "cut", "finish"]:
        tries = [page.request.post(f"{url}/demo/{path}", headers=it) for it in [{}, view, command]]
        assert [answer.status for answer in tries] == [401, 403, 403]

    page.goto(f"{url}/#token={baton.local_token(url, 'view')}")
    expect(page.locator(".demo h2")).to_have_text("The demo")
    expect(page.locator(".demo button")).to_have_count(0)
    page.goto(link)
    zones = page.locator(".zones li")
    expect(zones.filter(has_text="Ironbark fire").locator(".count")).to_have_text(re.compile(r"\d"))
    thousands = re.compile(r"^\d,\d{3}$")
    expect(zones.filter(has_text="Ridgeside").locator(".count")).to_have_text(thousands)

    # So late that the scenario's split holds much of the crowd at the border.
    eventually(lambda: "fault 0 is undone" in log.read_text(), "the killed server's return")
    page.get_by_role("button", name="Start a stampede").click()
    expect(page.locator(".demo output")).to_contain_text("running over a border")
    eventually(lambda: "fault 1 is undone" in log.read_text(), "the scenario's own faults")
    fire = page.request.get(f"{url}/v1/shapes.geojson?shape_class=perimeter", headers=view).json()
    assert [it["properties"]["baton_tick"] >= 300 for it in fire["features"]] == [True], "redrawn"

    page.get_by_role("button", name="Make a leader lie").click()
    liar = eventually(lambda: re.search(r"lie: equivocate, server (\d)", log.read_text()), "a lie")
    agency = ["council", "fire", "police", "ambulance"][int(liar[1]) % 4]
    expect(page.locator(".liars b")).to_have_text([f"server {liar[1]} ({agency})"])
    # The page may hear of the proof before it hears of the lie, and still offer a second fault.
    eventually(lambda: "fault 2 is undone" in log.read_text(), "the lie to end")

    page.get_by_role("button", name="Cut the network").click()
    expect(page.locator(".headline")).to_have_text(re.compile(r"\d borders? held"))
    # It would be a command that the audit was never told of.
    spawn = {"spawn": {"kind": "person", "at": {"x_m": 5, "y_m": 5}}}
    control = {"Authorization": f"Bearer {token}"}
    assert page.request.post(f"{url}/v1/command", data=spawn, headers=control).status == 403

    expect(page.locator(".log")).not_to_contain_text("has met")
    page.get_by_role("button", name="Finish and audit").click()
    expect(page.locator(".verdict")).to_contain_text("Every promise held")
    assert demo.wait(PATIENCE_S) == 0, log.read_text()
    said = log.read_text()
    assert "fault 3, split" in said
    assert re.search(rf"proven: equivocation .* by server {liar[1]} of {agency}", said)
    assert said.splitlines()[-1].startswith(VERDICT)
    handoffs = re.search(r"through (\d+) handoffs", page.locator(".verdict").text_content())
    assert int(handoffs[1]) > 4000, "the whole crowd crossed"
