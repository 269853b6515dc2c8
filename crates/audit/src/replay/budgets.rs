//! Each agency's motion budget. A release is priced with its dedup counters, which events show
//! only in part, so the audit keeps a lower and an upper bound on each balance. A region may throttle an
//! agency only if the lower bound is used up, and must if the upper one is.
//! Events do show those that count as records, so it follows the bucket of arriving records exactly.
//!
//! What a budget is lent depends on claims that events do not show. So the audit checks only that
//! it is within the agency's allowance, and that a budget that was used up gets its equal part.

use baton_protocol::*;

use super::{Events, Replay};
use crate::{Breach, crossings::Records};

/// The most that an entity's dedup counters and marks add to a release.
pub(super) const UNSEEN_BYTES_MAX: usize = 64 * 20 + Marks::BYTES_MAX;

#[derive(Clone, Copy)]
struct Bucket {
    balance: i64,
    left_in_tick: i64,
}

impl Bucket {
    fn is_used_up(self) -> bool {
        self.balance <= 0 || self.left_in_tick <= 0
    }

    fn add(&mut self, amount: i64, burst: i64) {
        if self.balance < burst {
            self.balance = burst.min(self.balance + amount);
        }
    }

    fn spend(&mut self, cost: i64) {
        self.balance = self.balance.saturating_sub(cost);
        self.left_in_tick -= cost;
    }
}

#[derive(Clone, Copy)]
pub(super) struct MotionBudget {
    least: Bucket,
    most: Bucket,
    arriving_records: i64,
    /// Whether the region has said that it is throttled in this tick.
    throttled: bool,
    /// It was so in the last tick, and has therefore claimed the whole of its present allowance.
    claims_all: bool,
    /// The last tick that ended with it not throttled, and so with none of its entities overdue.
    last_free: Tick,
}

/// The most claims that can share an agency's allowance with one of this region's: two for each
/// region that the charter gives the same servers.
pub(super) fn claims_max(world: &World, region: RegionId) -> u32 {
    let crew = world.first_edition().group(region);
    let groups = world.first_edition().groups();
    2 * groups.filter(|group| group.iter().all(|server| crew.contains(server))).count() as u32
}

fn take_lent(events: &mut Events, whose: AgencyId, which: Budget) -> u32 {
    match events.peek() {
        Some(&Event::Lent { agency, budget, bytes }) if (agency, budget) == (whose, which) => {
            events.next();
            bytes
        }
        _ => 0,
    }
}

impl Replay {
    /// Sets up the budgets, once the region's residents have been added. Genesis has no accounts,
    /// and its buckets are full.
    pub(super) fn open_budgets(&mut self, accounts: &[Account]) {
        let open = |it: AgencyId| self.opening_budget(it, accounts.get(it.index()));
        self.budgets = self.edition().agency_ids().map(open).collect();
    }

    /// An agency that an amendment has admitted, or has given new quotas, has full buckets.
    pub(super) fn reopen_budgets(&mut self, before: EditionId) {
        let before = self.world.edition_named(before).map_or(&[][..], Edition::agencies);
        let reopen = |agency: AgencyId| match before.iter().zip(&self.budgets).nth(agency.index()) {
            Some((old, budget)) if old.quotas == self.edition().agency(agency).quotas => *budget,
            Some((_, &MotionBudget { last_free, .. })) => {
                MotionBudget { last_free, ..self.opening_budget(agency, None) }
            }
            None => self.opening_budget(agency, None),
        };
        self.budgets = self.edition().agency_ids().map(reopen).collect();
    }

    fn opening_budget(&self, agency: AgencyId, account: Option<&Account>) -> MotionBudget {
        let quotas = &self.edition().agency(agency).quotas;
        let full = quotas.motion_burst(self.live.holding(agency));
        let bucket = Bucket { balance: account.map_or(full, |it| it.motion), left_in_tick: 0 };
        MotionBudget {
            least: bucket,
            most: bucket,
            arriving_records: account.map_or(quotas.records_max.into(), |it| it.arriving_records),
            throttled: false,
            claims_all: false,
            last_free: self.now,
        }
    }

    /// Begins a tick, and takes the `Lent` events at its start.
    pub(super) fn refill_budgets(&mut self, events: &mut Events) {
        let world = self.world.clone();
        for agency in self.edition().agency_ids() {
            let quotas = self.edition().agency(agency).quotas;
            let [for_commands, for_motion] =
                [Budget::Commands, Budget::Motion].map(|budget| take_lent(events, agency, budget));
            let allowance = quotas.patch_bytes_per_s / world.tick_hz();
            if u64::from(for_commands) + u64::from(for_motion) > allowance.into() {
                let message =
                    format_args!("agency {agency} was lent more than a shard may lend it");
                self.report(Breach::WrongHold, None, message);
            }
            if self.budgets[agency.index()].claims_all && for_motion < self.equal_part(agency) {
                let message =
                    format_args!("agency {agency} is throttled, and lent less than its part");
                self.report(Breach::WrongHold, None, message);
            }
            // Events do not show its claim. The largest gives it the least part of the peak.
            let least = if self.edition().plays_format11() {
                let lent_per_s = u64::from(for_motion) * u64::from(world.tick_hz());
                quotas.with_shared_peak(
                    lent_per_s,
                    quotas.patch_bytes_per_s.into(),
                    world.tick_hz(),
                )
            } else {
                quotas
            };
            let budget = &mut self.budgets[agency.index()];
            let gain = i64::from(quotas.motion_bytes_per_s.div_ceil(world.tick_hz()))
                + i64::from(for_motion);
            for (bucket, quotas) in [(&mut budget.least, least), (&mut budget.most, quotas)] {
                bucket.add(gain, quotas.motion_burst(self.live.holding(agency)));
                bucket.left_in_tick = quotas.motion_peak(for_motion);
            }
            let records = &mut budget.arriving_records;
            let gain = quotas.records_gained_in(self.now);
            *records = records.saturating_add(gain).min(quotas.records_max.into());
        }
    }

    /// The least that a budget which claims the whole allowance is lent in a tick. The others' claims may go
    /// by another edition, in which the allowance is larger.
    fn equal_part(&self, agency: AgencyId) -> u32 {
        let allowance_in =
            |it: &Edition| Some(it.agencies().get(agency.index())?.quotas.patch_bytes_per_s);
        let editions = (0..=u16::MAX).map_while(|id| self.world.edition_named(EditionId(id)));
        let largest = editions.filter_map(allowance_in).fold(1, u32::max);
        let allowance = allowance_in(self.edition()).unwrap_or(0);
        let part = allowance / self.world.tick_hz() / self.claims_max;
        (u64::from(part) * u64::from(allowance) / u64::from(largest)) as u32
    }

    pub(super) fn end_tick_for_budgets(&mut self) {
        for budget in &mut self.budgets {
            budget.claims_all = std::mem::take(&mut budget.throttled);
            if !budget.claims_all {
                budget.last_free = self.now;
            }
        }
    }

    /// Enters an arrival in its agency's budgets. Call it after the entity has been added.
    pub(super) fn book_arrival(&mut self, agency: AgencyId) {
        let Some(Agency { quotas, .. }) = self.edition().agencies().get(agency.index()) else {
            return;
        };
        let burst = quotas.motion_burst(self.live.holding(agency));
        let budget = &mut self.budgets[agency.index()];
        budget.least.add(ARRIVAL_CREDIT, burst);
        budget.most.add(ARRIVAL_CREDIT, burst);
    }

    pub(super) fn charge_arriving_records(&mut self, records: &Records) {
        for (agency, count) in records {
            if let Some(budget) = self.budgets.get_mut(agency.index()) {
                budget.arriving_records = budget.arriving_records.saturating_sub(*count as i64);
            }
        }
    }

    /// By agency, the records that may still arrive.
    pub(super) fn arriving_records(&self) -> Vec<i64> {
        self.budgets.iter().map(|budget| budget.arriving_records).collect()
    }

    /// Charges for something whose price is between these two.
    pub(super) fn charge(&mut self, agency: AgencyId, low: i64, high: i64) {
        if let Some(budget) = self.budgets.get_mut(agency.index()) {
            budget.least.spend(high);
            budget.most.spend(low);
        }
    }

    /// Reports an entity that is given a new leg, or is released, although its agency surely has no
    /// budget left.
    pub(super) fn check_affords(&mut self, entity: &Entity) {
        if self.budgets.get(entity.agency.index()).is_some_and(|it| it.most.is_used_up()) {
            self.report(Breach::WrongHold, entity.id, "it moved on beyond its agency's budget");
        }
    }

    pub(super) fn throttled(&mut self, agency: AgencyId) {
        match self.budgets.get_mut(agency.index()) {
            Some(budget) if budget.least.is_used_up() => budget.throttled = true,
            _ => {
                let message = format_args!("agency {agency} was throttled, and has budget left");
                self.report(Breach::WrongHold, None, message);
            }
        }
    }

    pub(super) fn is_throttled(&self, agency: AgencyId) -> bool {
        self.budgets.get(agency.index()).is_some_and(|budget| budget.throttled)
    }

    /// Whether the agency has been throttled in every whole tick from `first` on.
    pub(super) fn throttled_since(&self, agency: AgencyId, first: Tick) -> bool {
        self.budgets.get(agency.index()).is_some_and(|budget| budget.last_free < first)
    }
}
