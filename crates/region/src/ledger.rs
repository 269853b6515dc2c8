//! An ordered map whose changes since the last commit can be undone.

use std::{collections::BTreeMap, mem, ops::Deref};

use baton_protocol::Tick;

use crate::scratch::recycle;

/// Each key that was changed, with its value before.
pub(crate) type UndoLog<K, V> = Vec<(K, Option<V>)>;

pub(crate) struct Ledger<K, V> {
    entries: BTreeMap<K, V>,
    undo: UndoLog<K, V>,
}

impl<K: Ord, V> FromIterator<(K, V)> for Ledger<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self { entries: entries.into_iter().collect(), undo: Vec::new() }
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

    /// Frees the expired keys and lists the rest. `remembers` already ignores expired keys, so this
    /// changes no result.
    pub fn sweep(&mut self, now: Tick) -> Vec<(K, Tick)> {
        self.keep(|expires| now <= *expires)
    }
}
