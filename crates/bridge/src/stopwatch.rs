//! The wall time for which the exercise's clock has run.

use std::time::{Duration, Instant};

pub struct Stopwatch {
    before: Duration,
    /// When it was last started or stopped.
    since: Instant,
    is_running: bool,
}

impl Stopwatch {
    pub fn stopped() -> Self {
        Self { before: Duration::ZERO, since: Instant::now(), is_running: false }
    }

    pub fn read(&self) -> Duration {
        self.before + if self.is_running { self.since.elapsed() } else { Duration::ZERO }
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    /// If that starts it, says when it was stopped.
    pub fn set_running(&mut self, is_running: bool) -> Option<Instant> {
        let since = (is_running != self.is_running).then_some(self.since)?;
        *self = Self { before: self.read(), since: Instant::now(), is_running };
        is_running.then_some(since)
    }
}
