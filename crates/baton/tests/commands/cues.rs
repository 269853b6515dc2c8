//! Cues that wait while their folder is copied, or their world branched.

use std::{
    fs,
    process::Command,
    time::{Duration, SystemTime},
};

use serde_json::Value;

use crate::{
    shell::{eventually, list},
    world::{step, with_waiting_world},
};

#[test]
fn a_row_that_was_cued_before_a_branch_plays_in_it_at_its_time_though_no_player_ever_ran() {
    let shell = with_waiting_world("--grid 1x1");
    let rows = "number,time,cue,command\n\
                1,00:00:01,yes,\"spawn fire --at 5,5\"\n\
                2,00:00:01,yes,\"spawn fire --at 6,6\"";
    fs::write(shell.path("list.csv"), rows).unwrap();
    shell.ok("inject list.csv --cue 1");
    let (up, _) = shell.up(".");
    let first = step(&shell, 10);
    shell.ok("inject list.csv --cue 2");
    shell.ok(&format!("record kept --until {}", step(&shell, 5)));
    assert!(up.end("TERM").success());

    shell.ok(&format!("branch kept again --at {first}"));
    let report = shell.json("inject list.csv -w again --report");
    let states = Vec::from_iter(list(&report["rows"]).iter().map(|row| &row["state"]));
    assert_eq!(states, ["waiting", "awaits_cue"]);
    shell.ok("init-disks again");
    let _up = shell.up("again");
    shell.ok("clock start -w again");
    assert!(shell.start("inject list.csv -w again").line().contains("applied at 00:00:01"));
}

#[test]
fn cues_play_in_the_order_in_which_they_were_given_from_a_copy_of_their_folder() {
    let shell = with_waiting_world("--grid 1x1");
    let rows = String::from_iter((1..=6).map(|n| format!("{n},,yes,set @0 cue-{n}\n")));
    let rows = format!("number,time,cue,command\n0,0,,\"spawn fire --at 5,5\"\n{rows}");
    fs::write(shell.path("list.csv"), rows).unwrap();
    let given = ["4", "1", "6", "2", "5", "3"];
    given.iter().for_each(|row| _ = shell.ok(&format!("inject list.csv --cue {row}")));
    fs::rename(shell.path("injects"), shell.path("old")).unwrap();
    let copy =
        Command::new("cp").arg("-r").args(["old", "injects"].map(|it| shell.path(it))).status();
    assert!(copy.unwrap().success());
    // On some file systems `cp` keeps the order in which the files were made, so reverse it.
    for (row, age_s) in given.iter().zip(1..) {
        let file = fs::File::open(shell.path(&format!("injects/agency-0/cue-{row}"))).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(60 * age_s)).unwrap();
    }

    let _up = shell.up(".");
    shell.ok("clock start");
    let played = shell.ok("inject list.csv");
    assert_eq!(Vec::from_iter(played.lines().skip(1).map(|line| &line[..1])), given);
}

#[test]
fn a_cue_knows_how_wrong_its_clock_was_though_no_player_ever_ran() {
    let shell = with_waiting_world("--grid 1x1");
    fs::write(shell.path("list.csv"), "number,time,cue,command\n1,,yes,open 0").unwrap();
    let (up, _) = shell.up(".");
    let first = step(&shell, 10);
    let last = step(&shell, 20);
    shell.ok(&format!("record kept --until {last}"));
    let path = shell.path("injects/agency-0/cue-1");
    // On a busy machine the servers may not answer in time.
    let (mut cue, ahead_us) = eventually(|| {
        shell.ok("inject list.csv --cue 1");
        let cue: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        cue["clock_ahead_us"].as_i64().map(|ahead_us| (cue, ahead_us))
    });
    assert!(up.end("TERM").success());

    // This is the file that a machine leaves whose clock is an hour slow.
    cue["at"]["secs_since_epoch"] =
        (cue["at"]["secs_since_epoch"].as_u64().unwrap() - 3_600).into();
    cue["clock_ahead_us"] = (ahead_us - 3_600_000_000).into();
    fs::write(path, cue.to_string()).unwrap();
    shell.ok(&format!("branch kept again --at {first}"));
    assert_eq!(shell.json("inject list.csv -w again --report")["rows"][0]["state"], "awaits_cue");
}
