//! Which step of a handoff took the time, and which groups were last.

use baton_protocol::{EntityId, RegionId};

use super::{Crossing, Ending, Measure, Window};
use crate::report::{GroupReport, HandoffSteps, Phases, TickSpread};

impl Measure<'_> {
    pub fn phases(&self, timed: Window, in_stampede: impl Fn(EntityId) -> bool) -> Phases {
        let mut arrivals = vec![0; self.ledger.world.regions().len()];
        let crossings = || self.ledger.crossings().filter(|it| timed.holds(self.due_us(it)));
        crossings().for_each(|crossing| arrivals[crossing.to.index()] += 1);
        let steps = |of_stampede| {
            let [held_ms, release_ms, verdict_ms] = [0, 1, 2].map(|step| {
                let chosen = crossings().filter(|it| in_stampede(it.id) == of_stampede);
                chosen.filter_map(|it| Some(self.steps_us(it)?[step])).collect()
            });
            HandoffSteps { held_ms, release_ms, verdict_ms }
        };
        let groups: Vec<_> = self.ledger.chains.regions().collect();
        let lags_us: Vec<_> = groups.iter().map(|it| self.group_lags_us(timed, it)).collect();
        let report = |(regions, lags_us): (Vec<RegionId>, &Vec<i64>)| GroupReport {
            servers: self.ledger.group_at(regions[0], timed.end_us).to_vec(),
            tick_lag_ms: lags_us.iter().copied().collect(),
            crossings: regions.iter().map(|region| arrivals[region.index()]).sum(),
            blocks: (self.ledger.receipts(regions[0]).iter())
                .filter(|receipt| timed.holds(receipt.at_us))
                .count() as u64,
            leader_changes: self.ledger.chains.leader_changes(timed, |it| it == regions[0]),
            regions,
        };
        Phases {
            background: steps(false),
            stampede: steps(true),
            ticks: spread(&lags_us),
            groups: groups.into_iter().zip(&lags_us).map(report).collect(),
        }
    }

    fn steps_us(&self, crossing: Crossing) -> Option<[i64; 3]> {
        let Ending::Done { at_us } = crossing.ending else { return None };
        self.wait_us(crossing)?;
        let (due_us, seen_us) =
            (self.ledger.schedule.due_us(crossing.released?), crossing.seen_us?);
        let steps =
            [(self.due_us(&crossing).min(due_us), due_us), (due_us, seen_us), (seen_us, at_us)];
        Some(steps.map(|(from_us, to_us)| self.between_us(from_us, to_us)))
    }

    /// For each tick, the lag of the group's last region.
    fn group_lags_us(&self, due: Window, regions: &[RegionId]) -> Vec<i64> {
        let lags = regions.iter().map(|region| self.tick_lags_us(due, *region).collect());
        let later =
            |a: Vec<i64>, b: Vec<i64>| a.into_iter().zip(b).map(|(a, b)| a.max(b)).collect();
        lags.reduce(later).unwrap_or_default()
    }
}

/// `lags_us` is by group, and then by tick.
fn spread(lags_us: &[Vec<i64>]) -> TickSpread {
    let sorted = |tick| {
        let mut lags_us: Vec<i64> = lags_us.iter().map(|group| group[tick]).collect();
        lags_us.sort_unstable();
        lags_us
    };
    let ticks: Vec<_> = (0..lags_us.first().map_or(0, Vec::len)).map(sorted).collect();
    let [half_ms, nine_tenths_ms, all_ms] = [5, 9, 10].map(|tenths| {
        ticks.iter().map(|lags_us| lags_us[(lags_us.len() * tenths).div_ceil(10) - 1]).collect()
    });
    TickSpread { half_ms, nine_tenths_ms, all_ms }
}
