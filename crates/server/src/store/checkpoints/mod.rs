//! The regions' checkpoints, each in a file of its own.

pub(super) mod file;
pub(super) mod region;

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;
use baton_region::Capture;
use file::checkpoint_name;
use region::{Origin, RegionCheckpoints};

use super::{
    files::read_if_there,
    jobs::{Jobs, Task},
    read_meter::ReadMeter,
};
use crate::Disk;

pub(crate) struct Checkpoints {
    disk: Arc<dyn Disk>,
    jobs: Jobs,
    regions: BTreeMap<RegionId, RegionCheckpoints>,
    meter: ReadMeter,
}

/// A checkpoint to be given to [`Checkpoints::queue`].
pub(crate) struct Unwritten {
    pub region: RegionId,
    height: Height,
    origin: Origin,
    task: Task,
}

impl Checkpoints {
    pub fn new(disk: Arc<dyn Disk>, jobs: Jobs) -> Self {
        Self { disk, jobs, regions: BTreeMap::new(), meter: ReadMeter::default() }
    }

    /// Begins a region afresh, and returns the heights of the checkpoints that have files.
    pub fn reset(&mut self, region: RegionId, genesis: CheckpointId) -> Vec<Height> {
        let old = self.regions.insert(region, RegionCheckpoints::new(genesis));
        old.into_iter().flat_map(|it| it.written.into_keys()).collect()
    }

    pub fn of(&self, region: RegionId) -> Option<&RegionCheckpoints> {
        self.regions.get(&region)
    }

    pub fn reads(&self) -> usize {
        self.meter.total()
    }

    /// Takes note of the checkpoint that a commit names.
    pub fn vouch(&mut self, commit: &Arc<Commit>) {
        self.regions.entry(commit.header.region).and_modify(|it| it.vouch(commit));
    }

    pub fn capture(&mut self, capture: Arc<Capture>) -> Option<Unwritten> {
        let (region, height) = (capture.region(), capture.height());
        let stored = self.regions.get_mut(&region)?;
        let task = Task::Capture { capture, is_late: stored.is_any_coming() };
        // A start can replay the region unless it comes from a mate's checkpoint that is not written.
        stored.is_replayed |= !stored.awaits_fetched();
        Some(Unwritten { region, height, origin: Origin::Replayable, task })
    }

    pub fn install(
        &mut self,
        region: RegionId,
        proof: Option<Arc<Commit>>,
        bytes: Vec<u8>,
    ) -> Option<Unwritten> {
        let height = proof.as_ref().map_or(Height(0), |proof| proof.header.checkpoint.height);
        let stored = self.regions.get_mut(&region)?;
        proof.iter().for_each(|proof| stored.vouch(proof));
        stored.is_replayed = false;
        let task = Task::Keep { region, height, bytes };
        Some(Unwritten { region, height, origin: Origin::Fetched, task })
    }

    /// Returns its task if that may have a job at once.
    pub fn queue(&mut self, Unwritten { region, height, origin, task }: Unwritten) -> Option<Task> {
        self.regions.get_mut(&region)?.queue(height, origin, task)
    }

    /// Returns the task that has waited for this one.
    pub fn note_written(&mut self, region: RegionId, height: Height, bytes: u64) -> Option<Task> {
        self.regions.get_mut(&region)?.note_written(height, bytes)
    }

    /// Forgets the checkpoints up to this height, which may be forged. Returns those that have files.
    pub fn disown(&mut self, region: RegionId, highest: Height) -> Vec<Height> {
        self.regions.get_mut(&region).map_or(Vec::new(), |it| it.disown(highest))
    }

    pub fn remove_files(&self, region: RegionId, heights: Vec<Height>) {
        heights.into_iter().for_each(|it| self.jobs.remove_file(checkpoint_name(region, it)));
    }

    /// Deletes the region's other checkpoints.
    pub fn retain(&mut self, region: RegionId, is_kept: impl Fn(Height) -> bool) {
        let Some(stored) = self.regions.get_mut(&region) else { return };
        let gone = stored.written.extract_if(.., |height, _| !is_kept(*height));
        let gone = gone.map(|(height, _)| height).collect();
        self.remove_files(region, gone);
    }

    pub fn raise_floor(&mut self, region: RegionId, floor: Height) {
        self.regions.entry(region).and_modify(|it| it.raise_floor(floor));
    }

    /// Loads the newest checkpoint on disk that matches its certified hash, and removes newer ones
    /// that do not. A file that cannot be read may be sound, so that stops the server instead.
    pub fn load(&mut self, region: RegionId) -> Option<Vec<u8>> {
        loop {
            let id = self.regions.get(&region)?.sound().next()?.id;
            let name = checkpoint_name(region, id.height);
            let file = self.jobs.or_stop(read_if_there(&*self.disk, &name, 0, usize::MAX))?;
            let stored = self.regions.get_mut(&region)?;
            if let Some(bytes) = file::parse(&file, id) {
                stored.is_replayed = true;
                return Some(bytes);
            }
            tracing::warn!(%region, height = %id.height, "a checkpoint is damaged");
            stored.written.remove(&id.height);
            self.jobs.remove_file(name);
        }
    }

    pub fn chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        let ChunkRequest { region, height, .. } = request;
        let stored = self.regions.get(&region).filter(|it| it.written.contains_key(&height))?;
        let read = |offset, len| {
            let name = checkpoint_name(region, height);
            let bytes = self.jobs.or_stop(read_if_there(&*self.disk, &name, offset, len))?;
            self.meter.count(bytes.len());
            Some(bytes)
        };
        let chunk = file::read_chunk(request, read, |bytes| self.meter.count(bytes));
        // A sound file may hold a forgery from before a restart. Its first chunk shows that.
        let vouched = stored.vouched().get(&height).filter(|_| request.offset == 0);
        let chunk = chunk.filter(|chunk| vouched.is_none_or(|it| chunk.is_part_of(&it.id)));
        let has_rotted = chunk.is_none() && !self.jobs.has_failed() && stored.should_have(request);
        if has_rotted && stored.rotten.borrow_mut().insert(height) {
            tracing::warn!(%region, %height, "a checkpoint has rotted, so peers will be asked");
        }
        chunk
    }
}

#[cfg(test)]
impl Checkpoints {
    pub fn of_mut(&mut self, region: RegionId) -> &mut RegionCheckpoints {
        self.regions.get_mut(&region).unwrap()
    }
}
