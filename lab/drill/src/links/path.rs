//! The way from one site to another, which has room for everything and only takes time.

use std::time::Duration;

use rand::{Rng, RngExt};

/// Jitter that was drawn for each packet would grow with their rate, and look like a queue.
const JITTER_LASTS: Duration = Duration::from_millis(10);

/// How long a path takes, one way.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Length {
    delay: Duration,
    jitter_max: Duration,
}

impl Length {
    pub fn new(rtt_ms: f64, jitter_ms: f64) -> Self {
        let half = |ms: f64| Duration::from_secs_f64(ms / 2e3);
        Self { delay: half(rtt_ms), jitter_max: half(jitter_ms) }
    }
}

#[derive(Clone, Default)]
pub(super) struct Path {
    jitter: Duration,
    redraw_at: Duration,
    last_arrival: Duration,
}

impl Path {
    /// When a packet that left then arrives. It never passes an earlier one.
    pub fn arrival(&mut self, left: Duration, length: Length, rng: &mut impl Rng) -> Duration {
        if left >= self.redraw_at {
            self.jitter = length.jitter_max.mul_f64(rng.random());
            self.redraw_at = left + JITTER_LASTS;
        }
        self.last_arrival = self.last_arrival.max(left + length.delay + self.jitter);
        self.last_arrival
    }
}
