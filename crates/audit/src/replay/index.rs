//! A region's index, worked out from its events and compared with what each header says.
//!
//! The servers change their counts and their trie a little in each tick. Here the counts are made afresh, and
//! the trie is only a rule for hashing a sorted set.

use std::collections::BTreeMap;

use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::Replay;
use crate::Breach;

/// The keys of the names that a region holds.
#[derive(Default)]
pub struct HeldNames {
    /// How many have each key. One that none has any more stays until its block ends.
    listed: BTreeMap<u32, i64>,
    this_tick: BTreeMap<u32, i64>,
    emptied: Vec<u32>,
    /// The hashes of nodes, by their depth and their first key.
    hashes: FxHashMap<(usize, u32), Hash>,
}

/// The bits of a key that are below a node of this depth.
fn low_bits(depth: usize) -> u32 {
    u32::MAX.checked_shr(depth as u32 * FORK_BRANCHES.ilog2()).unwrap_or(0)
}

impl HeldNames {
    pub fn count(&mut self, entity: &Entity, step: i64) {
        if let Some(NameKey(key)) = NameKey::of_entity(entity) {
            *self.this_tick.entry(key).or_default() += step;
        }
    }

    pub fn end_tick(&mut self) {
        while let Some((key, step)) = self.this_tick.pop_first() {
            if step == 0 {
                continue;
            } else if !self.listed.contains_key(&key) {
                self.forget_above(key);
            }
            let count = self.listed.entry(key).or_default();
            *count += step;
            self.emptied.extend((*count == 0).then_some(key));
        }
    }

    /// Returns the block's root.
    fn end_block(&mut self) -> Hash {
        let root = self.hash(0, 0);
        while let Some(key) = self.emptied.pop() {
            if self.listed.get(&key) == Some(&0) {
                self.listed.remove(&key);
                self.forget_above(key);
            }
        }
        root
    }

    fn forget_above(&mut self, key: u32) {
        (0..=KEY_DIGITS).for_each(|depth| _ = self.hashes.remove(&(depth, key & !low_bits(depth))));
    }

    fn hash(&mut self, depth: usize, first: u32) -> Hash {
        if let Some(known) = self.hashes.get(&(depth, first)) {
            return *known;
        }
        let below = self.listed.range(first..=first | low_bits(depth)).take(LEAF_KEYS_MAX + 1);
        let keys = Vec::from_iter(below.map(|(key, _)| NameKey(*key)));
        let hash = if keys.len() <= LEAF_KEYS_MAX {
            hash_name_leaf(&keys)
        } else {
            let width = low_bits(depth + 1) + 1;
            hash_name_fork(std::array::from_fn(|n| self.hash(depth + 1, first + n as u32 * width)))
        };
        self.hashes.insert((depth, first), hash);
        hash
    }
}

impl Replay {
    /// Checks what the header says of the tick that has just been replayed. Once the events have broken a rule,
    /// nothing can be expected of it.
    pub fn check_index(&mut self, header: &Header) {
        let names = (self.now == header.last_tick).then(|| self.live.names.end_block());
        let Some(roots) = header.index.filter(|_| self.log.is_empty()) else { return };
        let has_counted_tick = header.last_tick.last_counted() >= header.first_tick;
        if names.is_some_and(|names| names != roots.names) {
            self.report(
                Breach::FalseIndex,
                None,
                "its header's index lists other names than it holds",
            );
        } else if roots.counts.is_some() != has_counted_tick
            || (self.now.is_counted() && roots.counts != Some(self.counts().hash()))
        {
            self.report(
                Breach::FalseIndex,
                None,
                "its header's index has other counts than it holds",
            );
        }
    }

    fn counts(&self) -> SquareCounts {
        let layout = Squares::of(self.bounds);
        let mut squares = vec![KindCounts::default(); layout.count()];
        for entity in self.live().chain(&self.set_aside) {
            squares[usize::from(layout.at(self.place(entity)))][entity.kind as usize] += 1;
        }
        let borders =
            self.borders.iter().map(|it| it.counts(layout, self.now, self.world.tick_hz()));
        SquareCounts { tick: self.now, squares, borders: borders.collect() }
    }
}
