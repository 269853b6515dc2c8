"""Rights are never guessed: who somebody is, what a table grants them, and when that ends."""

import json
import os
import subprocess
import time
import zipfile
from pathlib import Path

import pytest

from conftest import BATON, PATIENCE_S, eventually, lacking
from known import demand, known
from test_people import add, admitted, status


@pytest.fixture
def people(tmp_path):
    (tmp_path / "tokens").mkdir(mode=0o700)

    def run(*arguments):
        command = [BATON, "people", *arguments, "--tokens", tmp_path / "tokens"]
        return subprocess.run(
            command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE_S, check=False
        )

    def load(text):
        (tmp_path / "links.csv").unlink(missing_ok=True)
        (tmp_path / "crews.csv").write_text(text)
        return run("import", "crews.csv", "links.csv")

    run.load = load
    run.listed = lambda: {it["name"]: it for it in json.loads(run("--json").stdout)["people"]}
    return run


def test_names_that_only_a_search_would_join_are_two_people(people):
    assert people.load("name,role\nAnıl Kaya,view\nANIL KAYA,control\n").returncode == 0
    roles = {name: it["role"] for name, it in people.listed().items()}
    assert roles == {"Anıl Kaya": "view", "ANIL KAYA": "control"}
    people("revoke", "anil kaya")
    assert list(people.listed()) == ["Anıl Kaya"]


def test_an_old_list_with_one_name_twice_opens_and_a_revocation_ends_both(people, tmp_path):
    def entry(name, byte):
        person = {"name": name, "role": "view", "units": None, "expires_unix_s": 2**32}
        return {"person": person, "token_blake3": byte * 32}

    old = [entry("ANIL", "01"), entry("Bo", "02"), entry("Anil", "03")]
    (tmp_path / "tokens/people.json").write_text(json.dumps(old))
    assert "twice" in people("add", "Anil", "--role", "control").stderr
    assert [it["role"] for it in people.listed().values()] == ["view"] * 3
    people("revoke", "Anil")
    assert list(people.listed()) == ["Bo"]


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ("Name,Roles,Units\nAnn Lee,view,all\n", "Roles: this column is not understood"),
        ("name,role,Ends\nAnn Lee,control,2099-01-01\n", "Ends: this column"),
        ("name,role,units,expires,Active\nAnn Lee,control,,+1d,no\n", "Active: this column"),
        ("name,units,unit\nAnn Lee,all,Engine 7\n", "unit: this column"),
        ("name,units,\nAnn Lee,all,view\n", "column C: this column"),
        ("name,units,Notes\nZoe,all,\nname,units,Access\nAnn Lee,all,view\n", "second header"),
        ("name,units\nZoe,Bus\nunits,name\nCar,Bob\n", "second header"),
        ("name,units,Team,Notes\nZoe,Bus,,\nTeam,Notes,name,units\nA,B,Bob,Car\n", "second header"),
        ("name,units,role\nZoe,Bus,command\nname,units,\nBob,Car,\n", "without the column role"),
        ("Bo Diaz,Engine 7\nname,units\nZoe Wu,Engine 9\n", "above the columns' names"),
        ("Ann Lee,\nname,units\nZoe Wu,Engine 9\n", "above the columns' names"),
        ("Ann Lee,viewer\nname,role\nZoe Wu,view\n", "above the columns' names"),
        ("NAME,ROLE,EXPIRES\nAnn Lee,CONTROL,+30M\n", "minutes or months"),
        ("name,role,expires\nAnn Lee,control,2200-03-08 09:00-17:00\n", "expires: write"),
        ("name,role,expires\nAnn Lee,control,2200-03-08 22:00-06:00\n", "expires: write"),
        ("name,role,expires\nAnn Lee,control,2200-03-08 08:00:00-12:00:00\n", "expires: write"),
        ("name,role,expires\nAnn Lee,control,2200-03-08T09:00-17:00\n", "expires: write"),
        ("Ann Lee,,Engine 7\nname,role,units\nZoe Wu,view,\n", "above the columns' names"),
    ],
)
def test_a_table_that_is_not_understood_is_refused_with_the_cause(people, table, cause):
    people("add", "Ann Lee", "--units", "Bus")
    before, ran = people.listed(), people.load(table)
    assert (ran.returncode != 0, cause in ran.stderr, people.listed()) == (True, True, before)


def write_workbook(path, number_format=14, expiries=(109661,)):
    """An expiry is a date cell, which counts days from 1900. Format 22 shows its time too."""

    def texts(*cells):
        return "".join(f'<c t="inlineStr"><is><t>{it}</t></is></c>' for it in cells)

    kind = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
    link = '<Relationships><Relationship Id="a" Type="{}/{}" Target="{}"/></Relationships>'
    rows = f'<row r="1">{texts("Name", "Units", "Expires")}</row>'
    for row, (name, days) in enumerate(zip(["Ann Lee", "Bo"], expiries, strict=False), 2):
        rows += f'<row r="{row}">{texts(name, "Engine 7")}<c s="1"><v>{days}</v></c></row>'
    sheets = '<sheets><sheet name="Crews" sheetId="1" r:id="a"/></sheets>'
    formats = f'<cellXfs><xf numFmtId="0"/><xf numFmtId="{number_format}"/></cellXfs>'
    with zipfile.ZipFile(path, "w") as book:
        book.writestr("_rels/.rels", link.format(kind, "officeDocument", "xl/workbook.xml"))
        book.writestr(
            "xl/_rels/workbook.xml.rels", link.format(kind, "worksheet", "worksheets/crews.xml")
        )
        book.writestr("xl/workbook.xml", f'<workbook xmlns:r="{kind}">{sheets}</workbook>')
        book.writestr("xl/styles.xml", f"<styleSheet>{formats}</styleSheet>")
        book.writestr(
            "xl/worksheets/crews.xml", f"<worksheet><sheetData>{rows}</sheetData></worksheet>"
        )


def test_an_ordinary_table_loads_as_a_clean_one_does(people, tmp_path):
    people.load("name,role,units,expires\nAnn Lee,command,Engine 7,2200-03-28\n")
    clean = people.listed()
    assert clean["Ann Lee"]["expires"] == "2200-03-29T00:00:00Z"
    people("revoke", "Ann Lee")
    people.load(
        "Day shift;;\r\nPrinted;2027-03-01\r\n\r\nNAME;Role;UNITS;Expiry;E-mail;Notes;Unused\r\n"
        ";;;;;;\r\nAnn Lee;COMMAND;Engine 7;28.03.2200;ann@example.org;new;\r\n"
    )
    assert people.listed() == clean
    people("revoke", "Ann Lee")
    write_workbook(tmp_path / "crews.xlsx")
    people("import", "crews.xlsx", "more.csv")
    assert people.listed() == clean


@pytest.mark.parametrize(
    "table",
    [
        "Crew list,,updated 3 March\nname,role,units\nAnn,command,Bus\nBo,command,all\n",
        "#,name,units\n1,Ann,Bus\n2,Bo,all\n",
        "name,units\nAnn,Bus\nName,Units\nBo,all\n",
    ],
)
def test_a_title_a_column_of_numbers_and_a_repeated_header_are_nobody(people, table):
    assert (people.load(table).returncode, list(people.listed())) == (0, ["Ann", "Bo"])


@pytest.mark.parametrize(
    ("number_format", "other", "day"), [(22, 109661.5, 28), (22, 109662, 29), (14, 109661.5, 29)]
)
def test_a_workbooks_midnight_is_a_time_if_it_shows_as_one_among_others(
    people, tmp_path, number_format, other, day
):
    write_workbook(tmp_path / "crews.xlsx", number_format, (109661, other))
    people("import", "crews.xlsx", "links.csv")
    assert people.listed()["Ann Lee"]["expires"] == f"2200-03-{day}T00:00:00Z"


def test_an_import_that_waits_for_its_table_holds_up_no_revocation(people, tmp_path):
    people("add", "Ann Lee")
    os.mkfifo(tmp_path / "slow.csv")
    command = [BATON, "people", "import", "slow.csv", "links.csv", "--tokens", "tokens"]
    with subprocess.Popen(command, cwd=tmp_path) as importing:
        # This returns once the import has opened the table.
        with open(tmp_path / "slow.csv", "w") as table:
            assert people("revoke", "Ann Lee").returncode == 0
            table.write("name,role\n" + "".join(f"Ольга {n},view\n" for n in range(10_000)))
        assert importing.wait(PATIENCE_S) == 0
    assert len(people.listed()) == 10_000


def test_each_step_prints_json_if_asked(people):
    added = json.loads(people("add", "Ann Lee", "--json").stdout)
    assert (added["person"]["role"], "#token=" in added["link"]) == ("view", True)
    assert json.loads(people("revoke", " ann  lee", "--json").stdout) == {"revoked": "Ann Lee"}


def test_a_unit_in_capitals_is_one_unit(world):
    gateway = world.gateway()
    kir, other = (gateway.spawn("vehicle", 50, 50, name=name) for name in ["kir", "kır"])
    token = add(world, gateway, "Crew", "--units", "KIR")
    codes = [status(gateway, token, "/v1/command", {"retire": {"id": it}}) for it in (kir, other)]
    assert codes == [200, 403]


def set_clock_wrong(monkeypatch, error_s):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        lacking("libfaketime is not installed")
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAKETIME", f"{error_s:+}")
    monkeypatch.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue G3159")
def test_an_expired_token_reads_nothing_through_a_slow_gateway_with_no_servers(
    make_world, tmp_path, monkeypatch
):
    world = make_world("--grid", "1x1")
    link = world.run("people", "add", "Gone", "--expires", "+2s", "--tokens", tmp_path)
    for server in world.servers.values():
        server.kill()
    time.sleep(2)
    set_clock_wrong(monkeypatch, -3600)
    gateway = world.gateway("--tokens", tmp_path)
    assert status(gateway, link.strip().partition("#token=")[2], "/v1/world") != 200


@pytest.mark.parametrize("error_s", [-3600, 3600])
def test_a_token_ends_by_the_servers_time_whatever_the_gateways_clock_says(
    world, tmp_path, monkeypatch, error_s
):
    tokens = {}
    for name, expires in [("Gone", "+2s"), ("Stays", "+30min")]:
        link = world.run("people", "add", name, "--expires", expires, "--tokens", tmp_path)
        tokens[name] = link.strip().partition("#token=")[2]
    time.sleep(2)
    set_clock_wrong(monkeypatch, error_s)
    gateway = world.gateway("--tokens", tmp_path)
    assert status(gateway, tokens["Gone"]) == 401
    admitted(gateway, tokens["Stays"])

    def ends_in_half_an_hour():
        world.run("people", "add", "Stays", "--expires", "+30min", "--tokens", tmp_path)
        listed = json.loads((tmp_path / "people.json").read_text())
        return abs(listed[1]["person"]["expires_unix_s"] - time.time() - 1800) < PATIENCE_S

    eventually(ends_in_half_an_hour, "a while to count from the servers' time")


@pytest.mark.parametrize(
    ("second", "listed"),
    [
        ("units,name\nCar,Bob", set()),
        ("Name,Unit\nBob,Car", {"Ann", "Bob"}),
        ("Person,Unit\nBob,Car", {"Ann", "Bob"}),
    ],
)
def test_a_second_header_makes_nobody_a_commander(people, second, listed):
    people.load(f"name,units\nAnn,Bus\n{second}\n")
    assert set(people.listed()) == listed


@known("T3321")
def test_nor_does_a_second_header_that_lacks_a_needed_name(people):
    people.load("name,units\nAnn,Bus\nName,Appliances\nBob,Car\n")
    demand(set(people.listed()) <= {"Ann", "Bob"}, people.listed())
