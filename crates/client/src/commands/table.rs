//! The queues of commands, by target. Finding one takes the same time however many there are.

use std::ops::Index;

use baton_protocol::{EntityId, prefetch};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Key, Target, errand::Errand};
use crate::tuning::PREFETCHED_TOGETHER;

/// Each target's queues are in order of key. An entity seldom has more than one.
#[derive(Default)]
pub(super) struct Table(FxHashMap<Target, Vec<(Key, Errand)>>);

impl Table {
    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Errand> {
        let queues = self.0.get_mut(&key.target)?;
        let place = place_of(key, queues).ok()?;
        Some(&mut queues[place].1)
    }

    pub fn get_or_insert_with(&mut self, key: Key, new: impl FnOnce() -> Errand) -> &mut Errand {
        let queues = self.0.entry(key.target).or_insert_with(|| Vec::with_capacity(1));
        let place = place_of(&key, queues).unwrap_or_else(|place| {
            queues.insert(place, (key, new()));
            place
        });
        &mut queues[place].1
    }

    pub fn remove(&mut self, key: &Key) {
        let Some(queues) = self.0.get_mut(&key.target) else { return };
        if let Ok(place) = place_of(key, queues) {
            queues.remove(place);
        }
        if queues.is_empty() {
            self.0.remove(&key.target);
        }
    }

    /// Draws these queues into the cache. Each is three pointers away, and all wait for each of those at once.
    pub fn prefetch(&self, keys: impl Iterator<Item = Key>) {
        let found = keys.filter_map(|key| self.0.get(&key.target)?.first());
        let found: SmallVec<[_; PREFETCHED_TOGETHER]> = found.inspect(|it| prefetch(*it)).collect();
        found.iter().filter_map(|(_, errand)| errand.queue.head()).for_each(prefetch);
    }

    pub fn has(&self, id: EntityId) -> bool {
        self.0.contains_key(&Target::Entity(id))
    }

    pub fn of_entity(&mut self, id: EntityId) -> impl Iterator<Item = (Key, &mut Errand)> {
        let queues = self.0.get_mut(&Target::Entity(id)).into_iter().flatten();
        queues.map(|(key, errand)| (*key, errand))
    }

    /// In order, so that nothing depends on the hashes.
    pub fn keys(&self) -> Vec<Key> {
        let mut keys = Vec::from_iter(self.0.values().flatten().map(|(key, _)| *key));
        keys.sort_unstable();
        keys
    }
}

impl Index<&Key> for Table {
    type Output = Errand;

    fn index(&self, key: &Key) -> &Errand {
        let queues = &self.0[&key.target];
        &queues[place_of(key, queues).expect("a command has its queue")].1
    }
}

fn place_of(key: &Key, queues: &[(Key, Errand)]) -> Result<usize, usize> {
    queues.binary_search_by(|(it, _)| it.cmp(key))
}
