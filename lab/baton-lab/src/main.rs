//! The `baton-lab` command line: everything that tries to break Baton. Each command is one file in
//! `commands/`.

mod commands;
mod drill;

use std::process::ExitCode;

use baton_console::{Logs, output, stop};
use clap::Parser;

// The same as `baton`'s, so that a server which runs in this program costs what a real one does.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tries to break Baton: load, faults and liars on real servers, and a seeded simulator.
#[derive(Parser)]
#[command(name = "baton-lab", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logs: Logs,
}

const EXAMPLES: &str = "\
Examples:
  baton-lab demo
  baton-lab run scenarios/small.toml --report small.json
  baton-lab simulate --seeds 0..1000

Exit codes: 0 if every promise held, 1 if one broke, 2 if it could not be done, 3 if a run left
something unfinished.";

fn main() -> ExitCode {
    let Cli { command, logs } = Cli::parse();
    baton_console::run(&logs, command.log_level(), || command.run())
}
