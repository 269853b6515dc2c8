//! Where a run's servers are when they are all on this machine: on loopback, or behind links.

use std::{
    fs,
    io::{self, Write},
    net::SocketAddr,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use baton_protocol::{AgencyId, ServerId};
use baton_setup::Ports;
use bytes::Bytes;

use super::now_us;
use crate::{
    Draft, Stage,
    fleet::{self, Baton, Fleet},
    links::{Links, Site},
    scenario::Scenario,
};

/// Behind links, a server listens on this port plus its place among its agency's.
const FIRST_PORT: u16 = 7_400;

/// About so many syncs follow one another while a small world's keys and disks are written, its
/// recording is begun and its servers start.
const SYNCS_BEFORE_THE_START: u32 = 60;

pub(super) struct Venue {
    /// By server.
    addresses: Vec<SocketAddr>,
    links: Option<Links>,
    _ports: Option<Ports>,
}

impl Venue {
    pub fn for_scenario(scenario: &Scenario) -> Result<Self> {
        let agencies = scenario.agencies_of_servers();
        if !scenario.has_links() {
            let ports =
                Ports::reserve(agencies.len()).context("cannot find ports for the servers")?;
            let addresses = ports.addresses().to_vec();
            return Ok(Self { addresses, links: None, _ports: Some(ports) });
        }
        let address = |(n, agency): (usize, &AgencyId)| {
            let place = agencies[..n].iter().filter(|earlier| *earlier == agency).count();
            (Site::of(*agency).address(), FIRST_PORT + place as u16)
        };
        let addresses = agencies.iter().enumerate().map(address).map(SocketAddr::from).collect();
        Ok(Self { addresses, links: Some(Links::open(scenario)?), _ports: None })
    }

    /// Makes the world, and writes its servers' disks. Also returns each region's genesis.
    pub fn set_up(
        &self,
        root: &Path,
        draft: impl FnOnce() -> Result<(Draft, Vec<Bytes>)>,
    ) -> Result<(Arc<Stage>, Vec<Bytes>)> {
        let began = Instant::now();
        let (draft, genesis) = draft()?;
        let making = began.elapsed();
        let sync =
            time_a_sync(root).with_context(|| format!("cannot write in {}", root.display()))?;
        let head_start = head_start(self.addresses.len() as u32, making, sync);
        let start_us = now_us() + head_start.as_micros() as i64;
        let addresses = self.addresses.iter().map(ToString::to_string).collect();
        let stage = Arc::new(draft.open(start_us as u64 / 1_000, addresses)?);
        let servers = Vec::from_iter(stage.world.edition().server_ids());
        fleet::provision(&stage, root, &servers, &genesis)?;
        Ok((stage, genesis))
    }

    pub fn fleet<'a>(
        &'a self,
        stage: &'a Stage,
        baton: &'a Baton,
        root: &Path,
    ) -> Result<Fleet<'a>> {
        let listeners = (0..).map(ServerId).zip(self.addresses.iter().copied());
        Fleet::new(stage, baton, root, listeners.collect(), self.links.as_ref())
    }

    /// Does the work where the clients are, so that the connections it makes are theirs.
    pub fn among_clients<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        match &self.links {
            Some(links) => links.namespace(Site::CLIENTS).run(work)?,
            None => work(),
        }
    }
}

/// The start is part of the world's id, and so must be chosen before the disks are written and
/// the servers load them. The time that the entities took to make, and the time that a sync takes,
/// say how long that will take.
fn head_start(servers: u32, making: Duration, sync: Duration) -> Duration {
    let work = Duration::from_secs(1) + Duration::from_millis(10) * servers + 6 * making;
    work + SYNCS_BEFORE_THE_START * sync
}

/// The median of a few, so that one slow sync does not put the start off for long.
fn time_a_sync(folder: &Path) -> io::Result<Duration> {
    fs::create_dir_all(folder)?;
    let mut file = tempfile::tempfile_in(folder)?;
    let mut times = [Duration::ZERO; 5];
    for time in &mut times {
        let began = Instant::now();
        file.write_all(&[0])?;
        file.sync_all()?;
        *time = began.elapsed();
    }
    times.sort();
    Ok(times[times.len() / 2])
}
