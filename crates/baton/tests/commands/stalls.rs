//! A stall on real processes is loud: in the log, the metrics, `/healthz` and `baton status`.

use std::{fs, process};

use baton_drill::faults::Orders;
use baton_protocol::ServerId;
use serde_json::{Value, json};

use crate::{
    exercise::Exercise,
    servers::Servers,
    shell::{Shell, eventually, list},
    world::{all_voting, with_world},
};

const STALLED: &str = "the replica is stalled";
const ENDED: &str = "the stall has ended";

/// Server 0's log lines about stalls of region 0.
fn logged(shell: &Shell) -> Vec<Value> {
    let log = fs::read_to_string(shell.path("server-0.log")).unwrap();
    // The last line may be half written.
    let lines = log.lines().filter_map(|line| line.parse::<Value>().ok());
    let is_of_stall = |line: &Value| {
        let fields = &line["fields"];
        fields["region"] == "0" && [STALLED, ENDED].iter().any(|it| fields["message"] == *it)
    };
    lines.filter(is_of_stall).collect()
}

/// Waits until both regions have been stalled for some seconds past the first warning.
fn await_stall(shell: &Shell) -> Value {
    let has_lasted = |region: &Value| region["stall"]["seconds"].as_u64() >= Some(6);
    eventually(|| {
        let status = shell.run("status --json").json();
        list(&status["regions"]).iter().all(has_lasted).then_some(status)
    })
}

/// Server 0 says why it is stalled, in every way that it has.
fn check_server_says(shell: &Shell, servers: &Servers, reason: &str, words: &str) {
    let (_, metrics) = servers.get(0, "/metrics");
    let sample =
        format!("baton_server_region_stall_reason{{reason=\"{reason}\",region=\"0\"}} 1\n");
    assert!(metrics.contains(&sample), "{metrics}");
    assert!(!metrics.contains("baton_server_region_stall_seconds{region=\"0\"} 0\n"), "{metrics}");
    let (code, health) = servers.get(0, "/healthz");
    assert!(code == 503 && health.contains(words), "{health}");

    let lines = logged(shell);
    let warnings = Vec::from_iter(lines.iter().rev().take_while(|line| line["level"] == "WARN"));
    let fields = &warnings.first().expect("a warning")["fields"];
    assert!(fields["reason"].as_str().unwrap().contains(words), "{fields}");
    let repeats = fields["seconds"].as_u64().unwrap() / 30;
    assert!(warnings.len() as u64 <= 1 + repeats, "{warnings:?}");
}

fn await_recovery(shell: &Shell) {
    eventually(|| logged(shell).pop().filter(|line| line["fields"]["message"] == ENDED));
    eventually(|| Some(shell.run("status")).filter(|ran| ran.code == Some(0)));
}

#[test]
fn a_group_that_has_lost_its_quorum_says_who_is_missing() {
    let shell = with_world("--grid 2x1 --population 500");
    let mut servers = Servers::start(&shell, 4);
    let exercise = Exercise::start(&shell);
    [2, 3].into_iter().for_each(|server| drop(servers.process(server)));

    assert_eq!(await_stall(&shell)["regions"][0]["stall"]["reason"], "no_quorum");
    let words = "no quorum: nothing is heard from servers 2, 3";
    check_server_says(&shell, &servers, "no_quorum", words);
    let text = shell.ends_with(1, "status").out;
    assert!(text.contains(&format!("server 1 (agency-1) says: {words}")), "{text}");

    servers.serve(2);
    await_recovery(&shell);
    exercise.finish();
}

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
    await_recovery(&shell);
    exercise.finish();
}
