//! A replica keeps no timers between turns. On each turn it says again what it is waiting for, and
//! the server calls it at the earliest of those moments.

use std::time::Duration;

use baton_protocol::Moment;

pub(crate) struct Timer {
    now: Moment,
    retry_every: Duration,
    alarm: Moment,
}

impl Timer {
    pub fn new(now: Moment, retry_every: Duration) -> Self {
        Self { now, retry_every, alarm: Moment::NEVER }
    }

    /// One like it, with no alarm yet.
    pub fn unset(&self) -> Self {
        Self::new(self.now, self.retry_every)
    }

    /// When the replica needs its next turn, if no message comes first.
    pub fn alarm(&self) -> Moment {
        self.alarm
    }

    /// Asks for a turn at `moment`, if that is still to come.
    pub fn wake_at(&mut self, moment: Moment) {
        if moment > self.now {
            self.alarm = self.alarm.min(moment);
        }
    }

    /// Asks for another turn as soon as the server has sent what it has.
    pub fn wake_soon(&mut self) {
        self.wake_at(self.now + Duration::from_micros(1));
    }

    /// Returns true if the wait is over. Otherwise it asks for a turn at `moment`.
    #[must_use]
    pub fn wait_until(&mut self, moment: Moment) -> bool {
        self.wake_at(moment);
        moment <= self.now
    }

    /// Waits until `next`. Returns true if it is time to try again, and then moves `next` on.
    #[must_use]
    pub fn wait_to_retry(&mut self, next: &mut Moment) -> bool {
        // Bring `next` forward if the retry interval has shrunk since it was set.
        *next = (*next).min(self.now + self.retry_every);
        let due = *next <= self.now;
        if due {
            *next = self.now + self.retry_every;
        }
        self.wake_at(*next);
        due
    }
}
