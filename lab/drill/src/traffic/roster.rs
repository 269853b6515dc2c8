//! The members of a crowd that have not been retired, from the most commanded to the least.

use rand::{Rng, RngExt};
use rustc_hash::FxHashMap;

/// A prime above any count shares no factor with it, so no two ranks fall on one member.
const STRIDE: u64 = 2_654_435_761;

/// It takes memory only for the retired, so a crowd of millions costs nothing.
pub(super) struct Roster {
    count: u32,
    left: u32,
    /// Ranks are scattered over the members by `offset + rank * STRIDE`, modulo the count.
    offset: u64,
    /// Who took over the rank of one that was retired. That keeps the skew as it was.
    successors: FxHashMap<u32, u32>,
}

impl Roster {
    pub fn new(count: u32, rng: &mut impl Rng) -> Self {
        let offset = rng.random::<u32>().into();
        Self { count, left: count, offset, successors: FxHashMap::default() }
    }

    pub fn left(&self) -> u32 {
        self.left
    }

    pub fn member(&self, rank: u32) -> u32 {
        let first = || ((self.offset + u64::from(rank) * STRIDE) % u64::from(self.count)) as u32;
        self.successors.get(&rank).copied().unwrap_or_else(first)
    }

    pub fn retire(&mut self, rank: u32) {
        self.left -= 1;
        self.successors.insert(rank, self.member(self.left));
        self.successors.remove(&self.left);
    }
}
