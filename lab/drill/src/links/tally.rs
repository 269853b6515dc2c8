//! What the imitation did, and how late.

use std::{collections::BTreeMap, time::Duration};

use crate::report::{Latency, LinksReport};

/// Lateness is rounded up to a multiple of this.
const GRAIN_US: u64 = 50;

#[derive(Default)]
pub(super) struct Tally {
    pub dropped: u64,
    pub lost: u64,
    /// How many packets were so many microseconds late.
    late_us: BTreeMap<u64, u64>,
}

impl Tally {
    pub fn note_delivery(&mut self, late: Duration) {
        *self.late_us.entry((late.as_micros() as u64).next_multiple_of(GRAIN_US)).or_default() += 1;
    }

    pub fn plus(mut self, other: Self) -> Self {
        self.dropped += other.dropped;
        self.lost += other.lost;
        for (late_us, count) in other.late_us {
            *self.late_us.entry(late_us).or_default() += count;
        }
        self
    }

    pub fn report(&self) -> LinksReport {
        LinksReport {
            dropped: self.dropped,
            lost: self.lost,
            late_ms: Latency::from_counts(&self.late_us),
        }
    }
}
