//! The identity file, which says whose disk this is, and the operator's manual operations on a
//! disk: `init`, `trust_disk` and `trust_moved_disk`.

use std::{io, sync::Arc};

use baton_group::{Fence, LogRecord};
use baton_protocol::*;
use borsh::BorshDeserialize;

use super::{
    Store, checkpoint_file,
    doubt::FIRST_FLUSH,
    entry::Entry,
    files::{read_if_there, write_whole},
    stored_region::StoredRegion,
};
use crate::{Disk, ServerError, tuning::SEGMENT_BYTES};

pub(super) const IDENTITY: &str = "identity";

pub(crate) fn server_with(world: &World, key: &SecretKey) -> Result<ServerId, ServerError> {
    match world.edition().party_with(&key.public()) {
        Some(Party::Server(server)) => Ok(server),
        _ => Err(ServerError::WrongKey(key.public())),
    }
}

/// Refuses a disk of another world or server, or one that needs an upgrade. Any other is marked as ours
/// before anything is logged that an older Baton could not read.
pub(super) fn claim(disk: &dyn Disk, world: &World, me: ServerId) -> Result<(), ServerError> {
    match disk_format(disk, world, me)? {
        Some(FORMAT) => Ok(()),
        Some(older @ format8::FORMAT) => Err(ServerError::NotUpgraded(older)),
        None | Some(_) => Ok(mark_format(disk, world, me)?),
    }
}

/// The format that a disk is marked with, or `None` if its identity file is missing or damaged.
/// Refuses a disk of another world or server, or of a format that we cannot read.
pub(super) fn disk_format(
    disk: &dyn Disk,
    world: &World,
    me: ServerId,
) -> Result<Option<Format>, ServerError> {
    let bytes = read_if_there(disk, IDENTITY, 0, 1 << 10)?;
    let Some((id, server, format)) = read_mark(&bytes) else { return Ok(None) };
    format.require_readable().map_err(ServerError::AnotherFormat)?;
    if id != world.id() {
        return Err(ServerError::AnotherWorld(id));
    }
    if server != me {
        return Err(ServerError::AnotherServer(server));
    }
    Ok(Some(format))
}

/// Marks a disk with our format, in one step. No older Baton opens it afterwards.
pub(super) fn mark_format(disk: &dyn Disk, world: &World, me: ServerId) -> io::Result<()> {
    let mark = encode(&(world.id(), me, FORMAT));
    let parts = [&mark[..], &crc32fast::hash(&mark).to_le_bytes()];
    write_whole(disk, IDENTITY, parts.into_iter(), &mut || {})
}

/// Parses the identity file. That begins with the world, the server and the format, and ends with a
/// CRC of all before it. Every future format must keep this layout, or an older server would take
/// its disks for damaged ones. Format 1 has no format field.
fn read_mark(bytes: &[u8]) -> Option<(Hash, ServerId, Format)> {
    let (mark, crc) = bytes.split_last_chunk()?;
    let mut rest = (crc32fast::hash(mark) == u32::from_le_bytes(*crc)).then_some(mark)?;
    let (id, server) = BorshDeserialize::deserialize(&mut rest).ok()?;
    let format = if rest.is_empty() { Format(1) } else { Format::deserialize(&mut rest).ok()? };
    Some((id, server, format))
}

/// Makes a disk that may vote from the start. Do it once, before the server has ever run.
pub fn init(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
    mut genesis: impl FnMut(RegionId) -> io::Result<Vec<u8>>,
) -> Result<(), ServerError> {
    let (mut store, _) = Store::open(world.clone(), key, disk.clone(), SEGMENT_BYTES)?;
    if store.sequence() > 0 {
        return Err(ServerError::Initialised);
    }
    for region in world.first_edition().hosted_by(server_with(world, key)?) {
        let bytes = genesis(region)?;
        if !world.region(region).genesis.names(&bytes) {
            return Err(ServerError::WrongGenesis(region));
        }
        checkpoint_file::write(&*disk, (region, Height(0)), &bytes, &mut || {})?;
        store.append(region, &LogRecord::Fence(Fence::Above(Height(0))));
    }
    store.trust_council();
    Ok(store.flush(FIRST_FLUSH)?)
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
    now: Now,
) -> Result<Vec<Height>, ServerError> {
    let (mut store, _) = Store::open(world.clone(), key, disk, SEGMENT_BYTES)?;
    store.doubt_if_copied()?;
    store.replace_fences(|it| if matches!(it, Fence::Copied(_)) { Fence::Forgotten } else { it });
    let has_forgotten = |stored: &&StoredRegion| stored.fence == Fence::Forgotten;
    let newest = |region: &RegionId| {
        let stored = store.index.regions.get(region).filter(has_forgotten);
        let blocks = &stored.ok_or(ServerError::NotForgotten(*region))?.blocks;
        Ok(blocks.keys().max().copied().unwrap_or_default())
    };
    let heights = regions.iter().map(newest).collect::<Result<Vec<_>, ServerError>>()?;
    // If the disk is blank, record a sequence number from the clock, so that it accounts for every
    // earlier incarnation as a blank start does. Otherwise the first mate to show one of our old
    // stamps would make us forget our votes again.
    let earlier_incarnations =
        if store.is_blank() { now.unix_us.try_into().unwrap_or(0) } else { 0 };
    for (region, height) in regions.iter().zip(&heights) {
        store.append(*region, &LogRecord::Fence(Fence::Above(*height)));
    }
    // The council has lost the disks of the groups that it sits on. Going by those regions alone trusts
    // no more seats than it bears, whichever servers the other regions choose.
    let seats_council = |region| world.edition().council().regions().contains(region);
    if store.fence(COUNCIL) == Fence::Forgotten
        && (regions.is_empty() || regions.iter().any(seats_council))
    {
        store.trust_council();
    } else if regions.is_empty() {
        return Err(ServerError::NotForgottenInCouncil);
    }
    store.log.append(&Entry::Vouched);
    store.flush(store.sequence().max(earlier_incarnations) + 1)?;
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
) -> Result<Vec<RegionId>, ServerError> {
    let (mut store, _) = Store::open(world.clone(), key, disk, SEGMENT_BYTES)?;
    store.replace_fences(|fence| match fence {
        Fence::Copied(height) | Fence::Doubted(height) => Fence::Above(height),
        other => other,
    });
    if !store.is_blank() {
        store.log.append(&Entry::Vouched);
        store.flush(store.sequence() + 1)?;
    }
    store.drop_anchor()?;
    let seats = Vec::from_iter(world.edition().hosted_by(server_with(world, key)?));
    let must_rejoin = |it: &RegionId| seats.contains(it) && store.fence(*it) == Fence::Forgotten;
    Ok(store.regions().filter(must_rejoin).collect())
}
