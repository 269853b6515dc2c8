//! Where a region's chain ends.

use baton_protocol::*;

/// The newest committed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// The edition that the region has adopted, which its next block must name.
    pub edition: EditionId,
    pub height: Height,
    pub tick: Tick,
    /// What the next block names as its parent; zero at genesis.
    pub hash: Hash,
    /// Who built it; the region's first leader at genesis.
    pub leader: Seat,
    /// The newest checkpoint that the group vouches for; genesis at first.
    pub checkpoint: CheckpointId,
    pub amending: Amending,
}

impl Tip {
    /// The [terms](Header::terms) of the next block.
    pub fn terms(&self) -> EditionId {
        self.amending.next_terms(self.edition)
    }

    /// Execution must use these and never the world's newest, or replicas could execute one block
    /// differently.
    pub(crate) fn terms_in<'a>(&self, world: &'a World) -> &'a Edition {
        world.edition_named(self.terms()).expect("a region takes only terms that it knows")
    }

    pub(crate) fn after(header: &Hashed<Header>) -> Self {
        let Header { height, last_tick: tick, leader, checkpoint, amending, .. } = **header;
        let (edition, hash) = (header.next_edition(), header.next_parent());
        Self { edition, height, tick, hash, leader, checkpoint, amending }
    }
}
