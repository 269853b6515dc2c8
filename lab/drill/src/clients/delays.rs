//! The two ends of a command's wait, which show a commander that is late by itself.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::report::Latency;

/// How many waited how long, to the millisecond.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Delays(BTreeMap<u64, u64>);

impl Delays {
    pub(super) fn note(&mut self, wait_us: i64) {
        *self.0.entry((wait_us.max(0) as u64).next_multiple_of(1_000)).or_default() += 1;
    }

    pub(super) fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(wait_us, n)| *self.0.entry(wait_us).or_default() += n);
    }

    pub fn latency(&self) -> Latency {
        Latency::from_counts(&self.0)
    }
}
