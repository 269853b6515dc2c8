//! Which regions are visited next.
//!
//! To write to a region is to read it, and keys' homes are all over the map. A client that wrote to them all
//! at once would read the whole world, and fall behind for good. So it goes round them, a few at a time, and
//! reads each only until that has answered. The more rows wait, the more of them share a visit.
//!
//! It stays with the regions that have its entities, since their releases say where those go. If they are
//! too many, the rest are visited too.

use std::collections::BTreeSet;

use baton_protocol::{RegionId, World};

use super::{
    tracks::Lane,
    tuning::{LATE_VISITS_PARTS, STAYS_PER_VISIT},
};
use crate::Options;

/// A region's place in the round. Siblings are together, since they share packets and certificates.
type Stop = (Option<RegionId>, RegionId);

fn stop(region: RegionId, world: &World) -> Stop {
    (world.edition().siblings(region).first().copied(), region)
}

pub(super) struct Visits {
    at_once: usize,
    last: Stop,
    /// The lanes that have had to wait while others were let in, since the last review.
    overtaken: BTreeSet<Lane>,
}

impl Visits {
    /// Clients begin their rounds in different places, or all would crowd the same few servers.
    pub fn new(world: &World, options: &Options) -> Self {
        let last = stop(RegionId((options.client.0 % world.regions().len() as u64) as u16), world);
        Self { at_once: options.visits_max.max(1), last, overtaken: BTreeSet::new() }
    }

    /// Otherwise all regions can be read at once.
    pub fn are_needed(&self, world: &World) -> bool {
        world.regions().len() > self.at_once
    }

    /// How many more regions it may stay with, beside so many.
    pub fn room_to_stay(&self, regions_read: usize) -> usize {
        self.at_once.saturating_mul(STAYS_PER_VISIT).saturating_sub(regions_read)
    }

    /// Which of the waiting lanes may be sent their rows, while these regions are being visited.
    pub fn admit(
        &mut self,
        mut waiting: Vec<Lane>,
        under_way: &BTreeSet<RegionId>,
        is_late: bool,
        world: &World,
    ) -> Vec<Lane> {
        let at_once = self.at_once.div_ceil(if is_late { LATE_VISITS_PARTS } else { 1 });
        let room = at_once.saturating_sub(under_way.len()).min(waiting.len());
        if room == 0 {
            return Vec::new();
        }
        let stop = |region| stop(region, world);
        waiting.sort_by_cached_key(|(_, region)| (stop(*region) <= self.last, stop(*region)));
        let rest = waiting.split_off(room);
        if self.overtaken.is_empty() {
            self.overtaken.extend(rest);
        }
        self.last = stop(waiting[room - 1].1);
        waiting
    }

    /// The lanes whose turn has come nearer since the last call.
    pub fn take_advanced(&mut self) -> BTreeSet<Lane> {
        std::mem::take(&mut self.overtaken)
    }
}
