//! Checkpoints on their way to the disk.
//!
//! Each holds a region's whole state in memory, and a disk may be too slow for them. So only
//! `CHECKPOINTS_QUEUED_MAX` of a region have jobs. One more may wait behind those, and gives way to
//! any that is newer. A checkpoint that is left out so loses nothing, since the one before it is then
//! kept for longer, with the blocks that lead on from it.

use std::sync::Arc;

use baton_protocol::*;
use baton_region::Capture;

use super::{Store, jobs::Task};
use crate::tuning::CHECKPOINTS_QUEUED_MAX;

/// Where a checkpoint that is not yet written has come from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    /// The disk has an earlier one, or will, and the blocks between them.
    Replayable,
    /// It is a mate's, or has taken the place of one. The disk has nothing from which to make it.
    Fetched,
}

impl Store {
    pub fn capture(&mut self, capture: Arc<Capture>) {
        let (region, height) = (capture.region(), capture.height());
        let Some(stored) = self.index.regions.get_mut(&region) else { return };
        let is_late = !stored.coming.is_empty();
        // A start can replay the region unless it comes from a mate's checkpoint that is not written.
        stored.is_replayed |= stored.coming.values().all(|origin| *origin == Origin::Replayable);
        self.queue(region, height, Origin::Replayable, Task::Capture { capture, is_late });
    }

    pub fn install(&mut self, region: RegionId, proof: Option<Arc<Commit>>, bytes: Vec<u8>) {
        let height = proof.as_ref().map_or(Height(0), |proof| proof.header.checkpoint.height);
        let Some(stored) = self.index.regions.get_mut(&region) else { return };
        proof.iter().for_each(|proof| stored.vouch(proof));
        stored.is_replayed = false;
        self.queue(region, height, Origin::Fetched, Task::Keep { region, height, bytes });
    }

    fn queue(&mut self, region: RegionId, height: Height, origin: Origin, task: Task) {
        let is_full =
            |store: &Self| store.index.regions[&region].coming.len() >= CHECKPOINTS_QUEUED_MAX;
        if is_full(self) {
            // A failure is found again, by the next call that can stop the server.
            self.collect_jobs().ok();
        }
        let is_full = is_full(self);
        let stored = self.index.regions.get_mut(&region).expect("the caller has looked");
        if stored.coming.contains_key(&height) {
            return;
        }
        stored.coming.insert(height, origin);
        if !is_full {
            return self.give_job(task);
        }
        let Some((other, waiting)) = stored.waiting.take() else {
            return stored.waiting = Some((height, task));
        };
        let (older, newer) = (height.min(other), height.max(other));
        stored.waiting = Some((newer, if newer == height { task } else { waiting }));
        match stored.coming.remove(&older) {
            Some(Origin::Replayable) => _ = stored.left_out.insert(older),
            _ => _ = stored.coming.insert(newer, Origin::Fetched),
        }
    }

    fn give_job(&mut self, task: Task) {
        self.write_events();
        self.tasks.push_back(task);
    }

    pub(super) fn note_checkpoint_written(&mut self, region: RegionId, height: Height, bytes: u64) {
        self.index.note_written(region, height, bytes);
        let waiting = self.index.regions.get_mut(&region).and_then(|it| it.waiting.take());
        waiting.into_iter().for_each(|(_, task)| self.give_job(task));
    }
}
