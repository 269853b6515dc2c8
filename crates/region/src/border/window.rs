//! H5 before format 11: a window of held bytes, which takes any late settlement for a full link.
//! Stored blocks must execute as they did.

use baton_protocol::*;

use super::room::{Room, Settled};

pub(super) struct Window {
    first: u64,
    queue_ticks: u32,
    /// A world of format 8 keeps its rule until it has joined its crews.
    is_format8: bool,
    pace: Option<Pace>,
}

impl Window {
    pub fn new(world: &World, edition: &Edition, pace: Option<Pace>) -> Self {
        let Limits { border_bytes_per_s, queue_ticks, .. } = *world.limits();
        let first = border_bytes_per_s.div_ceil(world.tick_hz()).into();
        Self { first, queue_ticks, is_format8: !edition.has_crews(), pace }
    }

    pub fn room(&self) -> Room {
        let allowance = self.pace.map_or(self.first, |pace| pace.allowance.into());
        let ticks = self.pace.map_or(u64::MAX, |pace| self.target_ticks(pace.usual_ticks));
        Room {
            packed_bytes: 0,
            credit: allowance.saturating_mul(ticks),
            allowance,
            equal_part: 0,
            exempt: self.first.div_ceil(PACE_EXEMPT_DIVISOR.into()),
            batch_releases: FORMAT10_BATCH_RELEASES_MAX,
        }
    }

    fn target_ticks(&self, usual_ticks: u32) -> u64 {
        let least = if self.is_format8 { 0 } else { PACE_CROWD_TICKS };
        u64::from(usual_ticks.max(least)) + u64::from(self.queue_ticks)
    }

    /// The window grows by what is settled, times the share of the target that is unused. So it grows
    /// under any delay short of the target, and slows down as a queue forms.
    fn growth(&self, Settled { load, took_ticks, .. }: Settled, usual_ticks: u32) -> u64 {
        let bytes = load.bytes;
        let target = self.target_ticks(usual_ticks);
        if self.is_format8 {
            let has_room = took_ticks - usual_ticks <= self.queue_ticks / 2;
            return if has_room { bytes.div_ceil(2 * target) } else { 0 };
        }
        let used = u128::from(bytes) * u128::from(took_ticks) / u128::from(target);
        (bytes - used as u64).div_ceil(target)
    }

    /// The pace after a tick that has settled something, and leaves `open_bytes` open.
    pub fn after(&self, now: Tick, settled: Settled, open_bytes: u64) -> Pace {
        let (bytes, took) = (settled.load.bytes, settled.took_ticks);
        let least = self.first.div_ceil(FORMAT10_PACE_LEAST_DIVISOR.into());
        // A border that anyone waits at has more open than this, so this one is quiet.
        let Some(pace) = self.pace.filter(|_| 2 * open_bytes >= least) else {
            return Pace { allowance: self.first as u32, usual_ticks: took, settled_at: now };
        };
        let mut allowance = u64::from(pace.allowance);
        // A delay that lasts when we send next to nothing is not a queue of ours.
        let usual_ticks = if allowance <= least { took } else { pace.usual_ticks.min(took) };
        if u64::from(took) > self.target_ticks(usual_ticks) {
            // The link is full, so the rate at which releases are settled is what it can carry.
            let carried = bytes / u64::from(now.since(pace.settled_at).max(1));
            let excess = allowance.saturating_sub(carried);
            allowance = (allowance - excess / u64::from(PACE_SMOOTHING)).max(least);
        } else {
            // It never grows far past what is used, since that would show nothing about the link.
            let grown = allowance + self.growth(settled, usual_ticks);
            let most = u64::from(FORMAT10_PACE_HEADROOM) * open_bytes / u64::from(took);
            allowance = grown.min(most).min(BATCH_BYTES_FULL as u64).max(allowance);
        }
        Pace { allowance: allowance as u32, usual_ticks, settled_at: now }
    }
}
