//! Who still needs each of the log's segments.

use std::{collections::BTreeMap, ops::RangeBounds};

use baton_protocol::{Height, RegionId};

/// What keeps a segment from being trimmed.
#[derive(Default)]
pub(crate) struct Segment {
    /// For each region, the highest height of its records in this segment. The segment is needed
    /// until the region's floor reaches that height.
    pub heights: BTreeMap<RegionId, Height>,
    /// The log's sequence number when compaction last copied something out of the segment.
    pub copied_at: Option<u64>,
    /// How much of the file of events beside it is named by its commits.
    pub events_end: u64,
}

#[derive(Default)]
pub(crate) struct Segments(BTreeMap<u64, Segment>);

impl Segments {
    pub fn get(&self, segment: u64) -> Option<&Segment> {
        self.0.get(&segment)
    }

    pub fn range(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, &Segment)> {
        self.0.range(range).map(|(number, segment)| (*number, segment))
    }

    pub(super) fn entry(&mut self, segment: u64) -> &mut Segment {
        self.0.entry(segment).or_default()
    }

    pub fn note_height(&mut self, segment: u64, region: RegionId, height: Height) {
        let highest = self.entry(segment).heights.entry(region).or_default();
        *highest = height.max(*highest);
    }

    pub fn note_events(&mut self, segment: u64, end: u64) {
        self.entry(segment).events_end = end;
    }

    /// The region needs nothing more from these segments.
    pub fn release(&mut self, range: impl RangeBounds<u64>, region: RegionId) {
        self.0.range_mut(range).for_each(|(_, segment)| _ = segment.heights.remove(&region));
    }

    /// Forgets the oldest segment and returns its number, if it is spare.
    pub(super) fn pop_if(&mut self, is_spare: impl Fn(u64, &Segment) -> bool) -> Option<u64> {
        let oldest = self.0.first_entry().filter(|it| is_spare(*it.key(), it.get()))?;
        Some(oldest.remove_entry().0)
    }
}
