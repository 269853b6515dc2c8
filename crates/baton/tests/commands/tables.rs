//! Tables as people save them, through the command line. `baton-import` has the tests of each format.

use std::fs;

use baton_protocol::{Checkpoint, decode};
use baton_setup::WorldFolder;
use serde_json::{Value, json};

use crate::{
    exercise::await_recorded,
    shell::{Shell, list},
    world::with_world,
};

const HEADER: &str = "number,time,cue,description,command";
const SPAWN: &str = "\"spawn fire --at 900,500\"";

fn copy_sample(shell: &Shell, name: &str) {
    let samples = concat!(env!("CARGO_MANIFEST_DIR"), "/../import/tests/samples");
    fs::copy(format!("{samples}/{name}"), shell.path(name)).unwrap();
}

fn write_list(shell: &Shell, rows: &str) {
    fs::write(shell.path("e.csv"), format!("{HEADER}\n{rows}\n")).unwrap();
}

/// Each row's number, planned time and state.
fn report(shell: &Shell, list_and_options: &str) -> Value {
    let report = shell.json(&format!("inject {list_and_options} --report"));
    list(&report["rows"])
        .iter()
        .map(|it| json!([it["number"], it["planned"], it["state"]]))
        .collect()
}

fn names(shell: &Shell) -> Vec<String> {
    let snapshot = shell.json("snapshot");
    let bytes = |it: &Value| hex::decode(it["attributes"].as_str().unwrap()).unwrap();
    list(&snapshot["entities"]).iter().map(|it| String::from_utf8(bytes(it)).unwrap()).collect()
}

#[test]
fn an_event_list_is_the_same_from_a_workbook_and_from_csv_with_semicolons() {
    let shell = with_world("");
    let rows = "Exercise Ember\n\nNumber;Time;Cue?;Command\n1;0:05:00;;Spawn Fire --at 900,500\n\
                2.14;26:30:00;FALSE;retire @1\n3;;TRUE;close 0 vehicle\n";
    fs::write(shell.path("events.csv"), rows).unwrap();
    let workbooks = ["events.xlsx", "events.xls", "events.ods"];
    workbooks.iter().for_each(|name| copy_sample(&shell, name));
    let rows = json!([
        ["1", "00:05:00.000", "waiting"],
        ["2.14", "26:30:00.000", "waiting"],
        ["3", null, "awaits_cue"]
    ]);
    for name in workbooks.into_iter().chain(["events.csv"]) {
        assert_eq!(report(&shell, name), rows, "{name}");
    }
    let said = shell.run("inject events.csv --report").errors;
    assert_eq!(
        said,
        "events.csv: columns used: Command, Cue? (as cue), Number, Time; not used: none\n"
    );
}

#[test]
fn a_time_that_could_mean_something_else_is_refused_with_advice() {
    let shell = with_world("");
    for (time, advice) in [
        ("930", "930 has no unit"),
        ("0930", "or write tick 930"),
        ("12:05:00 AM", "format the cells as [h]:mm:ss"),
    ] {
        write_list(&shell, &format!("1,{time},,,{SPAWN}"));
        shell.fails("inject e.csv --report", advice);
    }
    copy_sample(&shell, "events-date.xlsx");
    shell.fails("inject events-date.xlsx --report", "xlsx:3: time: must be text, and is a date");
    for name in ["time-am-pm.xlsx", "time-am-pm.xls", "time-am-pm.ods", "time-no-seconds.xlsx"] {
        copy_sample(&shell, name);
        let cause = ":2: time: must be text, and is a time that may be one of day";
        shell.fails(&format!("inject {name} --report"), cause);
    }
    write_list(&shell, &format!("1,Tick 930,,,{SPAWN}"));
    assert_eq!(report(&shell, "e.csv"), json!([["1", "00:00:46.500", "waiting"]]));
}

#[test]
fn a_list_in_another_encoding_is_told_how_to_be_saved() {
    let shell = with_world("");
    let row = b"\n1,0:05:00,,The mayor\x92s street,open 0";
    fs::write(shell.path("e.csv"), [HEADER.as_bytes(), row].concat()).unwrap();
    shell.fails("inject e.csv --report", "e.csv:2: is not UTF-8 text: save it as UTF-8");
}

#[test]
fn names_keep_their_apostrophes_and_a_row_with_no_command_is_a_note() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    write_list(
        &shell,
        "Phase one,,,,\n1,0,,,\"spawn vehicle --at 9,5 --attributes O'Hill's\"\n\
         2,0:06:00,,A reporter phones,\n3,0,,,\"spawn fire --at 9,5\"\n4,0,,,set @3 ‘Ridge fire’",
    );
    shell.ok("inject e.csv");
    let mut names = names(&shell);
    names.sort();
    assert_eq!(names, ["O'Hill's", "Ridge fire"]);
    let rows = report(&shell, "e.csv");
    assert_eq!(rows[2], json!(["2", "00:06:00.000", "note"]));
    let states = Vec::from_iter(list(&rows).iter().map(|row| &row[2]));
    assert_eq!(states, ["note", "applied", "note", "applied", "applied"]);

    write_list(&shell, "3,0,,,");
    shell.fails("inject e.csv --report", "e.csv:2: row 3 was sent as `spawn fire");
    // It has a journal, and that is no reason to guess.
    write_list(&shell, &format!("5,0930,,,{SPAWN}"));
    shell.fails("inject e.csv --report", "0930 has no unit");
}

#[test]
fn a_cue_that_is_merged_over_two_rows_of_an_open_document_holds_both() {
    let shell = with_world("");
    copy_sample(&shell, "merged.ods");
    let rows = json!([
        ["1", "00:05:00.000", "awaits_cue"],
        ["2", "00:05:00.000", "awaits_cue"],
        ["3", "00:06:00.000", "waiting"]
    ]);
    assert_eq!(report(&shell, "merged.ods"), rows);
}

#[test]
fn a_row_is_not_left_out_because_it_or_its_command_is_in_the_wrong_place() {
    let shell = with_world("");
    write_list(&shell, &format!("1,0:00:05,,{SPAWN},"));
    shell.fails("inject e.csv --report", "e.csv:2: description: this is a command");
    write_list(&shell, "1,0:00:05,,Open the shelter,");
    assert_eq!(report(&shell, "e.csv"), json!([["1", "00:00:05.000", "note"]]));

    let under = |line| fs::write(shell.path("e.csv"), format!("{line}\n{HEADER}\n2,0,,,open 0"));
    under("1,0:00:05,,,open 0").unwrap();
    shell.fails("inject e.csv --report", "e.csv:1: this row is above the columns' names");
    under("Start,09:00:00,,,").unwrap();
    assert_eq!(report(&shell, "e.csv"), json!([["2", "00:00:00.000", "waiting"]]));
}

#[test]
fn two_ditto_marks_do_not_turn_a_row_into_a_note() {
    let shell = with_world("");
    write_list(&shell, "1,0:00:05,,\",open 0\n2,0:00:06,,\",");
    shell.fails("inject e.csv --report", "e.csv:2: a quotation mark is not closed");
}

#[test]
fn a_row_is_not_played_again_because_a_spreadsheet_has_shortened_its_number() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    write_list(&shell, &format!("2.10,0,,,{SPAWN}"));
    shell.ok("inject e.csv");
    write_list(&shell, &format!("2.1,0,,,{SPAWN}"));
    shell.fails("inject e.csv", "e.csv:2: row 2.1 was sent as row 2.10");
    write_list(&shell, &format!("2.1,0,,,{SPAWN}\n2.10,0,,,{SPAWN}"));
    shell.ok("inject e.csv");
    assert_eq!(names(&shell).len(), 2);
}

#[test]
fn a_list_that_format_8_began_to_play_keeps_its_meaning_and_so_does_its_branch() {
    let shell = with_world("--grid 1x1");
    let world = WorldFolder::new(shell.path(".")).read_world().unwrap();
    fs::create_dir_all(shell.path("injects/agency-0")).unwrap();
    let begun = json!({"begun": {"world": world.id(), "client": 7}});
    fs::write(shell.path("injects/agency-0/journal.jsonl"), format!("{begun}\n")).unwrap();
    let recorder = shell.start("record kept");
    let (up, _) = shell.up(".");
    write_list(&shell, "1,10,,,\"spawn fire --at 9,5 --attributes a'b c'd\"");
    shell.ok("inject e.csv");
    assert_eq!(names(&shell), ["ab cd"]);
    await_recorded(&shell, "kept", 5);
    assert!(recorder.end("TERM").success() && up.end("TERM").success());
    shell.ok("branch kept again --world . --at 5");
    assert_eq!(report(&shell, "e.csv -w again"), json!([["1", "00:00:00.500", "waiting"]]));
}

#[test]
fn a_very_long_list_is_checked_to_its_last_row() {
    let shell = with_world("");
    let rows = (0..100_000).map(|n| format!("{n},0,,,{SPAWN}\nx{n},0,,,retire @{n}\n"));
    write_list(&shell, &(String::from_iter(rows) + "99999,0,,,open 0"));
    shell.fails("inject e.csv --report", "e.csv:200002: number: an earlier row is number 99999");
}

#[test]
fn a_count_that_is_called_population_puts_everyone_in_the_world() {
    let shell = Shell::new();
    fs::write(shell.path("p.csv"), "place,x_m,y_m,population\nA,5,5,1200\nB,9,9,35\n").unwrap();
    let said = shell.ends_with(0, "init w --grid 1x1 --population-file p.csv").errors;
    assert_eq!(said, "p.csv: columns used: population (as people), x_m, y_m; not used: place\n");
    let genesis = fs::read(shell.path("w/genesis/0.bin")).unwrap();
    assert_eq!(decode::<Checkpoint>(&genesis).unwrap().residents.len(), 1_235);
}

#[test]
fn a_name_is_no_formula_in_the_list_of_ids() {
    let shell = Shell::new();
    fs::write(shell.path("b.csv"), "kind,x_m,y_m,name\nfire,1,1,=1+1\nfire,1,1,007\n").unwrap();
    shell.ok("init w --grid 1x1 --load agency-0=b.csv");
    let ids = fs::read_to_string(shell.path("w/agency-0.ids.csv")).unwrap();
    assert_eq!(ids, "row,entity,name\n1,0,'=1+1\n2,1,007\n");
}

#[test]
fn a_load_for_another_world_file_does_not_replace_the_folders_own() {
    let [shell, next] = ["--grid 1x1", "--grid 2x1"].map(with_world);
    let before = fs::read(next.path("world.toml")).unwrap();
    fs::remove_dir_all(shell.path("data")).unwrap();
    fs::rename(shell.path("world.toml"), shell.path("next.toml")).unwrap();
    fs::write(shell.path("world.toml"), &before).unwrap();
    shell.edit("next.toml", "keep_ticks = 2400", "keep_ticks = 2500");
    fs::write(shell.path("b.csv"), "kind,x_m,y_m\nfire,1,1").unwrap();
    shell.fails("load --world next.toml b.csv", "world.toml is another world");
    assert_eq!(fs::read(shell.path("world.toml")).unwrap(), before);
}

#[test]
fn a_list_in_geojson_whose_command_is_misspelt_is_not_taken_for_notes() {
    let shell = with_world("");
    let row = json!({"properties": {"number": 1, "time": "0", "comand": "open 0"}});
    fs::write(shell.path("e.geojson"), json!({"features": [row]}).to_string()).unwrap();
    shell.fails("inject e.geojson --report", "it must name the columns number, time and command");
}
