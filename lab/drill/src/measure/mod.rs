//! The report's figures, from what clients received and when. Nothing here does IO or reads a clock.
//!
//! Every wait counts from when the thing was due. What never came counts as having waited until
//! the clients stopped listening, so that a stall cannot hide by lasting.

mod amendment;
mod border;
mod chains;
mod clock;
mod closures;
mod fault;
mod feeds;
mod ledger;
mod packed;
mod phases;
mod sieges;
mod stampede;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::BTreeMap;

pub use amendment::Amended;
use baton_protocol::{EntityId, RegionId};
pub use chains::ChainVote;
pub use clock::AFTERMATH_US;
pub use fault::HEALED_TICKS;
pub use feeds::FeedLedger;
pub use ledger::Ledger;
use ledger::{Crossing, Ending};
pub use packed::PackedRows;
pub use sieges::Sieges;

use crate::report::{Flow, Handoffs, Latency};

/// A stretch of Unix time in microseconds. It holds its end and not its start, as a tick that is
/// due at some moment stands for the time before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub start_us: i64,
    pub end_us: i64,
}

impl Window {
    pub const ALWAYS: Self = Self { start_us: i64::MIN, end_us: i64::MAX };

    pub fn holds(self, at_us: i64) -> bool {
        self.start_us < at_us && at_us <= self.end_us
    }
}

/// A ledger that is complete.
pub struct Measure<'a> {
    pub ledger: &'a Ledger,
    /// When the clients stopped listening.
    pub closed_us: i64,
}

impl Measure<'_> {
    pub fn flow(&self, timed: Window, in_stampede: impl Fn(EntityId) -> bool) -> Flow {
        let regions = || self.ledger.world.region_ids();
        Flow {
            handoffs: self.handoffs(timed),
            handoff_ms: self.handoff_ms(timed, |_| true),
            transfer_ms: self.transfer_ms(timed),
            reopened_ms: self.reopened_ms(timed),
            handoff_ms_by_second: self.handoff_ms_by_second(timed),
            stampede_handoff_ms: self.handoff_ms(timed, |crossing| in_stampede(crossing.id)),
            background_handoff_ms: self.handoff_ms(timed, |crossing| !in_stampede(crossing.id)),
            tick_lag_ms: self.tick_lag_ms(timed, regions()),
            leader_changes: self.ledger.chains.leader_changes(Window::ALWAYS, |_| true),
            failed_rounds: self.ledger.chains.failed_rounds(),
        }
    }

    fn due_us(&self, crossing: &Crossing) -> i64 {
        self.ledger.schedule.due_us(crossing.reached)
    }

    /// A try after a closure carries on the wait of the tries before it.
    fn began_us(&self, crossing: &Crossing) -> i64 {
        let since = crossing.barred.map_or(crossing.reached, |(since, _)| since);
        self.ledger.schedule.due_us(since.min(crossing.reached))
    }

    fn handoffs(&self, timed: Window) -> Handoffs {
        let mut counts = Handoffs::default();
        let mut by_second = BTreeMap::<i64, u64>::new();
        for crossing in self.ledger.crossings() {
            let due_us = self.due_us(&crossing);
            match crossing.ending {
                Ending::Open if self.began_us(&crossing) <= timed.end_us => {
                    counts.open_at_end += u64::from(self.ledger.counts(&crossing));
                }
                _ if !timed.holds(due_us) => {}
                Ending::Done { at_us } => {
                    counts.done += 1;
                    *by_second.entry((at_us - timed.start_us) / 1_000_000).or_default() += 1;
                }
                Ending::Refused { .. } => counts.refused += 1,
                Ending::Abandoned { .. } => counts.abandoned += 1,
                Ending::Open => unreachable!("what is due in the timed part is due by its end"),
            }
        }
        counts.per_s = counts.done as f64 * 1e6 / (timed.end_us - timed.start_us) as f64;
        counts.peak_per_s = by_second.into_values().max().unwrap_or(0);
        counts
    }

    /// When its wait ended, if it is one that is timed.
    fn end_us(&self, crossing: &Crossing) -> Option<i64> {
        match crossing.ending {
            _ if !self.ledger.counts(crossing) => None,
            Ending::Done { at_us } => Some(at_us),
            Ending::Open => Some(self.closed_us),
            Ending::Refused { .. } | Ending::Abandoned { .. } => None,
        }
    }

    /// A wait for a closure counts only in `reopened_ms`.
    fn wait_us(&self, crossing: Crossing) -> Option<i64> {
        let end_us = self.end_us(&crossing).filter(|_| crossing.barred.is_none())?;
        Some(self.between_us(self.due_us(&crossing), end_us))
    }

    fn transfer_ms(&self, due: Window) -> Latency {
        let schedule = &self.ledger.schedule;
        let wait_us = |crossing: Crossing| {
            let start = crossing.released.map_or(crossing.reached, |it| it.min(crossing.reached));
            Some(
                self.wait_us(crossing)?
                    + self.between_us(schedule.due_us(start), self.due_us(&crossing)),
            )
        };
        self.ledger.crossings().filter(|c| due.holds(self.due_us(c))).filter_map(wait_us).collect()
    }

    fn reopened_ms(&self, timed: Window) -> Latency {
        let wait_us = |crossing: Crossing| {
            let ((_, kinds), end_us) = (crossing.barred?, self.end_us(&crossing)?);
            let closures = self.ledger.closures(crossing.to);
            Some(self.between_us(closures.end_us(kinds, end_us, &self.ledger.schedule)?, end_us))
        };
        let due = self.ledger.crossings().filter(|c| self.began_us(c) <= timed.end_us);
        due.filter_map(wait_us).collect()
    }

    fn handoff_ms(&self, due: Window, counts: impl Fn(&Crossing) -> bool) -> Latency {
        let crossings = self.ledger.crossings().filter(|c| due.holds(self.due_us(c)) && counts(c));
        crossings.filter_map(|crossing| self.wait_us(crossing)).collect()
    }

    fn handoff_ms_by_second(&self, due: Window) -> Vec<Latency> {
        // Each second holds its end and not its start, as a window does.
        let second = |at_us: i64| ((at_us - due.start_us - 1) / 1_000_000) as usize;
        let mut waits_us = vec![Vec::new(); second(due.end_us) + 1];
        for crossing in self.ledger.crossings().filter(|c| due.holds(self.due_us(c))) {
            waits_us[second(self.due_us(&crossing))].extend(self.wait_us(crossing));
        }
        waits_us.into_iter().map(Latency::from_iter).collect()
    }

    pub fn tick_lag_ms(&self, due: Window, regions: impl Iterator<Item = RegionId>) -> Latency {
        regions.flat_map(|region| self.tick_lags_us(due, region)).collect()
    }

    fn tick_lags_us(&self, due: Window, region: RegionId) -> impl Iterator<Item = i64> {
        (self.ledger.ticks(region))
            .map(|(tick, at_us)| (self.ledger.schedule.due_us(tick), at_us))
            .take_while(move |(due_us, _)| *due_us <= due.end_us)
            .filter(move |(due_us, _)| due.holds(*due_us))
            .map(|(due_us, at_us)| at_us.unwrap_or(self.closed_us) - due_us)
    }
}
