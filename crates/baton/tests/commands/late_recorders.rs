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
fn without_its_recorder(
    history_mib: Option<u32>,
    beside: Option<&str>,
) -> (Shell, Vec<Background>) {
    let (shell, up) = forgetful_world(history_mib);
    let recorder = shell.start("record kept");
    let beside = beside.map(|line| shell.start(line));
    shell.ok("clock start --speed 10");
    await_recorded(&shell, "kept", 20);
    assert!(recorder.end("TERM").success());
    (shell, beside.into_iter().chain([up]).collect())
}

/// A server trims when a segment is full. That takes 3,840 flushes of this small world, and a busy machine
/// makes fewer in a second. Meanwhile the region must go on committing, and each server must move on before a
/// segment is twice its size. The third segment is prepared once the first has been left.
fn await_full_segments(shell: &Shell) {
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
    while !(0..4).all(has_moved_on) {
        assert!(Instant::now() < deadline, "the servers never filled a segment");
        thread::sleep(Duration::from_secs(1));
        reached = eventually(|| slowest_tick().filter(|tick| *tick > reached));
    }
}

#[test]
fn a_recorder_goes_on_after_many_times_keep_ticks() {
    let (shell, _up) = without_its_recorder(None, None);
    let tick = || shell.json("clock")["tick"].as_u64().unwrap();
    let later = tick() + 3_000;
    eventually(|| (tick() > later).then_some(()));
    assert_eq!(shell.run("status --json").json()["recorders_at_risk"], json!([]));
    assert_eq!(shell.json(&format!("record kept --until {later}"))["ticks"][0], 0);
    assert!(shell.json("audit kept")["ticks_checked"].as_u64() >= Some(later));
}

#[test]
fn a_recorder_that_has_gone_on_keeps_checkpoints_which_the_audit_compares_with_its_replay() {
    let (shell, _up) = without_its_recorder(None, None);
    let _recorder = shell.start("record kept");
    eventually(|| {
        (shell.json("audit kept")["checkpoints"]["checked"].as_u64()? >= 2).then_some(())
    });
}

#[test]
fn status_says_that_a_recorder_is_losing_its_place_until_its_agency_records_again() {
    let (shell, _up) = without_its_recorder(Some(0), None);
    let says = |words| {
        eventually(|| Some(shell.run("status")).filter(|it| it.out.contains(words))).code.unwrap()
    };
    assert_ne!(says("agency-0's stops at tick"), 0);
    await_full_segments(&shell);
    assert_ne!(says("RECORDING LOST"), 0);
    let last = &shell.json("clock pause")["tick"];
    eventually(|| (shell.run("status --agency agency-1").code == Some(0)).then_some(()));
    shell.ends_with(3, "status");
    shell.ends_with(3, &format!("record kept --until {last}"));
    eventually(|| (shell.run("status").code == Some(0)).then_some(()));
}

#[test]
fn a_dead_recorder_is_warned_of_beside_one_with_its_path_and_marks_its_gap_without_its_parts() {
    let (shell, _up) = without_its_recorder(Some(0), None);
    shell.ok("clock pause");
    // As on another machine. A recording that is over is forgotten, but that must be this one alone.
    fs::rename(shell.path("kept"), shell.path("archive")).unwrap();
    shell.ok("record kept --until 1");
    fs::remove_dir_all(shell.path("kept")).unwrap();
    fs::create_dir(shell.path("kept")).unwrap();
    for file in fs::read_dir(shell.path("archive")).unwrap().map(Result::unwrap) {
        if !file.file_name().to_string_lossy().starts_with("crew") {
            fs::rename(file.path(), shell.path("kept").join(file.file_name())).unwrap();
        }
    }
    shell.ok("clock resume");
    await_full_segments(&shell);
    eventually(|| shell.run("status").out.contains("RECORDING LOST").then_some(()));
    let last = &shell.json("clock pause")["tick"];
    shell.ends_with(3, &format!("record kept --until {last}"));
    let findings = shell.ends_with(3, "audit kept --with archive --json").json();
    assert_eq!(findings["gaps"][0]["marked"], true);
}

#[test]
fn a_recorder_marks_the_ticks_that_it_has_lost_and_another_recording_fills_them_in() {
    let (shell, _up) = without_its_recorder(Some(0), Some("record theirs --agency agency-1"));
    await_full_segments(&shell);
    eventually(|| shell.run("status").out.contains("RECORDING LOST: agency-0").then_some(()));
    let last = shell.json("clock pause")["tick"].as_u64().unwrap();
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
fn a_recorder_that_stops_before_the_first_tick_is_warned_of() {
    let (shell, _up) = forgetful_world(Some(0));
    let recorder = shell.start("record kept");
    // Before its checksum, the file ends with a count of one, region 0 and tick 0.
    let has_place = |it: &Vec<u8>| it[..it.len() - 32].ends_with(&[1, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    eventually(|| fs::read(shell.path("kept/recorder.place")).ok().filter(has_place));
    assert_eq!(recorder.end("TERM").code(), Some(1));
    shell.ok("clock start --speed 10");
    eventually(|| shell.run("status").out.contains("agency-0's stops at tick 0").then_some(()));
}

#[test]
fn ending_a_stopped_recording_adds_no_ticks_to_it() {
    let (shell, _up) = without_its_recorder(None, None);
    let checked = || shell.json("audit kept")["ticks_checked"].as_u64().unwrap();
    let before = checked();
    eventually(|| (shell.json("clock")["tick"].as_u64()? > before + 200).then_some(()));
    shell.ok("record kept --until 20");
    assert_eq!(checked(), before);
}

#[test]
fn the_end_of_a_recording_reaches_servers_that_were_down_and_outlasts_their_crash() {
    let mut shell = owing_few_ticks("--grid 1x1");
    shell.variables.push(("BATON_HISTORY_MIB", "0".into()));
    let mut servers = Servers::start(&shell, 4);
    let at_risk = || shell.run("status --json").json()["recorders_at_risk"] != json!([]);
    let recorder = shell.start("record kept");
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
    let (shell, _up) = without_its_recorder(Some(0), None);
    fs::create_dir(shell.path("archive")).unwrap();
    for file in fs::read_dir(shell.path("kept")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().ends_with(".part") {
            fs::rename(file.path(), shell.path("archive").join(file.file_name())).unwrap();
        }
    }
    await_full_segments(&shell);
    eventually(|| shell.run("status").out.contains("RECORDING LOST").then_some(()));
    shell.ok("record kept --until 20");
    assert_eq!(shell.json("audit archive --with kept")["gaps"], json!([]));
    let too_late = shell.ends_with(0, "record too-late --until 20");
    assert!(too_late.errors.contains("no longer have tick 20"), "{}", too_late.errors);
}
