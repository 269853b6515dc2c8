//! The order of one thing's TAK events.
//!
//! **Events count in the order of their coming. One is late only if it has been heard before, or if
//! the clock of the event in force has stamped it earlier.**
//!
//! An event does not name its clock, and one that was held up has the same bytes as one from a slow
//! phone. So [`is_one_clock`] is a guess. `journal/tak-order.md` says what it costs.

use std::time::Duration;

use crate::{Act, EventStamp};

/// Stamps that are further apart may be from two clocks, or from one that has begun again.
pub const NEAR_US: i64 = 5_000_000;
/// The delays of a sound link differ by less.
const JITTER_US: i64 = 1_000_000;
/// A server has greeted a new link by then.
const GREETING_US: i64 = 5_000_000;
/// A server repeats a thing's last event, and a few late ones may have followed that.
const DIGESTS: usize = 4;

#[derive(Default)]
pub struct Events {
    in_force: Option<EventStamp>,
    /// By how much that one's clock is slow.
    slow_us: i64,
    /// Those of deletions and stale events, and then those of live ones, which they must not push out.
    digests: [[u64; DIGESTS]; 2],
}

impl Events {
    /// An event that is late stays so, if it is repeated.
    pub fn is_late(&mut self, event: EventStamp) -> bool {
        let overtakes =
            |last: EventStamp| event.sent_us < last.sent_us && is_one_clock(last, event);
        let is_late = self.digests.as_flattened().contains(&event.digest)
            || self.in_force.is_some_and(overtakes);
        if is_late {
            self.remember(event);
        }
        is_late
    }

    /// Says for how long the event had waited for its link, as only a thing's first on it can have.
    /// Any other is from now. A clock is taken to be right until two events show that it is slow.
    pub fn take(&mut self, event: EventStamp) -> Duration {
        let EventStamp { sent_us, came_us, linked_us, .. } = event;
        self.remember(event);
        let (last, delay_us) = (self.in_force.replace(event), came_us - sent_us);
        let is_first = last.is_none_or(|it| it.linked_us != linked_us);
        if is_first && sent_us + self.slow_us < linked_us && came_us < linked_us + GREETING_US {
            return Duration::from_micros((delay_us - self.slow_us).try_into().unwrap_or_default());
        }
        if delay_us < self.slow_us || last.is_some_and(|last| keeps_pace(last, event)) {
            self.slow_us = delay_us;
        }
        Duration::ZERO
    }

    /// When the event in force should have come, by the servers' clocks.
    pub fn expected_us(&self) -> Option<i64> {
        self.in_force.map(|it| it.sent_us + self.slow_us)
    }

    fn remember(&mut self, event: EventStamp) {
        let digests = &mut self.digests[usize::from(matches!(event.act, Act::Report | Act::Mark))];
        if !digests.contains(&event.digest) {
            digests.rotate_right(1);
            digests[0] = event.digest;
        }
    }
}

/// A slow clock's events come as far apart as they are stamped. Those that were held up do not.
fn keeps_pace(last: EventStamp, event: EventStamp) -> bool {
    let apart_us = event.came_us - last.came_us;
    (event.sent_us - last.sent_us - apart_us).abs() < JITTER_US.min(apart_us / 2)
}

/// Whether the clock of `last`, or one that agrees with it, has given `event` its earlier stamp.
fn is_one_clock(last: EventStamp, event: EventStamp) -> bool {
    let (before_us, after_us) = (last.sent_us - event.sent_us, event.came_us - last.came_us);
    let is_near = before_us < NEAR_US;
    match (last.act, event.act) {
        // If it is from a slow phone, that did not mean to remove the thing.
        (_, Act::Lapsed) => true,
        // A deletion counts whatever its stamp.
        (Act::Report | Act::Mark | Act::Lapsed, Act::Removal) => false,
        // One machine sends both, but its clock may be set back.
        (Act::Report, Act::Report) => is_near || after_us < NEAR_US && event.sent_us < last.came_us,
        _ => is_near,
    }
}

#[cfg(test)]
mod tests;
