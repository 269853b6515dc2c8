//! What sessions of one client tell each other, since each has verified only what it has read itself.

use baton_protocol::{Now, Tick};

use super::Session;
use crate::News;

impl Session {
    /// Rises whenever it learns of an amendment, or that a roster is closed.
    pub fn rosters_learnt(&self) -> u64 {
        self.world.edition().id().index() as u64 + self.servers.peek_verifier().closings_seen()
    }

    /// Takes over the amendments and the closings that the other has verified.
    pub fn learn_from(&mut self, other: &Self) {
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

    /// Tells of each region in which the two have followed different branches.
    pub(crate) fn compare_with(&mut self, now: Now, other: &Self) {
        for evidence in self.feeds.compare_with(&other.feeds) {
            self.updates.push(now, News::Fork(evidence));
        }
    }

    #[cfg(test)]
    pub(crate) fn verifier(&mut self) -> &mut baton_protocol::Verifier {
        self.servers.verifier()
    }

    /// Has a feed take a block as if a server had sent it.
    #[cfg(test)]
    pub(crate) fn read(&mut self, now: Now, block: baton_protocol::CertifiedBlock) {
        let (header, owner) = (block.header().clone(), crate::feed::Owner::Tracker);
        self.feeds.add(header.region, owner, Some(header.first_tick));
        let (feed, block) =
            (self.feeds.of(header.region).unwrap(), baton_protocol::Delivery::Block(block));
        feed.on_block(now, baton_protocol::ServerId(0), block, &mut self.servers).unwrap();
        feed.remove(owner);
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
