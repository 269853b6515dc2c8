//! What new terms do to the commands that wait. A block that takes them does it in its last tick, or
//! leaves it to the next tick if it has none.

use baton_protocol::{Edition, EditionId};

use super::Execution;

impl Execution<'_> {
    /// Ends the waits of the commands that were signed by a key which has been retired since `before`.
    pub(super) fn dismiss_retired_keys(&mut self, before: EditionId, after: &Edition) {
        for agency in after.agency_ids().filter(|it| after.has_changed_key(*it, before)) {
            let dismissed = self.state.registry.waiting.take_of_agency(agency);
            self.answer_missed(dismissed);
        }
    }
}
