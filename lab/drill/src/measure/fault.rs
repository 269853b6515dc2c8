//! Each fault's figures, in its own window and place.

use std::collections::BTreeSet;

use baton_protocol::{RegionId, ServerId};

use super::{Measure, Window};
use crate::{
    faults::{Episode, quorum_side},
    report::{FaultReport, ServerCost},
    scenario::Harm,
};

/// A region has healed once it is this close to the clock.
pub const HEALED_TICKS: u32 = 3;

impl Measure<'_> {
    /// The figures for `episode`, which is one of `all`. `acts`, `whole_ms` and
    /// `worst_honest_server` are left empty, since blocks do not show them.
    pub fn fault(&self, episode: &Episode, all: &[Episode]) -> FaultReport {
        let world = &self.ledger.world;
        let during = episode.window;
        let hit: BTreeSet<_> =
            world.region_ids().filter(|r| self.is_hit(*r, episode, all)).collect();
        let healed_us = self.healed_us(during.end_us, &hit);
        let until_healed = Window { end_us: healed_us.unwrap_or(self.closed_us), ..during };
        let touched = |region| self.touches(episode, region);
        let bystanders = world.region_ids().filter(|region| {
            !hit.contains(region) && world.neighbours(*region).iter().any(|n| hit.contains(n))
        });
        let quorate = |region: &RegionId| self.keeps_quorum(*region, until_healed, all);
        let stalls = world.region_ids().filter(quorate).map(|r| self.stall_us(r, until_healed));
        let prevented = |healed_us: &i64| self.healing_prevented(during.end_us, *healed_us, all);
        let ms = |us: i64| us as f64 / 1e3;
        FaultReport {
            what: episode.fault.to_string(),
            servers: episode.who.iter().copied().collect(),
            acts: None,
            whole_ms: None,
            worst_honest_server: ServerCost::default(),
            regions_hit: hit.len(),
            leader_changes: self.ledger.chains.leader_changes(until_healed, touched),
            replaced_ms: self.replaced_us(episode, all, until_healed).map(ms),
            longest_stall_ms: stalls.max().map(ms),
            handoff_ms: self.handoff_ms(during, |c| hit.contains(&c.from) || hit.contains(&c.to)),
            bystander_tick_lag_ms: self.tick_lag_ms(during, bystanders),
            heal_ms: healed_us
                .filter(|at| !prevented(at))
                .map(|at| ms(self.between_us(during.end_us, at))),
        }
    }

    pub(super) fn quorum_at(
        &self,
        region: RegionId,
        at_us: i64,
        all: &[Episode],
    ) -> Option<Vec<ServerId>> {
        let group = self.ledger.group_at(region, at_us);
        quorum_side(&self.ledger.world, group, all.iter().filter(|other| other.is_on(at_us)))
    }

    /// Whether any of the region's servers was among `who`.
    fn touches(&self, episode: &Episode, region: RegionId) -> bool {
        let group = self.ledger.group_at(region, episode.window.start_us);
        group.iter().any(|server| episode.who.contains(server))
    }

    fn is_hit(&self, region: RegionId, episode: &Episode, all: &[Episode]) -> bool {
        if episode.fault.harm.degrades() {
            return self.touches(episode, region);
        }
        let start_us = episode.window.start_us;
        let takes_leader =
            self.ledger.turns(region).at(start_us).iter().any(|it| episode.who.contains(it));
        let takes_seats = episode.fault.harm != Harm::Skew;
        takes_leader
            || match self.quorum_at(region, start_us, all) {
                None => takes_seats && self.touches(episode, region),
                Some(side) => episode.fault.harm == Harm::Split && episode.who.contains(&side[0]),
            }
    }

    /// Quorums are lost only when a fault starts, so those are the moments to look at.
    fn keeps_quorum(&self, region: RegionId, window: Window, all: &[Episode]) -> bool {
        let starts = all.iter().map(|other| other.window.start_us);
        let mut moments = starts.filter(|at| (window.start_us..window.end_us).contains(at));
        moments.all(|at_us| self.quorum_at(region, at_us, all).is_some())
    }

    /// `None` if no leader had to go, or one that had to never did. A leader that a split leaves
    /// together with its quorum does not have to go.
    fn replaced_us(&self, episode: &Episode, all: &[Episode], window: Window) -> Option<i64> {
        let replaced = |region| {
            let (turns, side) =
                (self.ledger.turns(region), self.quorum_at(region, window.start_us, all));
            let must_go = |leader: &ServerId| {
                let taken = episode.who.contains(leader);
                side.as_ref().is_some_and(|side| match episode.fault.harm {
                    Harm::Split => taken != episode.who.contains(&side[0]),
                    _ => taken,
                })
            };
            let leaders = turns.at(window.start_us).into_iter().filter(must_go);
            Vec::from_iter(leaders.map(|it| turns.losses_us(it).find(|at| window.holds(*at))))
        };
        let times = self.ledger.world.region_ids().flat_map(replaced);
        Some(
            self.between_us(window.start_us, times.collect::<Option<Vec<_>>>()?.into_iter().max()?),
        )
    }

    /// The longest gap between ticks that overlaps the window. A gap that began before the window
    /// is counted from one tick before it, since this fault did not cause the earlier part.
    pub(super) fn stall_us(&self, region: RegionId, window: Window) -> i64 {
        let mut previous_us = window.start_us - self.tick_us();
        let mut longest_us = 0;
        let arrivals = self.ledger.receipts(region).iter().map(|receipt| receipt.at_us);
        for at_us in arrivals.chain([self.closed_us]) {
            if at_us > window.start_us {
                longest_us = longest_us.max(self.between_us(previous_us, at_us));
            }
            previous_us = previous_us.max(at_us);
            if at_us >= window.end_us {
                break;
            }
        }
        longest_us
    }

    fn healed_us(&self, undone_us: i64, hit: &BTreeSet<RegionId>) -> Option<i64> {
        let regions = hit.iter().map(|region| self.caught_up_us(*region, undone_us));
        let due = self.ledger.crossings().filter(|crossing| self.due_us(crossing) < undone_us);
        let due = due.filter(|crossing| self.ledger.counts(crossing));
        let mut ends = regions.chain(due.map(|crossing| crossing.ending.at_us()));
        ends.try_fold(undone_us, |latest, at_us| Some(latest.max(at_us?)))
    }

    /// The first moment from `from_us` on at which clients held a recent tick of the region.
    fn caught_up_us(&self, region: RegionId, from_us: i64) -> Option<i64> {
        self.ledger.receipts(region).iter().find_map(|receipt| {
            let at_us = receipt.at_us.max(from_us);
            let behind = self.ledger.schedule.tick_at(at_us).since(receipt.last_tick);
            (behind <= HEALED_TICKS).then_some(at_us)
        })
    }

    /// Whether healing had to wait for the undoing of a later fault that cut borders or quorums.
    fn healing_prevented(&self, undone_us: i64, healed_us: i64, all: &[Episode]) -> bool {
        let outlasts = |other: &&Episode| {
            (undone_us + self.tick_us()..=healed_us).contains(&other.window.end_us)
        };
        all.iter().filter(outlasts).any(|other| {
            let at_us = other.window.start_us.max(undone_us);
            let mut regions = self.ledger.world.region_ids();
            other.fault.harm == Harm::Split
                || regions.any(|region| self.quorum_at(region, at_us, all).is_none())
        })
    }

    fn tick_us(&self) -> i64 {
        1_000_000 / i64::from(self.ledger.world.tick_hz())
    }
}
