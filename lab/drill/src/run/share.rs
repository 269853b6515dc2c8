//! `baton-lab share`: one machine's servers of a run that is driven from another.
//!
//! Nothing tells it what to do. It works out the world and the faults from the scenario, and plays
//! its part by its own clock.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, ensure};
use baton_protocol::ServerId;
use baton_setup::WorldFolder;
use serde::Serialize;

use super::{
    DRAIN, Machines,
    director::{Director, Phase},
    now_us,
};
use crate::{
    Draft, Stage,
    clients::LeaderTracker,
    fleet::{self, Baton, Fleet},
    report::{Cost, ServerCost},
    scenario::{Scenario, Who},
};

/// How long after the drain the driver may still be fetching its last samples.
const LINGER: Duration = Duration::from_secs(15);

pub struct Share {
    pub baton: Baton,
    pub machines: Machines,
    /// This machine's place in the list.
    pub machine: usize,
    /// Its servers' disks and logs. If they are there already, the servers restart on them.
    pub folder: PathBuf,
    /// Whether it plays the scenario's faults. If not, they can be done to the machine instead.
    pub plays_faults: bool,
    /// Whether the machines' own network stands for the scenario's, and for the faults of its links.
    pub has_real_links: bool,
}

/// What only the machine itself can know of a run.
#[derive(Clone, Debug, Serialize)]
pub struct ShareReport {
    pub servers: Vec<ServerId>,
    /// Of these servers, over as much of the timed part as this process saw.
    pub cost: Cost,
    /// By fault.
    pub acts: Vec<u64>,
    /// By fault, among these servers.
    pub worst_honest_servers: Vec<ServerCost>,
    pub problems: Vec<String>,
}

/// Calls `publish` when the timed part ends, and again when it stops: by itself, once the driver
/// must have finished, or when told to.
pub fn run_share(
    scenario: Scenario,
    share: &Share,
    stop: &AtomicBool,
    mut publish: impl FnMut(&ShareReport) -> Result<()>,
) -> Result<ShareReport> {
    let seats = share.machines.share(share.machine, &scenario.world)?;
    let servers: Vec<_> = seats.iter().map(|(server, _)| *server).collect();
    ensure!(!servers.is_empty(), "machine {} has no server in this scenario", share.machine);
    ensure!(
        share.has_real_links || !scenario.has_links(),
        "links cannot be imitated between machines: give their network this scenario's delay and \
         caps, and say so with --real-links"
    );
    let mut stage = set_up(scenario, share, &servers)?;
    stage.scenario.network.take_if(|_| share.has_real_links);
    stage.scenario.faults.retain(|_| share.plays_faults);
    let everywhere = |(server, port)| (server, SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)));
    let listeners = seats.into_iter().map(everywhere).collect();
    let fleet = Fleet::new(&stage, &share.baton, &share.folder, listeners, None)?;
    let mut director = Director::new(&stage, Some(fleet), now_us())?;

    let led = stage.scenario.faults.iter().filter_map(|fault| match fault.who {
        Who::LeaderOf(cell) => Some(stage.map.region(cell)),
        _ => None,
    });
    let ours =
        |region: &_| servers.iter().any(|s| stage.world.edition().seat_of(*region, *s).is_some());
    let mut leader_tracker = LeaderTracker::new(&stage, led.filter(ours))?;
    let report = |director: &Director| ShareReport {
        servers: servers.clone(),
        cost: Cost { client_cores: None, ..director.cost.clone() },
        acts: director.fleet.iter().flat_map(|fleet| fleet.acts(&director.schedule)).collect(),
        worst_honest_servers: (director.fleet.iter())
            .flat_map(|fleet| fleet.worst_honest_servers(&director.schedule))
            .collect(),
        problems: director.fleet.iter().flat_map(Fleet::crashes).collect(),
    };
    let end_us = stage.unix_us(stage.scenario.timed().end + DRAIN + LINGER);
    ensure!(now_us() < end_us, "a run with that start is over");
    while now_us() < end_us && !stop.load(Relaxed) {
        leader_tracker.listen(director.wait());
        let was_timed = director.phase == Phase::Timed;
        director.play(|region| leader_tracker.leader_of(region))?;
        if was_timed && director.phase == Phase::Drain {
            publish(&report(&director))?;
        }
    }
    let last = report(&director);
    publish(&last).map(|()| last)
}

fn set_up(scenario: Scenario, share: &Share, servers: &[ServerId]) -> Result<Stage> {
    let addresses = share.machines.addresses(&scenario)?;
    let folder = WorldFolder::new(&share.folder);
    if !folder.world_file().exists() {
        let (draft, genesis) =
            Draft::new(scenario, |group| group.iter().any(|s| servers.contains(s)))?;
        let stage = draft.open(share.machines.start_unix_ms, addresses)?;
        fleet::provision(&stage, &share.folder, servers, &genesis)?;
        return Ok(stage);
    }
    let kept = folder.read_world()?;
    let stage = Draft::again(scenario, &kept)?.open(share.machines.start_unix_ms, addresses);
    let same = stage.ok().filter(|stage| stage.world.id() == kept.id());
    same.ok_or_else(|| anyhow::anyhow!("{} holds the disks of another run", share.folder.display()))
}
