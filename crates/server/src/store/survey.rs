//! Reads one old segment, as a job, and says which blocks and what damage it holds.

use std::{collections::BTreeMap, io, sync::Arc};

use baton_protocol::*;

use super::{
    files::{events_name, read_if_there},
    log::{
        certificates::{Certificates, unpack_alone},
        entry::{Body, Entry, Events},
        segment_files::{Extent, Flush, Place, SegmentReader},
    },
};
use crate::{Disk, ServerError};

pub(super) enum Found {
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
    pub(super) world: Arc<World>,
    pub(super) reader: SegmentReader,
    pub(super) segment: u64,
    /// The first sound flush after this segment.
    pub(super) next: Link,
}

/// What a [`Survey`] has found.
pub(crate) struct Findings {
    pub(super) segment: u64,
    /// The first sound flush in the segment, or else after it.
    pub(super) first: Link,
    /// In the log's order.
    pub(super) found: Vec<Found>,
    pub(super) events_end: u64,
    /// The flushes that come after damage.
    pub(super) damage: Vec<Place>,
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
