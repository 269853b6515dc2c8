//! `baton-lab run`: start a scenario's servers, play it, drain it, and report what the clients saw.

mod demo;
mod director;
mod hosting;
mod machines;
mod play;
mod progress;
mod reporting;
mod share;
mod venue;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool},
};

use anyhow::{Result, ensure};
use baton_audit::Recorder;
pub use baton_gateway::has_map;
use baton_setup::WorldFolder;
use bytes::Bytes;
pub use demo::{Demo, run_demo};
use director::{Director, Phase};
pub use hosting::host;
pub use machines::Machines;
use play::{DRAIN, play};
use progress::Progress;
pub use share::{Share, ShareReport, run_share};
use venue::Venue;

use crate::{
    Draft, Stage,
    clients::{self, Clients},
    fleet,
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
            let venue = Venue::for_scenario(&scenario)?;
            let (stage, genesis) = venue.set_up(root, || Draft::new(scenario, |_| true))?;
            let recorder = recorder(&stage, options.record.as_deref())?;
            venue.among_clients(|| {
                let director =
                    Director::new(&stage, Some(venue.fleet(&stage, baton, root)?), i64::MIN)?;
                let clients = Clients::start(&stage, genesis, recorder, Vec::new())?;
                play(&stage, director, clients, progress, stop, |_, _| Ok(stage.timed().end_us))
            })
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

/// `baton-lab folder`: the world file and the agencies' keys of a run on these machines.
pub fn write_folder(scenario: Scenario, machines: &Machines, root: &Path) -> Result<()> {
    ensure!(
        !WorldFolder::new(root).world_file().exists(),
        "{} has a world already",
        root.display()
    );
    let addresses = machines.addresses(&scenario)?;
    let (draft, _) = Draft::new(scenario, |_| false)?;
    fleet::provision(&draft.open(machines.start_unix_ms, addresses)?, root, &[], &[])
}

fn stage_on(
    machines: &Machines,
    scenario: Scenario,
    keep_genesis: bool,
) -> Result<(Arc<Stage>, Vec<Bytes>)> {
    let addresses = machines.addresses(&scenario)?;
    let (draft, genesis) = Draft::new(scenario, |_| keep_genesis)?;
    let stage = Arc::new(draft.open(machines.start_unix_ms, addresses)?);
    ensure!(now_us() < stage.timed().start_us, "the warm-up is over already: start later");
    Ok((stage, genesis))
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
