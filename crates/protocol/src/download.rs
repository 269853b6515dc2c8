//! Downloading one certified checkpoint from several servers, of which some may lie or stall.
//! Replicas that catch up, servers that backfill and clients all use this. It does no IO.
//!
//! Each chunk is verified when it arrives, so it does not matter who sends it, and nothing that has
//! arrived is ever fetched again. Requests go to the sources that last answered fastest. A request
//! that is overdue no longer holds up the others, so a slow source costs one timeout in all.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use crate::*;

/// How many requests may be on their way and not yet overdue. With two, a fast source stays busy
/// while a slow one is tried. More would only queue bulk ahead of votes.
const WINDOW: usize = 2;
/// Each failure doubles the time until a source is asked again, up to this many times.
const DOUBLINGS_MAX: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a chunk is not part of the checkpoint that was certified")]
pub struct FalseChunk;

struct Source {
    server: ServerId,
    reachable: bool,
    /// The offset of the chunk that we await from this source, and when we asked for it.
    asked: Option<(u64, Moment)>,
    /// How long its last answer took. It starts at zero, so that every source gets a try.
    latency: Duration,
    /// When it last failed, if it has sent no chunk since.
    failed: Option<Moment>,
    failures: u32,
}

impl Source {
    fn fail(&mut self, now: Moment) {
        (self.asked, self.failed) = (None, Some(now));
        self.failures = (self.failures + 1).min(DOUBLINGS_MAX);
    }

    /// When its request is given up for lost or, if it has none, when it may have the next.
    fn busy_until(&self, timeout: Duration) -> Moment {
        let backoff = timeout * (1 << self.failures);
        match (self.asked, self.failed) {
            (Some((_, at)), _) => at + 2 * backoff,
            (None, Some(at)) => at + backoff / 2,
            (None, None) => Moment(0),
        }
    }
}

pub struct Download {
    region: RegionId,
    id: CheckpointId,
    /// The verified chunks, by offset. Nothing is allocated in advance, whatever size the id
    /// claims.
    chunks: BTreeMap<u64, Bytes>,
    sources: Vec<Source>,
}

impl Download {
    /// `id` must be certified. The sources are tried in the order given.
    pub fn new(
        region: RegionId,
        id: CheckpointId,
        sources: impl IntoIterator<Item = ServerId>,
    ) -> Self {
        let source = |server| Source {
            server,
            reachable: true,
            asked: None,
            latency: Duration::ZERO,
            failed: None,
            failures: 0,
        };
        let sources = sources.into_iter().map(source).collect();
        Self { region, id, chunks: BTreeMap::new(), sources }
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
        for source in &mut self.sources {
            source.reachable = is_reachable(source.server);
            source.asked.take_if(|_| !source.reachable);
            if source.asked.is_some() && now >= source.busy_until(timeout) {
                source.fail(now);
            }
        }
        let offset = self.next_offset(now, timeout)?;
        let idle =
            self.sources.iter_mut().filter(|it| it.reachable && now >= it.busy_until(timeout));
        let source = idle.min_by_key(|source| (source.failed, source.latency))?;
        source.asked = Some((offset, now));
        Some((source.server, ChunkRequest { region: self.region, height: self.id.height, offset }))
    }

    /// The chunk to ask for next, if the window has room. An overdue chunk is asked of a second
    /// source only when there is nothing else to ask for. So few chunks travel twice over a link
    /// that is slow for every source.
    fn next_offset(&self, now: Moment, timeout: Duration) -> Option<u64> {
        let asked = || self.sources.iter().filter_map(|source| source.asked);
        let awaited = || asked().filter(|(_, at)| now < *at + timeout);
        if awaited().count() >= WINDOW {
            return None;
        }
        let offsets = (0..self.id.size).step_by(CHUNK_BYTES_MAX);
        let mut missing = offsets.filter(|offset| !self.chunks.contains_key(offset));
        let unasked = missing.clone().find(|offset| asked().all(|(it, _)| it != *offset));
        unasked.or_else(|| missing.find(|offset| awaited().all(|(it, _)| it != *offset)))
    }

    /// When there may next be a request to send, if no answer comes.
    pub fn alarm(&self, now: Moment, timeout: Duration) -> Moment {
        let overdue = self.sources.iter().filter_map(|source| Some(source.asked?.1 + timeout));
        let free = self.sources.iter().map(|source| source.busy_until(timeout));
        overdue.chain(free).filter(|at| *at > now).fold(Moment::NEVER, Moment::min)
    }

    /// Returns the checkpoint once it is whole. A chunk that comes late counts like any other.
    pub fn on_chunk(
        &mut self,
        now: Moment,
        from: ServerId,
        chunk: &Chunk,
    ) -> Result<Option<Vec<u8>>, FalseChunk> {
        let ChunkRequest { region, height, offset } = chunk.request;
        let is_ours = (region, height) == (self.region, self.id.height);
        let Some(source) = self.source(from).filter(|_| is_ours) else { return Ok(None) };
        let source = &mut self.sources[source];
        if !chunk.is_part_of(&self.id) {
            source.failures = DOUBLINGS_MAX;
            source.fail(now);
            return Err(FalseChunk);
        }
        if let Some((_, at)) = source.asked.take_if(|(asked, _)| *asked == offset) {
            (source.latency, source.failed) = (now - at, None);
        }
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

    /// The source says that it does not have the checkpoint.
    pub fn on_refusal(&mut self, now: Moment, from: ServerId) {
        if let Some(source) = self.source(from).filter(|it| self.sources[*it].asked.is_some()) {
            self.sources[source].fail(now);
        }
    }

    fn source(&self, server: ServerId) -> Option<usize> {
        self.sources.iter().position(|source| source.server == server)
    }

    /// Whether the sources that still answer are so few that all may be liars. The others have
    /// probably deleted this checkpoint, so the caller should look for a newer one meanwhile.
    pub fn is_starved(&self, f: usize) -> bool {
        self.sources.iter().filter(|it| it.reachable && it.failed.is_none()).count() <= f
    }
}

#[cfg(test)]
mod tests;
