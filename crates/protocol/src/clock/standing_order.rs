//! The agencies' standing order to resume after an outage. It is a resume that they have signed earlier.
//!
//! It is older than any pause, so it never overrides one. It takes no motion's number, so it voids no change
//! that they are signing.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ClockEntry;
use crate::{ClockChange, ClockMotion, World};

/// No seat bears a proposer's time that is so far off, so a liar cannot date the resume in the past.
const NOTICE_US: i64 = 6_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StandingOrder {
    /// Since when the council has sat without a break, while nothing but the outage has stopped the world.
    waiting_since_us: Option<i64>,
}

impl ClockEntry {
    /// Whether the standing order will end the present interruption.
    pub fn will_resume(&self) -> bool {
        self.annex.standing_order.is_some_and(|order| order.waiting_since_us.is_some())
    }

    /// Resumes the world once the council has sat for `outage_s`. That gives the regions time to come back, and
    /// to show how far they had got. `last` is the entry before this one.
    pub(super) fn obey_standing_order(&mut self, world: &World, last: &Self) {
        let Some(order) = self.annex.standing_order else { return };
        let (stop, outage_us) =
            (self.interrupted_at(world), i64::from(world.limits().outage_s) * 1_000_000);
        let is_only_outage = stop.is_some_and(|stop| {
            self.schedule.last_tick().is_none()
                && self.schedule.next_pause(stop).is_none()
                && self.held_at(world).is_none_or(|held| held > stop)
        }) && self.catch_up_us <= self.time_us
            && !self.lease.is_withheld;
        let has_sat_on = self.time_us.saturating_sub(last.time_us) < outage_us / 2;
        let since_us = order.waiting_since_us.filter(|_| has_sat_on).unwrap_or(self.time_us);
        self.annex.standing_order =
            Some(StandingOrder { waiting_since_us: is_only_outage.then_some(since_us) });
        if is_only_outage && self.time_us.saturating_sub(since_us) >= outage_us {
            let (change, at_us) =
                (ClockChange::Resume(None), self.time_us.saturating_add(NOTICE_US));
            let resume = ClockMotion { number: self.motions, change, at_us, follows_outage: true };
            if let Ok(resumed) = self.carrying(world, resume, stop) {
                *self = resumed;
                self.annex.standing_order = Some(StandingOrder::default());
            }
        }
    }
}
