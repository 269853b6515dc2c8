//! How far each region has got, as any client has been shown.

use std::collections::BTreeMap;

use baton_protocol::*;

pub struct Shown {
    /// The region with more than f colluders, for which nothing is promised.
    doomed: Option<RegionId>,
    ticks: BTreeMap<RegionId, Tick>,
}

impl Shown {
    pub fn new(doomed: Option<RegionId>) -> Self {
        Self { doomed, ticks: BTreeMap::new() }
    }

    pub fn note(&mut self, header: &Header) {
        if Some(header.region) != self.doomed {
            let tick = self.ticks.entry(header.region).or_default();
            *tick = header.last_tick.max(*tick);
        }
    }

    pub fn newest_of(&self, regions: &[RegionId]) -> Tick {
        regions.iter().filter_map(|it| self.ticks.get(it)).copied().max().unwrap_or_default()
    }

    pub fn newest(&self) -> Option<Tick> {
        self.ticks.values().copied().max()
    }
}
