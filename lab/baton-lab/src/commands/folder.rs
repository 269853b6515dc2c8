//! `baton-lab folder`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use baton_drill::run;

use crate::drill::{Script, Venue};

/// Write the world file and the agencies' keys of a run on several machines, for a gateway or a recorder
#[derive(clap::Args)]
#[command(after_help = "\
Example, with the same scenario, list and start as the shares:
  baton-lab folder small.toml --machines machines.txt --start 1800000000 --dir world
  baton record kept --world world

Send no commands with these keys: the run's audit takes one that it did not offer for a forgery.")]
pub struct Folder {
    #[command(flatten)]
    script: Script,
    #[command(flatten)]
    venue: Venue,
    /// A new folder
    #[arg(long, value_name = "FOLDER")]
    dir: PathBuf,
}

impl Folder {
    pub fn run(self) -> Result<ExitCode> {
        run::write_folder(self.script.read()?, &self.venue.read()?, &self.dir)?;
        Ok(ExitCode::SUCCESS)
    }
}
