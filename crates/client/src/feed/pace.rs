//! How many blocks of a backlog may be on their way: as many as lately came in one period, and a few
//! more. So the window grows until the link is full, and then queues on it for about a period.

use std::time::Duration;

use baton_protocol::{Moment, Now};

use crate::{
    servers::Servers,
    tuning::{WINDOW_BLOCKS_LEAST, WINDOW_BLOCKS_MAX, WINDOW_PERIOD_MAX, WINDOW_PERIOD_MIN},
};

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// The longest wait between two blocks. A period must outlast it, or a replica that is distant or
    /// overloaded would use up each window and leave the link idle.
    longest_gap: Duration,
    since: Moment,
    /// The blocks of this period, and of the last in which any came.
    present: u32,
    last: u32,
}

impl Pace {
    pub fn on_block(&mut self, now: Moment, gap: Duration) {
        self.longest_gap = self.longest_gap.max(gap);
        if now - self.since >= self.period() {
            (self.since, self.present, self.last) = (now, 0, self.present);
        }
        self.present = self.present.saturating_add(1);
    }

    fn period(self) -> Duration {
        (2 * self.longest_gap).clamp(WINDOW_PERIOD_MIN, WINDOW_PERIOD_MAX)
    }

    pub fn window(self, now: Now, servers: &Servers) -> u32 {
        let least = WINDOW_BLOCKS_LEAST * self.period().as_secs() as u32;
        let least = least.max(at_speed(WINDOW_BLOCKS_LEAST, now, servers));
        least.saturating_add(self.present.max(self.last)).min(WINDOW_BLOCKS_MAX)
    }
}

/// So many blocks of a world in real time, and more of a faster one. That makes and trims blocks as
/// much faster, so its readers must get as many more for each round trip.
pub(super) fn at_speed(blocks: u32, now: Now, servers: &Servers) -> u32 {
    let schedule = servers.schedule();
    blocks * (schedule.speed_at(schedule.tick_at(now.unix_us)).as_f64() as u32).max(1)
}
