//! The `baton` command line. Each command is one file in `commands/`.

mod as_signed;
mod blueprint;
mod commands;
mod connection;
mod deed;
mod held_edition;
mod injects;
mod labels;
mod loads;
mod lookup;
mod monitor;
mod order;
mod order_logs;
mod own_server;
mod parse;
mod progress;
mod recording_path;
mod shape_files;
mod staging;
mod tokens_folder;
mod view;
mod world_path;

use std::{process::ExitCode, sync::LazyLock};

use baton_console::{Logs, output, stop};
use baton_protocol::FORMAT;
use clap::Parser;

// This allocator uses a fifth less CPU than the system's: see `journal/allocator.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One shared world on many organisations' servers, which holds when some of them fail or lie.
#[derive(Parser)]
#[command(name = "baton", version = VERSION.as_str(), after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logs: Logs,
}

static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{} (commit {}, format {FORMAT})", env!("CARGO_PKG_VERSION"), env!("BATON_COMMIT"))
});

const EXAMPLES: &str = "\
A world on this machine:
  baton init town --grid 3x2 --population 10000
  baton up town &
  baton clock start --world town
  baton status --world town

A world among agencies that do not trust each other:
  baton enrol, assemble, load, check, init-disks and serve, in that order

Exit codes: 0 for yes, 1 for no (rejected, unwell, a promise broken), 2 if it could not be done,
and 3 if its outcome is unknown: it may have been done, or may yet be. From `status`, 3 means that
the world runs, but some server cannot be counted on.";

fn main() -> ExitCode {
    let Cli { command, logs } = Cli::parse();
    baton_console::run(&logs, command.log_level(), || command.run())
}
