//! A map whose changes since the last commit can be undone.

use std::{
    collections::{BTreeMap, HashMap},
    hash::Hash,
    mem,
    ops::Deref,
};

use baton_protocol::Tick;
use foldhash::fast::FixedState;

use crate::scratch::recycle;

/// Each key that was changed, with its value before.
pub(crate) type UndoLog<K, V> = Vec<(K, Option<V>)>;

/// Keys that are each remembered up to and including a tick. They are looked up at random, which
/// takes one cache miss in a hash table and several in a tree.
pub(crate) type Remembered<K> = Ledger<K, Tick, HashMap<K, Tick, FixedState>>;

pub(crate) trait Entries<K, V> {
    /// Gives the key a value or none, and returns what it had.
    fn set(&mut self, key: K, value: Option<V>) -> Option<V>;
}

impl<K: Ord, V> Entries<K, V> for BTreeMap<K, V> {
    fn set(&mut self, key: K, value: Option<V>) -> Option<V> {
        let Some(value) = value else { return self.remove(&key) };
        self.insert(key, value)
    }
}

impl<K: Hash + Eq, V> Entries<K, V> for HashMap<K, V, FixedState> {
    fn set(&mut self, key: K, value: Option<V>) -> Option<V> {
        let Some(value) = value else { return self.remove(&key) };
        self.insert(key, value)
    }
}

pub(crate) struct Ledger<K, V, M = BTreeMap<K, V>> {
    entries: M,
    undo: UndoLog<K, V>,
    /// How many entries were left when the expired ones were last freed.
    pruned_to: usize,
}

impl<K, V, M: FromIterator<(K, V)>> FromIterator<(K, V)> for Ledger<K, V, M> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self { entries: entries.into_iter().collect(), undo: Vec::new(), pruned_to: 0 }
    }
}

impl<K, V, M> Deref for Ledger<K, V, M> {
    type Target = M;
    fn deref(&self) -> &M {
        &self.entries
    }
}

impl<K: Copy, V, M: Entries<K, V>> Ledger<K, V, M> {
    pub fn insert(&mut self, key: K, value: V) {
        self.undo.push((key, self.entries.set(key, Some(value))));
    }

    pub fn remove(&mut self, key: K) {
        self.undo.push((key, self.entries.set(key, None)));
    }

    /// For a change to how the entries are stored, which leaves each as it is.
    pub fn storage(&mut self) -> &mut M {
        &mut self.entries
    }

    pub fn commit(&mut self) {
        recycle(&mut self.undo);
    }

    pub fn swap_undo_log(&mut self, other: &mut UndoLog<K, V>) {
        mem::swap(&mut self.undo, other);
    }

    pub fn undo(&mut self) {
        while let Some((key, before)) = self.undo.pop() {
            self.entries.set(key, before);
        }
    }
}

impl<K: Ord + Copy, V: Copy> Ledger<K, V> {
    /// Frees the entries that no longer last, which cannot be undone.
    pub fn keep(&mut self, lasts: impl Fn(&V) -> bool) {
        self.entries.retain(|_, value| lasts(value));
    }

    pub fn list(&self, lasts: impl Fn(&V) -> bool) -> Vec<(K, V)> {
        let all = self.entries.iter().map(|(key, value)| (*key, *value));
        all.filter(|(_, value)| lasts(value)).collect()
    }
}

impl<K: Ord + Hash + Copy> Remembered<K> {
    pub fn salt(&mut self, salt: u64) {
        let salted = HashMap::with_hasher(FixedState::with_seed(salt));
        let entries = mem::replace(&mut self.entries, salted);
        self.entries.extend(entries);
    }

    pub fn remembers(&self, key: K, now: Tick) -> bool {
        self.entries.get(&key).is_some_and(|expires| now <= *expires)
    }

    /// Frees the keys that expired before a committed tick, if the map has grown by half since that
    /// was last done. So each key pays for a few steps of a walk.
    pub fn prune(&mut self, committed: Tick) {
        self.pruned_to = self.pruned_to.min(self.entries.len());
        if self.entries.len() > self.pruned_to + self.pruned_to / 2 {
            self.free_expired(committed);
        }
    }

    /// A walk takes as long as the table is large, so that follows what is left.
    pub fn free_expired(&mut self, now: Tick) {
        self.entries.retain(|_, expires| now <= *expires);
        self.pruned_to = self.entries.len();
        self.entries.shrink_to(2 * self.pruned_to);
    }

    /// In order of key.
    pub fn unexpired(&self, now: Tick) -> Vec<(K, Tick)> {
        let all = self.entries.iter().map(|(key, expires)| (*key, *expires));
        let mut rest = Vec::from_iter(all.filter(|(_, expires)| now <= *expires));
        rest.sort_unstable();
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_keys_are_listed_in_order_whatever_the_salt() {
        for salt in 0..4 {
            let mut ledger = Remembered::from_iter((0..99).map(|key| (key, Tick(key))));
            ledger.salt(salt);
            assert!(
                ledger.unexpired(Tick(40)).into_iter().eq((40..99).map(|key| (key, Tick(key))))
            );
        }
    }

    #[test]
    fn pruning_keeps_every_unexpired_key_and_at_most_half_as_many_others() {
        let mut ledger = Remembered::from_iter([]);
        for tick in 100..1_000 {
            ledger.insert(tick, Tick(tick + 99));
            ledger.commit();
            ledger.prune(Tick(tick));
            assert!((100.max(tick - 99)..=tick).all(|key| ledger.remembers(key, Tick(tick))));
            assert!(ledger.len() <= 150, "{} keys at tick {tick}", ledger.len());
        }
    }
}
