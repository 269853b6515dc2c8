//! What a stalled server must say in its log, its metrics and `/healthz`.

use std::fs;

use serde_json::Value;

use crate::{
    servers::Servers,
    shell::{Shell, eventually, list},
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
pub fn await_stall(shell: &Shell) -> Value {
    let has_lasted = |region: &Value| region["stall"]["seconds"].as_u64() >= Some(6);
    eventually(|| {
        let status = shell.run("status --json").json();
        list(&status["regions"]).iter().all(has_lasted).then_some(status)
    })
}

/// Server 0 says why it is stalled, in every way that it has.
pub fn check_server_says(shell: &Shell, servers: &Servers, reason: &str, words: &str) {
    let (_, metrics) = servers.get(0, "/metrics/all");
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

/// `code` is what `baton status` must then exit with: 0, or 3 if a server is still down.
pub fn await_recovery(shell: &Shell, code: i32) {
    eventually(|| logged(shell).pop().filter(|line| line["fields"]["message"] == ENDED));
    eventually(|| Some(shell.run("status")).filter(|ran| ran.code == Some(code)));
}
