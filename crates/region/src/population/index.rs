//! From id to slot, in about eight bytes an entity: the ids themselves stay in the slab.
//!
//! One table would stop a tick for tens of milliseconds when it doubled under a stampede. So there
//! are many, and they take unequal shares of the ids, so that they do not all double at once.

use baton_protocol::{EntityId, prefetch};
use hashbrown::HashTable;

use super::slab::{Slab, Slot};
use crate::dice::scatter;

const TABLES: u64 = 256;

pub(super) struct Index(Vec<HashTable<Slot>>);

/// The table that holds an id, and the id's hash. The choice is skewed so that the first table gets
/// twice the ids of the last: for a uniform u in [0, 1), (2u + u²) / 3 is twice as dense at 0 as at
/// 1.
fn place(id: EntityId) -> (usize, u64) {
    let hash = scatter(id.0);
    // Choose the table by the middle bits, since a table itself uses the lowest and the highest
    // seven.
    let uniform = (hash >> 32) & 0xffff;
    let skewed = (2 * uniform + ((uniform * uniform) >> 16)) / 3;
    (((skewed * TABLES) >> 16) as usize, hash)
}

impl Index {
    /// With room for exactly these ids, so that a restore rehashes nothing.
    pub fn sized_for(ids: impl Iterator<Item = EntityId>) -> Self {
        let mut counts = [0; TABLES as usize];
        ids.for_each(|id| counts[place(id).0] += 1);
        Self(counts.map(HashTable::with_capacity).into())
    }

    pub fn find(&self, id: EntityId, slab: &Slab) -> Option<Slot> {
        let (table, hash) = place(id);
        self.0[table].find(hash, |slot| slab.at(*slot).entity.id == id).copied()
    }

    /// Prefetches what tells where the id's table is.
    pub fn prefetch(&self, id: EntityId) {
        prefetch(&self.0[place(id).0]);
    }

    /// Where the id's slot probably is. It reads neither the slot nor the record.
    pub fn likely_place(&self, id: EntityId) -> Option<&Slot> {
        let (table, hash) = place(id);
        self.0[table].iter_hash(hash).next()
    }

    pub fn insert(&mut self, id: EntityId, slot: Slot, slab: &Slab) {
        let (table, hash) = place(id);
        // A table that grows reads the id of each of its entities.
        if self.0[table].len() == self.0[table].capacity() {
            self.0[table].iter().for_each(|slot| slab.prefetch(*slot));
        }
        self.0[table].insert_unique(hash, slot, |slot| place(slab.at(*slot).entity.id).1);
    }

    pub fn remove(&mut self, id: EntityId, slot: Slot) {
        let (table, hash) = place(id);
        self.0[table].find_entry(hash, |other| *other == slot).expect("it is indexed").remove();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ids_are_spread_over_every_table_and_the_first_gets_twice_as_many_as_the_last() {
        let places = Vec::from_iter((0..100_000).map(EntityId).map(place));
        assert_eq!(BTreeSet::from_iter(places.iter().map(|(_, hash)| hash)).len(), places.len());
        let mut counts = [0; TABLES as usize];
        places.iter().for_each(|(table, _)| counts[*table] += 1);
        assert!(counts.iter().all(|count| (200..700).contains(count)), "{counts:?}");
        let [first, last] = [&counts[..16], &counts[240..]].map(|some| some.iter().sum::<u32>());
        assert!((180..220).contains(&(100 * first / last)), "{first} and {last}");
    }
}
