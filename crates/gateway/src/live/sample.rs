//! A sample of up to a given number of entities, which keeps no more than twice that in memory.
//!
//! Fire and aircraft come first, then those whose ids hash lowest. So the sample is even, an entity
//! stays in it from one request to the next, and two copies of one entity sort side by side.

use baton_protocol::Kind;

use crate::seen::Seen;

type Rank = (bool, u64);

pub struct Sample<'a> {
    limit: usize,
    /// The entities kept so far. Each has its rank beside it, so that sorting does not visit
    /// entities all over memory.
    kept: Vec<(Rank, Seen<'a>)>,
    /// Nothing that ranks after this can be in the sample.
    cutoff: Rank,
    offered: usize,
}

fn rank(Seen { entity, .. }: &Seen) -> Rank {
    // Fibonacci hashing, which is one-to-one and spreads each birth region's serials evenly.
    let hash = entity.id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (matches!(entity.kind, Kind::Person | Kind::Vehicle), hash)
}

impl<'a> Sample<'a> {
    pub fn new(limit: usize) -> Self {
        Self { limit, kept: Vec::new(), cutoff: (true, u64::MAX), offered: 0 }
    }

    pub fn offer(&mut self, seen: Seen<'a>) {
        self.offered += 1;
        let rank = rank(&seen);
        if rank <= self.cutoff {
            self.kept.push((rank, seen));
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

    /// The newest copy of each, and how many were offered.
    pub fn finish(mut self) -> (Vec<Seen<'a>>, usize) {
        if self.kept.len() > self.limit {
            self.thin();
        }
        let newest_first = |a: &Seen, b: &Seen| b.entity.hops.cmp(&a.entity.hops);
        self.kept.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| newest_first(&a.1, &b.1)));
        let copies = self.kept.len();
        self.kept.dedup_by_key(|(rank, _)| *rank);
        let total = self.offered - (copies - self.kept.len());
        (self.kept.into_iter().take(self.limit).map(|(_, seen)| seen).collect(), total)
    }
}
