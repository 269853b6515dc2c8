"""Every world that a release has stored opens whole, and plays on."""

import pytest

from stored_checks import check_files, check_going_on, check_standing, switch_on
from stored_world import STORED, contents, unpacked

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
        assert "format = 11\n" in (world.scratch / "again" / "world.toml").read_text()
