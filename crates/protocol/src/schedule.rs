//! When ticks are due. This is the only place that turns a tick into a wall time, or back.

use crate::{Charter, Tick};

#[derive(Debug)]
pub struct Schedule {
    start_unix_ms: u64,
    tick_hz: u32,
}

impl Schedule {
    /// The charter must have been checked.
    pub(crate) fn of(charter: &Charter) -> Self {
        Self { start_unix_ms: charter.start_unix_ms, tick_hz: charter.tick_hz }
    }

    /// When tick 0 is due, in milliseconds of Unix time.
    pub fn start_unix_ms(&self) -> u64 {
        self.start_unix_ms
    }

    /// When a tick is due, in microseconds of Unix time.
    pub fn due_us(&self, tick: Tick) -> i64 {
        let elapsed = (u64::from(tick.0) * 1_000_000).div_ceil(self.tick_hz.into());
        (self.start_unix_ms * 1_000 + elapsed) as i64
    }

    /// The newest tick that is due at this Unix time; 0 before the start.
    pub fn tick_at(&self, unix_us: i64) -> Tick {
        let elapsed = unix_us.saturating_sub(self.due_us(Tick(0))).max(0);
        let tick = elapsed.saturating_mul(self.tick_hz.into()) / 1_000_000;
        Tick(tick.try_into().unwrap_or(u32::MAX))
    }
}
