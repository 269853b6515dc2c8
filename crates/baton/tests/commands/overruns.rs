//! A region that has missed a pause, and is ahead of the clock after the resume.

use std::fs;

use crate::{
    servers::Servers,
    shell::{eventually, list},
    world::with_world,
};

fn serve(servers: &mut Servers, group: std::ops::Range<u16>) {
    for server in group {
        let key = format!("--key keys/agency-{}.server-{}.key", server % 4, server / 4);
        servers.serve_with(server, &key);
    }
}

#[test]
fn an_entity_that_was_born_past_a_pause_obeys_a_new_client_and_a_row() {
    let shell = with_world("--grid 2x1 --servers 8");
    let mut servers = Servers::start(&shell, 0);
    serve(&mut servers, 0..8);
    servers.await_all_healthy();
    (4..8).for_each(|server| drop(servers.process(server)));
    shell.ok("clock pause");
    let paused_at = eventually(|| {
        let clock = shell.json("clock");
        clock["tick"].as_u64().filter(|_| clock["state"] == "paused")
    });
    (0..4).for_each(|server| drop(servers.process(server)));
    serve(&mut servers, 4..8);
    let born = eventually(|| {
        let sent = shell.json("send spawn vehicle --at 1500,500");
        let is_ahead = sent["certificate"]["tick"].as_u64().unwrap() > paused_at + 100;
        is_ahead.then(|| sent["entity"].clone())
    });
    serve(&mut servers, 0..4);
    eventually(|| (shell.json("clock")["state"] == "paused").then_some(()));
    eventually(|| (shell.run("clock resume").code == Some(0)).then_some(()));
    eventually(|| (shell.json("clock")["state"] == "running").then_some(()));

    fs::write(shell.path("list.csv"), format!("number,time,command\n1,0,set {born} row\n"))
        .unwrap();
    let player = shell.start("inject list.csv");
    shell.ok(&format!("send set {born} sent"));
    player.wait();
    let report = shell.json("inject list.csv --report");
    assert_eq!(list(&report["rows"])[0]["state"], "applied", "{report}");
}
