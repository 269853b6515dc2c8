//! `baton demo`, `run`, `share` and `drive`, and the server processes that they start.

use std::{
    fs::File,
    io::Write,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{Context, Result, bail};
use baton_drill::{
    report::Report,
    run::{self, Drivers, Machines, Options, Servers},
    scenario::{Override, Scenario},
    victim::{self, Role},
};
use baton_protocol::ServerId;
use baton_setup::WorldFolder;
use serde::Serialize;

use crate::stop;

/// Evacuate a small town on real servers while a leader dies and the network splits, with a live map
#[derive(clap::Args)]
#[command(after_help = "\
With nobody watching it takes 40 seconds. While the map is open it goes on, for up to 20 minutes,
and the page can start a stampede, make a leader lie and cut the network. It ends with the audit's
verdict, and exits as `baton run` does.")]
pub struct Demo {
    /// The map's files, which `make web` builds. Without them the demo has no map
    #[arg(long, value_name = "FOLDER", default_value = "web/dist")]
    web: PathBuf,
    /// The map's port on 127.0.0.1 [default: 8400, or any free one]
    #[arg(long)]
    port: Option<u16>,
    /// Go on until Ctrl-C, even with nobody watching
    #[arg(long)]
    stay: bool,
}

/// Play a scenario on real servers, check what the clients saw, and report
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton run scenarios/small.toml --report small.json
  baton run scenarios/blackout.toml --set seed=5 --record kept
  baton run faults.toml --world town --record kept

Exits with 0 if every promise held, 1 if one broke, and 2 if the run could not be made or checked.
A missed bound does not change that. docs/scenarios.md describes scenarios and reports.")]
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
    /// command it. It runs until SIGTERM or Ctrl-C, and the scenario has no [world] of its own
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["keep", "machines"])]
    world: Option<PathBuf>,
    /// Start no servers, and drive those that `baton share` runs on these machines
    #[arg(long, value_name = "FILE", requires = "start")]
    machines: Option<PathBuf>,
    /// The start that those shares were given
    #[arg(long, value_name = "UNIX_SECONDS", requires = "machines")]
    start: Option<u32>,
    /// Only judge, and leave the load to this many `baton drive` on other machines
    #[arg(long, value_name = "N", requires = "machines", value_parser = clap::value_parser!(u16).range(1..))]
    drivers: Option<u16>,
    /// Where those drivers call
    #[arg(long, value_name = "ADDRESS", requires = "drivers", default_value = "0.0.0.0:7300")]
    listen: SocketAddr,
}

/// Put one part of a scenario's load on its servers, for a `baton run --drivers` on another machine
#[derive(clap::Args)]
#[command(after_help = "\
Example, with the same scenario, list and start as the shares:
  baton run evacuation.toml --machines machines.txt --start 1800000000 --drivers 2
  baton drive evacuation.toml --machines machines.txt --start 1800000000 --judge judge.example:7300

The judge gives each driver a part of the map, and its report covers them all.")]
pub struct Drive {
    #[command(flatten)]
    script: Script,
    #[command(flatten)]
    venue: Venue,
    /// Where `baton run` listens
    #[arg(long, value_name = "HOST:PORT")]
    judge: String,
}

/// Run one machine's share of a scenario's servers, for a `baton run` on another machine
#[derive(clap::Args)]
#[command(after_help = "\
Example, with the same scenario, list and start everywhere:
  baton share small.toml --machines machines.txt --start 1800000000 --machine 3 --dir disks
  baton run small.toml --machines machines.txt --start 1800000000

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
    /// Leave the scenario's faults to be done to the real network and machines
    #[arg(long)]
    no_faults: bool,
}

#[derive(clap::Args)]
pub struct DrillServer {
    root: PathBuf,
    #[arg(long)]
    server: ServerId,
    #[arg(long)]
    listen: SocketAddr,
    #[arg(long)]
    runner: u32,
    #[arg(long)]
    plain: bool,
}

#[derive(clap::Args)]
struct Script {
    /// The scenario's file
    scenario: PathBuf,
    /// Override a key of the scenario, such as world.servers=12
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

#[derive(clap::Args)]
struct Venue {
    /// One machine on each line: host, or host:port for a first port other than 7400
    #[arg(long, value_name = "FILE")]
    machines: PathBuf,
    /// When the world starts; leave time to make its entities and write its disks
    #[arg(long, value_name = "UNIX_SECONDS")]
    start: u32,
}

#[derive(clap::Args)]
struct ReportFile {
    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl Script {
    fn read(&self) -> Result<Scenario> {
        Ok(Scenario::read(&self.scenario, &self.set)?)
    }
}

impl ReportFile {
    fn publish(&self, report: &impl Serialize) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let json = serde_json::to_string_pretty(report)?;
        let written = File::create(path).and_then(|mut file| writeln!(file, "{json}"));
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Demo {
    pub fn run(self) -> Result<ExitCode> {
        let Self { web, port, stay } = self;
        let has_map = web.join("index.html").is_file();
        if !has_map {
            eprintln!("there is no map in {}, so the demo runs without one", web.display());
        }
        let demo = run::Demo { web: has_map.then_some(web), port, stay };
        Ok(conclude(&run::run_demo(&demo, &*stop_flag()?)?))
    }
}

impl Run {
    pub fn run(self) -> Result<ExitCode> {
        let Script { scenario: path, set, .. } = &self.script;
        let adopt = |root| WorldFolder::new(root).read_world().map(Arc::new);
        let adopted = self.world.as_ref().map(adopt).transpose()?;
        let scenario = match &adopted {
            Some(world) => Scenario::read_for(world, path, set)?,
            None => self.script.read()?,
        };
        let servers = match self.machines.zip(self.start) {
            Some((list, start)) => Servers::Elsewhere {
                machines: machines(&list, start)?,
                drivers: self.drivers.map(|count| Drivers { count, listen: self.listen }),
            },
            None => Servers::Here { keep: self.keep },
        };
        // A bad path shows before the run, and no earlier report can pass for this one's.
        let unfinished = Report::unmade(&scenario, "the run did not finish");
        self.report.publish(&unfinished)?;
        let (record, stop) = (self.record, stop_flag()?);
        let report = match adopted.zip(self.world) {
            Some((world, root)) => run::host(scenario, world, &root, record.as_deref(), &stop)?,
            None => run::run(scenario, &Options { record, servers }, &stop)?,
        };
        self.report.publish(&report)?;
        Ok(conclude(&report))
    }
}

impl Share {
    pub fn run(self) -> Result<ExitCode> {
        let share = run::Share {
            machines: machines(&self.venue.machines, self.venue.start)?,
            machine: self.machine,
            folder: self.dir,
            plays_faults: !self.no_faults,
        };
        let publish = |report: &_| self.report.publish(report);
        let report = run::run_share(self.script.read()?, &share, &*stop_flag()?, publish)?;
        if !report.problems.is_empty() {
            bail!("{}", report.problems.join("\n"));
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Drive {
    pub fn run(self) -> Result<ExitCode> {
        let machines = machines(&self.venue.machines, self.venue.start)?;
        run::drive(self.script.read()?, &machines, &self.judge, &*stop_flag()?)?;
        Ok(ExitCode::SUCCESS)
    }
}

impl DrillServer {
    pub fn run(self) -> Result<ExitCode> {
        let Self { root, server, listen, runner, plain } = self;
        victim::serve(&Role { root, server, listen, runner, plain }).map(|()| ExitCode::SUCCESS)
    }
}

/// The exit code is the verdict, whether or not anyone is still reading.
fn conclude(report: &Report) -> ExitCode {
    let _ = writeln!(std::io::stdout(), "\n{report}");
    report.exit_code().into()
}

fn machines(list: &Path, start_s: u32) -> Result<Machines> {
    Ok(Machines::read(list, u64::from(start_s) * 1_000)?)
}

fn stop_flag() -> Result<Arc<AtomicBool>> {
    let stopping = Arc::new(AtomicBool::new(false));
    let flag = stopping.clone();
    stop::on_signal(move || flag.store(true, Ordering::Relaxed))?;
    Ok(stopping)
}
