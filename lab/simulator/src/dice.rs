//! All the chance in a run. Integers only, so that a seed means the same on every machine.

use std::{ops::RangeInclusive, time::Duration};

use rand::{
    RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    seq::SliceRandom,
};
use rand_chacha::ChaCha8Rng;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Dice of its own for one part, so that a change in what it draws leaves the others alone.
    pub fn fork(&mut self) -> Self {
        Self::new(self.0.random())
    }

    /// Dice of its own that take no draw from these, so that every seed keeps its other faults.
    pub fn aside(&self) -> Self {
        let mut other = self.0.clone();
        other.set_stream(self.0.get_stream() + 1);
        Self(other)
    }

    pub fn bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }

    pub fn roll<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        self.0.random_ratio(chance, 100)
    }

    /// Each order of magnitude is about as likely as another.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let octave = low << self.roll(0..=((high - 1) / low).max(1).ilog2());
        self.roll(octave..=high.min(2 * octave))
    }

    pub fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.scale(range))
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.micros(range.start() * 1_000..=range.end() * 1_000)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.roll(0..=most.as_micros() as u64))
    }

    pub fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items = Vec::from_iter(items);
        (!items.is_empty()).then(|| items.swap_remove(self.roll(0..items.len())))
    }

    pub fn among<T: Copy, const N: usize>(&mut self, items: [T; N]) -> T {
        items[self.roll(0..N)]
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items = Vec::from_iter(items);
        items.shuffle(&mut self.0);
        items
    }
}
