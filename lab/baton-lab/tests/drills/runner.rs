//! The runner's own manners.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Child, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::drill::{Drill, fault};

/// Signals a run in which one server is paused, and waits until all four servers are gone.
fn cut_short(drill: &Drill, signal: Signal) -> Child {
    let mut runner = drill.lab("run").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(runner.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("starts: pause")));
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", runner.id())).unwrap();
    assert_eq!(children.split_whitespace().count(), 4);

    kill_process(Pid::from_child(&runner), signal).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    // A process that is dead and not yet reaped has no command line.
    let lives = |pid| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty());
    while children.split_whitespace().any(lives) {
        assert!(Instant::now() < deadline, "a server has outlived its runner");
        thread::sleep(Duration::from_millis(20));
    }
    runner
}

fn long_drill() -> Drill {
    Drill::new(&fault(0, 600, "pause", "{ servers = [0] }"), &["duration_s=600"])
}

#[test]
fn ctrl_c_leaves_no_process_and_no_file() {
    let drill = long_drill();
    assert_eq!(cut_short(&drill, Signal::INT).wait().unwrap().code(), Some(2));
    assert_eq!(fs::read_dir(&drill.folder).unwrap().count(), 1, "only the scenario");
}

#[test]
fn killing_the_runner_leaves_no_process() {
    assert!(!cut_short(&long_drill(), Signal::KILL).wait().unwrap().success());
}

#[test]
fn an_impossible_scenario_exits_with_2_and_says_where() {
    let output =
        Drill::new(&fault(1, 1, "kill", "{ servers = [9] }"), &[]).lab("run").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(error.contains("town.toml:39: fault.0.who.servers"), "{error}");
}

#[test]
fn a_missed_bound_is_reported_and_is_no_failure() {
    let bounds = "[expect]\nentities = { min = 500 }\n'cost.server_rss_mb' = { max = 0 }\n";
    let report = Drill::new(bounds, &["duration_s=1"]).pass(&[]);
    let met: Vec<_> =
        report.0["expect"].as_array().unwrap().iter().map(|b| b["met"] == true).collect();
    assert_eq!(met, [false, true]);
    assert!(report.figure("cost.server_cores") > 0.0);
    assert!(report.figure("cost.client_cores") > 0.0);
}

#[test]
fn the_audit_is_no_part_of_the_clients_cost() {
    let drill = Drill::new("", &["duration_s=1", "watchers.count=0", "commands.0.per_s=0"]);
    assert_eq!(drill.run(&[]), Some(0));
    assert_eq!(drill.report("report.json").figure("cost.client_cores"), 0.0);
}
