//! The commands, in the order in which `--help` lists them.

mod demo;
mod drill_server;
mod drive;
mod folder;
mod run;
mod share;
mod simulate;

use std::process::ExitCode;

use anyhow::Result;
use tracing::level_filters::LevelFilter;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Demo),
    Run(run::Run),
    Share(share::Share),
    Drive(drive::Drive),
    Folder(folder::Folder),
    Simulate(simulate::Simulate),
    #[command(hide = true)]
    DrillServer(drill_server::DrillServer),
}

impl Command {
    /// A server logs as `baton serve` does. The other commands' reports speak for them.
    pub fn log_level(&self) -> LevelFilter {
        if matches!(self, Self::DrillServer(_)) { LevelFilter::INFO } else { LevelFilter::WARN }
    }

    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Demo(command) => command.run(),
            Self::Run(command) => command.run(),
            Self::Share(command) => command.run(),
            Self::Drive(command) => command.run(),
            Self::Folder(command) => command.run(),
            Self::Simulate(command) => command.run(),
            Self::DrillServer(command) => command.run(),
        }
    }
}
