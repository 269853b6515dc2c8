//! The `baton` binary, as its users meet it: real processes, files and sockets.

mod addresses;
mod agencies;
mod amendments;
mod bad_input;
mod branches;
mod clocks;
mod consortium;
mod cues;
mod edited_lists;
mod exercise;
mod gateways;
mod hosts;
mod injects;
mod late_recorders;
mod leavers;
mod list_names;
mod loads;
mod local_world;
mod nights;
mod old_disks;
mod operating;
mod outages;
mod overruns;
mod privacy;
mod recordings;
mod relay;
mod servers;
mod shell;
mod stall_checks;
mod stalls;
mod standbys;
mod stewards;
mod syncs;
mod tables;
mod upgrades;
mod whereabouts;
mod world;

/// The program that [`shell::Shell`] runs. The lab's tests share that module, and have two.
fn program_for(_line: &str) -> &'static str {
    env!("CARGO_BIN_EXE_baton")
}
