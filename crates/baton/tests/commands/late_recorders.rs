//! A recorder that is down while the exercise goes on.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use baton_server::SEGMENT_BYTES;
use serde_json::json;

use crate::{
    amendments::signed,
    exercise::await_recorded,
    gateways::{Gateway, answer},
    servers::Servers,
    shell::{Background, PATIENCE, Shell, eventually, list},
    world::with_waiting_world,
};

fn owing_few_ticks(options: &str) -> Shell {
    let shell = with_waiting_world(&format!("{options} --outage 3600"));
    shell.edit("world.toml", "keep_ticks = 2400", "keep_ticks = 40");
    shell.edit("world.toml", "checkpoint_ticks = 1200", "checkpoint_ticks = 200");
    fs::remove_dir_all(shell.path("data")).unwrap();
    shell.ok("init-disks .");
    shell
}

/// A world that owes clients only a few ticks, and has yet to start.
fn forgetful_world(history_mib: Option<u32>) -> (Shell, Background) {
    let mut shell = owing_few_ticks("--grid 1x1 --population 10");
    shell.variables.extend(history_mib.map(|mib| ("BATON_HISTORY_MIB", mib.to_string())));
    let (up, _) = shell.up(".");
    (shell, up)
}

/// Such a world that runs fast, and whose recorder has been stopped.
fn without_its_recorder(history_mib: Option<u32>, options: &str) -> (Shell, Background) {
    stop_its_recorder(forgetful_world(history_mib), options)
}

/// Servers keep the ticks since the council's last entry, so this world has frequent ones.
fn without_its_unnamed_recorder() -> (Shell, Background) {
    stop_its_recorder(with_short_lease(), "--unnamed")
}

fn with_short_lease() -> (Shell, Background) {
    let mut shell = owing_few_ticks("--grid 1x1 --population 10 --lease 10");
    shell.variables.push(("BATON_HISTORY_MIB", "0".into()));
    let (up, _) = shell.up(".");
    (shell, up)
}

fn stop_its_recorder((shell, up): (Shell, Background), options: &str) -> (Shell, Background) {
    let recorder = shell.start(&format!("record kept {options}"));
    shell.ok("clock start --speed 10");
    await_recorded(&shell, "kept", 20);
    assert!(recorder.end("TERM").success());
    (shell, up)
}

fn await_status(shell: &Shell, words: &str) -> Option<i32> {
    eventually(|| Some(shell.run("status")).filter(|it| it.out.contains(words))).code
}

/// Waits until no server has the first ticks, so that a new recording begins too late.
fn await_trimmed(shell: &Shell) {
    eventually(|| {
        let probe = shell.run("record probe --until 300 --unnamed");
        fs::remove_dir_all(shell.path("probe")).unwrap();
        (probe.code == Some(3) && probe.errors.contains("no longer have tick 300")).then_some(())
    });
}

/// Its height, which is never above its tick. The server has no block from before it.
fn oldest_checkpoint(shell: &Shell, server: u16) -> Option<u64> {
    let files = fs::read_dir(shell.path(&format!("data/server-{server}"))).unwrap();
    let names = files.filter_map(|it| it.ok()?.file_name().into_string().ok());
    names.filter_map(|it| it.strip_prefix("checkpoint-0-")?.parse().ok()).min()
}

fn await_named(shell: &Shell, count: usize) {
    let named = || {
        list(&shell.json("recorders")["recorders"]).iter().filter(|it| it["named"] == true).count()
    };
    eventually(|| (named() == count).then_some(()));
}

/// Returns the tick at which it is held for a recorder that has been killed.
fn held_world() -> (Shell, Background, u64) {
    let mut shell = owing_few_ticks("--grid 1x1 --population 10 --lease 5");
    shell.variables.push(("BATON_HISTORY_MIB", "0".into()));
    let (up, recorder) = (shell.up(".").0, shell.start("record kept --hold 20"));
    await_named(&shell, 1);
    shell.ok("clock start --speed 2");
    await_recorded(&shell, "kept", 20);
    recorder.end("KILL");
    assert_ne!(await_status(&shell, "HELD: the world stands"), Some(0));
    let held = shell.json("recorders")["held_at"].as_u64().unwrap();
    assert_eq!(shell.json("clock")["tick"], held);
    (shell, up, held)
}

/// A server trims when a segment is full. That takes 3,840 flushes of this small world, and a busy machine
/// makes fewer in a second. Meanwhile the region must go on committing, and each server must move on before a
/// segment is twice its size. The third segment is prepared once the first has been left.
fn await_full_segments(shell: &Shell) {
    await_full_segments_until(shell, |_| true);
}

/// The same, until this also holds of each server.
fn await_full_segments_until(shell: &Shell, is_trimmed: impl Fn(u16) -> bool) {
    let has_moved_on = |server| {
        let files = fs::read_dir(shell.path(&format!("data/server-{server}"))).unwrap();
        files.map(Result::unwrap).any(|file| {
            let name = file.file_name().into_string().unwrap();
            let number = name.strip_prefix("log-").and_then(|it| it.parse::<u32>().ok());
            let bytes = number.and(file.metadata().ok()).map_or(0, |it| it.len());
            assert!(bytes <= 2 * SEGMENT_BYTES, "server {server} stays in a full segment");
            number >= Some(3)
        })
    };
    let slowest_tick = || {
        let status = shell.run("status --json").json();
        list(&status["regions"][0]["replicas"]).iter().map(|it| it["tick"].as_u64()).min()?
    };
    let (mut reached, deadline) = (0, Instant::now() + 5 * PATIENCE);
    while !(0..4).all(|server| has_moved_on(server) && is_trimmed(server)) {
        assert!(Instant::now() < deadline, "the servers never filled a segment");
        thread::sleep(Duration::from_secs(1));
        reached = eventually(|| slowest_tick().filter(|tick| *tick > reached));
    }
}

#[test]
fn a_recorder_goes_on_after_many_times_keep_ticks() {
    let (shell, _up) = without_its_recorder(None, "");
    let tick = || shell.json("clock")["tick"].as_u64().unwrap();
    let later = tick() + 3_000;
    eventually(|| (tick() > later).then_some(()));
    assert_eq!(shell.run("status --json").json()["recorders_at_risk"], json!([]));
    // Until then no server trims anything.
    await_full_segments(&shell);
    assert_eq!(shell.json(&format!("record kept --until {later}"))["ticks"][0], 0);
    assert!(shell.json("audit kept")["ticks_checked"].as_u64() >= Some(later));
}

#[test]
fn a_recorder_that_has_gone_on_keeps_checkpoints_which_the_audit_compares_with_its_replay() {
    let (shell, _up) = without_its_recorder(None, "");
    let _recorder = shell.start("record kept");
    eventually(|| {
        (shell.json("audit kept")["checkpoints"]["checked"].as_u64()? >= 2).then_some(())
    });
}

#[test]
fn a_recorder_that_is_stopped_until_the_world_is_held_leaves_no_gap() {
    let (shell, _up, held) = held_world();
    assert_eq!(shell.json(&format!("record kept --until {}", held + 100))["ticks"][0], 0);
    assert_eq!(shell.json("audit kept")["gaps"], json!([]));
    assert_eq!(shell.json("recorders")["recorders"], json!([]), "it has given up its name");
}

#[test]
fn the_other_agencies_drop_a_dead_recorder_while_the_world_is_held() {
    let (shell, _up, held) = held_world();
    for agency in 1..=3 {
        assert_eq!(shell.json("clock")["tick"], held);
        shell.ok(&format!("recorders drop agency-0/kept --agency agency-{agency}"));
    }
    eventually(|| (shell.json("clock")["tick"].as_u64()? > held).then_some(()));
}

#[test]
fn a_recorder_needs_the_consent_of_the_agencies_whose_keys_its_folder_lacks() {
    let (shell, _up) = forgetful_world(None);
    fs::create_dir(shell.path("alone")).unwrap();
    fs::copy(shell.path("world.toml"), shell.path("alone/world.toml")).unwrap();
    let record = "record kept --world alone --key keys/agency-0.key";
    for (lacking, approver) in [("2 more of agency-1, agency-2, agency-3", 1), ("1 more", 3)] {
        shell.fails(record, lacking);
        shell.ok(&format!("recorders approve agency-0/kept --agency agency-{approver}"));
    }
    let recorder = shell.start(record);
    shell.ok("clock start");
    await_recorded(&shell, "kept", 5);
    let spare = shell
        .ends_with(0, "record spare --world alone --key keys/agency-0.key --unnamed --until 60");
    assert!(spare.errors.contains("may have gaps"), "{}", spare.errors);
    shell.ok("recorders drop agency-0/kept");
    assert_eq!(recorder.wait().code(), Some(2), "it must not go on as if it were named");
}

#[test]
fn a_named_recorder_leaves_no_gap_whatever_the_budget_and_no_namesake_speaks_for_it() {
    let (shell, _up) = without_its_recorder(Some(0), "");
    // As on another machine.
    shell.fails("record elsewhere/kept", "has a recorder called kept already");
    await_full_segments(&shell);
    fs::rename(shell.path("kept"), shell.path("moved")).unwrap();
    let last = &shell.json("clock pause")["tick"];
    assert_eq!(shell.json(&format!("record moved --until {last}"))["ticks"][0], 0);
    assert_eq!(shell.json("audit moved")["gaps"], json!([]));
    assert_eq!(shell.json("recorders")["recorders"], json!([]), "it was known by its name");
}

#[test]
fn a_recorder_with_no_name_marks_its_gap_without_its_parts() {
    let (shell, _up) = without_its_unnamed_recorder();
    let stop = shell.json("audit kept")["ticks_checked"].as_u64().unwrap();
    fs::rename(shell.path("kept"), shell.path("archive")).unwrap();
    fs::create_dir(shell.path("kept")).unwrap();
    for file in fs::read_dir(shell.path("archive")).unwrap().map(Result::unwrap) {
        if !file.file_name().to_string_lossy().starts_with("crew") {
            fs::rename(file.path(), shell.path("kept").join(file.file_name())).unwrap();
        }
    }
    // One server that has its next tick would do.
    await_full_segments_until(&shell, |server| oldest_checkpoint(&shell, server) > Some(stop));
    await_trimmed(&shell);
    let last = &shell.json("clock pause")["tick"];
    shell.ends_with(3, &format!("record kept --until {last}"));
    let findings = shell.ends_with(3, "audit kept --with archive --json").json();
    assert_eq!(findings["gaps"][0]["marked"], true);
}

#[test]
fn a_dead_recorder_does_not_hold_the_world_beside_another_which_fills_its_gap() {
    // No hold is shorter than the lease.
    let (shell, _up) = with_short_lease();
    let [ours, _theirs] =
        ["record kept --hold 10", "record theirs --agency agency-1"].map(|it| shell.start(it));
    await_named(&shell, 2);
    shell.ok("clock start --speed 10");
    await_recorded(&shell, "kept", 20);
    assert!(ours.end("TERM").success());
    let stop = shell.json("audit kept")["ticks_checked"].as_u64().unwrap();
    for due in [stop + 4_500, stop + 9_000] {
        eventually(|| (shell.json("clock")["tick"].as_u64()? > due).then_some(()));
    }
    assert_eq!(await_status(&shell, "RECORDING LOST: agency-0"), Some(3));
    // The segments that were filled before that entry trimmed nothing. The recorder may have got beyond
    // the probe's tick, and one server that has its next tick would do.
    await_full_segments_until(&shell, |server| oldest_checkpoint(&shell, server) > Some(stop));
    await_trimmed(&shell);
    let last = shell.json("clock pause")["tick"].as_u64().unwrap();
    eventually(|| (shell.run("status --agency agency-1").code == Some(0)).then_some(()));
    // The second run finds the gap that the first has left.
    (0..2).for_each(|_| _ = shell.ends_with(3, &format!("record kept --until {last}")));

    let audit = shell.run("audit kept --json");
    let findings = audit.json();
    let [gap] = list(&findings["gaps"]) else { panic!("{findings}") };
    assert_eq!((audit.code, &gap["marked"], &gap["regions"]), (Some(3), &json!(true), &json!([0])));
    let [after, until] = ["after", "until"].map(|key| gap[key].as_u64().unwrap());
    assert_eq!(findings["ticks_checked"], last - (until - after));
    let exported = shell.json("export kept ours.parquet");
    assert_eq!(exported["gaps"], findings["gaps"]);
    assert_eq!(exported["rows"], 10 * (last + 2 - (until - after)));
    let from_within = shell.json(&format!("export kept late.parquet --from {}", after + 1));
    assert_eq!(
        (&from_within["first_tick"], &from_within["gaps"]),
        (&json!(until), &findings["gaps"])
    );
    shell.fails(&format!("branch kept again --at {}", after + 1), "is in a gap");
    shell.ends_with(3, "custody 0 kept");
    shell.is_unknown("custody 77777 kept", "GAP: ");
    let replayed = |recordings: &str| {
        let replay = Gateway::start(&shell, "agency-0", &format!("--replay {recordings}"));
        [after, after + 1, until].map(|at| answer(replay.ask(&format!("/v1/snapshot?at={at}"), "")))
    };
    let entities = |answer: String| answer.matches("\"hops\"").count();
    let answers = replayed("kept");
    let words = format!("to {until} of region 0: its recorder says that the servers no longer had");
    assert!(answers[1].contains(&words), "{}", answers[1]);
    assert_eq!(answers.map(entities), [10, 0, 10]);

    await_recorded(&shell, "kept --with theirs", last - 1);
    assert_eq!(shell.json("audit kept --with theirs")["gaps"], json!([]));
    assert_eq!(shell.json("export kept both.parquet --with theirs")["rows"], 10 * (last + 1));
    shell.ok("custody 0 kept --with theirs");
    assert_eq!(replayed("kept --with theirs").map(entities), [10; 3]);
    shell.ok(&format!("branch kept again --with theirs --at {}", after + 1));
}

#[test]
fn a_recorder_goes_on_though_a_region_has_moved_to_other_servers_meanwhile() {
    let shell = owing_few_ticks("--grid 2x1 --servers 8 --population 10");
    let _up = shell.up(".");
    eventually(|| (shell.run("status").code == Some(0)).then_some(()));
    let recorder = shell.start("record kept");
    shell.ok("clock start --speed 5");
    await_recorded(&shell, "kept", 300);
    assert!(recorder.end("TERM").success());
    let tick = || shell.json("clock")["tick"].as_u64().unwrap();
    let later = tick() + 700;
    eventually(|| (tick() > later).then_some(()));
    shell.ok(&format!("amend submit {}", signed(&shell, "relocate 1 --beside 0", &[0, 1, 2])));
    shell.ok(&format!("record kept --until {}", tick()));
    assert_eq!(shell.json("audit kept")["gaps"], json!([]));
}

#[test]
fn a_recorder_is_not_at_risk_before_the_first_tick_and_is_warned_of_if_it_stops_then() {
    let shell = owing_few_ticks("--grid 1x1 --lease 5");
    let (_up, recorder) = (shell.up("."), shell.start("record kept --hold 100"));
    await_named(&shell, 1);
    eventually(|| (shell.run("status").code == Some(0)).then_some(()));
    assert_eq!(recorder.end("TERM").code(), Some(1));
    assert_eq!(shell.run("status --json").json()["recorders_at_risk"], json!([]));
    shell.ok("clock start --speed 10");
    assert_ne!(await_status(&shell, "agency-0's stops at tick 0"), Some(0));
}

#[test]
fn ending_a_stopped_recording_adds_no_ticks_to_it() {
    let (shell, _up) = without_its_recorder(None, "");
    let checked = || shell.json("audit kept")["ticks_checked"].as_u64().unwrap();
    let before = checked();
    eventually(|| (shell.json("clock")["tick"].as_u64()? > before + 200).then_some(()));
    shell.ok("record kept --until 20");
    assert_eq!(checked(), before);
}

#[test]
fn the_end_of_a_recording_reaches_servers_that_were_down_and_outlasts_their_crash() {
    let shell = owing_few_ticks("--grid 1x1 --lease 5");
    let mut servers = Servers::start(&shell, 4);
    let at_risk = || shell.run("status --json").json()["recorders_at_risk"] != json!([]);
    let recorder = shell.start("record kept --hold 8");
    shell.ok("clock start");
    await_recorded(&shell, "kept", 2);
    assert!(recorder.end("TERM").success());
    eventually(|| at_risk().then_some(()));

    drop([0, 1, 2, 3].map(|server| servers.process(server)));
    let ending = shell.start("record kept --until 1");
    thread::sleep(Duration::from_secs(1));
    (0..4).for_each(|server| servers.serve(server));
    assert!(ending.wait().success());
    drop(servers);
    let _servers = Servers::start(&shell, 4);
    assert!(!at_risk());
}

#[test]
fn ending_a_recording_whose_parts_are_in_an_archive_makes_no_gap() {
    let (shell, _up) = without_its_unnamed_recorder();
    fs::create_dir(shell.path("archive")).unwrap();
    for file in fs::read_dir(shell.path("kept")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().ends_with(".part") {
            fs::rename(file.path(), shell.path("archive").join(file.file_name())).unwrap();
        }
    }
    await_full_segments(&shell);
    await_trimmed(&shell);
    shell.ok("record kept --until 20");
    assert_eq!(shell.json("audit archive --with kept")["gaps"], json!([]));
    shell.is_unknown("record too-late --until 20", "no longer have tick 20");
}

#[test]
fn a_long_hold_is_not_approved_unseen_and_a_name_that_cannot_be_listed_is_an_error() {
    let (shell, _up) = forgetful_world(None);
    fs::create_dir(shell.path("alone")).unwrap();
    fs::copy(shell.path("world.toml"), shell.path("alone/world.toml")).unwrap();
    let record = |n| format!("record n{n} --hold 86400 --world alone --key keys/agency-0.key");
    (0..8).for_each(|n| shell.fails(&record(n), "have yet to name this recorder"));
    shell.fails(&record(8), "no room for another recorder");
    shell.fails("recorders approve agency-0/n0", "add `--hold 86400`");
    shell.ok("recorders approve agency-0/n0 --hold 86400");
}

#[test]
fn ending_an_old_copy_leaves_the_name_to_the_recorder_that_has_gone_on() {
    let (shell, _up) = without_its_recorder(None, "");
    fs::create_dir(shell.path("copy")).unwrap();
    for file in fs::read_dir(shell.path("kept")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), shell.path("copy").join(file.file_name())).unwrap();
    }
    let copied = shell.json("audit copy")["ticks_checked"].as_u64().unwrap();
    let recorder = shell.start("record kept");
    let signed = || shell.json("recorders")["recorders"][0]["tick"].as_u64();
    eventually(|| {
        // A change of the clock brings the council's next entry forward.
        shell.ok("clock speed 10");
        (signed()? > copied).then_some(())
    });
    shell.ok("record copy --until 20");
    assert!(signed().is_some() && recorder.end("TERM").success());
}

#[test]
fn a_region_that_is_added_to_a_recording_late_does_not_count_as_whole() {
    let shell = owing_few_ticks("--grid 2x1");
    let _up = shell.up(".");
    shell.ok("clock start --speed 10");
    shell.ok("record kept --regions 0 --until 700");
    shell.ok("record kept --from 600 --until 720");
    shell.is_unknown("record kept --until 720", "it begins only at tick");
}

#[test]
fn ticks_that_were_skipped_after_an_archived_session_do_not_count_as_recorded() {
    let shell = owing_few_ticks("--grid 1x1");
    let _up = shell.up(".");
    shell.ok("clock start --speed 10");
    shell.ok("record kept --unnamed --until 20");
    for file in fs::read_dir(shell.path("kept")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("crew") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let tick = || shell.json("clock")["tick"].as_u64().unwrap();
    let late = tick() + 600;
    eventually(|| (tick() > late).then_some(()));
    let rest = format!("record kept --unnamed --until {}", late + 100);
    shell.ok(&format!("{rest} --from {late}"));
    shell.is_unknown(&rest, "it begins only at tick");
}

/// Returns a tick that has been played, and is several checkpoints after its named recorder stopped.
fn long_after_its_recorder() -> (Shell, Background, u64) {
    let shell = owing_few_ticks("--grid 1x1 --population 10 --lease 20");
    let (up, first) = (shell.up(".").0, shell.start("record kept"));
    await_named(&shell, 1);
    shell.ok("clock start --speed 10");
    await_recorded(&shell, "kept", 20);
    assert!(first.end("TERM").success());
    let tick = || shell.json("clock")["tick"].as_u64().unwrap();
    let late = tick() + 600;
    eventually(|| (tick() > late + 200).then_some(()));
    (shell, up, late)
}

#[test]
fn a_recorder_with_a_late_from_neither_skips_nor_signs_for_ticks_that_no_recording_has() {
    let (shell, _up, late) = long_after_its_recorder();
    let signed = |index: usize| shell.json("recorders")["recorders"][index]["tick"].as_u64();

    // This one has begun late by the time that it asks for a name.
    shell.ok(&format!("record spare --unnamed --from {late} --until {}", late + 100));
    let _spare = shell.start("record spare");
    assert!(eventually(|| signed(1)) < late - 200);

    let second = shell.start(&format!("record second --from {late}"));
    eventually(|| (signed(2) > Some(late) && signed(1) > Some(late)).then_some(()));
    assert!(second.end("TERM").success());
    assert_eq!(shell.json("audit kept --with second")["gaps"], json!([]));
}

#[test]
fn a_named_recorder_fetches_the_ticks_between_its_own_and_those_that_were_copied_in() {
    let (shell, _up, late) = long_after_its_recorder();
    assert_eq!(gaps_after_joining_a_spare(&shell, late), (json!([]), true));
}

#[test]
fn a_named_recorder_fetches_those_ticks_though_another_has_signed_for_them() {
    let (shell, _up, late) = long_after_its_recorder();
    let _theirs = shell.start("record theirs --agency agency-1");
    let signed = || shell.json("recorders")["recorders"][1]["tick"].as_u64();
    eventually(|| signed().filter(|it| *it > late + 100));
    assert_eq!(gaps_after_joining_a_spare(&shell, late), (json!([]), true));
}

/// Those of `kept`, once it has been given the parts of a spare that began late, and has signed beyond them.
/// And whether it then ends well, and passes its audit.
fn gaps_after_joining_a_spare(shell: &Shell, late: u64) -> (serde_json::Value, bool) {
    shell.ok(&format!("record spare --unnamed --from {late} --until {}", late + 100));
    for file in fs::read_dir(shell.path("spare")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().ends_with(".part") {
            fs::copy(file.path(), shell.path("kept").join(file.file_name())).unwrap();
        }
    }
    let again = shell.start("record kept");
    eventually(|| shell.json("recorders")["recorders"][0]["tick"].as_u64().filter(|it| *it > late));
    let has_ended_well = again.end("TERM").success();
    let audit = shell.run("audit kept --json");
    (audit.json()["gaps"].take(), has_ended_well && audit.code == Some(0))
}

#[test]
fn a_named_recorder_with_a_late_from_skips_no_unrecorded_tick_though_its_folder_has_older_ones() {
    let mut shell = owing_few_ticks("--grid 1x1 --population 10 --lease 20");
    shell.variables.extend([("BATON_HISTORY_MIB", "0".to_string())]);
    let (_up, theirs) = (shell.up(".").0, shell.start("record theirs --agency agency-1"));
    await_named(&shell, 1);
    let old = shell.start("record ours --unnamed --until 20");
    shell.ok("clock start --speed 10");
    await_recorded(&shell, "ours", 15);
    drop(old);
    let has_trimmed = |server| oldest_checkpoint(&shell, server) > Some(100);
    await_full_segments_until(&shell, has_trimmed);
    assert!(theirs.end("TERM").success());
    let tick = || shell.json("clock")["tick"].as_u64().unwrap();
    let late = tick() + 1_000;
    eventually(|| (tick() > late).then_some(()));
    let ours = shell.start(&format!("record ours --from {late}"));
    let signed = || shell.json("recorders")["recorders"][1]["tick"].as_u64();
    eventually(|| signed().filter(|it| *it > late));
    ours.end("TERM");
    let gaps = shell.run("audit ours --with theirs --json").json()["gaps"].take();
    assert!(gaps.is_array());
    assert_eq!(gaps, json!([]));
}
