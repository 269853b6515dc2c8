//! How long after a tick is due this client usually has it, and so what counts as late.
//!
//! The estimate falls with any block, but rises only while replicas race. So a lone replica cannot
//! teach the client to be patient with it, and a slow group or a wrong clock cannot keep a race
//! going for ever.

use std::time::Duration;

use crate::tuning::{JITTER_MAX_US, MARGIN_MIN_US, PATIENCE_MAX, STRIDE_MIN_US};

#[derive(Default)]
pub(super) struct Lag {
    /// Negative if this machine's clock is slow.
    usual_us: i64,
    /// The mean distance from the usual lag, as in TCP's retransmission timer.
    jitter_us: i64,
    stride_us: i64,
}

impl Lag {
    pub fn learn(&mut self, lag_us: i64, may_rise: bool) {
        let excess = lag_us.saturating_sub(self.usual_us);
        let distance = excess.saturating_abs().min(self.margin_us()).min(JITTER_MAX_US);
        if may_rise || distance < self.jitter_us {
            self.jitter_us += (distance - self.jitter_us) / 8;
        }
        let stride = self.stride_us.max(STRIDE_MIN_US);
        if excess < 0 {
            self.usual_us += excess / 8;
        } else if may_rise {
            self.usual_us += excess.min(stride) / 2;
        }
        self.stride_us = if may_rise && excess > stride { stride.saturating_mul(2) } else { 0 };
    }

    fn margin_us(&self) -> i64 {
        MARGIN_MIN_US + 2 * self.jitter_us
    }

    pub fn margin(&self) -> Duration {
        Duration::from_micros(self.margin_us() as u64)
    }

    /// How long after its due time a tick is late.
    pub fn allowed_us(&self) -> i64 {
        self.usual_us.saturating_add(self.margin_us())
    }

    /// Time enough for a replica to answer: the usual lag includes a round trip.
    pub fn patience(&self) -> Duration {
        (Duration::from_micros(self.usual_us.max(0) as u64) + self.margin()).min(PATIENCE_MAX)
    }
}
