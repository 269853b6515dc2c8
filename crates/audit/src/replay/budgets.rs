//! Each agency's motion budget. A release is priced with its dedup counters, which events do not
//! show, so the audit keeps a lower and an upper bound on each balance. A region may throttle an
//! agency only if the lower bound is used up, and must if the upper one is.

use baton_protocol::*;

use super::Replay;
use crate::Breach;

/// The most that an entity's dedup counters add to a release.
pub(super) const DEDUP_COUNTERS_BYTES_MAX: usize = 64 * 20;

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

pub(super) struct MotionBudget {
    least: Bucket,
    most: Bucket,
    /// Whether the region has said that it is throttled in this tick.
    throttled: bool,
    /// The last tick that ended with it not throttled, and so with none of its entities overdue.
    last_free: Tick,
}

impl Replay {
    /// Sets up the budgets, once the region's residents have been added. Genesis has no accounts,
    /// and its buckets are full.
    pub(super) fn open_budgets(&mut self, accounts: &[Account]) {
        let agencies =
            self.world.edition().agencies().iter().zip(self.live.by_agency()).enumerate();
        let open = |(n, (agency, holding)): (usize, (&Agency, &Holding))| {
            let full = agency.quotas.motion_burst(*holding);
            let balance = accounts.get(n).map_or(full, |account| account.motion);
            let bucket = Bucket { balance, left_in_tick: 0 };
            MotionBudget { least: bucket, most: bucket, throttled: false, last_free: self.now }
        };
        self.budgets = agencies.map(open).collect();
    }

    pub(super) fn refill_budgets(&mut self) {
        let terms = self.world.edition().agencies().iter().zip(self.live.by_agency());
        for (budget, (Agency { quotas, .. }, holding)) in self.budgets.iter_mut().zip(terms) {
            for bucket in [&mut budget.least, &mut budget.most] {
                let rate = quotas.rates(*holding)[1].div_ceil(self.world.tick_hz().into());
                bucket.add(rate as i64, quotas.motion_burst(*holding));
                bucket.left_in_tick = quotas.motion_bytes_per_tick.into();
            }
        }
    }

    pub(super) fn end_tick_for_budgets(&mut self) {
        for budget in &mut self.budgets {
            if !std::mem::take(&mut budget.throttled) {
                budget.last_free = self.now;
            }
        }
    }

    /// Credits the agency for an arrival. Call it after the entity has been added.
    pub(super) fn credit_arrival(&mut self, agency: AgencyId) {
        let Some(budget) = self.budgets.get_mut(agency.index()) else { return };
        let holding = self.live.by_agency()[agency.index()];
        let burst = self.world.edition().agency(agency).quotas.motion_burst(holding);
        budget.least.add(ARRIVAL_CREDIT, burst);
        budget.most.add(ARRIVAL_CREDIT, burst);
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
