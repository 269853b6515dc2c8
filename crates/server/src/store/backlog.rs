//! The old segments that a start has left unread. They are checked and indexed while the server runs.
//!
//! A job reads one segment at a time, the newest first, since that is the likeliest to be asked for.
//! Only their blocks are taken: the [opening](super::opening) has restated all else. Until the last is
//! read, nothing is trimmed, and nobody is told that a tick is gone.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use baton_protocol::*;

use super::{
    blocks::{Blocks, events::events_name},
    checkpoints::Checkpoints,
    files::read_if_there,
    log::{
        Log,
        certificates::{Certificates, unpack_alone},
        entry::{Body, Entry, Events},
        segment_files::{Extent, Flush, Place, SegmentReader},
    },
};
use crate::{Disk, ServerError};

enum Found {
    Block { commit: Arc<Commit>, extent: Extent, is_eventless: bool },
    Disowned(RegionId),
}

/// A sound flush, and the sequence number that the one before it must have.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub place: Place,
    pub previous: u64,
}

/// A job's task: to read one segment.
pub(crate) struct Survey {
    world: Arc<World>,
    reader: SegmentReader,
    segment: u64,
    /// The first sound flush after this segment.
    next: Link,
}

/// What a [`Survey`] has found.
pub(crate) struct Findings {
    segment: u64,
    /// The first sound flush in the segment, or else after it.
    first: Link,
    /// In the log's order.
    found: Vec<Found>,
    events_end: u64,
    /// The flushes that come after damage.
    damage: Vec<Place>,
}

impl Survey {
    pub fn run(self, disk: &dyn Disk) -> io::Result<Findings> {
        let Self { world, reader, segment, next } = self;
        let bytes = reader.read(segment)?;
        let events = read_if_there(disk, &events_name(segment), 0, usize::MAX)?;
        let (found, damage) = Default::default();
        let mut findings = Findings { segment, first: next, found, events_end: 0, damage };
        let (mut last, mut locks) = (None, BTreeMap::new());
        for flush in reader.flushes(segment, &bytes) {
            match last.replace(flush.sequence) {
                None => findings.first = Link { place: flush.place, previous: flush.previous },
                Some(last) if last != flush.previous => findings.damage.push(flush.place),
                Some(_) => {}
            }
            let taken = findings.take(&world, flush, &mut locks, &events);
            taken.ok_or_else(|| io::Error::other(ServerError::AnotherVersion.to_string()))?;
        }
        findings.damage.extend(last.filter(|last| *last != next.previous).map(|_| next.place));
        Ok(findings)
    }
}

impl Findings {
    /// `locks` has each region's last lock in the segment, with its offset.
    fn take(
        &mut self,
        world: &World,
        flush: Flush,
        locks: &mut BTreeMap<RegionId, (u64, Hashed<Header>)>,
        file: &[u8],
    ) -> Option<()> {
        let certificates = Certificates::unpack(world, flush.trailer)?;
        for (extent, bytes) in flush.entries() {
            match decode(bytes).ok()? {
                Entry::Lock { header, .. } => {
                    locks.insert(header.region, (extent.place.offset, header));
                }
                Entry::PackedLock { block, .. } => {
                    let Block { header, .. } = unpack_alone(world, &block)?;
                    locks.insert(header.region, (extent.place.offset, header));
                }
                Entry::Commit { body, certificate, events } => {
                    let is_eventless = match events {
                        Events::Whole(_) => false,
                        Events::Lost => true,
                        Events::Beside(span) => {
                            self.events_end = span.end();
                            !span.is_in(file)
                        }
                    };
                    let header = match body {
                        Body::Locked { region, offset, .. } => match locks.get(&region) {
                            Some((at, header)) if *at == u64::from(offset) => header.clone(),
                            // The lock was in a damaged flush, and the block is lost with it.
                            _ => continue,
                        },
                        Body::Packed(block) => unpack_alone::<Block>(world, &block)?.header,
                        Body::Past(header) => header,
                    };
                    let certificate = certificates.get(certificate)?;
                    let commit = Arc::new(Commit { header, certificate });
                    self.found.push(Found::Block { commit, extent, is_eventless });
                }
                Entry::Disowned(region, _) => self.found.push(Found::Disowned(region)),
                _ => {}
            }
        }
        Some(())
    }
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// The oldest first.
    unread: Vec<u64>,
    /// The first sound flush after those.
    next: Option<Link>,
    is_surveying: bool,
    /// What has been read and is not yet indexed, in the log's order.
    found: Vec<Found>,
    /// The regions that want their older blocks. One that disowns its past, or is given up, does not.
    regions: BTreeSet<RegionId>,
    /// How many segments in a row were begun with a backlog, and so without trimming.
    pub untrimmed: u32,
}

impl Backlog {
    pub fn new(unread: Vec<u64>, next: Link, regions: BTreeSet<RegionId>, untrimmed: u32) -> Self {
        Self { unread, next: Some(next), regions, untrimmed, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.unread.is_empty() && self.found.is_empty()
    }

    pub fn may_hold(&self, region: RegionId) -> bool {
        !self.is_empty() && self.regions.contains(&region)
    }

    pub fn has_found_more(&self) -> bool {
        !self.found.is_empty()
    }

    pub fn give_up(&mut self, region: RegionId) {
        self.regions.remove(&region);
    }

    /// The next segment's survey, once all that the last has found is indexed.
    pub fn survey(&mut self, world: &Arc<World>, log: &Log) -> Option<Survey> {
        let (&segment, next) = (self.unread.last()?, self.next?);
        if self.has_found_more() || std::mem::replace(&mut self.is_surveying, true) {
            return None;
        }
        Some(Survey { world: world.clone(), reader: log.reader(), segment, next })
    }

    /// Returns the flushes that come after damage.
    pub fn note(&mut self, findings: Findings, log: &mut Log) -> Vec<Place> {
        let Findings { segment, first, found, events_end, mut damage } = findings;
        self.unread.pop();
        (self.next, self.found, self.is_surveying) = (Some(first), found, false);
        log.segments.note_events(segment, events_end);
        if self.unread.is_empty() && first.place != (Place { segment, offset: 0 }) {
            damage.push(first.place);
        }
        damage
    }

    /// Indexes at most so many blocks, the newest first. One that was logged again keeps its later place.
    pub fn index(
        &mut self,
        most: usize,
        log: &mut Log,
        blocks: &mut Blocks,
        checkpoints: &mut Checkpoints,
    ) {
        for found in self.found.split_off(self.found.len().saturating_sub(most)).into_iter().rev() {
            match found {
                Found::Disowned(region) => self.give_up(region),
                Found::Block { commit, extent, is_eventless } => {
                    let Header { region, height, .. } = *commit.header;
                    if self.regions.contains(&region) && blocks.extent_of(region, height).is_none()
                    {
                        blocks.note(&mut log.segments, checkpoints, &commit, extent, is_eventless);
                    }
                }
            }
        }
    }
}
