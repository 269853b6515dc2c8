//! An ordered map whose changes since the last commit can be undone.

use std::{collections::BTreeMap, mem, ops::Deref};

use baton_protocol::Tick;

use crate::scratch::recycle;

/// Each key that was changed, with its value before.
pub(crate) type UndoLog<K, V> = Vec<(K, Option<V>)>;

pub(crate) struct Ledger<K, V> {
    entries: BTreeMap<K, V>,
    undo: UndoLog<K, V>,
    /// How many entries were left when the expired ones were last freed.
    pruned_to: usize,
}

impl<K: Ord, V> FromIterator<(K, V)> for Ledger<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self { entries: entries.into_iter().collect(), undo: Vec::new(), pruned_to: 0 }
    }
}

impl<K, V> Deref for Ledger<K, V> {
    type Target = BTreeMap<K, V>;
    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl<K: Ord + Copy, V> Ledger<K, V> {
    pub fn insert(&mut self, key: K, value: V) {
        self.undo.push((key, self.entries.insert(key, value)));
    }

    pub fn remove(&mut self, key: K) {
        self.undo.push((key, self.entries.remove(&key)));
    }

    pub fn commit(&mut self) {
        recycle(&mut self.undo);
    }

    pub fn swap_undo_log(&mut self, other: &mut UndoLog<K, V>) {
        mem::swap(&mut self.undo, other);
    }

    pub fn undo(&mut self) {
        while let Some((key, before)) = self.undo.pop() {
            match before {
                Some(value) => self.entries.insert(key, value),
                None => self.entries.remove(&key),
            };
        }
    }
}

impl<K: Ord + Copy, V: Copy> Ledger<K, V> {
    /// Frees the entries that no longer last, which cannot be undone, and lists the rest.
    pub fn keep(&mut self, lasts: impl Fn(&V) -> bool) -> Vec<(K, V)> {
        self.entries.retain(|_, value| lasts(value));
        self.entries.iter().map(|(key, value)| (*key, *value)).collect()
    }
}

/// Keys that are each remembered up to and including a tick.
impl<K: Ord + Copy> Ledger<K, Tick> {
    pub fn remembers(&self, key: K, now: Tick) -> bool {
        self.entries.get(&key).is_some_and(|expires| now <= *expires)
    }

    /// Frees the keys that expired before a committed tick, if the map has grown by half since that
    /// was last done. So each key pays for a few steps of a walk, and the map stays shallow.
    pub fn prune(&mut self, committed: Tick) {
        self.pruned_to = self.pruned_to.min(self.entries.len());
        if self.entries.len() > self.pruned_to + self.pruned_to / 2 {
            self.entries.retain(|_, expires| committed <= *expires);
            self.pruned_to = self.entries.len();
        }
    }

    /// Frees the expired keys and lists the rest. `remembers` already ignores expired keys, so this
    /// changes no result.
    pub fn sweep(&mut self, now: Tick) -> Vec<(K, Tick)> {
        self.keep(|expires| now <= *expires)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pruning_keeps_every_unexpired_key_and_at_most_half_as_many_others() {
        let mut ledger = Ledger::from_iter([]);
        for tick in 100..1_000 {
            ledger.insert(tick, Tick(tick + 99));
            ledger.commit();
            ledger.prune(Tick(tick));
            assert!((100.max(tick - 99)..=tick).all(|key| ledger.remembers(key, Tick(tick))));
            assert!(ledger.len() <= 150, "{} keys at tick {tick}", ledger.len());
        }
    }
}
