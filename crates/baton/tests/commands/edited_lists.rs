//! Lists whose rows get other numbers, from a director or from a spreadsheet.

use std::fs;

use baton_protocol::{Action, Command, EntityId, Order, Tick, encode};
use baton_setup::WorldFolder;
use serde_json::{Value, json};

use crate::{
    injects::{JOURNAL, names, report, write_list},
    shell::{Shell, eventually},
    world::{with_waiting_world, with_world},
};

fn fire(name: &str) -> String {
    format!("\"spawn fire --at 5,5 --attributes {name}\"")
}

#[test]
fn a_cue_does_not_pass_to_the_row_that_takes_its_number() {
    let shell = with_waiting_world("--grid 1x1");
    write_list(&shell, &format!("2,,yes,,{}", fire("cued")));
    shell.ok("inject list.csv --cue 2");
    write_list(&shell, &format!("2,,yes,,{}\n3,,yes,,{}", fire("new"), fire("cued")));
    assert_eq!(report(&shell, "")["2"]["state"], "awaits_cue");
    assert!(shell.run("inject list.csv --report").errors.contains("Row 2 needs a new cue"));
    shell.ok("inject list.csv --cue 2");
    assert_eq!(report(&shell, "")["2"]["state"], "waiting");
}

#[test]
fn a_cue_does_not_pass_to_another_world() {
    let [trial, real] = ["--grid 1x1", "--grid 2x1"].map(with_waiting_world);
    for shell in [&trial, &real] {
        write_list(shell, &format!("1,,yes,,{}", fire("a")));
    }
    trial.ok("inject list.csv --cue 1");
    fs::rename(trial.path("injects"), real.path("injects")).unwrap();
    assert_eq!(report(&real, "")["1"]["state"], "awaits_cue");
}

#[test]
fn a_running_player_does_not_send_its_old_command_on_the_cue_of_an_edited_one() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    let write = |name| write_list(&shell, &format!("1,0,,,{}\n2,,yes,,{}", fire("a"), fire(name)));
    write("old");
    let mut player = shell.start_logged("inject list.csv", "player.log");
    player.line();
    write("new");
    shell.ok("inject list.csv --cue 2");
    let said = || fs::read_to_string(shell.path("player.log")).unwrap();
    eventually(|| said().contains("row 2 was cued with another command").then_some(()));
    player.end("KILL");
    shell.ok("inject list.csv");
    assert_eq!(names(&shell, ""), ["a", "new"]);
}

#[test]
fn a_number_that_a_formula_gave_is_one_row_with_seventeen_digits_or_with_fifteen() {
    const LONG: &str = "1.2000000000000002";
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    write_list(&shell, &format!("1.2,0,,,{}", fire("a")));
    shell.ok("inject list.csv");
    // As format 9 wrote it.
    let journal = fs::read_to_string(shell.path(JOURNAL)).unwrap();
    fs::write(shell.path(JOURNAL), journal.replace("\"1.2\"", &format!("\"{LONG}\""))).unwrap();
    for number in ["1.2", LONG] {
        write_list(&shell, &format!("{number},0,,,{}\n2,0,,,set @{LONG} b", fire("a")));
        shell.ok("inject list.csv");
        assert_eq!(names(&shell, ""), ["b"]);
    }
}

#[test]
fn a_played_row_is_not_played_again_under_any_other_number() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    write_list(&shell, &format!("1-2,0,,,{}", fire("a")));
    shell.ok("inject list.csv");
    write_list(&shell, &format!("2-Jan,0,,,{}", fire("a")));
    shell.fails("inject list.csv", "list.csv:2: row 2-Jan was sent as row 1-2");
    // The next day's list may have the same command.
    write_list(&shell, &format!("2-1,24:00:00,,,{}", fire("a")));
    assert_eq!(report(&shell, "")["2-1"]["state"], "waiting");
    assert_eq!(names(&shell, ""), ["a"]);
}

#[test]
fn a_row_waits_or_is_refused_if_the_name_of_its_cue_is_elsewhere_or_lost() {
    let shell = with_waiting_world("--grid 1x1");
    let write = |top| fs::write(shell.path("list.csv"), format!("{top}\n1,0,yes,open 0")).unwrap();
    for header in ["Event,,cue,What\nnumber,time,,command", "number,time,Control,command\n,,cue,"] {
        write(header);
        assert_eq!(report(&shell, "")["1"]["state"], "awaits_cue");
    }
    write("number,time,,command");
    shell.fails("inject list.csv --report", "column C: if this row is to wait");
    for mark in ["✓", "Q1"] {
        fs::write(shell.path("list.csv"), format!("number,time,On cue,command\n1,0,{mark},open 0"))
            .unwrap();
        shell.fails("inject list.csv --report", "On cue: if this row is to wait");
    }
    write("number,time,Control,command\n,,On cue,");
    shell.fails("inject list.csv --report", "On cue: if this row is to wait");
    fs::write(shell.path("list.csv"), ",number,time,command\nyes,1,0,open 0").unwrap();
    shell.fails("inject list.csv --report", "column A: if this row is to wait");
    fs::write(shell.path("list.csv"), ",number,time,Due,command\n1,1,0,09:30,open 0").unwrap();
    assert_eq!(report(&shell, "")["1"]["state"], "waiting");
}

fn write_journal(shell: &Shell, lines: &[Value]) {
    let world = WorldFolder::new(shell.path(".")).read_world().unwrap();
    let begun = json!({"begun": {"world": world.id(), "client": 7, "syntax": "typed"}});
    let text = String::from_iter([&begun].into_iter().chain(lines).map(|it| format!("{it}\n")));
    fs::create_dir_all(shell.path("injects/agency-0")).unwrap();
    fs::write(shell.path(JOURNAL), text).unwrap();
}

/// `board 5 0`, in a copy for a region that had played only tick 0.
fn sent(row: &str) -> Value {
    let order = Order::Pinned(EntityId(5), Action::Board { vehicle: EntityId(0) });
    let copy =
        Command { number: 1, after: None, valid_from: Tick(1), valid_until: Tick(99), order };
    json!({"sent": {"row": row, "command": "board 5 0", "signed": hex::encode(encode(&copy))}})
}

fn applied(row: &str) -> Value {
    json!({"ended": {"row": row, "fate": {"state": "applied", "tick": 41, "entity": 0}}})
}

#[test]
fn a_row_that_was_sent_to_a_late_region_is_not_played_again_under_another_number() {
    let shell = with_waiting_world("--grid 1x1");
    write_journal(&shell, &[sent("1"), applied("1")]);
    write_list(&shell, "10,tick 40,,,board 5 0");
    shell.fails("inject list.csv --report", "row 10 was sent as row 1");
}

#[test]
fn a_row_that_was_skipped_for_an_unknown_spawn_stays_so_once_the_director_has_replaced_it() {
    let shell = with_waiting_world("--grid 1x1");
    let reason = "row 1 is not known to have made an entity";
    let fate = json!({"state": "skipped", "reason": reason, "before": null});
    let lines = [json!({"ended": {"row": "2", "fate": fate}}), applied("1"), sent("3")];
    write_list(&shell, &format!("1,0,,,{}\n2,0,,,retire @1\n3,0,,,board 5 0", fire("a")));
    for (lines, state) in [(&lines[..2], "waiting"), (&lines[..], "skipped")] {
        write_journal(&shell, lines);
        assert_eq!(report(&shell, "")["2"]["state"], state);
    }
}
