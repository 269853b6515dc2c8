//! A map for a few keys, such as the agencies that have commands in one block.
//!
//! A server wakes to cold caches, so it pays for each place in memory that it touches, and hardly
//! for instructions. A `BTreeMap` of two entries is another place, and an allocation. This one
//! lies within its owner until it has more than `N` entries.

use smallvec::SmallVec;

/// Its entries are in order of key. Adding one moves those after it, so use it only for keys of
/// which the world's charter allows few.
#[derive(Clone, Debug)]
pub struct SmallMap<K, V, const N: usize>(SmallVec<[(K, V); N]>);

impl<K, V, const N: usize> Default for SmallMap<K, V, N> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<K: Ord, V, const N: usize> SmallMap<K, V, N> {
    fn place_of(&self, key: &K) -> Result<usize, usize> {
        self.0.binary_search_by(|(other, _)| other.cmp(key))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.place_of(key).ok().map(|place| &self.0[place].1)
    }

    /// The key's value, which begins as the default.
    pub fn at(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let place = self.place_of(&key).unwrap_or_else(|place| {
            self.0.insert(place, (key, V::default()));
            place
        });
        &mut self.0[place].1
    }

    pub fn remove(&mut self, key: &K) {
        if let Ok(place) = self.place_of(key) {
            self.0.remove(place);
        }
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.iter().map(|(_, value)| value)
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_an_ordered_map_within_its_own_room_and_beyond() {
        let (mut small, mut ordered) = (SmallMap::<u32, u32, 2>::default(), BTreeMap::new());
        for step in 0..200 {
            let key = step * step % 11;
            if step % 3 == 2 {
                small.remove(&key);
                ordered.remove(&key);
            } else {
                *small.at(key) += step;
                *ordered.entry(key).or_default() += step;
            }
            assert!(small.values().eq(ordered.values()));
            assert!((0..11).all(|key| small.get(&key) == ordered.get(&key)));
        }
    }
}
