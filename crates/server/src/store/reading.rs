//! Reading blocks and checkpoints back: for a start, for mates and for clients.

use std::ops::Bound;

use baton_group::{Decided, History, LogRecord};
use baton_protocol::*;

use super::{
    Store,
    checkpoint_file::{self, checkpoint_name},
    index::Entry,
    jobs::Task,
    stored_region::{Gap, StoredRegion, Vouched},
};
use crate::tuning::READ_OVERHEAD_BYTES;

impl Store {
    /// Loads the newest checkpoint on disk that matches its certified hash, and removes newer ones
    /// that do not.
    pub fn load_checkpoint(&mut self, region: RegionId) -> Option<Vec<u8>> {
        let stored = self.index.regions.get_mut(&region)?;
        loop {
            let id = stored.checkpoints().next()?.id;
            if let Some(bytes) = checkpoint_file::read(&*self.disk, region, id) {
                return Some(bytes);
            }
            tracing::warn!(%region, height = %id.height, "a checkpoint is damaged");
            stored.written.remove(&id.height);
            self.tasks.push_back(Task::Remove(checkpoint_name(region, id.height)));
        }
    }

    /// The newest checkpoint at or before a tick.
    pub fn find_checkpoint(
        &self,
        region: RegionId,
        at_most: Tick,
    ) -> Result<&Vouched, Unavailable> {
        let stored = self.index.regions.get(&region).ok_or(Unavailable::NotHosted)?;
        let found = stored.checkpoints().find(|vouched| vouched.id.tick <= at_most);
        let oldest = || stored.checkpoints().last().map(|oldest| oldest.id.tick);
        found.ok_or_else(|| self.excuse(stored, at_most, oldest()))
    }

    /// The block that holds a tick which the replica has passed.
    pub fn block_at(&self, region: RegionId, tick: Tick) -> Result<CertifiedBlock, Unavailable> {
        let stored = self.index.regions.get(&region).ok_or(Unavailable::NotHosted)?;
        let height = stored.height_at(tick).map_err(|oldest| self.excuse(stored, tick, oldest))?;
        self.block(region, height).ok_or(Unavailable::CatchingUp)
    }

    /// The reason to give for a tick that we lack. A client gives up when a quorum says that a tick
    /// is trimmed. So while a mate should still have the tick, we say only that we are catching up.
    fn excuse(&self, stored: &StoredRegion, tick: Tick, oldest: Option<Tick>) -> Unavailable {
        let oldest = oldest.filter(|_| !stored.owes(tick, self.world.limits().keep_ticks));
        oldest.map_or(Unavailable::CatchingUp, |oldest| Unavailable::Trimmed { oldest })
    }

    pub fn block(&self, region: RegionId, height: Height) -> Option<CertifiedBlock> {
        match self.read_entry(region, height)? {
            Entry::Replica(_, LogRecord::Commit { decided, changes }) => {
                Some(CertifiedBlock { commit: decided.commit, changes })
            }
            Entry::Past(block) => Some(block),
            _ => None,
        }
    }

    /// What a block takes in the log, which is known without reading it.
    pub fn logged_bytes(&self, region: RegionId, height: Height) -> Option<usize> {
        Some(self.index.regions.get(&region)?.blocks.get(&height)?.len)
    }

    pub fn gap(&self, region: RegionId) -> Option<Gap> {
        self.index.regions.get(&region)?.gap(self.world.limits().keep_ticks)
    }

    pub fn gaps_after(&self, region: Bound<RegionId>) -> impl Iterator<Item = (RegionId, Gap)> {
        let regions = self.index.regions.range((region, Bound::Unbounded));
        regions.filter_map(|(region, _)| Some((*region, self.gap(*region)?)))
    }

    /// The hash of the next block to fetch.
    pub fn missing_parent(&self, region: RegionId) -> Option<Hash> {
        Some(self.index.regions.get(&region)?.missing_parent(self.world.limits().keep_ticks)?.1)
    }

    /// A running total of the bytes read back, with an overhead for each read. It is used to charge
    /// whoever asked for them.
    pub fn reads(&self) -> usize {
        self.reads.get()
    }

    fn count_read(&self, bytes: usize) {
        self.reads.update(|reads| reads + bytes + READ_OVERHEAD_BYTES);
    }

    fn read_entry(&self, region: RegionId, height: Height) -> Option<Entry> {
        let extent = *self.index.regions.get(&region)?.blocks.get(&height)?;
        // The bytes count twice, because decoding a block takes about as long as reading it.
        self.count_read(2 * extent.len + READ_OVERHEAD_BYTES);
        self.log.read(extent)
    }
}

impl History for Store {
    fn decided(&self, region: RegionId, height: Height) -> Option<Decided> {
        match self.read_entry(region, height)? {
            Entry::Replica(_, LogRecord::Commit { decided, .. }) => Some(decided),
            _ => None,
        }
    }

    fn height_at(&self, region: RegionId, tick: Tick) -> Option<Height> {
        self.index.regions.get(&region)?.height_at(tick).ok()
    }

    fn chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        self.index
            .regions
            .get(&request.region)
            .filter(|stored| stored.written.contains(&request.height))?;
        checkpoint_file::read_chunk(&*self.disk, request, |bytes| self.count_read(bytes))
    }
}
