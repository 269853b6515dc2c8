//! The figures of each `[[clock]]`, and waits that leave pauses out: a pause is not a stall.

use baton_protocol::RegionId;

use super::{Measure, Window};
use crate::{faults::Episode, report::ClockReport};

/// An entry's figures cover this long after its end.
pub const AFTERMATH_US: i64 = 2_000_000;

impl Measure<'_> {
    pub(super) fn between_us(&self, from_us: i64, to_us: i64) -> i64 {
        self.ledger.schedule.wait_us(from_us, to_us)
    }

    pub fn clock(&self, speed: f64, during: Window, faults: &[Episode]) -> ClockReport {
        let regions = || self.ledger.world.region_ids();
        let watched = Window { end_us: during.end_us + AFTERMATH_US, ..during };
        let stood = self.ledger.schedule.tick_at(during.start_us);
        let overrun = |region| {
            let before = self.ledger.receipts(region).iter().rfind(|it| it.at_us <= during.end_us);
            before.map_or(0, |receipt| receipt.last_tick.since(stood))
        };
        let resumed_us = |region| {
            let mut after =
                self.ledger.receipts(region).iter().filter(|it| it.at_us > during.end_us);
            after.find(|it| it.last_tick > stood).map_or(self.closed_us, |receipt| receipt.at_us)
        };
        let has_quorum =
            |region: &RegionId| self.quorum_at(*region, during.end_us, faults).is_some();
        let last_us = regions().filter(has_quorum).map(resumed_us).max();
        let is_pause = speed == 0.0;
        ClockReport {
            speed,
            overrun_ticks: regions().map(overrun).max().filter(|_| is_pause),
            resume_ms: last_us
                .filter(|_| is_pause)
                .map(|at_us| (at_us - during.end_us) as f64 / 1e3),
            tick_lag_ms: self.tick_lag_ms(watched, regions()),
            leader_changes: self.ledger.chains.leader_changes(watched, |_| true),
        }
    }
}
