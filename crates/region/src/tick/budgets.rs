//! How a tick begins and ends for the agencies' budgets.

use baton_protocol::*;

use super::Execution;

/// A region answers at least one in this many of a neighbour's batches of claims. The neighbour
/// keeps its batches until it hears that they were consumed, and nothing else may be crossing.
const CLAIMS_ANSWERED_EVERY: u64 = 16;

impl Execution<'_> {
    pub(super) fn refill_budgets(&mut self) {
        for agency in self.edition.agency_ids() {
            let (quotas, holding) = (&self.edition.agency(agency).quotas, self.holding(agency));
            let tick_hz = self.world.tick_hz();
            let lent = [Budget::Commands, Budget::Motion].map(|budget| {
                let per_s = self.state.accounts.lending.lent(agency, budget, quotas);
                let bytes = (per_s / u64::from(tick_hz)) as u32;
                if bytes > 0 {
                    self.events.push(&Event::Lent { agency, budget, bytes });
                }
                bytes
            });
            let quotas = if self.edition.plays_format11() {
                &self.state.accounts.lending.share_peak(agency, quotas, tick_hz)
            } else {
                quotas
            };
            self.state.accounts.refill(agency, quotas, holding, (self.now, tick_hz), lent);
        }
    }

    /// Call it once the batch has been consumed.
    pub(super) fn hear_claims(&mut self, from: RegionId, batch: &Batch, was_backed_up: bool) {
        self.state.accounts.lending.hear(self.edition, from, &batch.claims);
        let border = self.state.borders.with(from);
        if was_backed_up && !border.is_backed_up() {
            self.state.accounts.lending.restate(from);
        }
        if !batch.claims.is_empty() && border.consumed().is_multiple_of(CLAIMS_ANSWERED_EVERY) {
            border.tell(Vec::new());
        }
    }

    pub(super) fn close_budgets(&mut self) {
        let ends_a_second = self.now.0.is_multiple_of(self.world.tick_hz());
        for agency in self.edition.agency_ids() {
            let (quotas, holding) = (&self.edition.agency(agency).quotas, self.holding(agency));
            for budget in [Budget::Commands, Budget::Motion] {
                if let Some(quota) = self.state.accounts.exhausted(agency, budget) {
                    self.state.accounts.note_met(agency, quota, self.now);
                    self.events.push(&Event::Throttled { agency, budget });
                }
                let need = self.state.accounts.need(agency, budget, quotas, holding);
                self.state.accounts.lending.adjust((agency, budget), quotas, need, ends_a_second);
            }
        }
        for (to, claims) in self.state.accounts.lending.take_news(self.edition, ends_a_second) {
            let border = self.state.borders.with(to);
            if !border.is_backed_up() {
                border.tell(claims);
            }
        }
    }
}
