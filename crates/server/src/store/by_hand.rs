//! The operator's commands that let a stopped server vote without rejoining.

use std::{io, sync::Arc};

use baton_group::{Fence, LogRecord};
use baton_protocol::*;

use super::{
    Store, checkpoints,
    files::remove_if_there,
    identity::server_with,
    log::{entry::Entry, segment_files::segment_number},
    votes::doubt::{FIRST_FLUSH, doubt_if_copied},
};
use crate::{Disk, ServerError, counter::second_stores_copy, tuning::SEGMENT_BYTES};

/// Makes a disk that may vote from the start. Do it once, before the server has ever run.
pub fn init(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
    genesis: impl FnMut(RegionId) -> io::Result<Vec<u8>>,
) -> Result<(), ServerError> {
    let (mut store, _) = Store::open(world.clone(), key, disk, SEGMENT_BYTES)?;
    if store.log.sequence() > 0 {
        return Err(ServerError::Initialised);
    }
    begin_regions(&mut store, server_with(world, key)?, genesis)?;
    store.votes.trust_council(&mut store.log);
    Ok(store.flush(FIRST_FLUSH)?)
}

/// The same for a server that was first started on an empty disk. If the council let it rejoin before any
/// tick was leased, it has never voted in a region, whatever disk it had before. If it votes nowhere and
/// knows of no tick, its log is begun again, so that the counter can still expose it.
pub fn init_late(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
    genesis: impl FnMut(RegionId) -> io::Result<Vec<u8>>,
    now: Now,
) -> Result<(), ServerError> {
    let mut store = open_whole(world, key, disk)?;
    let is_unstarted =
        |it: &Arc<CertifiedEntry>| it.entry.leased.max(it.entry.level_max) == world.first_tick();
    if store.votes.is_blank()
        && store.clock.entry(world).is_none_or(is_unstarted)
        && store.blocks.chains().values().all(|it| it.last().is_none())
    {
        let mut segments = store.disk.list()?.into_iter().filter(|it| segment_number(it).is_some());
        segments.try_for_each(|name| remove_if_there(&*store.disk, &name))?;
        return init(world, key, store.disk.clone(), genesis);
    }
    let has_only_sat_on_council = matches!(store.votes.fence(COUNCIL), Fence::Above(Height(1..)))
        && store.clock.entry(world).is_some_and(is_unstarted)
        && store.votes.regions().all(|region| store.votes.fence(region) == Fence::Forgotten);
    if !has_only_sat_on_council {
        return Err(ServerError::Initialised);
    }
    begin_regions(&mut store, server_with(world, key)?, genesis)?;
    Ok(store.flush_by_hand(now)?)
}

/// Opens the store with any last flush that a power cut has left in the second store alone.
fn open_whole(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
) -> Result<Store, ServerError> {
    let copy = second_stores_copy(&*disk);
    Ok(Store::open_with(world.clone(), key, (disk, &copy), SEGMENT_BYTES)?.0)
}

fn begin_regions(
    store: &mut Store,
    me: ServerId,
    mut genesis: impl FnMut(RegionId) -> io::Result<Vec<u8>>,
) -> Result<(), ServerError> {
    let world = store.world.clone();
    for region in world.first_edition().hosted_by(me) {
        let bytes = genesis(region)?;
        if !world.region(region).genesis.names(&bytes) {
            return Err(ServerError::WrongGenesis(region));
        }
        checkpoints::file::write(&*store.disk, (region, Height(0)), &bytes, &mut || {})?;
        store.append(region, &LogRecord::Fence(Fence::Above(Height(0))));
    }
    Ok(())
}

/// When a trusted disk votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// Once f+1 mates have said that they have kept their disks.
    WithoutLoss,
    /// At once, though the lost disks may have certified blocks that no survivor has.
    AcceptingLoss,
}

impl Trust {
    fn applies_to(self, fence: Fence) -> bool {
        matches!((fence, self), (Fence::Forgotten, _) | (Fence::Trusted(_), Self::AcceptingLoss))
    }

    fn above(self, height: Height) -> LogRecord {
        LogRecord::Fence(match self {
            Self::WithoutLoss => Fence::Trusted(height),
            Self::AcceptingLoss => Fence::Above(height),
        })
    }
}

/// Lets a stopped server vote again in groups that lost more than f disks, and so can never commit
/// its nonce. It may contradict a vote that it has forgotten: `docs/operating.md` says when that
/// is safe. With no region, it is trusted in the council alone. Returns, for each region,
/// the height above which it will vote.
pub fn trust_disk(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
    regions: &[RegionId],
    trust: Trust,
    now: Now,
) -> Result<Vec<Height>, ServerError> {
    let mut store = open_whole(world, key, disk)?;
    doubt_if_copied(&mut store.votes, &mut store.log, &*store.disk)?;
    store.votes.replace_fences(&mut store.log, |it| {
        if matches!(it, Fence::Copied(_)) { Fence::Forgotten } else { it }
    });
    let newest = |region: &RegionId| {
        let chain = store
            .blocks
            .chains()
            .get(region)
            .filter(|_| trust.applies_to(store.votes.fence(*region)));
        let blocks = chain.ok_or(ServerError::NotForgotten(*region))?.extents();
        Ok(blocks.keys().max().copied().unwrap_or_default())
    };
    let heights = regions.iter().map(newest).collect::<Result<Vec<_>, ServerError>>()?;
    for (region, height) in regions.iter().zip(&heights) {
        store.append(*region, &trust.above(*height));
    }
    // The council has lost the disks of the groups that it sits on. Going by those regions alone trusts
    // no more seats than it bears, whichever servers the other regions choose.
    let seats_council = |region| world.edition().council().regions().contains(region);
    if trust.applies_to(store.votes.fence(COUNCIL))
        && (regions.is_empty() || regions.iter().any(seats_council))
    {
        store.append(COUNCIL, &trust.above(Height(0)));
    } else if regions.is_empty() {
        return Err(ServerError::NotForgottenInCouncil);
    }
    store.log.append(&Entry::Vouched);
    store.flush_by_hand(now)?;
    store.drop_anchor()?;
    Ok(heights)
}

/// Takes the operator's word that a folder which is a copy, or in doubt, holds all that its server ever
/// wrote, so that the server votes without rejoining. A mate or a counter that shows otherwise is still
/// believed. Returns the regions in which it must rejoin all the same.
pub fn trust_moved_disk(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
    now: Now,
) -> Result<Vec<RegionId>, ServerError> {
    let mut store = open_whole(world, key, disk)?;
    store.votes.replace_fences(&mut store.log, |fence| match fence {
        Fence::Copied(height) | Fence::Doubted(height) => Fence::Above(height),
        other => other,
    });
    if !store.votes.is_blank() {
        store.log.append(&Entry::Vouched);
        store.flush_by_hand(now)?;
    }
    store.drop_anchor()?;
    let seats = Vec::from_iter(world.edition().hosted_by(server_with(world, key)?));
    let must_rejoin =
        |it: &RegionId| seats.contains(it) && store.votes.fence(*it) == Fence::Forgotten;
    Ok(store.votes.regions().filter(must_rejoin).collect())
}
