//! `baton-lab run --world`: a drill's servers under a world that others command.

use std::fs;

use serde_json::{Value, json};

use crate::shell::{Shell, eventually};

const FAULTS: &str = "
name = 'guests'
seed = 1
warmup_s = 2
duration_s = 2

[[fault]]
at_s = 0
do = 'lie'
how = 'equivocate'
who = { agency = 3 }
";

fn with_faults(more: &str) -> Shell {
    let shell = Shell::new();
    fs::write(shell.path("faults.toml"), format!("{FAULTS}{more}")).unwrap();
    shell
}

#[test]
fn guests_are_served_and_audited_until_they_say_that_they_are_done() {
    let shell = with_faults("");
    // The disks are written after the start is chosen, and the drill refuses to begin late.
    let town = "--grid 2x1 --population 100 --start +20s";
    shell.ok(&format!("init town --port {} {town}", shell.port()));
    let run = shell.start("run faults.toml --world town --record kept --report report.json");
    eventually(|| (shell.json("clock --world town")["state"] == "running").then_some(()));
    let spawn = "send --world town spawn vehicle --at 990,500 --speed 20 --to 1010,500";
    let after_the_scenario = |sent: &Value| sent["certificate"]["tick"].as_u64() > Some(120);
    let mut trucks = 0;
    let last = eventually(|| {
        trucks += 1;
        Some(shell.json(spawn)).filter(after_the_scenario)
    });
    eventually(|| {
        let found = shell.json(&format!("where --world town {}", last["entity"]));
        (found["entity"]["hops"] == 1).then_some(())
    });
    assert!(run.end("TERM").success());

    let report: Value = fs::read_to_string(shell.path("report.json")).unwrap().parse().unwrap();
    assert!(report["faults"][0]["acts"].as_u64() > Some(0));
    for audit in [&report["audit"], &shell.json("audit kept --its-own-world")] {
        assert_eq!((&audit["ok"], &audit["entities"]), (&json!(true), &json!(100 + trucks)));
        assert_eq!(audit["reused_ids"], json!({}), "a command was replayed");
        assert!(audit["handoffs"]["done"].as_u64() >= Some(trucks));
    }
}

#[test]
fn a_scenario_cannot_add_to_the_world_that_it_is_given() {
    let shell = with_faults("[[crowd]]\nname = 'cars'\n");
    shell.ok(&format!("init town --port {}", shell.port()));
    shell.fails("run faults.toml --world town", "crowd: cannot go with --world");
}

#[test]
fn a_world_whose_faults_are_due_already_is_refused() {
    let shell = with_faults("");
    shell.ok(&format!("init town --port {} --start 2020-01-01T00:00:00Z", shell.port()));
    shell.fails("run faults.toml --world town", "the warm-up is over already");
}
