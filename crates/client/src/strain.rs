//! Whether a client on a real network is short of CPU, by how little of its time it has had nothing to do.
//! A wait for a core counts as work.

use std::time::Duration;

use baton_protocol::Moment;

use crate::tuning::{GATHER_TICKS_MAX, IDLE_PERCENT_EASY, IDLE_PERCENT_STRAINED, STRAIN_PERIOD};

#[derive(Default)]
pub(crate) struct Strain {
    since: Option<Moment>,
    idle: Duration,
    /// In the last period.
    pub is_strained: bool,
    /// For how many ticks more than one a group's commands are gathered.
    pub extra_ticks: u32,
}

impl Strain {
    pub fn on_idle(&mut self, now: Moment, idle: Duration) {
        self.idle += idle;
        let period = now - *self.since.get_or_insert(now - idle);
        if period < STRAIN_PERIOD {
            return;
        }
        self.is_strained = self.idle * 100 < period * IDLE_PERCENT_STRAINED;
        if self.is_strained {
            self.extra_ticks = (self.extra_ticks + 1).min(GATHER_TICKS_MAX - 1);
        } else if self.idle * 100 > period * IDLE_PERCENT_EASY {
            self.extra_ticks = self.extra_ticks.saturating_sub(1);
        }
        (self.since, self.idle) = (Some(now), Duration::ZERO);
    }
}
