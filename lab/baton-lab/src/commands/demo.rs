//! `baton-lab demo`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use baton_drill::run;

use crate::{
    drill::{BatonPath, conclude},
    stop,
};

/// Evacuate a small town on real servers while a leader dies and the network splits, with a live map
#[derive(clap::Args)]
#[command(after_help = "\
With nobody watching it takes 40 seconds. While the map is open it goes on, for up to 20 minutes,
and the page can start a stampede, make a leader lie and cut the network. It ends with the audit's
verdict, and exits as `baton-lab run` does.")]
pub struct Demo {
    /// Serve these files in place of the map that is built in
    #[arg(long, value_name = "FOLDER")]
    web: Option<PathBuf>,
    /// The gateway's port on 127.0.0.1 [default: 8400, or any free one]
    #[arg(long)]
    port: Option<u16>,
    // This keeps the demo up for visitors who come and go, a gain that was not measured. It is off
    // so that a demo with nobody watching ends by itself, with its verdict. Turn it on for a
    // display that is left running. No journal entry discusses it.
    /// Go on until Ctrl-C, even with nobody watching
    #[arg(long)]
    stay: bool,
    #[command(flatten)]
    baton: BatonPath,
}

impl Demo {
    pub fn run(self) -> Result<ExitCode> {
        let Self { web, port, stay, baton } = self;
        let baton = baton.find()?;
        let has_map = web.as_ref().map_or_else(run::has_map, |it| it.join("index.html").is_file());
        if !has_map {
            eprintln!("the map is not built, so the demo runs without one");
        }
        let demo = run::Demo { baton, has_map, web, port, stay };
        Ok(conclude(&run::run_demo(&demo, &*stop::flag()?)?))
    }
}
