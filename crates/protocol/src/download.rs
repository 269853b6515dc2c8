//! Downloading one certified checkpoint from several servers, of which some may lie or stall.
//! Replicas that catch up, servers that backfill and clients all use this. It does no IO.
//!
//! Each chunk is verified when it arrives, so it does not matter who sends it, and nothing that has
//! arrived is ever fetched again. A [`Requester`] chooses the sources.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;

use crate::*;

/// How many requests may be on their way and not yet overdue. With two, a fast source stays busy
/// while a slow one is tried. More would only queue bulk ahead of votes.
const WINDOW: usize = 2;

/// What a server's link must have to spare for catching up. Its mates keep a checkpoint that it fetches
/// for long enough at this rate. A lower rate would let a liar make them keep more.
pub const CATCH_UP_BYTES_PER_S: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a chunk is not part of the checkpoint that was certified")]
pub struct FalseChunk;

pub struct Download {
    region: RegionId,
    id: CheckpointId,
    /// The verified chunks, by offset. Nothing is allocated in advance, whatever size the id
    /// claims.
    chunks: BTreeMap<u64, Bytes>,
    /// Its requests are for offsets.
    requester: Requester<u64>,
    /// The sources whose last word was a refusal or a false chunk.
    lacking: BTreeSet<ServerId>,
}

impl Download {
    /// `id` must be certified. The sources are tried in the order given.
    pub fn new(
        region: RegionId,
        id: CheckpointId,
        sources: impl IntoIterator<Item = ServerId>,
    ) -> Self {
        let requester = Requester::avoiding_copies(sources);
        Self { region, id, chunks: BTreeMap::new(), requester, lacking: BTreeSet::new() }
    }

    pub fn id(&self) -> CheckpointId {
        self.id
    }

    /// A request to send now. Call it until it returns `None`, after each answer and at the
    /// [`alarm`](Self::alarm). `timeout` is how long an honest source should need for a chunk.
    pub fn next_request(
        &mut self,
        now: Moment,
        timeout: Duration,
        is_reachable: impl Fn(ServerId) -> bool,
    ) -> Option<(ServerId, ChunkRequest)> {
        self.requester.review(now, timeout, is_reachable);
        let offset = self.next_offset(now, timeout)?;
        let source = self.requester.ask(now, timeout, offset)?;
        Some((source, self.request(offset)))
    }

    /// See [`Requester::repeats`].
    pub fn repeats(&mut self, now: Moment, timeout: Duration) -> Vec<(ServerId, ChunkRequest)> {
        let repeats = self.requester.repeats(now, timeout).into_iter();
        let missing = repeats.filter(|(_, offset)| !self.chunks.contains_key(offset));
        missing.map(|(source, offset)| (source, self.request(offset))).collect()
    }

    fn request(&self, offset: u64) -> ChunkRequest {
        ChunkRequest { region: self.region, height: self.id.height, offset }
    }

    /// The chunk to ask for next, if the window has room. An overdue chunk is asked of a second
    /// source only when there is nothing else to ask for. So few chunks travel twice over a link
    /// that is slow for every source.
    fn next_offset(&self, now: Moment, timeout: Duration) -> Option<u64> {
        let awaited = || self.requester.awaited(now, timeout);
        if awaited().count() >= WINDOW {
            return None;
        }
        let offsets = (0..self.id.size).step_by(CHUNK_BYTES_MAX);
        let mut missing = offsets.filter(|offset| !self.chunks.contains_key(offset));
        let unasked = missing.clone().find(|offset| self.requester.asked().all(|it| it != *offset));
        unasked.or_else(|| missing.find(|offset| awaited().all(|it| it != *offset)))
    }

    /// When there may next be a request to send, if no answer comes.
    pub fn alarm(&self, now: Moment, timeout: Duration) -> Moment {
        self.requester.alarm(now, timeout)
    }

    /// Returns the checkpoint once it is whole. A chunk that comes late counts like any other.
    pub fn on_chunk(
        &mut self,
        now: Moment,
        from: ServerId,
        chunk: &Chunk,
    ) -> Result<Option<Vec<u8>>, FalseChunk> {
        let ChunkRequest { region, height, offset } = chunk.request;
        if (region, height) != (self.region, self.id.height) || !self.requester.has_source(from) {
            return Ok(None);
        }
        if !chunk.is_part_of(&self.id) {
            self.requester.on_lie(now, from);
            self.lacking.insert(from);
            return Err(FalseChunk);
        }
        self.requester.on_answer(now, from, offset);
        self.lacking.remove(&from);
        self.chunks.insert(offset, chunk.bytes.clone());
        let is_whole = self.chunks.len() as u64 == self.id.size.div_ceil(CHUNK_BYTES_MAX as u64);
        Ok(is_whole.then(|| self.take_bytes()))
    }

    /// Frees each chunk as it is copied, so that the checkpoint is never in memory twice.
    fn take_bytes(&mut self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.id.size as usize);
        while let Some((_, chunk)) = self.chunks.pop_first() {
            bytes.extend_from_slice(&chunk);
        }
        bytes
    }

    pub fn has_asked(&self, source: ServerId) -> bool {
        self.requester.has_asked(source)
    }

    /// The source says that it does not have the checkpoint.
    pub fn on_refusal(&mut self, now: Moment, from: ServerId) {
        self.lacking.extend(self.has_asked(from).then_some(from));
        self.requester.on_refusal(now, from);
    }

    /// The source has answered something else, which ends its back-off.
    pub fn on_heard(&mut self, from: ServerId) {
        self.requester.on_offer(from);
    }

    /// Whether the sources that still answer are so few that all may be liars. The others have
    /// probably deleted this checkpoint, so the caller should look for a newer one meanwhile.
    pub fn is_starved(&self, f: usize) -> bool {
        self.sound_sources().count() <= f
    }

    /// Whether an honest source can be reached that has not refused. It may be late, which starves
    /// the download too, but then a newer checkpoint would come no faster.
    pub fn has_honest_source(&self, f: usize) -> bool {
        self.requester.reachable_sources().filter(|it| !self.lacking.contains(it)).count() > f
    }

    /// Whether to give it up for a newer checkpoint. An outage alone is no reason to lose what has come.
    pub fn is_lost(&self, f: usize) -> bool {
        !self.has_honest_source(f) && !self.lacking.is_empty()
    }

    /// See [`Requester::sound_sources`].
    pub fn sound_sources(&self) -> impl Iterator<Item = ServerId> {
        self.requester.sound_sources()
    }
}

#[cfg(test)]
mod tests;
