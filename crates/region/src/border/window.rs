//! H5: the window of bytes that keeps a crowd at its border when the links cannot carry it.
//!
//! Every replica must hold the same entities in the same tick, so the window cannot follow what any
//! one server sees of its link. It follows the one thing that they agree on: how many ticks pass
//! between a release and its settlement. Bytes that queue anywhere on the way make that longer.

use baton_protocol::*;

/// Of some releases: how many they are, and the bytes that they hold.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub releases: usize,
    pub bytes: u64,
}

impl Load {
    pub fn add(&mut self, bytes: u64) {
        (self.releases, self.bytes) = (self.releases + 1, self.bytes + bytes);
    }

    pub fn remove(&mut self, bytes: u64) {
        (self.releases, self.bytes) = (self.releases - 1, self.bytes - bytes);
    }
}

/// What one tick has settled on a border.
#[derive(Clone, Copy)]
pub(super) struct Settled {
    pub bytes: u64,
    /// The age of the newest of them. A backlog that is cleared at once, as after a change of
    /// leader, therefore does not look like a queue.
    pub took_ticks: u32,
}

pub(super) struct Window {
    first: u64,
    queue_ticks: u32,
    pace: Option<Pace>,
}

impl Window {
    pub fn new(world: &World, pace: Option<Pace>) -> Self {
        let Limits { border_bytes_per_s, queue_ticks, .. } = *world.limits();
        Self { first: border_bytes_per_s.div_ceil(world.tick_hz()).into(), queue_ticks, pace }
    }

    /// The bytes that one tick may release. It spreads the window over the round trip, since a
    /// batch travels whole, and other regions' messages wait while it does.
    pub fn per_tick(&self) -> u64 {
        self.pace.map_or(self.first, |pace| pace.allowance.into())
    }

    /// The bytes that may be open.
    pub fn in_all(&self) -> u64 {
        let ticks = self.pace.map_or(u64::MAX, |pace| self.target_ticks(pace.usual_ticks));
        self.per_tick().saturating_mul(ticks)
    }

    fn target_ticks(&self, usual_ticks: u32) -> u64 {
        u64::from(usual_ticks) + u64::from(self.queue_ticks)
    }

    /// Whether an agency has so little open that it need not wait for another's crowd.
    pub fn exempts(&self, open_bytes: u64) -> bool {
        open_bytes < self.first.div_ceil(PACE_EXEMPT_DIVISOR.into())
    }

    /// The pace after a tick that has settled something, and leaves `open_bytes` open.
    pub fn after(&self, now: Tick, settled: Settled, open_bytes: u64) -> Pace {
        let Settled { bytes, took_ticks: took } = settled;
        let least = self.first.div_ceil(PACE_LEAST_DIVISOR.into());
        // A border that anyone waits at has more open than this, so this one is quiet.
        let Some(pace) = self.pace.filter(|_| 2 * open_bytes >= least) else {
            return Pace { allowance: self.first as u32, usual_ticks: took, settled_at: now };
        };
        let mut allowance = u64::from(pace.allowance);
        // A delay that lasts when we send next to nothing is not a queue of ours.
        let usual_ticks = if allowance <= least { took } else { pace.usual_ticks.min(took) };
        let queued_ticks = took - usual_ticks;
        if queued_ticks > self.queue_ticks {
            // The link is full, so the rate at which releases are settled is what it can carry.
            let carried = bytes / u64::from(now.since(pace.settled_at).max(1));
            let excess = allowance.saturating_sub(carried);
            allowance = (allowance - excess / u64::from(PACE_SMOOTHING)).max(least);
        } else if queued_ticks <= self.queue_ticks / 2 {
            // The window grows by half of what is settled. But it never grows far past what is
            // used, since that would show nothing about the link.
            let grown = allowance + bytes.div_ceil(2 * self.target_ticks(usual_ticks));
            let most = u64::from(PACE_HEADROOM) * open_bytes / u64::from(took);
            allowance = grown.min(most).min(BATCH_BYTES_FULL as u64).max(allowance);
        }
        Pace { allowance: allowance as u32, usual_ticks, settled_at: now }
    }
}
