//! One region's checkpoints: those on the disk, and those on their way to it.
//!
//! Each holds a region's whole state in memory, and a disk may be too slow for them. So only
//! `CHECKPOINTS_QUEUED_MAX` of a region have jobs. One more may wait behind those, and gives way to
//! any that is newer. A checkpoint that is left out so loses nothing, since the one before it is then
//! kept for longer, with the blocks that lead on from it.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_protocol::*;

use crate::{store::jobs::Task, tuning::CHECKPOINTS_QUEUED_MAX};

/// A checkpoint, and the commit that vouches for it. Genesis needs none.
#[derive(Clone)]
pub(crate) struct Vouched {
    pub id: CheckpointId,
    pub proof: Option<Arc<Commit>>,
}

/// Where a checkpoint that is not yet written has come from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    /// The disk has an earlier one, or will, and the blocks between them.
    Replayable,
    /// It is a mate's, or has taken the place of one. The disk has nothing from which to make it.
    Fetched,
}

pub(crate) struct RegionCheckpoints {
    /// The checkpoints on the disk, with the length of each file.
    pub(super) written: BTreeMap<Height, u64>,
    /// Those of the written checkpoints in which a read has found rot.
    pub(super) rotten: RefCell<BTreeSet<Height>>,
    /// Checkpoints that are about to be written.
    coming: BTreeMap<Height, Origin>,
    /// The one of those that has no job yet.
    waiting: Option<(Height, Task)>,
    /// Our own checkpoints for which the disk was too slow.
    left_out: BTreeSet<Height>,
    vouched: BTreeMap<Height, Vouched>,
    /// Whether a start would execute the next block again, from a checkpoint on this disk.
    pub(super) is_replayed: bool,
}

impl RegionCheckpoints {
    pub(super) fn new(genesis: CheckpointId) -> Self {
        let (written, rotten, coming, waiting, left_out) = Default::default();
        let vouched = [(Height(0), Vouched { id: genesis, proof: None })].into();
        Self { written, rotten, coming, waiting, left_out, vouched, is_replayed: false }
    }

    /// The checkpoints on the disk, with the length of each file.
    pub fn written(&self) -> &BTreeMap<Height, u64> {
        &self.written
    }

    /// Those that a commit names, whether or not we have them.
    pub fn vouched(&self) -> &BTreeMap<Height, Vouched> {
        &self.vouched
    }

    /// The checkpoints that are both on disk and vouched for, newest first.
    pub fn sound(&self) -> impl Iterator<Item = &Vouched> {
        self.vouched.values().rev().filter(|vouched| self.is_sound(vouched.id.height))
    }

    /// Whether the checkpoint is on disk and sound as far as is known, or is about to be.
    pub fn has(&self, height: Height) -> bool {
        self.is_sound(height) || self.coming.contains_key(&height)
    }

    fn is_sound(&self, height: Height) -> bool {
        self.written.contains_key(&height) && !self.rotten.borrow().contains(&height)
    }

    /// Whether a sound file would have this chunk.
    pub fn should_have(&self, ChunkRequest { height, offset, .. }: ChunkRequest) -> bool {
        let is_within = self.vouched.get(&height).is_some_and(|vouched| offset < vouched.id.size);
        is_within && offset.is_multiple_of(CHUNK_BYTES_MAX as u64)
    }

    pub(super) fn vouch(&mut self, commit: &Arc<Commit>) {
        let id = commit.header.checkpoint;
        self.vouched
            .entry(id.height)
            .or_insert_with(|| Vouched { id, proof: Some(commit.clone()) });
    }

    pub fn is_left_out(&self, height: Height) -> bool {
        self.left_out.contains(&height)
    }

    /// Whether a mate's checkpoint has yet to be written.
    pub fn awaits_fetched(&self) -> bool {
        self.coming.values().any(|origin| *origin == Origin::Fetched)
    }

    pub fn is_any_coming(&self) -> bool {
        !self.coming.is_empty()
    }

    pub fn is_queue_full(&self) -> bool {
        self.coming.len() >= CHECKPOINTS_QUEUED_MAX
    }

    /// Whether a start would execute this new block again.
    pub fn would_replay(&self, height: Height) -> bool {
        // A checkpoint's job is made before its own block is logged, and a start begins after that block.
        let newest = self.written.keys().next_back().max(self.coming.keys().next_back());
        self.is_replayed && newest < Some(&height)
    }

    /// Returns the task if it may have a job at once.
    pub(super) fn queue(&mut self, height: Height, origin: Origin, task: Task) -> Option<Task> {
        let is_full = self.is_queue_full();
        if self.coming.contains_key(&height) {
            return None;
        }
        self.coming.insert(height, origin);
        if !is_full {
            return Some(task);
        }
        let Some((other, waiting)) = self.waiting.take() else {
            self.waiting = Some((height, task));
            return None;
        };
        let (older, newer) = (height.min(other), height.max(other));
        self.waiting = Some((newer, if newer == height { task } else { waiting }));
        match self.coming.remove(&older) {
            Some(Origin::Replayable) => _ = self.left_out.insert(older),
            _ => _ = self.coming.insert(newer, Origin::Fetched),
        }
        None
    }

    /// Returns the task that has waited for this one.
    pub(super) fn note_written(&mut self, height: Height, bytes: u64) -> Option<Task> {
        self.coming.remove(&height);
        self.written.insert(height, bytes);
        self.rotten.get_mut().remove(&height);
        self.waiting.take().map(|(_, task)| task)
    }

    /// Forgets the checkpoints up to this height. Returns those to delete.
    pub(super) fn disown(&mut self, highest: Height) -> Vec<Height> {
        let disowned = Height(1)..=highest;
        self.vouched.retain(|height, _| !disowned.contains(height));
        self.left_out.retain(|height| !disowned.contains(height));
        self.written.extract_if(disowned, |_, _| true).map(|(height, _)| height).collect()
    }

    pub(super) fn raise_floor(&mut self, floor: Height) {
        self.vouched = self.vouched.split_off(&floor);
        self.rotten.get_mut().retain(|height| *height > floor);
        self.left_out.retain(|height| *height > floor);
    }
}

#[cfg(test)]
impl RegionCheckpoints {
    pub fn vouched_mut(&mut self) -> &mut BTreeMap<Height, Vouched> {
        &mut self.vouched
    }

    pub fn forget_written(&mut self) {
        self.written.clear();
    }

    pub fn expect(&mut self, height: Height) {
        self.coming.insert(height, Origin::Replayable);
    }
}
