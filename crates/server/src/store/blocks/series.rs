//! An ordered map whose keys mostly come in rising order, as a region's heights and ticks do.
//!
//! Adding the highest key touches one cache line, where a B-tree touches several on each level. Adding
//! another moves the entries between it and the nearer end.

use std::{
    collections::VecDeque,
    ops::{Index, RangeInclusive},
};

pub(crate) struct Series<K, V>(VecDeque<(K, V)>);

impl<K: Ord + Copy, V> Series<K, V> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Where the key is, or would go.
    fn place_of(&self, key: K) -> Result<usize, usize> {
        // Each new block asks after itself and its parent.
        let mut newest = self.0.iter().enumerate().rev().take(2);
        match newest.find(|(_, (other, _))| *other <= key) {
            Some((place, (other, _))) if *other == key => Ok(place),
            Some((place, _)) => Err(place + 1),
            None => self.0.binary_search_by_key(&key, |(other, _)| *other),
        }
    }

    fn count_below(&self, key: K) -> usize {
        self.place_of(key).unwrap_or_else(|place| place)
    }

    fn count_up_to(&self, key: K) -> usize {
        self.place_of(key).map_or_else(|place| place, |place| place + 1)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.place_of(*key).ok().map(|place| &self.0[place].1)
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.place_of(key) {
            Ok(place) => self.0[place].1 = value,
            Err(place) => self.0.insert(place, (key, value)),
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.0.iter()
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn last(&self) -> Option<&(K, V)> {
        self.0.back()
    }

    pub fn first_from(&self, key: K) -> Option<&(K, V)> {
        self.0.get(self.count_below(key))
    }

    pub fn last_up_to(&self, key: K) -> Option<&(K, V)> {
        self.0.get(self.count_up_to(key).checked_sub(1)?)
    }

    /// The last entry whose value is below some bound, and the next. Values must rise with their keys.
    pub fn around(&self, is_below: impl Fn(&V) -> bool) -> [Option<&(K, V)>; 2] {
        let place = self.0.partition_point(|(_, value)| is_below(value));
        [place.checked_sub(1).and_then(|it| self.0.get(it)), self.0.get(place)]
    }

    pub fn remove(&mut self, keys: RangeInclusive<K>) {
        if !keys.is_empty() {
            self.0.drain(self.count_below(*keys.start())..self.count_up_to(*keys.end()));
            self.0.shrink_to(2 * self.0.len());
        }
    }
}

impl<K: Ord + Copy, V> Index<&K> for Series<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the series")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::Series;

    #[test]
    fn it_agrees_with_an_ordered_map_in_whatever_order_the_keys_come() {
        let (mut series, mut ordered) = (Series::new(), BTreeMap::new());
        let pair = |(key, value): (&u32, &u32)| (*key, *value);
        for step in 0..400 {
            let key = step * step % 23 + step / 20;
            if step % 7 == 6 {
                let keys = key..=key + step % 4;
                ordered.retain(|key, _| !keys.contains(key));
                series.remove(keys);
            } else {
                series.insert(key, step);
                ordered.insert(key, step);
            }
            assert!(series.iter().copied().eq(ordered.iter().map(pair)));
            assert_eq!(series.last().copied(), ordered.last_key_value().map(pair));
            for key in 0..45 {
                assert_eq!(series.get(&key), ordered.get(&key));
                assert_eq!(series.first_from(key).copied(), ordered.range(key..).next().map(pair));
                let last = ordered.range(..=key).next_back();
                assert_eq!(series.last_up_to(key).copied(), last.map(pair));
            }
        }
    }
}
