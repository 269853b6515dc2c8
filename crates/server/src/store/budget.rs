//! History beyond `keep_ticks`, which a server keeps for as long as it fits a budget of disk.
//!
//! It lets a recorder that was down go on, and is backfilled only as far as one needs it.

use std::collections::BTreeMap;

use baton_protocol::RegionId;

use super::Store;

/// The segment that is being prepared, and the one that is kept for reuse.
const IDLE_SEGMENTS: u64 = 2;

/// How far back the budget reaches. A number beyond the log's end means that no segment fits.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    bytes: u64,
    /// The oldest segment that fits.
    pub kept_from: u64,
    /// The oldest segment that fits half of it.
    pub newer_half_from: u64,
}

impl Budget {
    pub const NONE: Self = Self { bytes: 0, kept_from: u64::MAX, newer_half_from: u64::MAX };
}

impl Store {
    /// Keeps old blocks and checkpoints until the disk holds this much. The last `keep_ticks` are
    /// kept whatever they take.
    pub fn keep_history(&mut self, bytes: u64) {
        self.budget.bytes = bytes;
        self.apportion_budget();
    }

    /// Whether the budget reaches back to all that the log holds of a region.
    pub(super) fn fits_budget(&self, region: RegionId) -> bool {
        let floor = &self.index.regions[&region].floor;
        let mut older = self.index.segments.range(..self.budget.kept_from);
        older.all(|(_, segment)| segment.heights.get(&region) <= Some(floor))
    }

    pub(super) fn apportion_budget(&mut self) {
        let (sizes, bytes) = (self.segment_sizes(), self.budget.bytes);
        let oldest_within = |bytes: u64| {
            let mut total = IDLE_SEGMENTS * self.segment_bytes;
            let fitting = sizes.iter().rev().take_while(|(_, size)| {
                total += **size;
                total <= bytes
            });
            fitting.last().map_or(u64::MAX, |(segment, _)| *segment)
        };
        self.budget = Budget {
            bytes,
            kept_from: oldest_within(bytes),
            newer_half_from: oldest_within(bytes / 2),
        };
    }

    /// What each segment takes, with its events and the checkpoints that its blocks go on from.
    fn segment_sizes(&self) -> BTreeMap<u64, u64> {
        let segments = self.index.segments.iter();
        let mut sizes = BTreeMap::from_iter(
            segments.map(|(number, it)| (*number, self.segment_bytes + it.events_end)),
        );
        for stored in self.index.regions.values() {
            for (height, bytes) in &stored.written {
                let segment = stored.segment_after(*height);
                *sizes.entry(segment.unwrap_or(self.log.end.segment)).or_default() += bytes;
            }
        }
        sizes
    }
}
