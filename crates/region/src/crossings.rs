//! An index of the borders' open releases, by entity.

use std::hash::BuildHasher;

use baton_protocol::*;
use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::ledger::{Entries, Ledger};

/// One entity in one open release. An entity can be in several at once, as when it goes A→B→C→A and
/// leaves again before the first is settled. Its newest crossing sorts last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Crossing {
    pub id: EntityId,
    pub hops: u32,
    pub to: RegionId,
    pub number: u64,
}

impl Crossing {
    /// One for the traveller and one for each rider.
    pub fn all_in(release: &Release, to: RegionId, number: u64) -> impl Iterator<Item = Self> {
        release.residents().map(move |member| Self {
            id: member.entity.id,
            hops: member.entity.hops,
            to,
            number,
        })
    }
}

pub(crate) type Crossings = Ledger<Crossing, (), ByEntity>;

#[derive(Default)]
pub(crate) struct ByEntity {
    table: HashTable<Crossing>,
    hasher: FixedState,
}

impl ByEntity {
    /// In no order.
    pub fn of(&self, id: EntityId) -> impl Iterator<Item = &Crossing> {
        self.table.iter_hash(self.hasher.hash_one(id)).filter(move |it| it.id == id)
    }

    pub fn newest(&self, id: EntityId) -> Option<&Crossing> {
        self.of(id).max()
    }

    /// Prefetches what it takes to add or remove these entities' crossings.
    pub fn warm(&self, ids: impl Iterator<Item = EntityId>) {
        ids.filter_map(|id| self.table.iter_hash(self.hasher.hash_one(id)).next())
            .for_each(prefetch);
    }

    pub fn salt(&mut self, salt: u64) {
        let hasher = FixedState::with_seed(salt);
        let before = std::mem::replace(self, Self { table: HashTable::new(), hasher });
        before.table.into_iter().for_each(|crossing| _ = self.set(crossing, Some(())));
    }

    /// Frees the room that a crowd has left.
    pub fn shrink(&mut self) {
        let ample = 4 * self.table.len() + 64;
        if self.table.capacity() > 4 * ample {
            self.table.shrink_to(ample, |it| self.hasher.hash_one(it.id));
        }
    }
}

impl Entries<Crossing, ()> for ByEntity {
    /// A release has a number of its own, so no crossing is added twice.
    fn set(&mut self, crossing: Crossing, is_open: Option<()>) -> Option<()> {
        let hash = self.hasher.hash_one(crossing.id);
        if is_open.is_some() {
            self.table.insert_unique(hash, crossing, |it| self.hasher.hash_one(it.id));
            return None;
        }
        self.table.find_entry(hash, |it| *it == crossing).ok().map(|entry| _ = entry.remove())
    }
}

impl FromIterator<(Crossing, ())> for ByEntity {
    fn from_iter<I: IntoIterator<Item = (Crossing, ())>>(crossings: I) -> Self {
        let mut all = Self::default();
        crossings.into_iter().for_each(|(crossing, ())| _ = all.set(crossing, Some(())));
        all
    }
}
