//! When each region's feed next needs a step. A turn then costs nothing for regions that have no news.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Moment, RegionId};

#[derive(Default)]
pub(super) struct Alarms {
    by_time: BTreeSet<(Moment, RegionId)>,
    by_region: BTreeMap<RegionId, Moment>,
    touched: BTreeSet<RegionId>,
}

impl Alarms {
    /// Has the region stepped next time, whatever its alarm says.
    pub fn touch(&mut self, region: RegionId) {
        self.touched.insert(region);
    }

    /// Steps each region that is due, in order of region. `step` gives its next alarm. Returns the first of all.
    pub fn ring(&mut self, now: Moment, mut step: impl FnMut(RegionId) -> Moment) -> Moment {
        let due = self.by_time.iter().take_while(|(at, _)| *at <= now);
        self.touched.extend(due.map(|(_, region)| *region));
        while let Some(region) = self.touched.pop_first() {
            let at = step(region);
            if let Some(old) = self.by_region.insert(region, at) {
                self.by_time.remove(&(old, region));
            }
            self.by_time.insert((at, region));
        }
        self.by_time.first().map_or(Moment::NEVER, |(at, _)| *at)
    }
}
