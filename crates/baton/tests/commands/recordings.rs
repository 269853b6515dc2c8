//! Recording a running world, and reading the recording.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use baton_audit::{Coverage, Entry, Recorder, Recording};
use baton_protocol::{BLOCK_TICKS_MAX, Event, Tick};
use baton_setup::WorldFolder;
use serde_json::json;

use crate::{
    amendments::signed,
    exercise::await_recorded,
    servers::Servers,
    shell::{eventually, list},
    world::{all_voting, proven_by, step, with_waiting_world, with_world},
};

#[test]
fn a_crossing_is_recorded_from_genesis_whether_the_recorder_stops_or_crashes() {
    let shell = with_world("--grid 2x1 --population 200");
    let recorders = ["TERM", "INT", "KILL"].map(|end| (end, shell.start(&format!("record {end}"))));
    let _up = shell.up(".");
    let truck = &shell.json("send spawn vehicle --at 995,500 --speed 20 --to 1005,500")["entity"];
    let arrived = eventually(|| {
        let found = shell.json(&format!("where {truck}"));
        found["tick"].as_u64().filter(|_| found["entity"]["region"] == 1)
    });
    let retired = shell.json(&format!("send retire {truck}"))["certificate"].clone();

    for (end, recorder) in recorders {
        await_recorded(&shell, end, retired["tick"].as_u64().unwrap());
        let crashed = end == "KILL";
        assert_eq!(recorder.end(end).success(), !crashed);
        let findings = shell.json(&format!("audit {end} --world ."));
        assert_eq!((&findings["start_tick"], &findings["entities"]), (&json!(0), &json!(200)));
        assert_eq!(findings["cut_short"], crashed);

        let chain = shell.json(&format!("custody {truck} {end}"));
        let [born, handed] = list(&chain["owners"]) else { panic!("{chain}") };
        assert_eq!((&born["by"], &born["region"]), (&json!("spawn"), &json!(0)));
        assert_eq!((&handed["by"], &handed["region"]), (&json!("handoff"), &json!(1)));
        let released = |e: &Event| matches!(e, Event::Released { id, .. } if *truck == id.0);
        assert!(proven_by(&shell, &handed["release"]).iter().any(released));
        assert_eq!(chain["retired"]["header"], retired["header"]);

        let export = format!("export {end} {end}.geojson --from {arrived} --kind vehicle");
        let branch = format!("branch {end} after-{end}");
        for line in [format!("audit {end}"), format!("custody {truck} {end}"), export, branch] {
            assert_eq!(shell.ok(&line).contains("cut short"), crashed, "{line}");
        }
    }
}

#[test]
fn a_recording_is_resumed_after_a_stop_a_crash_or_a_torn_write() {
    let shell = with_world("--grid 2x1 --size 100x50 --population 500");
    let _up = shell.up(".");
    let mut reached = 0;
    for (end, torn_bytes) in [("TERM", 0), ("KILL", 0), ("KILL", 37), ("TERM", 0)] {
        let recorder = shell.start("record kept");
        await_recorded(&shell, "kept", reached + 10);
        shell.fails("record kept", "another recorder is writing it");
        recorder.end(end);
        let parts = fs::read_dir(shell.path("kept")).unwrap().map(|file| file.unwrap().path());
        let last = parts.filter(|path| path.file_prefix().unwrap() == "crew-000").max().unwrap();
        // The start of a chunk, which follows the first line and the preamble.
        let whole = fs::read(&last).unwrap();
        fs::write(last, [&whole, &whole[86..][..torn_bytes]].concat()).unwrap();
        let findings = shell.json("audit kept");
        assert_eq!((&findings["start_tick"], &findings["entities"]), (&json!(0), &json!(500)));
        assert_eq!(findings["cut_short"], end == "KILL");
        reached = findings["ticks_checked"].as_u64().unwrap();
    }
    shell.ok("init other");
    shell.fails("record kept --world other", "recorded in another world");
}

#[test]
fn a_late_recorder_begins_at_a_checkpoint_when_genesis_is_gone() {
    let start = humantime::format_rfc3339(SystemTime::now() - Duration::from_secs(600));
    let shell = with_world(&format!("--grid 2x1 --population 200 --start {start}"));
    let mut servers = Servers::start(&shell, 4);
    // A new disk starts from the newest checkpoint, and has nothing older.
    (0..4).for_each(|server| servers.replace_disk(server));
    let ticks = &shell.ends_with(3, "record kept --until 12001 --json").json()["ticks"];
    shell.ok(&format!("record kept --from {} --until 12001", ticks[0]));
    let findings = shell.json("audit kept");
    assert!(ticks[0].as_u64() > Some(0) && ticks[1].as_u64() >= Some(12_001), "{ticks}");
    assert_eq!((&findings["start_tick"], &findings["entities"]), (&ticks[0], &json!(200)));

    let exported = shell.json("export kept all.parquet --every 100000");
    assert_eq!((&exported["first_tick"], &exported["rows"]), (&ticks[0], &json!(200)));
    shell.fails("export kept early.parquet --from 0", "too early");
}

#[test]
fn what_cannot_be_recorded_or_exported_is_said_and_nothing_is_overwritten() {
    let shell = with_world("--grid 1x1 --population 10");
    let _up = shell.up(".");
    shell.ok("record kept --until 5");
    shell.fails("record .", "needs a new folder");
    shell.fails("record other --from 9 --until 9", "must be later");
    shell.fails("custody 77777 kept", "has no entity 77777");
    shell.fails("export kept out.csv", "must end in .parquet or .geojson");
    shell.fails("export kept out.parquet --from 3 --to 2", "must not be before");
    shell.fails("export kept out.parquet --to 999999", "does not reach tick");
    assert!(!shell.path("out.parquet").exists());

    assert_eq!(shell.json("export kept out.parquet --from 1 --to 5 --every 2")["rows"], 30);
    let written = fs::read(shell.path("out.parquet")).unwrap();
    shell.fails("export kept out.parquet", "exists");
    assert_eq!(fs::read(shell.path("out.parquet")).unwrap(), written);
}

#[test]
fn an_export_does_not_take_a_spoilt_block_for_the_end_of_its_recording() {
    let shell = with_world("--grid 1x1 --population 10");
    let _up = shell.up(".");
    // Only a third block shows that the second is left out, and servers that start late make long ones.
    shell.ok(&format!("record kept --until {}", 2 * BLOCK_TICKS_MAX + 1));
    let world = WorldFolder::new(shell.path(".")).read_world().unwrap();
    for name in ["left-out", "altered"] {
        let mut copy = Recorder::create(&world, &shell.path(name), Coverage::Passive).unwrap();
        let (mut blocks, mut sound_until) = (0, Tick(0));
        for mut entry in
            Recording::open(&world.detached(), &shell.path("kept")).unwrap().entries().unwrap()
        {
            blocks += usize::from(matches!(entry, Entry::Block(_)));
            if let (Entry::Block(block), 2) = (&mut entry, blocks) {
                (sound_until, block.changes) = (block.header().first_tick.minus(1), vec![].into());
                if name == "left-out" {
                    continue;
                }
            }
            copy.append(&entry).unwrap();
        }
        copy.finish().unwrap();
        let export = format!("export {name} {name}.parquet --world .");
        shell.fails(&export, "a block of region 0 is altered or left out");
        shell.fails(&export, &format!("give --to {sound_until}"));
        shell.ok(&format!("{export} --to {sound_until}"));
    }
}

#[test]
fn a_recorder_that_dies_at_its_first_write_can_be_run_again() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    let with_no_room = ["/bin/sh", "-c", "ulimit -c 0 && ulimit -f 0 && exec \"$@\"", "sh"];
    assert!(!shell.start_under(&with_no_room, "record kept").wait().success());
    assert!(shell.path("kept").exists());
    shell.ok("record kept --until 5");
    shell.ok("audit kept");
}

#[test]
fn a_recording_is_read_against_the_readers_own_world_and_the_audit_says_what_it_checked() {
    let mut shell = with_world("--grid 1x1 --population 10");
    let _up = shell.up(".");
    shell.ok("record kept --until 5");
    let verdict = shell.ok("audit kept");
    assert!(
        verdict.contains("blocks held from tick 0 to") && verdict.contains("Not checked: that")
    );
    assert!(verdict.contains("commands' origin was not checked"), "{verdict}");
    assert!(!verdict.contains("Every promise") && !verdict.contains("0 lost"), "{verdict}");

    let lines = ["audit kept", "custody 0 kept", "export kept a.parquet", "branch kept again"];
    fs::remove_file(shell.path("world.toml")).unwrap();
    lines.iter().for_each(|line| shell.fails(line, "or give --its-own-world"));
    let inside = shell.command("audit .").current_dir(shell.path("kept")).output().unwrap();
    assert!(String::from_utf8(inside.stderr).unwrap().contains("this folder is the recording"));
    assert_eq!(inside.status.code(), Some(2));
    shell.ok("init ours --grid 1x1 --population 10");
    shell.variables.push(("BATON_WORLD", "ours".into()));
    lines.iter().for_each(|line| shell.fails(line, "recorded in another world"));
    lines.iter().for_each(|line| _ = shell.ok(&format!("{line} --its-own-world")));
}

#[test]
fn recorders_share_a_world_and_their_folders_are_read_together_or_as_one() {
    let shell = with_world("--grid 4x1 --size 200x50 --population 400");
    let _up = shell.up(".");
    shell.ok("record west --regions 0-1 --until 40");
    shell.ok("record east --regions 3,2 --until 40");
    shell.fails("record other --regions 4", "there is no region 4");
    shell.fails("record other --share 2/2", "by 1 at most");

    let alone = shell.run("audit west");
    assert_eq!(alone.code, Some(3));
    assert!(alone.out.contains("no tick of regions 2 to 3") && !alone.out.contains("held"));
    shell.fails("custody 0 west", "no tick of regions 2 to 3");
    shell.fails("export west a.parquet --regions 1", "no tick of region 2.");
    let rows = &shell.json("export west a.parquet --regions 0 --from 40 --to 40")["rows"];
    assert_eq!(rows, list(&shell.json("snapshot 0 --tick 40")["entities"]).len());

    let together = shell.json("audit west --with east");
    assert_eq!(together["entities"], 400);
    for file in fs::read_dir(shell.path("east")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), shell.path("west").join(file.file_name())).unwrap();
    }
    assert_eq!(shell.json("audit west"), together);
}

#[test]
fn an_export_gives_a_borrowers_command_to_the_borrower() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    let engine = &shell.json("send spawn vehicle --at 5,5")["entity"];
    shell.ok(&format!("send offer {engine} agency-1"));
    let accepted = shell.json(&format!("send --agency agency-1 accept {engine}"));
    shell.ok(&format!("record kept --until {}", accepted["certificate"]["tick"]));
    assert_eq!(shell.json("export kept a.geojson --events=applied --agency agency-1")["rows"], 1);
    let written = fs::read_to_string(shell.path("a.geojson")).unwrap();
    assert!(written.contains("agency-1") && !written.contains("agency-0"), "{written}");

    let tick = &accepted["certificate"]["tick"];
    shell.ok(&format!("export kept b.geojson --agency agency-1 --to {tick}"));
    let written: serde_json::Value =
        serde_json::from_slice(&fs::read(shell.path("b.geojson")).unwrap()).unwrap();
    let [row] = list(&written["features"]) else { panic!("{written}") };
    let values = ["tick", "agency", "commander"].map(|column| &row["properties"][column]);
    assert_eq!(values, [tick, &"agency-0".into(), &"agency-1".into()]);
    assert!(shell.ok(&format!("custody {engine} kept")).contains("commanded by agency-1"));
}

#[test]
fn a_recorder_that_reads_in_lanes_has_every_region_across_a_new_key_and_a_stop() {
    let shell = with_waiting_world("--grid 16x8 --population 300 --outage 3600");
    let _up = shell.up(".");
    let recorder = shell.start("record kept");
    all_voting(&shell);
    let first = step(&shell, 5);
    await_recorded(&shell, "kept", first - 1);
    shell.ok(&format!("amend submit {}", signed(&shell, "rekey agency-0", &[0, 1, 2])));
    await_recorded(&shell, "kept", step(&shell, 5) - 1);
    assert!(recorder.end("TERM").success());
    let last = step(&shell, 45);
    shell.ok(&format!("record kept --until {last}"));
    let findings = shell.json("audit kept");
    assert_eq!((&findings["entities"], &findings["gaps"]), (&json!(300), &json!([])));
    assert_eq!(findings["ticks_checked"], last);
}
