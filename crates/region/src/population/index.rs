//! From id to slot, in about fourteen bytes an entity: the ids themselves stay in the slab.
//!
//! One table would stop a tick for tens of milliseconds when it doubled under a stampede. So there
//! are many, and they take unequal shares of the ids, so that they do not all double at once.

use baton_protocol::{EntityId, prefetch};
use hashbrown::HashTable;

use super::slab::{Slab, Slot};
use crate::dice::scatter;

const TABLES: u64 = 256;

pub(super) struct Index(Vec<HashTable<Entry>>);

pub(super) struct Entry {
    slot: Slot,
    check: Check,
}

/// Half of an id's hash. With that a table can grow, or find that it lacks an id, and read no record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Check(u32);

impl Check {
    /// A table uses the lowest bits and the highest seven.
    fn hash(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

/// The table that holds an id, and the id's check. The choice is skewed so that the first table gets
/// twice the ids of the last: for a uniform u in [0, 1), (2u + u²) / 3 is twice as dense at 0 as at
/// 1.
fn place(id: EntityId) -> (usize, Check) {
    let hash = scatter(id.0);
    let uniform = (hash >> 32) & 0xffff;
    let skewed = (2 * uniform + ((uniform * uniform) >> 16)) / 3;
    (((skewed * TABLES) >> 16) as usize, Check(hash as u32))
}

impl Index {
    /// With room for exactly these ids, so that a restore rehashes nothing.
    pub fn sized_for(ids: impl Iterator<Item = EntityId>) -> Self {
        let mut counts = [0; TABLES as usize];
        ids.for_each(|id| counts[place(id).0] += 1);
        Self(counts.map(HashTable::with_capacity).into())
    }

    pub fn find(&self, id: EntityId, slab: &Slab) -> Option<Slot> {
        let (table, check) = place(id);
        let is_it = |it: &Entry| it.check == check && slab.at(it.slot).entity.id == id;
        self.0[table].find(check.hash(), is_it).map(|it| it.slot)
    }

    /// Prefetches what tells where the id's table is.
    pub fn prefetch(&self, id: EntityId) {
        prefetch(&self.0[place(id).0]);
    }

    /// Where the id's entry probably is. It does not read that.
    pub fn likely_place(&self, id: EntityId) -> Option<&Entry> {
        let (table, check) = place(id);
        self.0[table].iter_hash(check.hash()).next()
    }

    /// Almost surely the id's slot. It reads no record.
    pub fn likely_slot(&self, id: EntityId) -> Option<Slot> {
        let (table, check) = place(id);
        self.0[table].find(check.hash(), |it| it.check == check).map(|it| it.slot)
    }

    pub fn insert(&mut self, id: EntityId, slot: Slot) {
        let (table, check) = place(id);
        self.0[table].insert_unique(check.hash(), Entry { slot, check }, |it| it.check.hash());
    }

    pub fn remove(&mut self, id: EntityId, slot: Slot) {
        let (table, check) = place(id);
        let entry = self.0[table].find_entry(check.hash(), |it| it.slot == slot);
        entry.ok().expect("it is indexed").remove();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ids_are_spread_over_every_table_and_the_first_gets_twice_as_many_as_the_last() {
        let places = Vec::from_iter((0..100_000).map(EntityId).map(place));
        assert_eq!(BTreeSet::from_iter(&places).len(), places.len());
        let mut counts = [0; TABLES as usize];
        places.iter().for_each(|(table, _)| counts[*table] += 1);
        assert!(counts.iter().all(|count| (200..700).contains(count)), "{counts:?}");
        let [first, last] = [&counts[..16], &counts[240..]].map(|some| some.iter().sum::<u32>());
        assert!((180..220).contains(&(100 * first / last)), "{first} and {last}");
    }
}
