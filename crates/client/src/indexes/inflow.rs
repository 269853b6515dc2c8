//! How many bytes of whole lists may be on their way at once.
//!
//! A server sends only the changes to lists that the reader had a moment ago. If all were asked for at once, the first
//! would be too old for that by the time that the link was free, and it would carry whole lists for ever. So no more
//! is asked for than has lately come in [`LISTS_QUEUE`].

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use baton_protocol::{EXCERPT_BYTES_MAX, Moment, ServerId};

use crate::tuning::{
    INDEX_HEDGE, LISTS_BYTES_GUESS, LISTS_BYTES_MIN, LISTS_BYTES_PER_S_MIN, LISTS_QUEUE,
};

/// A query, and the server that was asked it.
type Asking = (u64, ServerId);

#[derive(Default)]
pub(super) struct Inflow {
    /// The bytes that each answer is expected to have, and when it is overdue.
    awaited: BTreeMap<Asking, (usize, Moment)>,
    /// The answers of the last [`LISTS_QUEUE`].
    come: VecDeque<(usize, Moment)>,
    /// About how much one region's lists have taken.
    region_bytes: Option<usize>,
}

impl Inflow {
    /// Forgets what is old. An answer that is overdue no longer holds up others.
    pub fn step(&mut self, now: Moment) {
        self.awaited.retain(|_, (_, overdue)| now < *overdue);
        while self.come.pop_front_if(|(_, at)| now >= *at + LISTS_QUEUE).is_some() {}
    }

    pub fn next_overdue(&self) -> Moment {
        self.awaited.values().map(|(_, overdue)| *overdue).fold(Moment::NEVER, Moment::min)
    }

    pub fn has_room(&self) -> bool {
        self.awaited_bytes() < LISTS_BYTES_MIN.max(self.come.iter().map(|(bytes, _)| bytes).sum())
    }

    fn awaited_bytes(&self) -> usize {
        self.awaited.values().map(|(bytes, _)| bytes).sum()
    }

    /// How long any answer may take for those that are ahead of it, before another replica is asked.
    pub fn hedge(&self) -> Duration {
        let bytes = self.awaited_bytes() as f64;
        INDEX_HEDGE + Duration::from_secs_f64(bytes / LISTS_BYTES_PER_S_MIN).min(LISTS_QUEUE)
    }

    /// The whole lists of so many regions have been asked for. Returns when they are overdue.
    pub fn on_asked(&mut self, now: Moment, asking: Asking, regions: usize) -> Moment {
        let bytes = EXCERPT_BYTES_MAX.min(regions * self.region_bytes.unwrap_or(LISTS_BYTES_GUESS));
        let overdue =
            now + self.hedge() + Duration::from_secs_f64(bytes as f64 / LISTS_BYTES_PER_S_MIN);
        self.awaited.insert(asking, (bytes, overdue));
        overdue
    }

    pub fn on_answer(&mut self, now: Moment, asking: Asking, bytes: usize) {
        self.come.extend(self.awaited.remove(&asking).map(|_| (bytes, now)));
    }

    /// An answer of so many bytes has proven the whole lists of so many regions.
    pub fn on_lists(&mut self, bytes: usize, regions: usize) {
        if let Some(each) = bytes.checked_div(regions) {
            self.region_bytes = Some(self.region_bytes.map_or(each, |old| (3 * old + each) / 4));
        }
    }
}
