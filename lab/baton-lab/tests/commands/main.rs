//! `baton-lab` and `baton` together, as their users meet them.

mod finding_baton;
mod guests;
#[path = "../programs/mod.rs"]
mod programs;
mod stalls;

// The helpers of `baton`'s own tests, of which these tests need only a part.
#[allow(dead_code)]
#[path = "../../../../crates/baton/tests/commands/exercise.rs"]
mod exercise;
#[allow(dead_code)]
#[path = "../../../../crates/baton/tests/commands/servers.rs"]
mod servers;
#[allow(dead_code)]
#[path = "../../../../crates/baton/tests/commands/shell.rs"]
mod shell;
#[allow(dead_code)]
#[path = "../../../../crates/baton/tests/commands/stall_checks.rs"]
mod stall_checks;
#[allow(dead_code)]
#[path = "../../../../crates/baton/tests/commands/world.rs"]
mod world;

/// The program that has this line's command.
fn program_for(line: &str) -> &'static str {
    match line.split_whitespace().next() {
        Some("run" | "drill-server") => programs::lab(),
        _ => programs::baton(),
    }
}
