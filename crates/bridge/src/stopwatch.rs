//! The wall time for which the exercise's clock has run.

use std::time::{Duration, Instant};

#[derive(Default)]
pub struct Stopwatch {
    before: Duration,
    started: Option<Instant>,
}

impl Stopwatch {
    pub fn read(&self) -> Duration {
        self.before + self.started.map_or(Duration::ZERO, |started| started.elapsed())
    }

    pub fn is_running(&self) -> bool {
        self.started.is_some()
    }

    pub fn set_running(&mut self, is_running: bool) {
        if is_running != self.is_running() {
            *self = Self { before: self.read(), started: is_running.then(Instant::now) };
        }
    }
}
