//! What a block that is built ahead may count on, beyond what is committed.

use std::sync::Arc;

use baton_protocol::{Batch, Block, Cursor, Hashed, RegionId};

use super::Mempool;

/// One region's part of a block that is executed and not committed, with the batches that the other
/// parts have made for that region. The next block may consume those, since it commits only after this
/// one. No other block may, so they are never put in an inbox.
pub(crate) struct Uncommitted {
    pub block: Arc<Block>,
    batches: Vec<(RegionId, Hashed<Batch>)>,
}

impl Uncommitted {
    pub fn new(block: Arc<Block>) -> Self {
        Self { block, batches: Vec::new() }
    }

    /// Adds a sibling's batches, if they `start` where its inbox ends.
    pub fn add(
        &mut self,
        mempool: &Mempool,
        (from, start): (RegionId, Cursor),
        batches: &[Hashed<Batch>],
    ) {
        if mempool.inboxes.iter().any(|inbox| inbox.neighbour == from && inbox.ends_at(start)) {
            self.batches.extend(batches.iter().map(|batch| (from, batch.clone())));
        }
    }

    pub(super) fn made_by(&self, sibling: RegionId) -> impl Iterator<Item = &Hashed<Batch>> {
        self.batches.iter().filter(move |(from, _)| *from == sibling).map(|(_, batch)| batch)
    }

    /// How many of a neighbour's batches the block consumes.
    pub(super) fn taken_from(&self, neighbour: RegionId) -> usize {
        let batches = self.block.inputs.ticks.iter().flat_map(|tick| &tick.batches);
        batches.filter(|(from, _)| *from == neighbour).count()
    }
}
