//! A stopped server's store, in any format that can be read. It is all that the upgrade from format 8 needs.

use std::sync::Arc;

use baton_group::{LogRecord, LoggedVotes};
use baton_protocol::*;

use super::{
    NO_HINT, Store,
    identity::{disk_format, mark_format, server_with},
};
use crate::{Disk, ServerError, tuning::SEGMENT_BYTES};

pub struct StoppedStore {
    store: Store,
    me: ServerId,
    /// `None` for a folder that is empty, or whose identity file is lost.
    pub format: Option<Format>,
}

impl StoppedStore {
    /// Reads the whole log, mends a flush that was torn, and adds the disk's amendments to the world.
    pub fn open(
        world: &Arc<World>,
        key: &SecretKey,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, ServerError> {
        let mut format = None;
        let note_format = |disk: &dyn Disk, world: &World, me| {
            disk_format(disk, world, me).map(|found| format = found)
        };
        let (store, _) =
            Store::open_if(world.clone(), key, (disk, &[]), (SEGMENT_BYTES, NO_HINT), note_format)?;
        Ok(Self { store, me: server_with(world, key)?, format })
    }

    pub fn format8_schedule(&self) -> Option<Arc<format8::SignedSchedule>> {
        self.store.clock.format8_schedule().cloned()
    }

    pub fn newest_entry(&self) -> Option<Arc<CertifiedEntry>> {
        self.store.clock.newest().cloned()
    }

    /// The servers that it has heard from.
    pub fn mates(&self) -> impl Iterator<Item = ServerId> {
        self.store.stamps.iter().map(|(mate, _)| mate)
    }

    /// The blocks that a replica has locked, with their polkas.
    pub fn locks(&self, region: RegionId) -> impl Iterator<Item = (Arc<Block>, Certificate)> {
        let records = self.store.votes.logged(region).into_iter().flat_map(LoggedVotes::records);
        records.filter_map(|record| match record {
            LogRecord::Lock { block, polka } => Some((block, Arc::unwrap_or_clone(polka))),
            _ => None,
        })
    }

    /// The furthest block of its regions. A commit is logged after clients have heard of it, so the last
    /// tick that they were served may be here only as a lock.
    pub fn furthest(&mut self) -> Result<Option<Frontier>, ServerError> {
        let Store { log, votes, blocks, .. } = &self.store;
        let frontiers = |region| {
            let mut heights = blocks.chains()[&region].extents().keys().rev();
            let head = heights.find_map(|height| blocks.logged(log, region, *height));
            let locks =
                self.locks(region).map(|(it, polka)| Frontier::Locked(it.header.clone(), polka));
            locks.chain(head.map(|(logged, _)| Frontier::Committed(logged.commit)))
        };
        let furthest = votes.regions().flat_map(frontiers).max_by_key(Frontier::tick);
        self.store.check()?;
        Ok(furthest)
    }

    /// Logs the founding, and then marks the disk with our format. Until that last step no server starts on
    /// it, so this can be repeated after a crash.
    pub fn found(mut self, founded: &Arc<CertifiedEntry>, now: Now) -> Result<(), ServerError> {
        // A disk that has lost its votes must stay blank. It rejoins, and its mates send it the founding.
        if !self.store.votes.is_blank() && self.store.clock.newest().is_none() {
            // A disk that comes late may have missed a change that the founding knows of.
            let overrun = self.furthest()?.map(|it| it.tick()).unwrap_or_default();
            let store = &mut self.store;
            store.clock.keep_overrun(&mut store.log, overrun);
            store.clock.keep_entry(&mut store.log, founded.clone());
            if self.format == Some(format8::FORMAT) {
                store.votes.trust_council(&mut store.log);
            }
            store.flush_by_hand(now)?;
        }
        if self.format != Some(FORMAT) {
            mark_format(&*self.store.disk, &self.store.world, self.me)?;
        }
        Ok(())
    }
}
