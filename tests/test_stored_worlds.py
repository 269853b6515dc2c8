"""Every world that a release has stored opens whole, and plays on."""

import json

import pytest

from stored_checks import check_files, check_going_on, check_standing, same, switch_on
from stored_world import STORED, contents, unpacked, until

CASES = sorted(str(it.relative_to(STORED).with_suffix("")) for it in STORED.glob("*/*.json"))


@pytest.mark.parametrize("case", CASES)
def test_a_stored_world_opens_whole_and_plays_on(case, tmp_path):
    with unpacked(case, tmp_path) as world:
        recorded = contents(world.recording)
        check_files(world, world.expected)
        id_before = world.json("check", world.folder)["id"]
        world.run("upgrade", world.folder)
        assert world.json("check", world.folder)["id"] == id_before
        assert contents(world.recording) == recorded

        switch_on(world, world.expected)
        check_standing(world, world.expected)
        check_going_on(world, world.expected)


def test_planned_changes_of_the_clock_are_kept(tmp_path):
    with unpacked("format-10/special/planned", tmp_path) as world:
        switch_on(world, world.expected)
        until(lambda: same("clock", world.expected["clock"], world.json("clock")))
        resumed = world.json("clock", "resume")
        same("later", world.expected["clock"]["planned_speeds"], resumed["planned_speeds"])
        assert len(until(world.snapshot)[1]) == world.expected["population"]


def test_a_proven_liar_is_still_named_until_it_is_pardoned(tmp_path):
    with unpacked("format-10/special/liar", tmp_path) as world:
        switch_on(world, world.expected)

        def check_status(code, liars):
            done = world.call("status", "--json")
            assert done.returncode == code, done.stdout or done.stderr
            same("liars", liars, json.loads(done.stdout)["seated_liars"])

        (liar,) = world.expected["seated_liars"]
        world.run("clock", "resume")
        until(lambda: same("amended", {"crews_edition": 1}, world.json("amend", "status")))
        until(lambda: check_status(3, [liar]))
        assert len(until(world.snapshot)[1]) == world.expected["population"]

        world.run("amend", "propose", "pardon", liar["server"])
        proposal = world.json("amend", "list")["id"]
        world.run("amend", "approve", proposal, "--agency", "agency-1")
        until(lambda: check_status(0, []))


def test_a_world_whose_loads_move_is_still_the_one_that_they_make(tmp_path):
    with unpacked("format-11/special/loaded", tmp_path) as world:
        assert world.json("check", world.folder)["id"] == world.expected["id"]


def test_an_old_disk_is_refused_and_a_check_changes_nothing(tmp_path):
    with unpacked("format-8/never-started", tmp_path) as world:
        before = contents(world.folder)
        key = world.folder / world.expected["disks"][0]
        refused = world.call("serve", "--key", key, "--counter", world.scratch)
        assert refused.returncode == 2
        assert "`baton upgrade`" in refused.stderr
        assert world.run("upgrade", world.folder, "--check").count("can be upgraded") == 4
        assert contents(world.folder) == before


def test_a_branch_of_an_old_world_has_the_present_format(tmp_path):
    with unpacked("format-8/branch", tmp_path) as world:
        world.branches_at()
        assert "format = 12\n" in (world.scratch / "again" / "world.toml").read_text()
