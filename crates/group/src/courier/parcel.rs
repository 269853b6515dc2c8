//! What one block adds to one stream, on its way out.

use std::sync::Arc;

use baton_protocol::{
    Batch, Commit, Cursor, Hash, Hashed, Header, Limits, Packed, RegionId, StreamHeads,
    StreamSlice, Stretch,
};

use crate::{
    crew_block::CrewBlock,
    crowds::is_crowd,
    patch::Patch,
    replica::Running,
    tuning::{CREW_SLICE_BYTES_MAX, SHORT_STREAM_BYTES, SLICE_BYTES_FULL},
};

pub(crate) struct Parcel {
    pub stretch: Stretch,
    /// Whether it may share a crew slice. A long one travels by itself, so that nothing waits behind it.
    pub is_short: bool,
    releases: usize,
    verdicts: usize,
}

impl Parcel {
    /// It goes by all the stream's `unacknowledged` batches, so that a short one does not overtake a long
    /// one that is still on its way.
    pub fn new<'a>(
        (header, path, heads): (&Hashed<Header>, Vec<Hash>, &Hashed<StreamHeads>),
        (to, start, batches): (RegionId, Cursor, &[Hashed<Batch>]),
        mut unacknowledged: impl Iterator<Item = &'a Hashed<Batch>>,
    ) -> Self {
        let room =
            unacknowledged.try_fold(SHORT_STREAM_BYTES, |room, it| room.checked_sub(it.size()));
        let releases = batches.iter().map(|it| it.releases.len()).sum();
        let verdicts = batches.iter().map(|it| it.verdicts.len()).sum();
        let batches = batches.iter().cloned().map(Into::into).collect();
        let stretch =
            Stretch { header: header.clone(), path, heads: heads.clone(), to, start, batches };
        let is_short = room.is_some() && stretch.size() <= CREW_SLICE_BYTES_MAX;
        Self { stretch, is_short, releases, verdicts }
    }

    pub fn has_crowd(&self, limits: &Limits) -> bool {
        let Header { first_tick, last_tick, .. } = *self.stretch.header;
        is_crowd(limits, self.releases + self.verdicts, last_tick.since(first_tick) as usize + 1)
    }

    /// Whether an entity waits for it. A verdict only settles what is done, but a crowd's free its border's window.
    pub fn is_urgent(&self, limits: &Limits) -> bool {
        self.releases > 0 || !self.is_short || self.has_crowd(limits)
    }

    /// Whether an executed block releases a crowd to another chain. It costs far less than [`Parcel::all_of`].
    pub fn any_has_crowd(patch: &Patch, block: &CrewBlock, limits: &Limits) -> bool {
        patch.running().zip(&block.parts).any(|(Running { chain, mempool, .. }, part)| {
            let unsent = chain.region().unsent_by(&part.header).into_iter().flat_map(|it| it.1);
            let mut batches = unsent.filter(|it| !mempool.is_sibling(it.0)).flat_map(|it| it.2);
            batches.any(|batch| is_crowd(limits, batch.releases.len(), 1))
        })
    }

    /// All that a block will have for other chains, if it is executed and not yet committed.
    pub fn all_of(patch: &Patch, block: &CrewBlock) -> Vec<Self> {
        let mut parcels = Vec::new();
        let parts = patch.running().zip(&block.parts).enumerate();
        for (index, (Running { chain, mempool, .. }, part)) in parts {
            let region = chain.region();
            let Some((heads, unsent)) = region.unsent_by(&part.header) else { continue };
            for sent @ (to, start, batches) in unsent {
                if batches.is_empty() || mempool.is_sibling(to) {
                    continue;
                }
                let committed = region.border(to).into_iter().flat_map(|border| &border.outbox);
                let parents = region.unsent().filter(|it| it.0 == to && it.1 != start);
                let unacknowledged = committed.chain(parents.flat_map(|it| it.2)).chain(batches);
                let part = (&part.header, block.header.path_of(index), heads);
                parcels.push(Self::new(part, sent, unacknowledged));
            }
        }
        parcels
    }

    /// The slices that carry it with its certificate.
    pub fn into_slices(self, commit: &Arc<Commit>) -> Vec<StreamSlice> {
        let Stretch { heads, to, mut start, mut batches, .. } = self.stretch;
        let mut slices = Vec::new();
        while !batches.is_empty() {
            let mut bytes = 0;
            let fitting = batches.iter().take_while(|batch| {
                bytes += batch.size();
                bytes - batch.size() < SLICE_BYTES_FULL
            });
            let count = fitting.count();
            let first = Vec::from_iter(batches.drain(..count));
            let end = first.iter().map(Packed::hash).fold(start, Cursor::after);
            let (commit, heads) = (commit.clone(), heads.clone());
            let rest = batches.iter().map(Packed::hash).collect();
            slices.push(StreamSlice { commit, heads, to, start, batches: first, rest });
            start = end;
        }
        slices
    }

    /// The slice that carries only its certificate.
    pub fn into_end(self, commit: &Arc<Commit>) -> StreamSlice {
        let (start, Stretch { heads, to, .. }) = (self.stretch.end(), self.stretch);
        let (batches, rest) = Default::default();
        StreamSlice { commit: commit.clone(), heads, to, start, batches, rest }
    }
}
