//! What the log's entries look like on disk. Blocks and events are packed as they are on a link,
//! and a block is written once: with its lock, which its commit then points back to.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use baton_group::{CouncilVotes, LogRecord};
use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{
    certificates::{Held, pack_alone},
    segment_files::{Extent, Place},
};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    /// Any record but a lock or a commit. These are small or rare, and stay in Borsh.
    Replica(RegionId, LogRecord),
    Evidence(Evidence, Vec<ServerId>),
    /// The damage before this place has been dealt with: every replica forgot its votes because of
    /// it.
    DamageSeen(Place),
    /// Only formats 8 to 10 wrote this. The header cannot be read without the inputs.
    PackedLock {
        block: Bytes,
        polka: Held,
    },
    Commit {
        body: Body,
        certificate: Held,
        events: Events,
    },
    /// Only format 8 wrote this.
    Schedule(Arc<format8::SignedSchedule>, Pledges),
    /// The region's blocks so far, and its checkpoints up to this height, may be forged.
    Disowned(RegionId, Height),
    /// For how long the server had run on this disk, in all: when it last started, and shortly
    /// before this flush.
    Uptime {
        run_began_us: u64,
        now_us: u64,
    },
    /// Only format 8 wrote this.
    Moved(i64),
    /// The newest stamp that a mate has been seen to make. It can expose that mate's old disk.
    Stamp(ServerId, Stamp),
    /// Only format 8 wrote this.
    Pledged(Pledged),
    /// Only formats 9 and 10 wrote this.
    Recorders(AgencyId, Vec<(u64, BTreeMap<RegionId, Tick>)>),
    /// The newest entry of the clock's log.
    Clock(Arc<CertifiedEntry>),
    CouncilVotes(CouncilVotes),
    /// An operator says that the disk is whole. That holds for as long as this flush is the last.
    Vouched,
    Sightings(Sightings),
    /// `Evidence` as format 10 wrote it, with the time of day at which it was verified.
    DatedEvidence(Evidence, Vec<ServerId>, i64),
    /// The last tick that was played before the server heard of a change that put it off.
    Overrun(Tick),
    Lock {
        header: Hashed<Header>,
        inputs: Bytes,
        polka: Held,
    },
    Opening(Opening),
}

/// Ends what a segment's first flush restates. It has what else a start would learn from older segments,
/// but for their blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Opening {
    /// The oldest segment that a start must read before the server votes.
    pub needed_from: u64,
    /// How many segments in a row, up to this one, were begun without trimming.
    pub untrimmed: u32,
    /// The sequence numbers that starts have left out, each with the segment whose flush shows that.
    pub skipped: Vec<(u64, Range<u64>)>,
    pub ages: Ages,
}

/// How old the log's parts are. The times are those of [`Entry::Uptime`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Ages {
    pub run_began_us: u64,
    pub overdue: Place,
    /// Later ends of the log, each with the uptime at which it was the end.
    pub ends: Vec<(u64, Place)>,
}

// What format 8 kept of its agreement on the clock. It is read past, and means nothing now.
type Receipts = Vec<(ServerId, Signature)>;
type Pledges = (RegionId, BTreeMap<u32, Receipts>);
type Pledged = (Arc<format8::SignedSchedule>, Receipts, Pledges, u32, u32);

/// The header of a committed block, and its inputs if we ever had them.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    /// They are in the region's last lock, which is at this offset in the same segment. No entry
    /// points into another segment, so each segment can be trimmed or compacted by itself.
    Locked {
        region: RegionId,
        offset: u32,
        len: u32,
    },
    Packed(Bytes),
    /// This server never executed the block, and keeps it only for clients.
    Past(Hashed<Header>),
}

impl Body {
    pub fn packed(world: &World, header: &Hashed<Header>, inputs: &Inputs) -> Self {
        let block = Block { header: header.clone(), inputs: inputs.clone() };
        Self::Packed(pack_alone(world, &block).into())
    }

    /// `None` unless an entry in `segment` can point to the lock.
    pub fn locked(region: RegionId, lock: Extent, segment: u64) -> Option<Self> {
        let offset = lock.place.offset.try_into().ok().filter(|_| lock.place.segment == segment)?;
        Some(Self::Locked { region, offset, len: lock.len })
    }
}

/// How a commit holds its block's packed events.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Events {
    Whole(Bytes),
    Beside(Span),
    /// They were lost already when compaction copied the commit.
    Lost,
}

/// Where events are in the file beside their commit's segment. The CRC is kept with the commit, so
/// that nothing else which a crash has left there can pass for them.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Span {
    pub offset: u32,
    len: u32,
    crc: u32,
}

impl Span {
    pub fn of(offset: u64, events: &[u8]) -> Option<Self> {
        let (offset, len) = (offset.try_into().ok()?, events.len().try_into().ok()?);
        Some(Self { offset, len, crc: crc32fast::hash(events) })
    }

    pub fn fits(self, events: &[u8]) -> bool {
        Self::of(self.offset.into(), events) == Some(self)
    }

    pub fn is_in(self, file: &[u8]) -> bool {
        self.fits(file.get(self.offset as usize..self.end() as usize).unwrap_or_default())
    }

    pub fn len(self) -> usize {
        self.len as usize
    }

    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }
}

pub(crate) fn pack_events(world: &World, header: &Header, changes: &[u8]) -> Bytes {
    pack_changes(world, header.region, header.first_tick, changes).into()
}

pub(crate) fn unpack_events(world: &World, header: &Header, events: &[u8]) -> Option<Bytes> {
    let changes =
        unpack_changes(world, header.region, header.first_tick, events, u32::MAX as usize);
    changes.ok().map(Bytes::from)
}
