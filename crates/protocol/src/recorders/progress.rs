//! How far a recorder has synced its regions.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{RegionId, Tick};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecorderProgress {
    /// It has this tick of all its regions but the halted ones.
    pub tick: Tick,
    /// The regions that have no later tick to give it, by its own word. They are listed apart, so that a group that is
    /// down, or far behind the clock, does not hold the rest of the world.
    pub halted: BTreeMap<RegionId, Tick>,
}

impl RecorderProgress {
    pub fn of(&self, region: RegionId) -> Tick {
        self.halted.get(&region).map_or(self.tick, |tick| self.tick.min(*tick))
    }

    /// The further of the two in each region. So receipts may come twice, or in any order.
    pub fn join(&self, other: &Self) -> Self {
        let tick = self.tick.max(other.tick);
        let regions = self.halted.keys().chain(other.halted.keys());
        let halted = regions.map(|region| (*region, self.of(*region).max(other.of(*region))));
        Self { tick, halted: halted.filter(|(_, last)| *last < tick).collect() }
    }
}
