//! Reading blocks and checkpoints back: for a start, for mates and for clients.

use baton_group::{Decided, History, Record};
use baton_protocol::*;
use bytes::Bytes;

use super::{
    Store,
    index::Entry,
    jobs::Task,
    shelf::{Vouched, checkpoint_name},
};

/// A read from the log takes about as long to begin as to go through this much.
const READ_OVERHEAD_BYTES: usize = 4 << 10;

impl Store {
    /// The newest checkpoint on disk that is what its header says.
    pub fn load_checkpoint(&mut self, region: RegionId) -> Option<Vec<u8>> {
        let shelf = self.index.shelves.get_mut(&region)?;
        loop {
            let id = shelf.checkpoints().next()?.id;
            match self.disk.read_at(&checkpoint_name(region, id.height), 0, usize::MAX) {
                Ok(bytes) if id.names(&bytes) => return Some(bytes),
                _ => tracing::warn!(%region, height = %id.height, "a checkpoint is damaged"),
            }
            shelf.written.remove(&id.height);
            self.tasks.push_back(Task::Remove(checkpoint_name(region, id.height)));
        }
    }

    /// The newest checkpoint at or before a tick.
    pub fn find_checkpoint(
        &self,
        region: RegionId,
        at_most: Tick,
    ) -> Result<&Vouched, Unavailable> {
        let shelf = self.index.shelves.get(&region).ok_or(Unavailable::NotHosted)?;
        let oldest = shelf.checkpoints().last().ok_or(Unavailable::CatchingUp)?.id.tick;
        shelf
            .checkpoints()
            .find(|vouched| vouched.id.tick <= at_most)
            .ok_or(Unavailable::Trimmed { oldest })
    }

    /// The block that holds a tick which the replica has passed.
    pub fn block_at(&self, region: RegionId, tick: Tick) -> Result<CertifiedBlock, Unavailable> {
        let trimmed = |oldest: Option<Tick>| {
            oldest.map_or(Unavailable::CatchingUp, |oldest| Unavailable::Trimmed { oldest })
        };
        let height = self
            .index
            .shelves
            .get(&region)
            .ok_or(Unavailable::NotHosted)?
            .height_at(tick)
            .map_err(trimmed)?;
        let (decided, changes) = self.read_block(region, height).ok_or(Unavailable::CatchingUp)?;
        Ok(CertifiedBlock { commit: decided.commit, changes })
    }

    /// The bytes of blocks read back so far, and some more for each read, to charge whoever asked.
    pub fn reads(&self) -> usize {
        self.reads.get()
    }

    fn read_block(&self, region: RegionId, height: Height) -> Option<(Decided, Bytes)> {
        let extent = *self.index.shelves.get(&region)?.blocks.get(&height)?;
        self.reads.update(|reads| reads + extent.len + READ_OVERHEAD_BYTES);
        match self.log.read(extent)? {
            Entry::Replica(_, Record::Commit { decided, changes }) => Some((decided, changes)),
            _ => None,
        }
    }
}

impl History for Store {
    fn decided(&self, region: RegionId, height: Height) -> Option<Decided> {
        self.read_block(region, height).map(|(decided, _)| decided)
    }

    fn height_at(&self, region: RegionId, tick: Tick) -> Option<Height> {
        self.index.shelves.get(&region)?.height_at(tick).ok()
    }

    fn chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        self.index
            .shelves
            .get(&request.region)
            .filter(|shelf| shelf.written.contains(&request.height))?;
        let bytes = self.disk.read_at(
            &checkpoint_name(request.region, request.height),
            request.offset,
            CHUNK_BYTES_MAX,
        );
        Some(Chunk { request, bytes: bytes.ok()?.into() })
    }
}
