//! Reading the history back, for a start, for mates and for clients, and saying what it lacks.
//!
//! What the disk lacks of the last `keep_ticks`, or of the older ticks that a recorder still needs, decides
//! three things: what the backfill asks for, whether a client is told to wait or that a tick is gone, and
//! whether the server tells its operator that another disk may be replaced.

use std::{iter::successors, ops::Bound, sync::Arc};

use baton_group::{Decided, History};
use baton_protocol::*;
use bytes::Bytes;

use super::{
    backlog::Backlog,
    blocks::Blocks,
    checkpoints::{Checkpoints, region::Vouched},
    log::Log,
    records::clock::StoredClock,
    retention::{
        Retention,
        holdings::{Gap, Holdings, Prospect},
    },
};
use crate::tuning::RUN_READS_MAX;

/// A view of the store that can only read.
#[derive(Clone, Copy)]
pub(crate) struct HistoryReader<'a> {
    pub(super) world: &'a World,
    pub(super) log: &'a Log,
    pub(super) blocks: &'a Blocks,
    pub(super) checkpoints: &'a Checkpoints,
    pub(super) retention: &'a Retention,
    pub(super) clock: &'a StoredClock,
    pub(super) backlog: &'a Backlog,
}

impl<'a> HistoryReader<'a> {
    pub(super) fn holdings(self, region: RegionId) -> Option<Holdings<'a>> {
        Holdings::of(self.blocks, self.checkpoints, region)
    }

    /// Whether the disk may have older blocks of the region, which are not indexed yet.
    pub fn is_partial(self, region: RegionId) -> bool {
        self.backlog.may_hold(region)
    }

    /// A running total of the bytes read back, with an overhead for each read. It is used to charge
    /// whoever asked for them.
    pub fn reads(self) -> usize {
        self.blocks.reads() + self.checkpoints.reads()
    }

    pub fn block(self, region: RegionId, height: Height) -> Option<CertifiedBlock> {
        self.blocks.block(self.log, region, height).map(|(block, _)| block)
    }

    /// The newest checkpoint at or before a tick.
    pub fn find_checkpoint(
        self,
        region: RegionId,
        at_most: Tick,
    ) -> Result<&'a Vouched, Unavailable> {
        let stored = self.holdings(region).ok_or(Unavailable::NotHosted)?;
        let found = stored.checkpoints.sound().find(|vouched| vouched.id.tick <= at_most);
        // Genesis is vouched for at once, and later ones only as their blocks are indexed.
        let found = found.filter(|it| !self.is_partial(region) || it.proof.is_some());
        let oldest = || stored.checkpoints.sound().last().map(|oldest| oldest.id.tick);
        found.ok_or_else(|| self.excuse(region, at_most, oldest()))
    }

    /// The block that holds a tick which the replica has passed, and its packed events.
    pub fn block_at(
        self,
        region: RegionId,
        tick: Tick,
    ) -> Result<(CertifiedBlock, Bytes), Unavailable> {
        let stored = self.holdings(region).ok_or(Unavailable::NotHosted)?;
        let height =
            stored.chain.height_at(tick).map_err(|oldest| self.excuse(region, tick, oldest))?;
        self.blocks
            .block(self.log, region, height)
            .ok_or_else(|| self.excuse(region, tick, stored.chain.after_block_at(tick)))
    }

    /// A packed [`Run`] from the block that holds a tick. It stops short of a block that is missing or too long.
    pub fn run(self, region: RegionId, from: Tick) -> Option<Bytes> {
        let chain = self.holdings(region)?.chain;
        let ticks = successors(Some(from), |tick| chain.after_block_at(*tick));
        let (mut blocks, mut room, began) = (Vec::new(), RUN_BYTES_MAX, self.reads());
        for height in ticks.map_while(|tick| chain.height_at(tick).ok()).take(RUN_BLOCKS_MAX) {
            let may_fit = self.reads() - began < RUN_READS_MAX
                && self.logged_bytes(region, height).is_some_and(|bytes| bytes <= room);
            let stored = may_fit.then(|| self.blocks.stored(self.log, region, height)).flatten();
            let Some(block) = stored.filter(|(_, events)| events.len() <= room) else { break };
            room -= block.1.len();
            blocks.push(block);
        }
        let (last, _) = self.blocks.logged(self.log, region, blocks.last()?.0.height)?;
        Some(Run::pack_stored(self.world, &blocks, &last.commit))
    }

    /// The height of the parent that a block at this height would have, if we can tell.
    pub fn played_below(self, region: RegionId, height: Height) -> Option<Height> {
        self.blocks.chains().get(&region)?.played_below(height)
    }

    /// What a block's commit takes in the log, which is known without reading it.
    pub fn logged_bytes(self, region: RegionId, height: Height) -> Option<usize> {
        Some(self.blocks.extent_of(region, height)?.len as usize)
    }

    pub fn has_checkpoint(self, region: RegionId, height: Height) -> bool {
        self.checkpoints.of(region).is_some_and(|it| it.has(height))
    }

    fn prospect(self, region: RegionId, ticks: u32) -> Option<Prospect> {
        self.holdings(region)?.prospect(self.retention.prospects(region), ticks)
    }

    /// How many of the region's last ticks the disk must have. That is `keep_ticks`, or more if the
    /// council's entry says that a named recorder lacks them. One may have been named since our entry, as
    /// while we are cut off, so the ticks that are played on its lease are kept too.
    pub fn ticks_wanted(self, region: RegionId) -> u32 {
        let for_recorders = || {
            let newest = self.holdings(region)?.chain.newest();
            let entry = self.clock.newest().map_or(self.world.first_entry(), |it| &it.entry);
            // No recorder is late for a tick that the region has yet to play.
            let reached = entry.reached.min(newest);
            let holds = entry.holds(self.world);
            let kept_after = entry.annex.recorders.kept_after(holds, region, reached);
            Some(newest.since(kept_after.or((newest <= entry.leased).then_some(reached))?))
        };
        for_recorders().unwrap_or(0).max(self.world.limits().keep_ticks)
    }

    /// The oldest segment with blocks that are kept only for a recorder.
    pub(super) fn oldest_segment_for_recorders(self) -> Option<u64> {
        let wanted =
            self.blocks.chains().keys().map(|region| (*region, self.ticks_wanted(*region)));
        let longer = wanted.filter(|(_, ticks)| *ticks > self.world.limits().keep_ticks);
        longer.filter_map(|(region, ticks)| self.holdings(region)?.oldest_segment_of(ticks)).min()
    }

    /// What to backfill next: the first of the gaps with the best prospect.
    pub fn gap(self, region: RegionId) -> Option<Gap> {
        let stored = self.holdings(region)?;
        // What lies below all that is indexed is likely to be in the backlog.
        let lowest = stored.chain.height_at(stored.chain.oldest()).ok();
        let may_be_here = |gap: &Gap| {
            self.is_partial(region) && matches!(gap, Gap::Below(it) if Some(*it) <= lowest)
        };
        let recent = stored.gaps(self.world.limits().keep_ticks);
        recent
            .chain(stored.gaps(self.ticks_wanted(region)))
            .min_by_key(|gap| self.retention.prospects(region).of(gap))
            .filter(|gap| !may_be_here(gap))
    }

    pub fn gaps_after(self, region: Bound<RegionId>) -> impl Iterator<Item = (RegionId, Gap)> {
        let regions = self.blocks.chains().range((region, Bound::Unbounded));
        regions.filter_map(move |(region, _)| Some((*region, self.gap(*region)?)))
    }

    /// The hash of the next block to fetch.
    pub fn missing_parent(self, region: RegionId) -> Option<Hash> {
        Some(self.holdings(region)?.missing_parent(self.ticks_wanted(region))?.1)
    }

    /// Whether something is not on this disk that may be on a mate's.
    pub fn lacks_history(self, region: RegionId) -> bool {
        let prospect = self.prospect(region, self.ticks_wanted(region));
        prospect.is_some_and(|it| it < Prospect::Hopeless)
    }

    /// The reason to give for a tick that we lack. A client gives up when a quorum says that a tick
    /// is trimmed. So while a mate should still have the tick, we say only that we are catching up.
    /// Nor is such a tick called gone in the answer about an older one, which ends other readers too.
    fn excuse(self, region: RegionId, tick: Tick, oldest: Option<Tick>) -> Unavailable {
        let (chain, wanted) = (&self.blocks.chains()[&region], self.ticks_wanted(region));
        let first_owed = chain.first_owed(wanted);
        let oldest = match self.prospect(region, wanted) {
            _ if self.is_partial(region) => None,
            Some(Prospect::Doubtful | Prospect::Hopeless) => oldest,
            _ if tick >= first_owed => None,
            Some(Prospect::Open) => oldest.map(|oldest| oldest.min(first_owed)),
            None => oldest,
        };
        oldest.map_or(Unavailable::CatchingUp, |oldest| Unavailable::Trimmed { oldest })
    }
}

impl History for HistoryReader<'_> {
    fn decided(&self, region: RegionId, height: Height) -> Option<Decided> {
        let (logged, _) = self.blocks.logged(self.log, region, height)?;
        Some(Decided { commit: logged.commit.clone(), inputs: self.blocks.inputs_of(logged)? })
    }

    fn on_replayed(&self, header: &Header, changes: &[u8]) {
        self.blocks.on_replayed(self.log, header, changes);
    }

    fn height_at(&self, region: RegionId, tick: Tick) -> Option<Height> {
        self.blocks.chains().get(&region)?.height_at(tick).ok()
    }

    fn written_proof(&self, region: RegionId) -> Option<Arc<Commit>> {
        self.checkpoints.of(region)?.sound().next()?.proof.clone()
    }

    fn chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        self.checkpoints.chunk(request)
    }
}
