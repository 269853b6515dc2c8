//! `baton-lab run --world`: a scenario's faults, done to a world that guests command.
//!
//! It stands in for `baton up`. Gateways and other clients connect as they always do, and cannot
//! tell that the servers are a drill's.

use std::{
    net::ToSocketAddrs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use baton_protocol::{ServerId, World};
use baton_setup::WorldFolder;

use super::{Baton, Director, Progress, now_us, play, recorder};
use crate::{Stage, clients::Clients, fleet::Fleet, report::Report, scenario::Scenario};

/// While there are guests, the end is kept this far ahead.
const NOTICE_US: i64 = 1_000_000;

/// The world runs on, recorded and audited, until the scenario is over and `stop` has been set.
pub fn host(
    scenario: Scenario,
    world: Arc<World>,
    baton: &Baton,
    root: &Path,
    record: Option<&Path>,
    stop: &AtomicBool,
) -> Result<Report> {
    ensure!(
        !scenario.has_links(),
        "guests could not reach servers behind imitated links: with --world, leave out \
         clients_remote, agency_mbit_s, throttle, lose and distance"
    );
    ensure!(
        world.start_unix_ms().is_some(),
        "the faults are timed from the start, so give the world a --start"
    );
    let folder = WorldFolder::new(root);
    let stage = Arc::new(Stage::adopt(scenario, world.clone(), &folder)?);
    ensure!(
        now_us() < stage.timed().start_us,
        "the warm-up is over already: give the world a later --start, or lengthen warmup_s"
    );
    let genesis = world.region_ids().map(|region| folder.read_genesis(&world, region));
    let genesis = genesis.map(|bytes| Ok(bytes?.into())).collect::<Result<_>>()?;
    let listener = |server: ServerId| {
        let address = &world.edition().server(server).address;
        let found = address.to_socket_addrs().ok().and_then(|mut all| all.next());
        Ok((server, found.with_context(|| format!("cannot resolve {address}"))?))
    };
    let listeners = world.edition().server_ids().map(listener).collect::<Result<_>>()?;
    let recorder = recorder(&stage, record)?;
    let fleet = Fleet::new(&stage, baton, root, listeners, None)?;
    let director = Director::new(&stage, Some(fleet), i64::MIN)?;
    let progress = Progress::new();
    progress.say(&format!("{}: open to guests, until SIGTERM or Ctrl-C", stage.scenario.name));
    let clients = Clients::start(&stage, genesis, recorder, Vec::new())?;
    let mut end_us = 0;
    // What interrupts any other run only fixes this one's end. A second signal ends the process.
    play(&stage, director, clients, progress, &AtomicBool::new(false), |_, _| {
        if !stop.load(Relaxed) {
            end_us = now_us() + NOTICE_US;
        }
        Ok(end_us.max(stage.timed().end_us))
    })
}
