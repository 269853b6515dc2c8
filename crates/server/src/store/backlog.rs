//! The old segments that a start has left unread. They are checked and indexed while the server runs.
//!
//! A job reads one segment at a time, the newest first, since that is the likeliest to be asked for.
//! Only their blocks are taken: the [opening](super::opening) has restated all else. Until the last is
//! read, nothing is trimmed, and nobody is told that a tick is gone.

use std::{collections::BTreeSet, sync::Arc};

use baton_protocol::*;

use super::{
    blocks::Blocks,
    checkpoints::Checkpoints,
    log::{Log, segment_files::Place},
    survey::{Findings, Found, Link, Survey},
};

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
