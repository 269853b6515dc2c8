//! When each entity last left a region, by a release or by its retirement.
//!
//! A release is still shown while its destination is not heard from. The entity may meanwhile go on
//! to a region that is heard, and leave that one too. No sheet then has a newer copy, and only the
//! later exit shows that the release is out of date.
//!
//! Each region's exits are kept apart. More than f colluders can forge an id and retire it, and that
//! must hide nothing from those who do not read their region.

use std::collections::BTreeMap;

use baton_protocol::*;

/// The most exits that are kept in case a stale region turns out to have an earlier release.
const SPARE_MAX: usize = 1 << 18;

pub type Exit = (EntityId, Tick);

#[derive(Default)]
pub struct Exits {
    last: BTreeMap<(EntityId, RegionId), Tick>,
}

impl Exits {
    pub fn note(&mut self, region: RegionId, exits: impl IntoIterator<Item = Exit>) {
        for (id, tick) in exits {
            let last = self.last.entry((id, region)).or_insert(tick);
            *last = tick.max(*last);
        }
    }

    /// Whether the entity has left one of these regions since.
    pub fn has_later(&self, exit: Exit, regions: &[RegionId]) -> bool {
        self.later(exit).any(|((_, region), _)| regions.contains(&region))
    }

    fn later(&self, (id, tick): Exit) -> impl Iterator<Item = ((EntityId, RegionId), Tick)> {
        let all = self.last.range((id, RegionId(0))..=(id, RegionId(u16::MAX)));
        all.map(|(key, last)| (*key, *last)).filter(move |(_, last)| *last > tick)
    }

    pub fn is_full(&self) -> bool {
        self.last.len() > SPARE_MAX
    }

    /// Forgets all but those that put one of these releases out of date.
    pub fn keep_for(&mut self, releases: impl Iterator<Item = Exit>) {
        self.last = releases.flat_map(|release| self.later(release)).collect();
    }
}
