//! What sessions of one client tell each other, since each has verified only what it has read itself.

use baton_protocol::Tick;

use super::Session;

impl Session {
    /// Rises whenever it learns of an amendment, or that a roster is closed.
    pub(crate) fn rosters_learnt(&self) -> u64 {
        self.world.edition().id().index() as u64 + self.servers.peek_verifier().closings_seen()
    }

    /// Takes over the amendments and the closings that the other has verified.
    pub(crate) fn learn_from(&mut self, other: &Self) {
        let known = self.world.edition().id();
        for enacted in other.world.amendments_after(known) {
            if let Err(error) = self.servers.learn(enacted.clone()) {
                return tracing::error!(%error, "the council has enacted two histories");
            }
        }
        if self.world.edition().id() != known && !self.introduction.is_over() {
            // The time so far may be the word of those whom these amendments have retired.
            self.servers.clock.reconsider();
        }
        for commit in other.servers.peek_verifier().closings() {
            // It fails if we know of a later closing.
            _ = self.servers.verifier().note_commit(&commit);
        }
    }

    #[cfg(test)]
    pub(crate) fn verifier(&mut self) -> &mut baton_protocol::Verifier {
        self.servers.verifier()
    }

    /// The last tick of any block that a stream has given.
    pub(crate) fn newest_block(&self) -> Tick {
        self.updates.newest_block
    }

    /// Says that the caller has had a block up to this tick from another session.
    pub(crate) fn note_block(&mut self, tick: Tick) {
        self.updates.newest_block = self.updates.newest_block.max(tick);
    }
}
