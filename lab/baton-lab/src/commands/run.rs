//! `baton-lab run`.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::Result;
use baton_drill::{
    report::Report,
    run::{self, Drivers, Options, Servers},
};
use baton_setup::WorldFolder;

use crate::{
    drill::{BatonPath, ReportFile, Script, Venue, conclude},
    stop,
};

/// Play a scenario on real servers, check what the clients saw, and report
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton-lab run scenarios/small.toml --report small.json
  baton-lab run scenarios/blackout.toml --set seed=5 --record kept
  baton-lab run faults.toml --world town --record kept

Exits with 0 if every promise held, 1 if one broke, 2 if the run could not be made or checked, and
3 if the promises held but a handoff or a command never finished. A missed bound does not change that.
scenarios/README.md describes scenarios and reports.")]
pub struct Run {
    #[command(flatten)]
    script: Script,
    #[command(flatten)]
    report: ReportFile,
    /// Keep what the clients sent and received here, for `baton audit`
    #[arg(long, value_name = "FOLDER")]
    record: Option<PathBuf>,
    /// Keep the servers' disks and logs here [default: a temporary folder]
    #[arg(long, value_name = "FOLDER", conflicts_with = "machines")]
    keep: Option<PathBuf>,
    /// Play the faults on this new world, in place of `baton up`, while gateways and other guests
    /// command it. It runs until SIGTERM or Ctrl-C, and the scenario has no `[world]` of its own
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["keep", "machines"])]
    world: Option<PathBuf>,
    /// Start no servers, and drive those that `baton-lab share` runs on these machines
    #[arg(long, value_name = "FILE", requires = "start")]
    machines: Option<PathBuf>,
    /// The start that those shares were given
    #[arg(long, value_name = "UNIX_SECONDS", requires = "machines")]
    start: Option<u32>,
    // Drivers keep the clients' own shortage of CPU out of the figures: the evacuation's p99 tick
    // lag was 16 ms with its clients on one 4-core machine, and 7 ms on two 8-core ones. They are
    // off because they need more machines. Turn them on for a load beyond `evacuation.toml`, or if
    // the clients' machine is busy. See journal/scale.md.
    /// Only judge, and leave the load to this many `baton-lab drive` on other machines
    #[arg(long, value_name = "N", requires = "machines", value_parser = clap::value_parser!(u16).range(1..))]
    drivers: Option<u16>,
    /// Where those drivers call
    #[arg(long, value_name = "ADDRESS", requires = "drivers", default_value = "0.0.0.0:7300")]
    listen: SocketAddr,
    #[command(flatten)]
    baton: BatonPath,
}

impl Run {
    pub fn run(self) -> Result<ExitCode> {
        let adopt = |root| WorldFolder::new(root).read_world().map(Arc::new);
        let adopted = self.world.as_ref().map(adopt).transpose()?;
        let scenario = match &adopted {
            Some(world) => self.script.read_for(world)?,
            None => self.script.read()?,
        };
        if self.drivers.is_some() {
            // A judge frees hundreds of them a second, only to need them again.
            baton_console::keep_long_buffers(true);
        }
        let servers = match self.machines.zip(self.start) {
            Some((machines, start)) => Servers::Elsewhere {
                machines: Venue { machines, start }.read()?,
                drivers: self.drivers.map(|count| Drivers { count, listen: self.listen }),
            },
            None => Servers::Here { baton: self.baton.find()?, keep: self.keep },
        };
        // A bad path shows before the run, and no earlier report can pass for this one's.
        let unfinished = Report::unmade(&scenario, "the run did not finish");
        self.report.publish(&unfinished)?;
        let (record, stop) = (self.record, stop::flag()?);
        let report = match adopted.zip(self.world) {
            Some((world, root)) => {
                run::host(scenario, world, &self.baton.find()?, &root, record.as_deref(), &stop)?
            }
            None => run::run(scenario, &Options { record, servers }, &stop)?,
        };
        self.report.publish(&report)?;
        Ok(conclude(&report))
    }
}
