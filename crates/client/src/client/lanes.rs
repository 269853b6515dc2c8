//! Lanes: further sessions that take a client's streams and checkpoints, each on a thread and links of
//! its own.
//!
//! Reading a region needs nothing of any other, so it can be shared out. Commands follow their entities
//! from group to group, and "now" spans all groups, so those stay in the client's main session. However
//! much is being read, they then wait for no thread, lock or socket.
//!
//! The main session must not fall behind what a caller is shown. So before a lane hands anything over,
//! it tells that session of the amendments, the closed rosters and the ticks that it has seen.
//! It also compares their commits now and then, since each may have been shown another side of a fork.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
    },
};

use baton_protocol::*;
use baton_transport::{Waker, now};

use super::{
    Client,
    worker::{Shared, lock},
};
use crate::{
    Error, Options, Session,
    tuning::{LANE_COMPARISON, LANE_REGIONS_MIN},
};

#[derive(Default)]
pub(super) struct Lanes {
    pub all: Vec<Client>,
    /// By region, its place in `all`.
    places: BTreeMap<RegionId, usize>,
}

impl Lanes {
    pub fn start(main: &Client, key: &SecretKey, options: &Options) -> Result<Self, Error> {
        let count = options.lanes.min(main.world.regions().len().div_ceil(LANE_REGIONS_MIN));
        let start = |_| {
            let (world, bulletin) = (main.world.detached(), lock(&main.shared).bulletin.clone());
            // The main session saves each amendment, as soon as it is told of it.
            world.on_amendment(|_| {});
            let (shared, waker) = (main.shared.clone(), main.waker.clone());
            let tie = Tie { shared, waker, bulletin, seen: None, next_comparison: Moment(0) };
            Client::start(world, key, &[], Options { lanes: 0, ..options.clone() }, Some(tie))
        };
        let all = (0..count).map(start).collect::<Result<_, _>>()?;
        Ok(Self { all, places: share_out(&main.world, main.world.region_ids(), count) })
    }

    pub fn of(&self, region: RegionId) -> Option<&Client> {
        self.all.get(*self.places.get(&region)?)
    }
}

/// Gives each region a lane, and each lane as many. Siblings stay together as far as they can, since one certificate
/// covers their blocks.
pub fn share_out(
    world: &World,
    regions: impl Iterator<Item = RegionId>,
    lanes: usize,
) -> BTreeMap<RegionId, usize> {
    let mut regions = Vec::from_iter(regions);
    regions.sort_by_key(|region| world.edition().siblings(*region).first());
    let place = |(rank, region): (usize, &RegionId)| (*region, rank * lanes / regions.len());
    regions.iter().enumerate().map(place).collect()
}

/// What changes too often to take the main session's lock for it.
#[derive(Default)]
pub(super) struct Bulletin {
    /// The last tick of any block that a lane has verified.
    newest_block: AtomicU32,
    /// The main session's [`Session::rosters_learnt`].
    rosters_learnt: AtomicU64,
}

impl Bulletin {
    /// Brings it and the main session up to date with each other.
    pub fn consult(&self, main: &mut Session) {
        main.note_block(Tick(self.newest_block.load(SeqCst)));
        self.rosters_learnt.store(main.rosters_learnt(), SeqCst);
    }
}

/// A lane's hold on the main session. That never takes a lane's lock, so they cannot wait for each other.
pub(super) struct Tie {
    shared: Arc<Mutex<Shared>>,
    waker: Waker,
    bulletin: Arc<Bulletin>,
    /// How much the main session and the lane had learnt when they last conferred.
    seen: Option<[u64; 2]>,
    next_comparison: Moment,
}

impl Tie {
    pub fn confer(&mut self, lane: &mut Session) {
        self.bulletin.newest_block.fetch_max(lane.newest_block().0, SeqCst);
        if self.seen != Some([self.bulletin.rosters_learnt.load(SeqCst), lane.rosters_learnt()]) {
            let main = &mut lock(&self.shared).session;
            main.learn_from(lane);
            lane.learn_from(main);
            self.bulletin.consult(main);
            self.seen = Some([main.rosters_learnt(), lane.rosters_learnt()]);
            self.waker.wake();
        }
    }

    pub fn compare(&mut self, lane: &mut Session) {
        let now = now();
        if now.steady >= self.next_comparison {
            self.next_comparison = now.steady + LANE_COMPARISON;
            lane.compare_with(now, &lock(&self.shared).session);
        }
    }
}

#[cfg(test)]
mod tests;
