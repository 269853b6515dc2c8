//! When each entity last left a region, by a release or by its retirement.
//!
//! A release is still shown while its destination is not heard from. The entity may meanwhile go on
//! to a region that is heard, and leave that one too. No sheet then has a newer copy, and only the
//! later exit shows that the release is out of date.

use baton_protocol::*;
use rustc_hash::FxHashMap;

/// The most exits that are kept in case a stale region turns out to have an earlier release.
const SPARE_MAX: usize = 1 << 18;

pub type Exit = (EntityId, Tick);

#[derive(Default)]
pub struct Exits {
    last: FxHashMap<EntityId, Tick>,
}

impl Exits {
    pub fn note(&mut self, exits: impl IntoIterator<Item = Exit>) {
        for (id, tick) in exits {
            let last = self.last.entry(id).or_insert(tick);
            *last = tick.max(*last);
        }
    }

    pub fn has_later(&self, (id, tick): Exit) -> bool {
        self.last.get(&id).is_some_and(|last| *last > tick)
    }

    pub fn is_full(&self) -> bool {
        self.last.len() > SPARE_MAX
    }

    /// Forgets all but those that put one of these releases out of date.
    pub fn keep_for(&mut self, releases: impl Iterator<Item = Exit>) {
        let outdated = releases.filter(|release| self.has_later(*release));
        self.last = outdated.map(|(id, _)| (id, self.last[&id])).collect();
    }
}
