//! `baton-lab drive`.

use std::process::ExitCode;

use anyhow::Result;
use baton_drill::run;

use crate::{
    drill::{Script, Venue},
    stop,
};

/// Put one part of a scenario's load on its servers, for a `baton-lab run --drivers` elsewhere
#[derive(clap::Args)]
#[command(after_help = "\
Example, with the same scenario, list and start as the shares:
  baton-lab run evacuation.toml --machines machines.txt --start 1800000000 --drivers 2
  baton-lab drive evacuation.toml --machines machines.txt --start 1800000000 --judge judge-host:7300

The judge gives each driver a part of the map, and its report covers them all.")]
pub struct Drive {
    #[command(flatten)]
    script: Script,
    #[command(flatten)]
    venue: Venue,
    /// Where `baton-lab run` listens
    #[arg(long, value_name = "HOST:PORT")]
    judge: String,
}

impl Drive {
    pub fn run(self) -> Result<ExitCode> {
        let machines = self.venue.read()?;
        run::drive(self.script.read()?, &machines, &self.judge, &*stop::flag()?)?;
        Ok(ExitCode::SUCCESS)
    }
}
