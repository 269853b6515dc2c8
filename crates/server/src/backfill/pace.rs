//! When the backfill may send its next request.
//!
//! Long answers come one at a time, so that they neither fill a small link nor make each other late. While
//! answers are short, several regions ask at once. Otherwise a wide world's history would take a round trip
//! for every few blocks of every region.

use std::collections::BTreeMap;

use baton_protocol::{Moment, RegionId};

use crate::tuning::backfill::{PATIENCE, PAUSE, REST, SHORT_AT_ONCE, SHORT_PAUSE};

#[derive(Default)]
pub(super) struct Pace {
    next: Moment,
    /// The regions that await an answer, each with when it is overdue.
    awaited: BTreeMap<RegionId, Moment>,
    expects_short: bool,
    is_resting: bool,
}

impl Pace {
    pub fn alarm(&self) -> Moment {
        if self.is_resting || self.next == Moment::default() { Moment::NEVER } else { self.next }
    }

    pub fn may_ask(&mut self, now: Moment) -> bool {
        if now >= self.next {
            let overdue = self.awaited.extract_if(.., |_, overdue| *overdue <= now).count();
            self.expects_short &= overdue == 0;
            self.next = self.next.max(self.room_at());
        }
        now >= self.next
    }

    pub fn on_asked(&mut self, now: Moment, region: RegionId, may_be_short: bool) {
        self.awaited.insert(region, now + PATIENCE);
        assert!(self.awaited.len() <= SHORT_AT_ONCE, "the backfill asks for too much at once");
        self.expects_short &= may_be_short;
        (self.next, self.is_resting) = (self.room_at().max(now + SHORT_PAUSE), false);
    }

    pub fn on_nothing_to_ask(&mut self, now: Moment) {
        (self.next, self.is_resting) = (now + REST, self.awaited.is_empty());
    }

    pub fn on_answer(&mut self, now: Moment, region: RegionId, is_short: bool) {
        self.awaited.remove(&region);
        self.expects_short = is_short;
        self.next = self.next.min(now + if is_short { SHORT_PAUSE } else { PAUSE });
    }

    /// When there is room for another request, if no answer comes.
    fn room_at(&self) -> Moment {
        let is_full = self.awaited.len() >= if self.expects_short { SHORT_AT_ONCE } else { 1 };
        self.awaited.values().copied().min().filter(|_| is_full).unwrap_or_default()
    }
}
