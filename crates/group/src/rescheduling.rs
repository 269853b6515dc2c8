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

#[cfg(test)]
mod tests {
    use super::{Duration, Moment, Rescheduling};

    #[test]
    fn a_schedule_that_leaves_the_awaited_tick_alone_gives_the_leader_no_more_time() {
        let (mut rescheduling, second) = (Rescheduling::default(), Duration::from_secs(1));
        let later = Moment(0) + 2 * second;
        rescheduling.note(Moment(0), true);
        assert!(rescheduling.is_newly_timed(Moment(0), second));
        rescheduling.note(later, false);
        assert!(rescheduling.has_new_schedule(later, second));
        assert!(!rescheduling.is_newly_timed(later, second));
    }
}
