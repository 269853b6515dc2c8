//! Requests for an entry before the next renewal. Every server must fetch, check and log each entry, so
//! whoever keeps asking is served ever more seldom.

use std::collections::BTreeMap;

use baton_protocol::{Moment, Party, Rank};

use crate::tuning::council::{REQUEST_EARNED_EVERY, REQUESTS_AT_ONCE};

#[derive(Default)]
pub(super) struct Requests {
    /// The rank of the entry whose successor is awaited.
    awaited_after: Option<Rank>,
    /// When each that has been served will have earned all its requests back.
    paid_off_at: BTreeMap<Party, Moment>,
}

impl Requests {
    /// One that is refused is forgotten, since its sender repeats it.
    pub fn add(&mut self, now: Moment, from: Party, after: Rank) {
        let paid_off_at = self.paid_off_at.entry(from).or_default();
        if self.awaited_after != Some(after)
            && *paid_off_at < now + REQUEST_EARNED_EVERY * REQUESTS_AT_ONCE
        {
            *paid_off_at = now.max(*paid_off_at) + REQUEST_EARNED_EVERY;
            self.awaited_after = Some(after);
        }
    }

    pub fn awaits_next(&self, after: Rank) -> bool {
        self.awaited_after == Some(after)
    }
}
