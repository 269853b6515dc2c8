//! When a crew was last given another schedule. Its mates may hear of that a moment after it.

use std::time::Duration;

use baton_protocol::Moment;

#[derive(Clone, Copy, Default)]
pub(crate) struct Rescheduling {
    last: Option<Moment>,
    /// The last that gave another time to the tick that the crew awaited. Only such a one gives its
    /// leader its time afresh, or a liar would keep the lead for as long as the clock kept changing.
    pub retimed: Option<Moment>,
}

impl Rescheduling {
    pub fn note(&mut self, now: Moment, is_retimed: bool) {
        (self.last, self.retimed) = (Some(now), is_retimed.then_some(now).or(self.retimed));
    }

    /// Whether our schedule was so new at this moment that a mate may still have gone by another.
    pub fn has_new_schedule(&self, moment: Moment, spreading: Duration) -> bool {
        self.last.is_some_and(|at| moment < at + spreading)
    }

    /// Whether a tick that we awaited had been given another time so shortly before this moment.
    pub fn is_newly_timed(&self, moment: Moment, within: Duration) -> bool {
        self.retimed.is_some_and(|at| moment < at + within)
    }
}
