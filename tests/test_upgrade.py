"""`baton upgrade` through kills, among agencies, and on worlds that stopped badly."""

import itertools
import os
import re
import shutil
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

from conftest import need
from stored_checks import check_going_on, check_standing, same, switch_on
from stored_world import contents, unpacked, until

WRITES = ["write", "pwrite64", "fsync", "fdatasync", "/^rename", "/^unlink"]


def founding_id(said):
    return re.search(r"founding (\w{16})", said)[1]


def refusal(world, *args):
    done = world.call("upgrade", *args)
    assert done.returncode == 2, done.stdout
    return done.stderr


def is_killed(world, folder, call, count):
    """Upgrades, with a kill just before that call is made for that time."""
    inject = f"--inject={call}:signal=KILL:when={count}"
    strace = [need("strace"), "--follow-forks", "--output=/dev/null", f"--trace={call}", inject]
    done = world.call("upgrade", folder, under=strace)
    assert done.returncode in (0, -signal.SIGKILL), done.stderr
    return done.returncode != 0


def test_an_upgrade_that_is_killed_at_any_write_is_finished_by_the_next(tmp_path):
    with unpacked("format-8/mid-amendment", tmp_path) as world:
        stood = re.search(r"tick .*", world.run("upgrade", world.folder, "--check"))[0]
        # The room that a log has yet to use is zeros, and only makes the copies slow.
        for log in world.folder.glob("data/*/log-*"):
            used = len(log.read_bytes().rstrip(b"\0"))
            os.truncate(log, -(-used // 4096) * 4096)
        files = (it for it in world.folder.rglob("*") if it.is_file() and it.name != "identity")
        before = {it.relative_to(world.folder): it.read_bytes() for it in files}

        def count_kills(call):
            copy = tmp_path / f"copy-{WRITES.index(call)}"
            for count in itertools.count(1):
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(world.folder, copy)
                if not is_killed(world, copy, call, count):
                    return count - 1
                world.run("upgrade", copy)
                again = world.run("upgrade", copy, "--check")
                assert stood in again and again.count("upgraded already") == 4, (call, count)
                for path, old in before.items():
                    assert (copy / path).read_bytes().startswith(old), (call, count, path)

        with ThreadPoolExecutor(len(WRITES)) as pool:
            kills = list(pool.map(count_kills, WRITES))
        print(kills)
        assert all(kills) and sum(kills) > 80


def test_a_world_opens_whole_after_many_upgrades_were_killed(tmp_path):
    with unpacked("format-8/killed", tmp_path) as world:
        calls = zip(itertools.cycle(["/^rename", "pwrite64", "fdatasync"]), itertools.count(1))
        kills = itertools.takewhile(lambda kill: is_killed(world, world.folder, *kill), calls)
        assert len(list(kills)) > 5
        switch_on(world, world.expected)
        check_standing(world, world.expected)
        check_going_on(world, world.expected)


def share_out(world):
    """Gives each agency a folder with only its own keys and its one disk."""
    folders = []
    for n in range(4):
        folder = world.folder.parent / f"agency-{n}"
        ignore = shutil.ignore_patterns("data", "keys", "recording", "amendments")
        shutil.copytree(world.folder, folder, ignore=ignore)
        (folder / "keys").mkdir()
        for key in (world.folder / "keys").glob(f"agency-{n}.*key"):
            shutil.copy(key, folder / "keys")
        (folder / "data").mkdir()
        (world.folder / f"data/server-{n}").rename(folder / f"data/server-{n}")
        folders.append(folder)
    return folders


def serve(world, folder):
    key = folder / f"keys/{folder.name}.server-0.key"
    world.run("trust-disk", "--moved", "--world", folder, "--key", key)
    return world.start("serve", "--world", folder, "--key", key)


def test_agencies_upgrade_without_one_that_comes_late(tmp_path):
    with unpacked("format-8/killed", tmp_path) as world:
        *early, late = share_out(world)
        file = ["--founding", tmp_path / "founding.bin"]
        assert "--founding" in refusal(world, early[0])

        for folder in early[:2]:
            assert "Pass it on" in world.run("upgrade", folder, *file)
        assert "too few disks of region 0" in refusal(world, early[1], *file, "--sign")
        agreed = founding_id(world.run("upgrade", early[2], *file))
        untouched = contents(early[0] / "data")
        for folder in early:
            said = refusal(world, folder, *file, "--sign")
            assert "server 3 (agency-3)" in said and "--give-up 3" in said
            said = world.run("upgrade", folder, *file, "--sign", "--give-up", 3)
            assert founding_id(said) == agreed
        assert contents(early[0] / "data") == untouched
        for folder in early:
            said = world.run("upgrade", folder, *file)
            assert "has been upgraded" in said and "without the disks of servers 3." in said

        servers = [serve(world, folder) for folder in early]
        until(lambda: same("clock", world.expected["clock"], world.clock()))
        check_standing(world, world.expected)
        until(lambda: world.clock()["state"] == "running" or world.run("clock", "resume"))
        assert "another server is using" in refusal(world, early[0])

        assert founding_id(world.run("upgrade", late, *file)) == agreed
        serve(world, late)
        until(lambda: world.run("status"))
        # Now every quorum needs the one that came late, in the regions and in the council.
        world.stop(servers[0])
        world.send("agency-0", "spawn", "person", "--at", "10,10")
        assert world.json("clock", "pause")["state"] == "paused"


def test_an_agency_signs_one_sound_founding_and_no_other(tmp_path):
    with unpacked("format-8/paused", tmp_path) as world:
        folders = share_out(world)
        first, second = (["--founding", tmp_path / name] for name in ("first", "second"))
        for folder in folders:
            world.run("upgrade", folder, *first)
            world.run("upgrade", folder, *second, "--lease-s", 60)
        assert "--lease-s 60" in refusal(world, folders[0], *second, "--sign")
        world.run("upgrade", folders[0], *second, "--sign", "--lease-s", 60, "--check")
        world.run("upgrade", folders[0], *first, "--sign")
        said = refusal(world, folders[0], *second, "--sign", "--lease-s", 60)
        assert "has signed another founding" in said

        sound = second[1].read_bytes()
        tick = world.expected["tick"].to_bytes(4, "little")
        before, found, after = sound.rpartition(tick)
        assert found
        second[1].write_bytes(before + (world.expected["tick"] + 20).to_bytes(4, "little") + after)
        assert "damaged or forged" in refusal(world, folders[1], *second, "--sign")


def test_the_founding_takes_an_amendment_from_the_disks(tmp_path):
    with unpacked("format-8/mid-amendment", tmp_path) as world:
        folders, file = share_out(world), ["--founding", tmp_path / "founding.bin"]
        (next(folders[1].glob("data/*")) / "amendment-1").unlink()
        assert "0 reconfigurations" in world.run("upgrade", folders[1], *file)
        assert "lacks what our disks hold" in refusal(world, folders[0], *file, "--sign")
        for folder in folders:
            assert "1 reconfigurations" in world.run("upgrade", folder, *file)
        for folder in [*folders[2:], folders[0], folders[1]]:
            world.run("upgrade", folder, *file, "--sign")
        assert (folders[1] / "amendments/1.bin").exists()


def test_the_founding_enacts_an_amendment_that_the_disks_hold_only_as_a_lock(tmp_path):
    with unpacked("format-8/split/enacting", tmp_path) as world:
        assert not list(world.folder.rglob("amendment*"))
        assert "1 reconfigurations" in world.run("upgrade", world.folder)
        assert "It has been enacted" in world.run("amend", "show", world.folder / "change.toml")
        switch_on(world, world.expected)
        until(lambda: world.clock()["state"] == "running" or world.run("clock", "resume"))
        world.start("serve", "--key", world.folder / "keys/agency-3.server-1.key")
        whole = {"edition": 1, "crews_edition": 2, "is_whole": True}
        until(lambda: same("amended", whole, world.json("amend", "status")))
        assert len(until(world.snapshot)[1]) == world.expected["population"]


def test_a_region_far_past_a_pause_is_levelled_only_if_asked(tmp_path):
    with unpacked("format-8/split/past-a-pause", tmp_path) as world:
        expected, before = world.expected, contents(world.folder)
        said = refusal(world, world.folder, "--lease-s", 5)
        assert f"stands at tick {expected['paused_at']}" in said and "--level" in said
        assert contents(world.folder) == before

        said = world.run("upgrade", world.folder, "--lease-s", 5, "--level")
        furthest = int(re.search(r"tick (\d+)", said)[1])
        assert furthest >= expected["played_to"]
        switch_on(world, expected | {"clock": {"state": "paused"}})
        assert world.clock()["tick"] == furthest
        assert len(until(lambda: world.snapshot("--tick", furthest))[1]) == expected["population"]


def test_disks_that_a_signed_founding_does_not_cover_are_refused(tmp_path):
    with unpacked("format-8/split/past-a-pause", tmp_path) as world:
        file = ["--founding", tmp_path / "founding.bin", "--lease-s", 5]
        # Empty folders stand in for the disks of the region that ran on.
        for n in range(4, 8):
            (world.folder / f"data/server-{n}").rename(tmp_path / f"server-{n}")
            (world.folder / f"data/server-{n}").mkdir()
        assert "waits for the disks of server 4" in world.run("upgrade", world.folder, *file)
        assert "too few disks" in refusal(world, world.folder, *file, "--sign")
        world.run("upgrade", world.folder, *file, "--give-up", "4,5,6,7")
        world.run("upgrade", world.folder, *file, "--sign")
        before = contents(tmp_path / "server-4")
        said = refusal(world, world.folder, "--server", 4, "--data", tmp_path / "server-4")
        assert "has run on since" in said
        assert contents(tmp_path / "server-4") == before


def test_a_founding_that_is_dated_before_its_last_ticks_is_not_signed(tmp_path):
    with unpacked("format-8/paused", tmp_path) as world:
        file = tmp_path / "founding.bin"
        world.run("upgrade", world.folder, "--founding", file)
        # It ends with the date, the lease and the count of signatures.
        sound = file.read_bytes()
        file.write_bytes(sound[:-16] + struct.pack("<q", 10**15) + sound[-8:])
        assert "would get that time" in refusal(world, world.folder, "--founding", file, "--sign")


def test_three_agencies_can_upgrade_though_the_fourth_showed_them_different_drafts(tmp_path):
    with unpacked("format-8/paused", tmp_path) as world:
        *honest, hostile = folders = share_out(world)
        first, second, new = (["--founding", tmp_path / it] for it in ("first", "second", "new"))
        for folder, file in itertools.product(folders, (first, second)):
            world.run("upgrade", folder, *file)
        for folder, file in zip(honest, (first, first, second), strict=True):
            world.run("upgrade", folder, *file, "--sign")
        assert "--begin-again" in refusal(world, honest[2], *first, "--sign")
        # It completes the first in secret, and then says no more.
        assert "has been upgraded" in world.run("upgrade", hostile, *first, "--sign")
        assert "another founding already" in refusal(world, hostile, *new, "--begin-again")

        world.run("upgrade", honest[0], *new, "--begin-again")
        for folder in honest[1:]:
            assert "abandons every earlier" in refusal(world, folder, *new)
            world.run("upgrade", folder, *new, "--begin-again")
        for folder in honest:
            assert "we began again" in refusal(world, folder, *first)
            assert "--give-up 3" in refusal(world, folder, *new, "--sign")
            world.run("upgrade", folder, *new, "--sign", "--give-up", 3)
        for folder in honest:
            assert "has been upgraded" in world.run("upgrade", folder, *new)
            serve(world, folder)
        until(lambda: same("clock", world.expected["clock"], world.clock()))
        check_standing(world, world.expected)


def test_an_upgrade_waits_for_each_server_that_may_have_run(tmp_path):
    # Server 1 is replaced, but still votes. Only server 5's disk shows that it took over from 2.
    for case, server, awaited in [("mid-amendment", 1, "1"), ("replaced-twice", 5, "2,5")]:
        with unpacked(f"format-8/{case}", tmp_path / case) as world:
            shutil.rmtree(world.folder / f"data/server-{server}")
            before = contents(world.folder)
            assert f"--give-up {awaited}\n" in refusal(world, world.folder)
            assert contents(world.folder) == before
            assert "has been upgraded" in world.run("upgrade", world.folder, "--give-up", awaited)


def test_a_new_server_whose_disk_is_outside_the_folder_is_awaited_until_it_is_read(tmp_path):
    with unpacked("format-8/replaced-twice", tmp_path) as world:
        upgrade = [world.folder, "--founding", tmp_path / "founding.bin"]
        (tmp_path / "elsewhere").mkdir()
        disks = (world.folder / "data").rename(tmp_path / "elsewhere/data")

        def read(n):
            world.run("upgrade", *upgrade, "--server", n, "--data", disks / f"server-{n}")

        for n in (1, 3, 4):
            read(n)
        assert "--give-up 2,5\n" in refusal(world, *upgrade, "--sign")
        read(5)
        world.run("upgrade", *upgrade, "--sign")


def test_an_upgrade_closes_old_recordings_to_other_users(tmp_path):
    with unpacked("format-8/paused", tmp_path) as world:
        folders = [world.recording, shutil.copytree(world.recording, tmp_path / "elsewhere")]

        def modes():
            return [(it / "entries.bin").stat().st_mode & 0o777 for it in folders]

        world.run("upgrade", world.folder, "--check")
        assert modes() == [0o644, 0o644]
        world.run("upgrade", world.folder)
        assert modes() == [0o600, 0o644]
        world.run("upgrade", folders[1])
        assert modes() == [0o600, 0o600]


def test_a_draft_for_the_clock_of_format_8_is_refused_by_name(tmp_path):
    with unpacked("format-8/paused", tmp_path) as world:
        world.run("upgrade", world.folder, "--lease-s", 77)
        switch_on(world, world.expected)
        # An unsigned schedule with no span.
        draft = tmp_path / "night.schedule"
        draft.write_text(struct.pack("<QIIIqq?II", 1, 20, 0, 0, 0, 0, False, 0, 0).hex())
        assert "drafted in format 8" in world.call("clock", "sign", draft).stderr


def test_a_branch_keeps_the_lease_that_the_upgrade_set(tmp_path):
    with unpacked("format-8/paused", tmp_path) as world:
        world.run("upgrade", world.folder, "--lease-s", 77)
        switch_on(world, world.expected)
        world.run("clock", "resume")
        joined = {"crews_edition": world.expected["amendments"] + 1, "is_whole": True}
        until(lambda: same("amendments", joined, world.json("amend", "status")))
        world.run("record", world.recording, "--until", world.clock()["tick"] + 40)
        world.branches_at()
        assert "lease_s = 77" in (world.scratch / "again/world.toml").read_text()
