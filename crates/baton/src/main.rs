//! The `baton` command line. Each command is one file in `commands/`.

mod blueprint;
mod commands;
mod connection;
mod drill;
mod logs;
mod monitor;
mod output;
mod own_server;
mod parse;
mod recording_path;
mod stop;
mod view;
mod world_path;

use std::process::ExitCode;

use clap::Parser;

// A fifth less CPU than the system allocator: see `journal/allocator.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One shared world on many organisations' servers, which holds when some of them fail or lie.
#[derive(Parser)]
#[command(name = "baton", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logs: logs::Logs,
}

const EXAMPLES: &str = "\
A world on this machine:
  baton init town --grid 3x2 --population 10000
  baton up town &
  baton status --world town

A world among agencies that do not trust each other:
  baton enrol, assemble, check, init-disks and serve, in that order

Exit codes: 0 for yes, 1 for no (rejected, unwell, a promise broken), 2 if it could not be done.";

fn main() -> ExitCode {
    let Cli { command, logs } = Cli::parse();
    logs.start(command.log_level());
    // The usual limit of 1,024 is fewer than a server's clients, or a client's servers.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
    command.run().unwrap_or_else(|error| {
        logs.last_words(&error);
        ExitCode::from(2)
    })
}
