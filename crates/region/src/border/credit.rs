//! H5: the credit that keeps a crowd at its border when the way across cannot carry it.
//!
//! A release takes credit, and its settlement gives that back. So a border goes as fast as the
//! slowest of its links and servers, with no need to know which that is.
//!
//! Being late is no reason to send less: a late group spends what it is spared on more blocks, and
//! stays as late. So the credit falls only when it is more than twice what the border carries while
//! it lasts, and never far. That is a backstop, which bounds the queue on a small link.

use baton_protocol::*;

use super::room::{Load, Room, Settled};

pub(super) struct Credit {
    first: u64,
    queue_ticks: u32,
    agencies: u64,
    pace: Option<Pace>,
}

impl Credit {
    pub fn new(world: &World, edition: &Edition, pace: Option<Pace>) -> Self {
        let Limits { border_bytes_per_s, queue_ticks, .. } = *world.limits();
        let first = border_bytes_per_s.div_ceil(world.tick_hz()).into();
        Self { first, queue_ticks, agencies: edition.agencies().len() as u64, pace }
    }

    fn least(&self) -> u64 {
        self.first.div_ceil(PACE_LEAST_DIVISOR.into())
    }

    /// The window of an older format may have left less than the least.
    fn allowance(&self) -> u64 {
        self.pace.map_or(self.first, |pace| self.least().max(pace.allowance.into()))
    }

    /// For how many ticks of the allowance there is credit.
    fn depth(&self, usual_ticks: u32) -> u64 {
        u64::from(usual_ticks.max(PACE_CROWD_TICKS)) + u64::from(self.queue_ticks)
    }

    pub fn room(&self) -> Room {
        let allowance = self.allowance();
        let depth = self.depth(self.pace.map_or(0, |pace| pace.usual_ticks));
        Room {
            packed_bytes: PACE_PACKED_BYTES,
            credit: allowance.saturating_mul(depth),
            allowance,
            equal_part: allowance / self.agencies,
            exempt: self.first.div_ceil(PACE_EXEMPT_DIVISOR.into()),
            batch_releases: BATCH_RELEASES_MAX,
        }
    }

    /// The pace after a tick that has settled something, and leaves this much open.
    pub fn after(&self, now: Tick, Settled { load, took_ticks }: Settled, open: Load) -> Pace {
        // A border that anyone waits at has more open than this.
        let is_busy = 2 * open.size(PACE_PACKED_BYTES) >= self.least();
        let Some(pace) = self.pace.filter(|_| is_busy) else {
            return Pace { allowance: self.first as u32, usual_ticks: took_ticks, settled_at: now };
        };
        let usual_ticks = pace.usual_ticks.min(took_ticks);
        let (allowance, headroom) = (self.allowance(), u64::from(PACE_HEADROOM));
        let ticks = u64::from(now.since(pace.settled_at).max(1));
        let goal = (headroom * load.size(PACE_PACKED_BYTES) / ticks).min(BATCH_BYTES_FULL as u64);
        let (late_ticks, smoothing) =
            (headroom * self.depth(usual_ticks), u64::from(PACE_SMOOTHING));
        let allowance = match late_ticks.checked_sub(took_ticks.into()) {
            // It rises more slowly as a queue forms, or it would overshoot a full link.
            Some(spare) => {
                allowance + goal.saturating_sub(allowance) * spare / (smoothing * late_ticks)
            }
            None => (allowance - allowance.saturating_sub(goal) / smoothing).max(self.least()),
        };
        Pace { allowance: allowance as u32, usual_ticks, settled_at: now }
    }
}
