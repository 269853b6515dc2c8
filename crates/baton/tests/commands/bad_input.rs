//! Each mistake gets a plain message and a non-zero exit.

use std::{
    fs, io::Write, net::TcpListener, os::unix::fs::symlink, path::PathBuf, process::Command, thread,
};

use crate::{
    servers::Servers,
    shell::{Shell, eventually},
    world::with_world,
};

#[test]
fn a_world_that_cannot_be_made_leaves_nothing_behind() {
    let shell = Shell::new();
    shell.fails("init w -f 2 --agencies 6 --servers 12", "needs servers from 7 different agencies");
    shell.fails("init w --grid 300x300", "65,535 regions at most");
    shell.fails("init w --port 65534", "there are not 4 ports");
    shell.fails("init w --origin 10,89", "latitude within 85");
    fs::write(shell.path("p.csv"), "x_m,y_m\n1,2\n3,north\n").unwrap();
    shell.fails("init w --cut 4 --population-file p.csv", "p.csv:3: y_m: must be a number");
    assert!(!shell.path("w").exists());
    shell.ok("init w");
    shell.fails("init w", "is not empty");
}

#[test]
fn a_malformed_world_file_names_its_line_and_key() {
    let shell = Shell::new();
    shell.ok("init w");
    shell.edit("w/world.toml", "tick_hz = 20", "tick_hz = 0");
    for command in ["check w", "up w", "status -w w", "serve -w w --key none", "audit w -w w"] {
        shell.fails(command, "w/world.toml:7: tick_hz: must be from 1 to 1000");
    }
}

#[test]
fn a_server_refuses_a_wrong_key_a_wrong_disk_and_a_port_in_use() {
    let shell = Shell::new();
    shell.ok(&format!("init ours --port {}", shell.port()));
    shell.ok("init theirs");
    for key in ["theirs/keys/agency-0.server-0.key", "ours/keys/agency-0.key"] {
        shell.fails(&format!("serve -w ours --key {key}"), "is not the key of any server");
    }
    shell.fails("serve -w ours --key ours/world.toml", "is not a private key file");

    let serve = "serve -w ours --key ours/keys/agency-0.server-0.key";
    shell.fails(&format!("{serve} --data theirs/data/server-0"), "another world");
    shell.fails(&format!("{serve} --data ours/data/server-1"), "server 1");

    let _squatter = TcpListener::bind(("127.0.0.1", shell.port())).unwrap();
    shell.fails(serve, "the port is already in use");
    shell.fails("up ours", "server 0 (agency-0) did not start: cannot listen");
    for port in shell.port() + 1..shell.port() + 4 {
        TcpListener::bind(("127.0.0.1", port)).expect("the other servers have been stopped");
    }
}

#[test]
fn a_client_says_what_is_wrong_or_missing() {
    let shell = Shell::new();
    shell.ok(&format!("init . --port {}", shell.port()));
    shell.fails("watch 4", "the world has no region 4");
    shell.fails("status --agency navy", "there is no agency navy");
    shell.fails("status --key keys/agency-0.server-0.key", "not the key of any agency");
    shell.fails("send spawn dragon --at 1,1", "person, vehicle, aircraft, fire");
    shell.fails("snapshot 2 --timeout 0.2", "waiting for region 2");
    shell.fails("send spawn fire --at 1,1 --timeout 0.2", "nothing was sent");
    shell.fails("audit .", "this is not a recording");
    assert!(shell.ends_with(1, "status").out.contains("unreachable: server 0 (agency-0)"));
}

#[test]
fn a_time_that_is_too_far_off_to_count_is_not_taken_for_a_near_one() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    // That is 2^64 microseconds and an hour.
    shell.fails("clock pause --at +18446744077309s", "out of range");
}

#[test]
fn a_time_in_another_zone_is_not_taken_for_utc() {
    let shell = Shell::new();
    for end in [".5+10:00", ".123456+01:00", ".5-08:00", "+10:00", "Z+10"] {
        shell.fails(&format!("init w --start 2040-03-01T09:00:00{end}"), "expected a time in UTC");
    }
    for (n, end) in ["", "Z", "+00:00", ".000Z", ".000000+00:00"].into_iter().enumerate() {
        let made = shell.ok(&format!("init w{n} --start 2040-03-01T09:00:00{end}"));
        assert!(made.contains("from 2040-03-01T09:00:00Z"), "{made}");
    }
}

#[test]
fn a_url_is_not_taken_for_an_address() {
    Shell::new().fails("enrol . --name fire --server https://fire.example:7400", "host:port");
    Shell::new().ok("enrol . --name fire --server [2001:db8::1]:7400 --server [fe80::1%2]:7400");
}

#[test]
fn disks_that_were_not_all_made_are_finished_by_the_same_command() {
    let shell = assembled("");
    fs::create_dir(shell.path("data")).unwrap();
    fs::write(shell.path("data/server-2"), "").unwrap();
    shell.fails("init-disks", "cannot use");
    fs::remove_file(shell.path("data/server-2")).unwrap();
    // One that has had its disk never gets another.
    fs::remove_dir_all(shell.path("data/server-0")).unwrap();
    shell.ok("init-disks");
    let has_disk = |server| shell.path(&format!("data/server-{server}")).exists();
    assert_eq!([0, 1, 2, 3].map(has_disk), [false, true, true, true]);
    shell.fails("init-disks", "has had a disk");
}

fn assembled(options: &str) -> Shell {
    let shell = Shell::new();
    for n in 0..4 {
        shell.ok(&format!("enrol . --name agency-{n} --server 127.0.0.1:{}", shell.port() + n));
    }
    let cards = [0, 1, 2, 3].map(|n| format!("agency-{n}.card.toml")).join(" ");
    shell.ok(&format!("assemble {cards} --grid 1x1 {options}"));
    shell
}

fn disk_marks(shell: &Shell) -> Vec<PathBuf> {
    let keys = fs::read_dir(shell.path("keys")).unwrap().map(|entry| entry.unwrap().path());
    keys.filter(|path| path.to_string_lossy().contains(".disk-made-for-")).collect()
}

#[test]
fn a_server_that_began_on_an_empty_folder_and_has_voted_gets_no_new_disk() {
    let shell = assembled("--start now --outage 3600");
    (0..3).for_each(|server| _ = shell.ok(&format!("init-disks --server {server}")));
    let mut servers = Servers::start(&shell, 4);
    eventually(|| (disk_marks(&shell).len() == 4).then_some(()));
    servers.lose_disks(&[3]);
    shell.fails("init-disks", "has had a disk");
    assert!(!shell.path("data/server-3").exists());
}

#[test]
fn a_disk_that_was_made_and_not_marked_does_not_hold_up_the_others() {
    let shell = assembled("");
    shell.ok("init-disks --server 0");
    fs::remove_file(&disk_marks(&shell)[0]).unwrap();
    shell.fails("init-disks", "has been initialised already");
    assert_eq!(disk_marks(&shell).len(), 3);
}

#[test]
fn an_init_that_is_interrupted_can_be_run_again_and_one_that_is_at_work_is_left_alone() {
    let shell = Shell::new();
    // It waits for someone to write to this, with the keys and the world file made.
    assert!(Command::new("mkfifo").arg(shell.path("slow.geojson")).status().unwrap().success());
    let first = shell.start("init w --load agency-0=slow.geojson");
    let _writer = fs::File::options().write(true).open(shell.path("slow.geojson")).unwrap();
    shell.fails("init w", "is not empty");
    assert!(!first.end("KILL").success());
    shell.ok("init w");
    let mut made = fs::read_dir(shell.path("w")).unwrap().map(|it| it.unwrap().file_name());
    assert!(made.all(|name| !name.to_string_lossy().starts_with('.')));
}

#[test]
fn init_deletes_no_folder_that_merely_looks_unfinished() {
    let shell = Shell::new();
    fs::create_dir_all(shell.path("w/.unfinished-drafts")).unwrap();
    fs::write(shell.path("w/.unfinished-drafts/plan.txt"), "ours").unwrap();
    shell.fails("init w", "is not empty");
    fs::create_dir(shell.path("v")).unwrap();
    symlink("../w/.unfinished-drafts", shell.path("v/.unfinished-baton-init")).unwrap();
    shell.fails("init v", "is not empty");
    assert!(shell.path("w/.unfinished-drafts/plan.txt").exists());
}

#[test]
fn init_replaces_no_file_that_came_while_it_was_at_work() {
    let shell = Shell::new();
    assert!(Command::new("mkfifo").arg(shell.path("slow.geojson")).status().unwrap().success());
    thread::scope(|scope| {
        scope.spawn(|| shell.fails("init w --load agency-0=slow.geojson", "already exists"));
        let mut writer = fs::File::options().write(true).open(shell.path("slow.geojson")).unwrap();
        fs::write(shell.path("w/world.toml"), "ours").unwrap();
        writer.write_all(br#"{"features": []}"#).unwrap();
    });
    assert_eq!(fs::read_to_string(shell.path("w/world.toml")).unwrap(), "ours");
    assert_eq!(fs::read_dir(shell.path("w")).unwrap().count(), 1);
}

#[test]
fn a_world_may_not_reach_past_the_pole_or_round_it() {
    let shell = Shell::new();
    shell.fails("init w --origin 0,85 --size 1000x600000", "past the pole");
    shell.fails("init w --origin 0,-85 --size 1900000x1000", "half way round");
    shell.ok("init w --origin 0,85 --size 1700000x500000");
}

#[test]
fn an_open_quotation_mark_does_not_swallow_the_rows_below_it() {
    let shell = with_world("");
    let write = |descriptions: [&str; 2]| {
        let rows = [1, 2].map(|n| format!("{n},tick 5,close 0 fire,{}\n", descriptions[n - 1]));
        let list = format!("number,time,command,description\n{}", rows.concat());
        fs::write(shell.path("e.csv"), list).unwrap();
    };
    for second in ["Rain", "\"Rain\""] {
        write(["\"Wind", second]);
        shell.fails("inject e.csv --report", "e.csv:2: a quotation mark is not closed");
    }
    write(["\"Wind,\nand a \"\"gale\"\"\"", "2\" of rain"]);
    assert_eq!(shell.json("inject e.csv --report")["rows"][1]["description"], "2\" of rain");
}

#[test]
fn an_open_quotation_mark_is_found_whatever_marks_follow_it_and_however_lines_end() {
    let shell = with_world("");
    for end in ["\n", "\r\n", "\r"] {
        let write = |[first, second]: [&str; 2]| {
            let rows = format!("1,tick 5,close 0 fire,,{first}\n2,tick 5,close 0 fire,{second}\n");
            let list = format!("number,time,command,note,description\n{rows}");
            fs::write(shell.path("e.csv"), list.replace('\n', end)).unwrap();
        };
        for second in [",2\" of rain", ",\"Rain", ",Rain", ",\"\""] {
            write(["\"Wind", second]);
            shell.fails("inject e.csv --report", "e.csv:2: a quotation mark is not closed");
        }
        write(["\"Wind,\nand a \"\"gale\"\"\n\" ", "2\" of rain,\"Rain,\nand hail\""]);
        assert_eq!(shell.json("inject e.csv --report")["rows"][1]["number"], "2");
    }
}

#[test]
fn a_ditto_mark_does_not_swallow_the_last_row() {
    let shell = with_world("");
    let write = |first: &str| {
        let rows = format!("1,tick 5,close 0 fire,{first}\n2,tick 6,close 0 fire,Rain\n");
        fs::write(shell.path("e.csv"), format!("number,time,command,description\n{rows}")).unwrap();
    };
    for first in ["\"", "\" "] {
        write(first);
        shell.fails("inject e.csv --report", "e.csv:2: a quotation mark is not closed");
    }
    for first in ["\"\"\"\"", "\"\n\"", "\"\nWind\n\""] {
        write(first);
        assert_eq!(shell.json("inject e.csv --report")["rows"][1]["number"], "2");
    }
}

#[test]
fn two_ditto_marks_do_not_give_one_row_the_command_of_the_next() {
    let shell = with_world("");
    for end in ["\n", "\r\n", "\r"] {
        let write = |rows: &str| {
            let list = format!("number,time,cue,description,command\n{rows}");
            fs::write(shell.path("e.csv"), list.replace('\n', end)).unwrap();
        };
        for when in ["01:30:00,", "900,no", ",yes"] {
            write(&format!("1,tick 5,,\",open 0\n2,{when},\",close 0 fire\n"));
            shell.fails("inject e.csv --report", "e.csv:2: a quotation mark is not closed");
        }
        for line in ["Crews 1, 2, 3, and 4", "900,500 950,500 990,500", "1,200 homes", "a,,b,c"] {
            write(&format!("1,tick 5,,\"Wind, from the west\n{line}\",open 0\n"));
            assert_eq!(shell.json("inject e.csv --report")["rows"][0]["number"], "1");
        }
    }
}

#[test]
fn two_ditto_marks_are_found_in_whichever_column_they_are() {
    let shell = with_world("");
    for (place, end) in (0..=4).flat_map(|place| ["\n", "\r\n", "\r"].map(|end| (place, end))) {
        // A quoted cell between the marks would end the long one, and be refused for that.
        let command = if place < 4 { "\"close 0 fire\n\"" } else { "close 0 fire" };
        let write = |[first, second]: [&str; 2]| {
            let rows = [
                (["number", "time", "cue", "command"], "note"),
                (["1", "tick 5", "", "open 0"], first),
                (["2", " tick 6", "Yes", command], second),
            ];
            let line = |(cells, note): ([&str; 4], &str)| {
                [&cells[..place], &[note], &cells[place..]].concat().join(",") + "\n"
            };
            fs::write(shell.path("e.csv"), rows.map(line).concat().replace('\n', end)).unwrap();
        };
        for notes in [["\"", "\""], ["\"Wind", "2\""]] {
            write(notes);
            shell.fails("inject e.csv --report", "e.csv:2: a quotation mark is not closed");
        }
        write(["\"Engines\n12,14,15,16,17\nand more\"", "\"Water:\n1,200,000,000\""]);
        assert_eq!(shell.json("inject e.csv --report")["rows"][1]["number"], "2");
    }
}

#[test]
fn a_hash_sign_does_not_drop_the_rest_of_a_rows_command() {
    let shell = with_world("");
    let write = |name: &str| {
        let row = format!("1,tick 5,\"spawn vehicle --at 5,5 --attributes {name} --to 9,9\"");
        fs::write(shell.path("e.csv"), format!("number,time,command\n{row}\n")).unwrap();
    };
    write("Engine #7");
    shell.fails("inject e.csv --report", "'#7'");
    for name in ["'Engine #7'", "#7"] {
        write(name);
        shell.ok("inject e.csv --report");
    }
}

#[test]
fn a_note_with_a_line_of_numbers_is_not_taken_for_a_row() {
    let shell = with_world("");
    let list = "number,time,command,description\n1,tick 5,open 0,\"Engines\n12,14,15,16\"\n";
    fs::write(shell.path("e.csv"), list).unwrap();
    assert_eq!(shell.json("inject e.csv --report")["rows"][0]["number"], "1");
}

#[test]
fn two_ditto_marks_do_not_drop_a_settlement() {
    let shell = Shell::new();
    let write = |text| fs::write(shell.path("p.csv"), text).unwrap();
    for text in ["town,x_m,y_m\n\",1,2\n\",3,4\n", "x_m,y_m,town\n1,2,\"\n3,4,\"\n"] {
        write(text);
        shell.fails("init w --population-file p.csv", "p.csv:2: a quotation mark is not closed");
    }
    write("x_m,y_m,town\n1,2,\"Bell\n1,200\nnorth, east, west\"\n");
    shell.ok("init w --population-file p.csv");
}

#[test]
fn a_misspelt_cue_column_does_not_let_its_rows_play_by_themselves() {
    let shell = with_world("");
    let write = |names: &str, cells: &str| {
        let list = format!("number,time,command,{names}\n1,tick 5,open 0,{cells}\n");
        fs::write(shell.path("e.csv"), list).unwrap();
    };
    for name in ["ceu", "Cues", "que", "queue", "On cue", "on_cue", "OnCue", "cued by us"] {
        write(name, "Yes");
        shell.fails("inject e.csv --report", &format!("e.csv:2: {name}: if this row is to wait"));
    }
    let others = [("rescue", "yes"), ("road cut", "yes"), ("due", "09:00"), ("cues,cue", "yes,")];
    for (names, cells) in others {
        write(names, cells);
        assert_eq!(shell.json("inject e.csv --report")["rows"][0]["number"], "1");
    }
}

#[test]
fn a_second_column_of_one_name_is_not_passed_over() {
    let shell = with_world("");
    let write = |name: &str, cell: &str| {
        let list = format!("number,time,cue,command,note,{name}\n1,tick 5,,open 0,,{cell}\n");
        fs::write(shell.path("e.csv"), list).unwrap();
    };
    for (name, cell) in [("Cue", "yes"), ("time", "500"), ("command", "open 1"), ("number", "2")] {
        write(name, cell);
        let problem = format!("e.csv:1: two columns are named {}", name.to_lowercase());
        shell.fails("inject e.csv --report", &problem);
    }
    write("note", "ours");
    assert_eq!(shell.json("inject e.csv --report")["rows"][0]["number"], "1");
}

#[test]
fn the_empty_rows_of_a_spreadsheet_are_skipped() {
    let shell = with_world("");
    let list = "number,time,command\n1,tick 5,close 0 fire\n,,\n \n2,tick 6,close 0 fire\n,,\n";
    fs::write(shell.path("e.csv"), list).unwrap();
    assert_eq!(shell.json("inject e.csv --report")["rows"][1]["number"], "2");
    fs::write(shell.path("p.csv"), ",\nx_m,y_m\n1,2\n,\n3,\n").unwrap();
    shell.fails("init w --population-file p.csv", "p.csv:5: y_m");
}

#[test]
fn files_from_windows_are_read_and_their_bad_rows_named_by_the_right_line() {
    let shell = with_world("");
    let write = |name, lines: &[&str]| {
        fs::write(shell.path(name), format!("\u{feff}{}\r\n", lines.join("\r\n"))).unwrap();
    };
    write("e.csv", &["number,time,command", "1,tick 5,close 0 fire", "", "2,soon,close 0 fire"]);
    shell.fails("inject e.csv --report", "e.csv:4: time");
    write("p.csv", &["x_m,y_m", "1,2", "3,north"]);
    shell.fails("init w --population-file p.csv", "p.csv:3: y_m");
    write("none.geojson", &[r#"{"features": []}"#]);
    shell.ok("init w --load agency-0=none.geojson");
}

#[test]
fn two_ditto_marks_do_not_swallow_a_row_with_a_faulty_part() {
    let shell = with_world("");
    for faulty in [
        ",00:06:00,open 0",
        "2,six,open 0",
        "2,00:06:00,opne 0",
        ",six,opne 0",
        "2,0,spawn fire --at 5,5",
    ] {
        let list = format!("number,time,command,note\n1,00:05:00,open 0,\"\n{faulty},\"\n");
        fs::write(shell.path("e.csv"), list).unwrap();
        shell.fails("inject e.csv --report", "e.csv:2: a quotation mark is not closed");
    }
    let sound = "number,time,command,note\n1,0,open 0,\"\nBring water, food, fuel, maps\n\"";
    fs::write(shell.path("e.csv"), sound).unwrap();
    shell.ok("inject e.csv --report");
}
