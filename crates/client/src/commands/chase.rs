//! Catching an entity that crosses borders faster than a copy can reach it.
//!
//! A *chase* begins with a queue, and afresh with each final answer that finds the entity settled. It has
//! one rule: **after each crossing but the first, copies wait for twice as long as the chase has lasted.**
//!
//! So the waits for an entity that goes round soon outlast its lap, whatever that is. One that never comes
//! costs time only in proportion to what it has cost already, so no wait need be called off.

use baton_protocol::{COMMANDS_LIFETIME_TICKS, RegionId, Tick, WAYS_IN};

use crate::tuning::SETTLED_ROUND_TRIPS;

/// No region keeps a copy for longer than its list could have waited.
const WAIT_TICKS_MAX: u32 = COMMANDS_LIFETIME_TICKS;

pub(super) struct Chase {
    began: Tick,
    crossed_at: Tick,
    /// The region that the entity left last, unless it has been settled since.
    left: Option<RegionId>,
    /// Where copies wait, if they do.
    pub region: Option<RegionId>,
    /// The regions that it has lately left or been bound for, the latest first. It is awaited only
    /// from these, so no wait takes a forgery from a region that never had it.
    pub trail: [RegionId; WAYS_IN],
}

impl Chase {
    pub fn new(region: RegionId, began: Tick) -> Self {
        Self { began, crossed_at: Tick(0), left: None, region: None, trail: [region; WAYS_IN] }
    }

    /// How many ticks of the wait are left after tick `played`.
    pub fn wait_left(&self, played: Tick) -> u32 {
        let wait = self.crossed_at.since(self.began).saturating_mul(2).min(WAIT_TICKS_MAX);
        wait.saturating_sub(played.since(self.crossed_at))
    }

    pub fn on_crossing(&mut self, source: RegionId, to: RegionId, tick: Tick) {
        self.region = self.left.map(|left| match self.trail {
            // It is being refused, and never gets to where it is bound for.
            _ if left == source => source,
            // A lap round a corner can outlast any wait, so copies go a region ahead.
            [_, _, next, oldest] if oldest == to && !self.trail[..WAYS_IN - 1].contains(&to) => {
                next
            }
            _ => to,
        });
        (self.left, self.crossed_at) = (Some(source), tick);
        for region in [source, to] {
            let old = self.trail.iter().position(|it| *it == region).unwrap_or(WAYS_IN - 1);
            self.trail[..=old].rotate_right(1);
            self.trail[0] = region;
        }
    }

    /// Notes the last answer to a copy whose round trip took so many ticks. Only a final one begins the
    /// chase afresh, or the waits might never grow.
    pub fn on_answer(&mut self, is_final: bool, trip_ticks: u32, tick: Tick) {
        let enough = trip_ticks.saturating_mul(SETTLED_ROUND_TRIPS).min(WAIT_TICKS_MAX);
        if tick.since(self.crossed_at) >= enough {
            self.forget_crossings();
            if is_final {
                self.began = tick;
            }
        }
    }

    pub fn forget_crossings(&mut self) {
        (self.left, self.region) = (None, None);
    }
}
