//! H5: the credit that keeps a crowd at its border when the way across cannot carry it.
//!
//! A release takes credit, and its settlement gives that back. So a border goes as fast as the
//! slowest of its links and servers, with no need to know which that is.
//!
//! A full link is a reason to send less, since everybody's crossings wait in its queue. Being late is
//! not: a late group spends what it is spared on more blocks, and stays as late. The two differ in their
//! rhythm. A link spaces batches evenly, a late group passes them on in lumps, and a mere delay in bursts.
//! So the credit follows a link closely, grows with lumps, and ignores a delay. Lumps take it below
//! the first only once the border is overdue.

use baton_protocol::*;

use super::room::{Load, Room, Settled};

pub(super) struct Credit {
    first: u64,
    queue_ticks: u32,
    open_ticks: u32,
    agencies: u64,
    pace: Option<Pace>,
}

impl Credit {
    pub fn new(world: &World, edition: &Edition, pace: Option<Pace>) -> Self {
        let Limits { border_bytes_per_s, queue_ticks, open_ticks, .. } = *world.limits();
        let first = border_bytes_per_s.div_ceil(world.tick_hz()).into();
        Self { first, queue_ticks, open_ticks, agencies: edition.agencies().len() as u64, pace }
    }

    fn least(&self) -> u64 {
        self.first.div_ceil(PACE_LEAST_DIVISOR.into())
    }

    fn allowance(&self) -> u64 {
        self.pace.map_or(self.first, |pace| pace.allowance.into())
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
    pub fn after(&self, now: Tick, settled: Settled, open: Load) -> Pace {
        let (size, open) = (settled.load.size(PACE_PACKED_BYTES), open.size(PACE_PACKED_BYTES));
        // A border that has used up its credit has more open than this, unless it was overdue and has run dry.
        let was_overdue = settled.took_ticks >= self.open_ticks;
        let is_busy = 2 * open >= self.least() || was_overdue;
        let Some(pace) = self.pace.filter(|_| is_busy) else {
            let usual_ticks = settled.took_ticks;
            return Pace { allowance: self.first as u32, usual_ticks, settled_at: now };
        };
        let usual_ticks = pace.usual_ticks.min(settled.took_ticks);
        let (allowance, depth) = (self.allowance(), self.depth(usual_ticks));
        let (headroom, smoothing) = (u64::from(PACE_HEADROOM), u64::from(PACE_SMOOTHING));
        let (took, gap) =
            (u64::from(settled.took_ticks), u64::from(now.since(pace.settled_at).max(1)));
        let goal = (headroom * size / gap).min(BATCH_BYTES_FULL as u64);
        let fall = |step: u64, least: u64| (allowance - step).max(least.min(allowance));

        let is_lump = settled.is_of_several_ticks && size >= allowance;
        let patience = if is_lump { headroom * depth } else { depth };
        // It has kept the border waiting, yet came at over half of its mean rate. After a pause between bursts
        // the rate is far lower. A border that uses little of its credit shows only how fast its entities come.
        let is_even = gap > 1
            && (2 * size).saturating_mul(took) > open.saturating_mul(gap)
            && 4 * open >= allowance.saturating_mul(depth);
        // A short queue and a short delay look alike, so only a long queue can begin the fall.
        let is_link_full =
            allowance < self.first || was_overdue || (is_even && took > headroom * depth);
        let allowance = if took <= patience && is_lump && allowance >= self.first {
            allowance + goal.saturating_sub(allowance) / smoothing
        } else if took <= patience {
            // It rises more slowly as a queue forms, or it would overshoot a full link.
            allowance + goal.saturating_sub(allowance) * (patience - took) / (smoothing * patience)
        } else if is_lump {
            let least = if was_overdue { self.least() } else { self.first };
            fall(allowance.saturating_sub(goal) / smoothing, least)
        } else if is_link_full {
            fall(
                allowance.saturating_sub(size / gap) / 2,
                self.first.div_ceil(PACE_LINK_LEAST_DIVISOR.into()),
            )
        } else {
            allowance
        };
        Pace { allowance: allowance as u32, usual_ticks, settled_at: now }
    }
}
