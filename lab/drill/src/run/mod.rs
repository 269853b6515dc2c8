//! `baton-lab run`: start a scenario's servers, play it, drain it, and report what the clients saw.

mod demo;
mod director;
mod hosting;
mod machines;
mod play;
mod progress;
mod reporting;
mod share;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_audit::Recorder;
use baton_setup::{Ports, WorldFolder};
use bytes::Bytes;
pub use demo::{Demo, run_demo};
use director::{Director, Phase};
pub use hosting::host;
pub use machines::Machines;
use play::{DRAIN, play};
use progress::Progress;
pub use share::{Share, ShareReport, run_share};

use crate::{
    Draft, Stage,
    clients::{self, Clients},
    fleet::{self, Fleet},
    report::Report,
    scenario::Scenario,
};
pub use crate::{clients::Drivers, fleet::Baton};

pub struct Options {
    /// Where to keep what the clients sent and received.
    pub record: Option<PathBuf>,
    pub servers: Servers,
}

pub enum Servers {
    /// Started here. Their disks and logs go in this folder and stay, or else in a temporary one.
    Here { baton: Baton, keep: Option<PathBuf> },
    /// Started by `baton-lab share` on each of these machines.
    /// With `drivers`, the load comes from `baton-lab drive` on others again, and this one only
    /// judges.
    Elsewhere { machines: Machines, drivers: Option<Drivers> },
}

/// An error means that the run could not be made. When this returns, no server is left running.
pub fn run(scenario: Scenario, options: &Options, stop: &AtomicBool) -> Result<Report> {
    let progress = Progress::new();
    progress.say(&format!("{}: making the world", scenario.name));
    match &options.servers {
        Servers::Elsewhere { machines, drivers } => {
            let (stage, genesis) = stage_on(machines, scenario, true)?;
            let recorder = recorder(&stage, options.record.as_deref())?;
            let director = Director::new(&stage, None, i64::MIN)?;
            let lines = drivers.map_or(Ok(Vec::new()), |drivers| drivers.gather(&stage, stop))?;
            let clients = Clients::start(&stage, genesis, recorder, lines)?;
            play(&stage, director, clients, progress, stop, |_, _| Ok(stage.timed().end_us))
        }
        Servers::Here { baton, keep } => {
            let temporary = tempfile::Builder::new().prefix("baton-run-").tempdir()?;
            let root = keep.as_deref().unwrap_or(temporary.path());
            let count = scenario.world.servers;
            let here = set_up_here(count, root, || Draft::new(scenario, |_| true))?;
            let Here { stage, genesis, ports } = here;
            let recorder = recorder(&stage, options.record.as_deref())?;
            let fleet = fleet_on(&ports, &stage, baton, root);
            let director = Director::new(&stage, Some(fleet), i64::MIN)?;
            let clients = Clients::start(&stage, genesis, recorder, Vec::new())?;
            play(&stage, director, clients, progress, stop, |_, _| Ok(stage.timed().end_us))
        }
    }
}

/// `baton-lab drive`: one part of the load of a run that is judged at this address.
pub fn drive(
    scenario: Scenario,
    machines: &Machines,
    judge: &str,
    stop: &AtomicBool,
) -> Result<()> {
    let (stage, _) = stage_on(machines, scenario, false)?;
    clients::drive(&stage, judge, stop)
}

fn stage_on(
    machines: &Machines,
    scenario: Scenario,
    keep_genesis: bool,
) -> Result<(Arc<Stage>, Vec<Bytes>)> {
    let addresses = machines.addresses(&scenario.world)?;
    let (draft, genesis) = Draft::new(scenario, |_| keep_genesis)?;
    let stage = Arc::new(draft.open(machines.start_unix_ms, addresses)?);
    ensure!(now_us() < stage.timed().start_us, "the warm-up is over already: start later");
    Ok((stage, genesis))
}

/// A world whose servers' disks are ready on this machine.
struct Here {
    stage: Arc<Stage>,
    genesis: Vec<Bytes>,
    ports: Ports,
}

fn set_up_here(
    count: u16,
    root: &Path,
    draft: impl FnOnce() -> Result<(Draft, Vec<Bytes>)>,
) -> Result<Here> {
    let ports = Ports::reserve(count.into()).context("cannot find ports for the servers")?;
    let began = Instant::now();
    let (draft, genesis) = draft()?;
    let start_us = now_us() + head_start(count, began.elapsed()).as_micros() as i64;
    let addresses = ports.addresses().iter().map(ToString::to_string).collect();
    let stage = Arc::new(draft.open(start_us as u64 / 1_000, addresses)?);
    fleet::provision(&stage, root, &Vec::from_iter(stage.world.edition().server_ids()), &genesis)?;
    Ok(Here { stage, genesis, ports })
}

fn fleet_on<'a>(ports: &Ports, stage: &'a Stage, baton: &'a Baton, root: &Path) -> Fleet<'a> {
    Fleet::new(
        stage,
        baton,
        root,
        stage.world.edition().server_ids().zip(ports.addresses().iter().copied()).collect(),
    )
}

/// The start is part of the world's id, and so must be chosen before the disks are written and
/// the servers load them. The time that the entities took to make says how long that will take.
fn head_start(servers: u16, making: Duration) -> Duration {
    Duration::from_secs(1) + Duration::from_millis(10) * servers.into() + 6 * making
}

fn recorder(stage: &Stage, dir: Option<&Path>) -> Result<Option<Recorder>> {
    let Some(dir) = dir else { return Ok(None) };
    let recorder = Recorder::create(&stage.world, dir, stage.coverage())?;
    WorldFolder::new(dir).write_world(&stage.world)?;
    Ok(Some(recorder))
}

fn now_us() -> i64 {
    baton_transport::now().unix_us
}
