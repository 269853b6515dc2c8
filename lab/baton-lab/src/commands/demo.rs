//! `baton-lab demo`.

use std::{
    path::{self, Path, PathBuf},
    process::{Command, ExitCode},
};

use anyhow::{Result, ensure};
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
    /// End by writing the report of `baton report` to this file
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    #[command(flatten)]
    baton: BatonPath,
}

impl Demo {
    pub fn run(self) -> Result<ExitCode> {
        let Self { web, port, stay, html, baton } = self;
        if let Some(file) = &html {
            ensure!(!file.exists(), "{} exists already, and is left as it is", file.display());
        }
        let baton = baton.find()?;
        let has_map = web.as_ref().map_or_else(run::has_map, |it| it.join("index.html").is_file());
        if !has_map {
            eprintln!("the map is not built, so the demo runs without one");
        }
        let scratch = tempfile::Builder::new().prefix("baton-demo-").tempdir()?;
        let record = html.is_some().then(|| scratch.path().join("kept"));
        let demo = run::Demo { baton, has_map, web, port, stay, record };
        let verdict = conclude(&run::run_demo(&demo, &*stop::flag()?)?);
        if let Some((recording, file)) = demo.record.zip(html) {
            write_report(demo.baton.path(), &recording, &path::absolute(file)?)?;
        }
        Ok(verdict)
    }
}

fn write_report(baton: &Path, recording: &Path, file: &Path) -> Result<()> {
    let mut command = Command::new(baton);
    let ended = command.args(["report", "--its-own-world"]).args([recording, file]).status()?;
    ensure!(ended.success(), "the report could not be written");
    Ok(baton_console::output::say(format_args!("\n    The report: file://{}", file.display()))?)
}
