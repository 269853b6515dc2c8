//! The commands, in the order in which `--help` lists them.

mod amend;
mod assemble;
mod audit;
mod branch;
mod bridge;
mod check;
mod clock;
mod custody;
mod enrol;
mod export;
mod firewall;
mod gateway;
mod init;
mod init_disks;
mod inject;
mod load;
mod orders;
mod people;
mod record;
mod recorders;
mod report;
mod send;
mod serve;
mod shapes;
mod snapshot;
mod status;
mod trust_disk;
mod up;
mod upgrade;
mod watch;
mod whereabouts;

use std::process::ExitCode;

use anyhow::Result;
use tracing::level_filters::LevelFilter;

#[derive(clap::Subcommand)]
pub enum Command {
    Init(init::Init),
    Up(up::Up),
    Serve(serve::Serve),
    Gateway(gateway::Gateway),
    People(people::PeopleCommand),
    Orders(orders::Orders),
    Bridge(bridge::BridgeCommand),
    Clock(clock::Clock),
    Status(status::Status),
    Watch(watch::WatchCommand),
    Snapshot(snapshot::Snapshot),
    Shapes(shapes::Shapes),
    Send(send::Send),
    Inject(inject::Inject),
    Where(whereabouts::Where),
    Record(record::RecordCommand),
    Recorders(recorders::RecordersCommand),
    Audit(audit::Audit),
    Custody(custody::Custody),
    Export(export::Export),
    Report(report::Report),
    Branch(branch::Branch),
    #[command(alias = "enroll")]
    Enrol(enrol::Enrol),
    Assemble(assemble::Assemble),
    Load(load::LoadCommand),
    Check(check::Check),
    InitDisks(init_disks::InitDisks),
    Firewall(firewall::FirewallCommand),
    TrustDisk(trust_disk::TrustDisk),
    Amend(amend::Amend),
    Upgrade(upgrade::Upgrade),
}

impl Command {
    /// The default level of logging. A server, a gateway and a bridge report only through their logs,
    /// so they log more than the commands that print a result.
    pub fn log_level(&self) -> LevelFilter {
        if matches!(self, Self::Serve(_) | Self::Gateway(_) | Self::Bridge(_)) {
            LevelFilter::INFO
        } else {
            LevelFilter::WARN
        }
    }

    pub fn run(self) -> Result<ExitCode> {
        if matches!(self, Self::Serve(_) | Self::Gateway(_) | Self::Bridge(_) | Self::Record(_)) {
            baton_console::never_wait_for_readers()?;
        }
        match self {
            Self::Init(command) => command.run(),
            Self::Up(command) => command.run(),
            Self::Serve(command) => command.run(),
            Self::Gateway(command) => command.run(),
            Self::People(command) => command.run(),
            Self::Orders(command) => command.run(),
            Self::Bridge(command) => command.run(),
            Self::Clock(command) => command.run(),
            Self::Status(command) => command.run(),
            Self::Watch(command) => command.run(),
            Self::Snapshot(command) => command.run(),
            Self::Shapes(command) => command.run(),
            Self::Send(command) => command.run(),
            Self::Inject(command) => command.run(),
            Self::Where(command) => command.run(),
            Self::Record(command) => command.run(),
            Self::Recorders(command) => command.run(),
            Self::Audit(command) => command.run(),
            Self::Custody(command) => command.run(),
            Self::Export(command) => command.run(),
            Self::Report(command) => command.run(),
            Self::Branch(command) => command.run(),
            Self::Enrol(command) => command.run(),
            Self::Assemble(command) => command.run(),
            Self::Load(command) => command.run(),
            Self::Check(command) => command.run(),
            Self::InitDisks(command) => command.run(),
            Self::Firewall(command) => command.run(),
            Self::TrustDisk(command) => command.run(),
            Self::Amend(command) => command.run(),
            Self::Upgrade(command) => command.run(),
        }
    }
}
