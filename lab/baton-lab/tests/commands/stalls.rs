//! A stall is loud even when it takes a bad network to cause it, and every server is up.

use std::process;

use baton_drill::faults::Orders;
use baton_protocol::ServerId;
use serde_json::json;

use crate::{
    exercise::Exercise,
    servers::Servers,
    shell::list,
    stall_checks::{await_recovery, await_stall, check_server_says},
    world::{all_voting, with_world},
};

#[test]
fn a_group_whose_servers_are_all_up_and_voting_can_still_be_stalled() {
    let shell = with_world("--grid 2x1 --population 500");
    let orders = |deaf_to: &[u16]| {
        json!(Orders {
            deaf_to: deaf_to.iter().copied().map(ServerId).collect(),
            ..Orders::default()
        })
    };
    let mut deaf = [2, 3].map(|server| {
        let (port, runner) = (shell.port() + server, process::id());
        let options = format!("--server {server} --listen 127.0.0.1:{port} --runner {runner}");
        let mut process = shell.start_with_input(&format!("drill-server . {options}"));
        process.tell(orders(&[]));
        process
    });
    let servers = Servers::start(&shell, 2);
    let exercise = Exercise::start(&shell);
    all_voting(&shell);

    // Servers 0 and 1 still hear everyone, so to them the network looks whole.
    deaf.iter_mut().for_each(|process| process.tell(orders(&[0, 1])));
    let status = await_stall(&shell);
    assert_eq!((&status["ok"], &status["unreachable"]), (&json!(false), &json!([])));
    assert!(list(&status["regions"]).iter().all(|region| region["quorum"] == true), "{status}");
    let said = |seat: usize| &status["regions"][0]["replicas"][seat]["stall"];
    assert_eq!((&said(2)["reason"], &said(2)["servers"]), (&json!("no_quorum"), &json!([0, 1])));
    // Which step server 0 is stuck at depends on what was in flight, and on who leads.
    let reason = said(0)["reason"].as_str().unwrap();
    assert!(["too_few_votes", "no_proposal", "catching_up", "missing_inputs"].contains(&reason));
    let words = if reason == "catching_up" { "caught up" } else { "round" };
    check_server_says(&shell, &servers, reason, words);
    let text = shell.ends_with(1, "status").out;
    assert!(text.contains("STALLED: region 1 has committed nothing for"), "{text}");
    assert!(!text.contains("NO QUORUM"), "{text}");

    deaf.iter_mut().for_each(|process| process.tell(orders(&[])));
    await_recovery(&shell, 0);
    exercise.finish();
}
