//! A map that keeps only what was put in lately.

use std::{collections::HashMap, mem};

use baton_protocol::EntityKey;

pub struct Recent<T> {
    room: usize,
    newer: HashMap<EntityKey, T>,
    older: HashMap<EntityKey, T>,
}

impl<T> Recent<T> {
    /// An entry stays at least until `room` others have been put in since. It holds twice that at most.
    pub fn new(room: usize) -> Self {
        Self { room, newer: HashMap::new(), older: HashMap::new() }
    }

    pub fn get(&self, key: &EntityKey) -> Option<&T> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    pub fn remove(&mut self, key: &EntityKey) -> Option<T> {
        self.newer.remove(key).or_else(|| self.older.remove(key))
    }

    pub fn insert(&mut self, key: EntityKey, value: T) {
        self.older.remove(&key);
        self.newer.insert(key, value);
        if self.newer.len() > self.room {
            self.older = mem::take(&mut self.newer);
        }
    }

    pub fn len(&self) -> usize {
        self.older.len() + self.newer.len()
    }

    /// The older ones come first.
    pub fn iter(&self) -> impl Iterator<Item = (&EntityKey, &T)> {
        self.older.iter().chain(&self.newer)
    }
}
