//! A sample of up to a given number of entities, which keeps little more than that in memory.
//!
//! A *class* is one agency's entities of one kind. Those of them with attributes, such as a name, are also one.
//! The classes take turns at the first places, so that a few engines are not crowded out by many cars.
//! Any places that are left go to fire and aircraft, and then evenly to the rest. Those whose ids hash
//! lowest always come first, so an entity stays in the sample from one request to the next, and two
//! copies of one entity sort side by side.

use baton_protocol::{AgencyId, Kind};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::seen::Seen;

/// The most places that a class gets by turns. With more, a large sample would not show where crowds are.
const TURNS: usize = 1_000;

type Rank = (bool, u64);

pub struct Sample {
    all: Lowest,
    classes: FxHashMap<(AgencyId, u8, bool), Lowest>,
    offered: usize,
}

/// The entities of lowest rank. It keeps no more than twice its limit.
struct Lowest {
    limit: usize,
    /// Each has its rank beside it, so that sorting does not visit entities all over memory.
    kept: Vec<(Rank, Seen)>,
    /// Nothing that ranks after this can be among them.
    cutoff: Rank,
}

fn rank(Seen { entity, .. }: &Seen) -> Rank {
    // Fibonacci hashing, which is one-to-one and spreads each birth region's serials evenly.
    let hash = entity.id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (matches!(entity.kind, Kind::Person | Kind::Vehicle), hash)
}

impl Sample {
    pub fn new(limit: usize) -> Self {
        Self { all: Lowest::new(limit), classes: FxHashMap::default(), offered: 0 }
    }

    pub fn offer(&mut self, seen: &Seen) {
        self.offered += 1;
        let (rank, turns) = (rank(seen), self.all.limit.min(TURNS));
        let entity = &seen.entity;
        let mut offer_among = |named: bool| {
            let class = self.classes.entry((entity.agency, entity.kind as u8, named));
            class.or_insert_with(|| Lowest::new(turns)).offer(rank, seen);
        };
        offer_among(false);
        if !entity.attributes.is_empty() {
            offer_among(true);
        }
        self.all.offer(rank, seen);
    }

    /// The newest copy of each, with those that can best be spared last, and how many were offered.
    pub fn finish(self) -> (Vec<Seen>, usize) {
        let limit = self.all.limit;
        let (all, copies) = self.all.finish();
        let classes = self.classes.into_values().map(|class| class.finish().0);
        let mut turns = Vec::from_iter(classes.flat_map(|class| class.into_iter().enumerate()));
        turns.sort_unstable_by_key(|(turn, (rank, seen))| (*turn, *rank, seen.entity.agency));
        let mut taken = FxHashSet::default();
        turns.retain(|(_, (rank, _))| taken.insert(*rank));
        // The class of the named lacks a newer copy that has lost its name.
        for (_, (rank, seen)) in &mut turns {
            if let Ok(place) = all.binary_search_by_key(rank, |(rank, _)| *rank) {
                *seen = all[place].1.clone();
            }
        }
        let rest = all.into_iter().filter(|(rank, _)| !taken.contains(rank));
        let chosen = turns.into_iter().map(|(_, ranked)| ranked).chain(rest);
        (chosen.take(limit).map(|(_, seen)| seen).collect(), self.offered - copies)
    }
}

impl Lowest {
    fn new(limit: usize) -> Self {
        Self { limit, kept: Vec::new(), cutoff: (true, u64::MAX) }
    }

    fn offer(&mut self, rank: Rank, seen: &Seen) {
        if rank <= self.cutoff {
            self.kept.push((rank, seen.clone()));
            if self.kept.len() > 2 * self.limit {
                self.thin();
            }
        }
    }

    /// Drops the entities that rank past the limit. It drops all copies of an entity or none, so
    /// that an old copy is never left to stand for it.
    fn thin(&mut self) {
        self.cutoff = self.kept.select_nth_unstable_by_key(self.limit, |(rank, _)| *rank).1.0;
        self.kept.retain(|(rank, _)| *rank <= self.cutoff);
    }

    /// The newest copy of each, in order, and how many older copies it has dropped.
    fn finish(mut self) -> (Vec<(Rank, Seen)>, usize) {
        if self.kept.len() > self.limit {
            self.thin();
        }
        let newest_first = |a: &Seen, b: &Seen| b.entity.hops.cmp(&a.entity.hops);
        self.kept.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| newest_first(&a.1, &b.1)));
        let with_copies = self.kept.len();
        self.kept.dedup_by_key(|(rank, _)| *rank);
        let copies = with_copies - self.kept.len();
        self.kept.truncate(self.limit);
        (self.kept, copies)
    }
}
