//! Telling that a border keeps refusing an entity. It is then free for a moment in each round, and a row
//! that leaves on the word of its return may always be late. So rows go on trying the region that it leaves.

use baton_protocol::{RegionId, Tick};

use super::tuning::REBOUND_TRIES;
use crate::tuning::RESTLESS_TICKS;

#[derive(Default)]
pub(super) struct Rebounds {
    /// The source and destination of its last release, unless it has been seen outside that source since.
    way: Option<(RegionId, RegionId)>,
    /// When it was last back in that source.
    back: Tick,
    /// How many more rows may find it gone from there, before they follow it.
    tries: u8,
}

impl Rebounds {
    /// A block of this region shows it come in.
    pub fn on_entry(&mut self, region: RegionId, tick: Tick) {
        self.way.take_if(|(source, _)| *source != region);
        (self.back, self.tries) = (tick, if self.way.is_some() { REBOUND_TRIES } else { 0 });
    }

    /// A block shows it leave. Returns the region for its next row.
    pub fn on_release(&mut self, way: (RegionId, RegionId), tick: Tick) -> RegionId {
        if tick.since(self.back) > RESTLESS_TICKS {
            self.tries = 0;
        }
        self.next_region(way)
    }

    /// The same for a row that has found it gone.
    pub fn on_miss(&mut self, way: (RegionId, RegionId)) -> RegionId {
        self.tries = self.tries.saturating_sub(1);
        self.next_region(way)
    }

    fn next_region(&mut self, way @ (source, to): (RegionId, RegionId)) -> RegionId {
        if self.way.replace(way) != Some(way) {
            self.tries = 0;
        }
        if self.tries > 0 { source } else { to }
    }
}
