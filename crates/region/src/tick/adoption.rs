//! What the last tick of a block does if the block gives the region new terms.

use baton_protocol::Edition;

use super::Execution;

impl Execution<'_> {
    /// Ends the waits of the commands that a retired key has signed.
    pub(super) fn dismiss_retired_keys(&mut self, next: &Edition) {
        let adopted = self.edition;
        for agency in adopted.agency_ids().filter(|it| next.has_changed_key(*it, adopted.id())) {
            let dismissed = self.state.registry.waiting.take_of_agency(agency);
            self.answer_missed(dismissed);
        }
    }

    pub(super) fn take_up_terms(&mut self, next: &Edition) {
        self.state.population.make_room_for(next);
        self.state.accounts.adopt([self.edition, next], self.state.population.holdings());
    }
}
