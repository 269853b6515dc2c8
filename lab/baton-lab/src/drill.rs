//! What the commands that play a scenario share: the scenario, the machines, the servers'
//! program and the report.

use std::{fs::File, io::Write, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use baton_drill::{
    report::Report,
    run::{Baton, Machines},
    scenario::{Override, Scenario},
};
use baton_protocol::World;
use serde::Serialize;

#[derive(clap::Args)]
pub struct Script {
    /// The scenario's file
    scenario: PathBuf,
    /// Override a key of the scenario, such as world.servers=12
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

#[derive(clap::Args)]
pub struct Venue {
    /// One machine on each line: host, or host:port for a first port other than 7400
    #[arg(long, value_name = "FILE")]
    pub machines: PathBuf,
    /// When the world starts; leave time to make its entities and write its disks
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start: u32,
}

#[derive(clap::Args)]
pub struct BatonPath {
    /// The `baton` program to run as the servers [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    baton: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ReportFile {
    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl Script {
    pub fn read(&self) -> Result<Scenario> {
        Ok(Scenario::read(&self.scenario, &self.set)?)
    }

    /// For a world that was made elsewhere.
    pub fn read_for(&self, world: &World) -> Result<Scenario> {
        Ok(Scenario::read_for(world, &self.scenario, &self.set)?)
    }
}

impl Venue {
    pub fn read(&self) -> Result<Machines> {
        Ok(Machines::read(&self.machines, u64::from(self.start) * 1_000)?)
    }
}

impl BatonPath {
    pub fn find(&self) -> Result<Baton> {
        Baton::find(self.baton.as_deref())
    }
}

impl ReportFile {
    pub fn publish(&self, report: &impl Serialize) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let json = serde_json::to_string_pretty(report)?;
        let written = File::create(path).and_then(|mut file| writeln!(file, "{json}"));
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The exit code is the verdict, whether or not anyone is still reading.
pub fn conclude(report: &Report) -> ExitCode {
    let _ = writeln!(std::io::stdout(), "\n{report}");
    report.exit_code().into()
}
