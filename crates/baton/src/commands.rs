//! The commands, in the order in which `--help` lists them.

mod assemble;
mod audit;
mod check;
mod enrol;
mod init;
mod send;
mod snapshot;
mod status;
mod watch;
mod whereabouts;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    Init(init::Init),
    Status(status::Status),
    Watch(watch::Watch),
    Snapshot(snapshot::Snapshot),
    Send(send::Send),
    Where(whereabouts::Where),
    Audit(audit::Audit),
    #[command(alias = "enroll")]
    Enrol(enrol::Enrol),
    Assemble(assemble::Assemble),
    Check(check::Check),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Init(command) => command.run(),
            Self::Status(command) => command.run(),
            Self::Watch(command) => command.run(),
            Self::Snapshot(command) => command.run(),
            Self::Send(command) => command.run(),
            Self::Where(command) => command.run(),
            Self::Audit(command) => command.run(),
            Self::Enrol(command) => command.run(),
            Self::Assemble(command) => command.run(),
            Self::Check(command) => command.run(),
        }
    }
}
