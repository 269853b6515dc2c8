//! Which entity a name in an event list stands for.

use std::fs;

use crate::{
    exercise::await_recorded,
    injects::{names, report, write_list},
    shell::{Background, Shell},
    world::with_world,
};

/// Their ids count from 0.
fn with_engines(names: &[&str]) -> Shell {
    let files = Shell::new();
    let rows = String::from_iter(names.iter().map(|name| format!("vehicle,{name},5,5\n")));
    let path = files.path("engines.csv");
    fs::write(&path, format!("kind,name,x_m,y_m\n{rows}")).unwrap();
    with_world(&format!("--grid 1x1 --load agency-0={}", path.display()))
}

/// Ends the recorder and the servers, and runs the branch `again`.
fn go_on_as_a_branch(shell: &Shell, parents: [Background; 2], at: u64) -> Background {
    await_recorded(shell, "kept", at);
    assert!(parents.into_iter().all(|it| it.end("TERM").success()));
    shell.ok(&format!("branch kept again --world . --at {at}"));
    shell.ok("init-disks again");
    let (up, _) = shell.up("again");
    shell.ok("clock start -w again");
    up
}

#[test]
fn a_call_sign_that_is_a_number_is_not_taken_for_another_entitys_id() {
    let shell = with_engines(&["1", "2", "3"]);
    for rows in [
        "1,0,,,retire '2'",
        "1,0,,,board 0 2",
        "1,0:00:09,,,retire 0\n2,0,,,\"spawn fire --at 5,5 --name 0\"",
        "1,0,,,label id=1 --name 007\n2,0,,,retire 007",
    ] {
        write_list(&shell, rows);
        shell.fails("inject list.csv --report", "is an id, and also a name of ours: write name=");
    }
    let _up = shell.up(".");
    write_list(&shell, "1,0,,,retire name=2\n2,0,,,set id=2 third\n3,0,,,set 0 first");
    shell.ok("inject list.csv");
    assert_eq!(names(&shell, ""), ["first", "third"]);
    shell.ok("send retire name=1");
    assert_eq!(names(&shell, ""), ["third"]);
}

#[test]
fn a_branch_plays_on_a_list_that_has_retired_or_renamed_what_it_names() {
    let shell = with_engines(&["Lost", "Renamed"]);
    let recorder = shell.start("record kept");
    let (up, _) = shell.up(".");
    let played = "1,0,,,retire Lost\n2,0,,,label Renamed --name Other";
    write_list(&shell, played);
    shell.ok("inject list.csv");
    let last = report(&shell, "").values().map(|row| row["tick"].as_u64().unwrap()).max().unwrap();
    let _up = go_on_as_a_branch(&shell, [recorder, up], last);
    write_list(&shell, &format!("3,0,,,set Renamed later\n{played}"));
    shell.ok("inject list.csv -w again");
    assert_eq!(names(&shell, "-w again"), ["later"]);
}

#[test]
fn a_name_that_a_row_spawns_needs_no_genesis() {
    let shell = with_engines(&["Engine"]);
    fs::remove_dir_all(shell.path("genesis")).unwrap();
    write_list(&shell, "1,0,,,\"spawn fire --at 5,5 --name Ridge\"\n2,0,,,retire Ridge");
    assert_eq!(report(&shell, "")["2"]["state"], "waiting");
}

#[test]
fn a_name_does_not_change_its_meaning_in_a_branch() {
    let shell = with_engines(&["Engine", "Relief"]);
    let recorder = shell.start("record kept");
    let (up, _) = shell.up(".");
    write_list(&shell, "1,0,,,open 0\n2,,yes,,retire Engine");
    shell.start("inject list.csv").line();
    shell.ok("send label 0 --name Old");
    let last = shell.json("send label 1 --name Engine")["certificate"]["tick"].as_u64().unwrap();
    let _up = go_on_as_a_branch(&shell, [recorder, up], last);
    shell.fails("inject list.csv -w again --report", "write id=0 or id=1");
}
