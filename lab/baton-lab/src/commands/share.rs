//! `baton-lab share`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, bail};
use baton_drill::run;

use crate::{
    drill::{BatonPath, ReportFile, Script, Venue},
    stop,
};

/// Run one machine's share of a scenario's servers, for a `baton-lab run` on another machine
#[derive(clap::Args)]
#[command(after_help = "\
Example, with the same scenario, list and start everywhere:
  baton-lab share small.toml --machines machines.txt --start 1800000000 --machine 3 --dir disks
  baton-lab run small.toml --machines machines.txt --start 1800000000

The same command again restarts the servers on the disks that they have. Its report has their cost.")]
pub struct Share {
    #[command(flatten)]
    script: Script,
    #[command(flatten)]
    report: ReportFile,
    #[command(flatten)]
    venue: Venue,
    /// This machine's place in the list, from 0
    #[arg(long, value_name = "N")]
    machine: usize,
    /// Where its servers' disks and logs go
    #[arg(long, value_name = "FOLDER")]
    dir: PathBuf,
    // Real faults show what imitated ones cannot, such as TCP's back-off in a split. That gain was
    // not measured, but real partitions healed in 0.8 to 1.5 s. It is off because somebody must
    // then do each fault at its time. Turn it on if you can cut the machines' network or power. See
    // journal/machines.md.
    /// Leave the scenario's faults to be done to the real network and machines
    #[arg(long)]
    no_faults: bool,
    // Real links are the truer test: with the old code, a siege had a p99 handoff of 9.9 s on them,
    // and 0.58 s on imitated ones. It is off because the real network must first be given the
    // scenario's delay and caps. Turn it on once it has them. See journal/imitated-links.md.
    /// Leave the scenario's `[network]` and its throttles to the real network
    #[arg(long)]
    real_links: bool,
    #[command(flatten)]
    baton: BatonPath,
}

impl Share {
    pub fn run(self) -> Result<ExitCode> {
        let share = run::Share {
            baton: self.baton.find()?,
            machines: self.venue.read()?,
            machine: self.machine,
            folder: self.dir,
            plays_faults: !self.no_faults,
            has_real_links: self.real_links,
        };
        let publish = |report: &_| self.report.publish(report);
        let report = run::run_share(self.script.read()?, &share, &*stop::flag()?, publish)?;
        if !report.problems.is_empty() {
            bail!("{}", report.problems.join("\n"));
        }
        Ok(ExitCode::SUCCESS)
    }
}
