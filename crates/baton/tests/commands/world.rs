//! A world in a shell's folder.

use baton_protocol::{CertifiedBlock, Event, Verifier, decode};
use baton_setup::WorldFolder;
use serde_json::Value;

use crate::shell::{Shell, eventually, list};

/// A world that has started, and catches up by itself after any outage in a test.
pub fn with_world(options: &str) -> Shell {
    let start = if options.contains("--start") { "" } else { "--start now" };
    with_waiting_world(&format!("{options} {start} --outage 3600"))
}

pub fn with_waiting_world(options: &str) -> Shell {
    let shell = Shell::new();
    shell.ok(&format!("init . --port {} {options}", shell.port()));
    shell
}

/// Waits until every replica votes, and returns the status.
pub fn all_voting(shell: &Shell) -> Value {
    eventually(|| {
        let status = shell.run("status --json").json();
        let mut replicas = list(&status["regions"]).iter().flat_map(|r| list(&r["replicas"]));
        replicas.all(|replica| replica["standing"] == "voting").then(|| status.clone())
    })
}

/// Plays so many ticks of a world that stands still, and gives the tick at which it has paused again.
pub fn step(shell: &Shell, ticks: u64) -> u64 {
    let last = shell.json("clock")["tick"].as_u64().unwrap() + ticks;
    shell.ok(&format!("clock step {ticks}"));
    eventually(|| (shell.json("clock")["tick"] == last).then_some(last))
}

/// The events that a printed certificate proves, checked with the world file alone.
pub fn proven_by(shell: &Shell, certificate: &Value) -> Vec<Event> {
    let world = WorldFolder::new(shell.path(".")).read_world().unwrap();
    let bytes = hex::decode(certificate["block"].as_str().unwrap()).unwrap();
    let block: CertifiedBlock = decode(&bytes).unwrap();
    let ticks = Verifier::new(world.into()).block(block).unwrap().ticks().unwrap();
    ticks.into_iter().find(|(tick, _)| certificate["tick"] == tick.0).unwrap().1
}
