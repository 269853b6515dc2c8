//! The operator's tools while a server that has been replaced still has its vote.

use std::{fs, net::TcpListener};

use crate::{
    amendments::{address, signed, signed_as_claimed},
    servers::{Servers, key},
    shell::{Shell, eventually, list},
    world::with_world,
};

/// Server 4 is to replace server 0, and cannot be started here. Nothing is left running.
fn awaiting_a_newcomer() -> Shell {
    let shell = with_world("--grid 1x1");
    let mut servers = Servers::start(&shell, 4);
    let file =
        signed_as_claimed(&shell, &format!("replace 0 --address {}", address(&shell, 4)), &[0, 1]);
    shell.ok(&format!("amend submit {file} --no-wait"));
    (0..4).for_each(|server| servers.stop(server));
    drop(servers);
    fs::remove_file(shell.path("keys/agency-0.server-1.key")).unwrap();
    shell
}

#[test]
fn up_starts_a_leaver_that_its_group_needs_and_status_counts_its_vote() {
    let shell = awaiting_a_newcomer();
    fs::remove_file(shell.path("keys/agency-1.server-0.key")).unwrap();
    let (_up, started) = shell.up(".");
    assert_eq!(started.len(), 3);
    let status = eventually(|| Some(shell.run("status --json")).filter(|it| it.code == Some(3)));
    let region = &status.json()["regions"][0];
    assert_eq!((&region["voting"], &region["leavers"][0]["server"]), (&3.into(), &0.into()));
    assert_eq!(list(&status.json()["unreachable"]).len(), 2);
    eventually(|| (shell.run("status --json").json()["council"]["quorum"] == true).then_some(()));
    shell.ok("send spawn fire --at 5,5 --agency agency-0");
}

#[test]
fn up_does_without_a_leaver_whose_port_or_disk_is_gone() {
    let shell = awaiting_a_newcomer();
    let squatter = TcpListener::bind(address(&shell, 0)).unwrap();
    let (up, started) = shell.up(".");
    assert_eq!(started.len(), 3);
    assert!(up.end("TERM").success());

    drop(squatter);
    fs::remove_dir_all(shell.path("data/server-0")).unwrap();
    assert_eq!(shell.up(".").1.len(), 3);
    assert!(!shell.path("data/server-0").exists());
}

#[test]
fn a_leaver_is_said_to_have_the_regions_that_it_votes_in_and_its_amendment_to_be_enacted() {
    let shell = awaiting_a_newcomer();
    assert!(shell.start(&format!("serve {}", key(0))).line().ends_with("with 1 regions"));
    let files = fs::read_dir(shell.path(".")).unwrap().map(|it| it.unwrap().file_name());
    let mut names = files.map(|it| it.into_string().unwrap());
    let draft = names.find(|it| it.ends_with(".toml") && it.starts_with(char::is_numeric)).unwrap();
    assert!(shell.ok(&format!("amend show {draft}")).ends_with("It has been enacted.\n"));
}

#[test]
fn a_submission_that_cannot_be_sent_again_is_not_called_refused_while_the_first_may_be_enacted() {
    let shell = with_world("--grid 1x1");
    let mut servers = Servers::start(&shell, 4);
    let moved = |port| signed(&shell, &format!("address 0 {}", address(&shell, port)), &[0, 1]);
    let [sent, unsent] = [4, 5].map(|port| format!("amend submit {} --timeout 2", moved(port)));
    (2..4).for_each(|server| servers.stop(server));
    eventually(|| shell.run(&sent).errors.contains("has not enacted it yet").then_some(()));
    (0..2).for_each(|server| servers.stop(server));
    shell.is_unknown(&sent, "it was submitted before");
    shell.fails(&unsent, "no server answers");
}

#[test]
fn an_approval_whose_signature_the_council_keeps_is_not_called_refused() {
    let shell = with_world("--grid 1x1");
    let _servers = Servers::start(&shell, 4);
    let spare = signed(&shell, &format!("add-server agency-0 {}", address(&shell, 4)), &[0, 1]);
    shell.ok(&format!("amend submit {spare}"));
    let proposal = shell.json("amend propose move 0 --from 0 --to 4 --agency agency-0");
    let id = proposal["id"].as_str().unwrap();
    shell.is_unknown(&format!("amend approve {id} --agency agency-1"), "server 4 does not answer");
}

#[test]
fn an_agency_is_expelled_while_its_region_waits_for_a_newcomer() {
    let shell = with_world("--grid 1x1 --agencies 5");
    let mut servers = Servers::start(&shell, 4);
    servers.serve(4);
    let file = signed(&shell, &format!("replace 0 --address {}", address(&shell, 5)), &[0, 1, 2]);
    shell.ok(&format!("amend submit {file} --no-wait"));
    let file = signed(&shell, "expel agency-1 --heir agency-2", &[0, 2, 3]);
    let submit = format!("amend submit {file} --no-wait");
    let ran = eventually(|| Some(shell.run(&submit)).filter(|it| it.code != Some(3)));
    assert_eq!(ran.code, Some(0), "{}", ran.errors);
}

#[test]
fn a_branch_from_before_a_server_moved_finds_it_at_its_new_address() {
    let shell = with_world("--grid 1x1");
    let _servers = Servers::start(&shell, 4);
    shell.ok("record kept --until 2");
    let before = shell.json("branch kept before --at 1");
    let moved = address(&shell, 5).to_string();
    let file = signed(&shell, &format!("address 3 {moved}"), &[3, 0]);
    shell.ok(&format!("amend submit {file} --no-wait"));
    assert_eq!(shell.json("branch kept after --at 1")["id"], before["id"]);
    assert!(std::fs::read_to_string(shell.path("after/world.toml")).unwrap().contains(&moved));
}
