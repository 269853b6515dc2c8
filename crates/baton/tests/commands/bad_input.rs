//! Each mistake gets a plain message and a non-zero exit.

use std::{fs, net::TcpListener};

use crate::{shell::Shell, world::with_world};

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
    for command in ["check w", "up w", "status -w w", "serve -w w --key none", "audit w"] {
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
    shell.is_unknown("send spawn fire --at 1,1 --timeout 0.2", "may have taken effect");
    shell.fails("audit .", "entries.bin");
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
fn disks_that_were_not_all_made_are_finished_by_the_same_command() {
    let shell = Shell::new();
    for n in 0..4 {
        shell.ok(&format!("enrol . --name a{n} --server 127.0.0.1:{}", shell.port() + n));
    }
    shell.ok("assemble a0.card.toml a1.card.toml a2.card.toml a3.card.toml --grid 1x1");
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
