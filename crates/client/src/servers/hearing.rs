//! How far behind the client is with what its servers have sent.
//!
//! To a client that is short of CPU every block and every answer looks overdue. If it acted on that, it
//! would race replicas and search the world, and so fall further behind. So a wait for a server runs
//! only as far as the client has listened.

use std::time::Duration;

use baton_protocol::{Moment, Now};

use crate::tuning::{LATE, LATE_REMEMBERED};

#[derive(Default)]
pub(crate) struct Hearing {
    /// All that had come by then has been handled. With none, events are handled as they come.
    pub until: Option<Moment>,
    was_late_until: Moment,
}

impl Hearing {
    pub fn on_step(&mut self, now: Now) {
        if self.is_late(now) {
            self.was_late_until = now.steady + LATE_REMEMBERED;
        }
    }

    /// For how long something may have been waiting to be handled.
    pub fn lag(&self, now: Now) -> Duration {
        self.until.map_or(Duration::ZERO, |until| now.steady - until)
    }

    /// The moment by which to judge whether a server is overdue. It is at most `slack` ago, since a
    /// client may stay behind for good, and must still notice a server that is silent.
    pub fn moment(&self, now: Now, slack: Duration) -> Moment {
        now.steady - self.lag(now).min(slack)
    }

    pub fn is_late(&self, now: Now) -> bool {
        self.lag(now) >= LATE
    }

    pub fn was_lately_late(&self, now: Now) -> bool {
        now.steady < self.was_late_until
    }
}
