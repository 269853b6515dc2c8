//! One region's blocks and checkpoints taken together: which ticks they cover, and what they lack.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::store::{
    blocks::{Blocks, chain::Chain},
    checkpoints::{
        Checkpoints,
        region::{RegionCheckpoints, Vouched},
    },
    log::segment_files::Place,
};

#[derive(Clone)]
pub(crate) enum Gap {
    /// The blocks below this height.
    Below(Height),
    Checkpoint(Vouched),
}

/// The name of a gap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Missing {
    Below(Height),
    Checkpoint(Height),
}

/// Whether mates will fill a gap. They are asked in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Prospect {
    Open,
    /// Clients should wait no longer. But a mate that has not answered may have the only copy.
    Doubtful,
    /// Replacing another disk would lose nothing more.
    Hopeless,
}

impl Gap {
    pub fn missing(&self) -> Missing {
        match self {
            Self::Below(below) => Missing::Below(*below),
            Self::Checkpoint(vouched) => Missing::Checkpoint(vouched.id.height),
        }
    }
}

impl Missing {
    pub fn height(self) -> Height {
        let (Self::Below(height) | Self::Checkpoint(height)) = self;
        height
    }
}

/// What the backfill has found out about the gaps that mates have not filled.
#[derive(Default)]
pub(crate) struct Prospects(BTreeMap<Missing, Prospect>);

impl Prospects {
    pub fn of(&self, gap: &Gap) -> Prospect {
        self.0.get(&gap.missing()).copied().unwrap_or(Prospect::Open)
    }

    /// A gap's prospect never gets better, so no liar can keep a client waiting.
    pub fn note(&mut self, missing: Missing, prospect: Prospect) {
        let known = self.0.entry(missing).or_insert(prospect);
        *known = prospect.max(*known);
    }

    pub fn raise_floor(&mut self, floor: Height) {
        self.0.retain(|missing, _| missing.height() > floor);
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Holdings<'a> {
    pub chain: &'a Chain,
    pub checkpoints: &'a RegionCheckpoints,
}

impl<'a> Holdings<'a> {
    pub fn of(blocks: &'a Blocks, checkpoints: &'a Checkpoints, region: RegionId) -> Option<Self> {
        Some(Self { chain: blocks.chains().get(&region)?, checkpoints: checkpoints.of(region)? })
    }

    /// The oldest segment in which the blocks after a checkpoint of the last so many ticks begin.
    pub fn oldest_segment_of(self, ticks: u32) -> Option<u64> {
        self.owed(ticks).filter_map(|it| self.chain.segment_after(it.id.height)).min()
    }

    /// The checkpoint that the last `keep_ticks` start from, and those after it, newest first.
    fn owed(self, keep_ticks: u32) -> impl Iterator<Item = &'a Vouched> {
        let mut has_start = false;
        self.checkpoints.vouched().values().rev().take_while(move |vouched| {
            !std::mem::replace(&mut has_start, vouched.id.tick < self.chain.first_owed(keep_ticks))
        })
    }

    /// All that is to be backfilled. Blocks come before checkpoints, because only their headers say
    /// which checkpoints there were.
    pub fn gaps(self, keep_ticks: u32) -> impl Iterator<Item = Gap> {
        let blocks = self.missing_parent(keep_ticks).map(|(first, _)| Gap::Below(first));
        let is_missing = move |vouched: &&Vouched| {
            let height = vouched.id.height;
            !(self.checkpoints.has(height)
                || self.checkpoints.is_left_out(height)
                || self.chain.last().is_none())
        };
        let checkpoints = self.owed(keep_ticks).filter(is_missing).cloned();
        blocks.into_iter().chain(checkpoints.map(Gap::Checkpoint))
    }

    /// The checkpoint of this height, if we have it and no later one can begin the last `keep_ticks`.
    pub fn recent_checkpoint(self, height: Height, keep_ticks: u32) -> Option<CheckpointId> {
        let start =
            self.checkpoints.sound().find(|it| it.id.tick < self.chain.first_owed(keep_ticks));
        let is_recent = start.is_none_or(|start| start.id.height <= height);
        Some(self.checkpoints.vouched().get(&height)?.id)
            .filter(|_| is_recent && self.checkpoints.has(height))
    }

    /// The height of the last block or checkpoint of a changed roster, if this new block leaves a gap.
    /// Retired keys may have forged what we hold, and nothing in the true chain vouches for it now.
    pub fn stranded_by(self, header: &Header, newest: &Edition) -> Option<Height> {
        let last = self.chain.last();
        let (first_missing, parent) =
            (last.map_or(Height(0), |(height, _)| height).next(), header.height.minus(1));
        if parent < first_missing {
            return None;
        }
        let checkpoints = (self.checkpoints.vouched().range(first_missing..parent))
            .filter_map(|(height, it)| Some((*height, it.proof.as_ref()?.header.edition)));
        let held = last.into_iter().chain(checkpoints);
        let is_changed = |edition| newest.roster_age(header.region, edition) != RosterAge::Present;
        held.filter(|(_, edition)| is_changed(*edition)).map(|(height, _)| height).max()
    }

    /// Older blocks do not count. They may be left from a time when the server had the seat before.
    pub fn eventless_count(self, keep_ticks: u32) -> usize {
        self.chain
            .eventless_above(self.owed(keep_ticks).last().map_or(Height(0), |it| it.id.height))
    }

    /// The [newest run](Chain::newest_run), if its parent is needed to cover the last `keep_ticks`.
    pub fn missing_parent(self, keep_ticks: u32) -> Option<(Height, Hash)> {
        let (first, parent) = self.chain.newest_run()?;
        let start = self.owed(keep_ticks).last()?.id;
        let follows_start = self.chain.height_at(start.tick.next()) == Ok(first);
        (first > start.height.next() && !follows_start).then_some((first, parent))
    }

    /// The best prospect of anything that is not on the disk. `None` if it has all that it should.
    pub fn prospect(self, prospects: &Prospects, keep_ticks: u32) -> Option<Prospect> {
        let gaps = self.gaps(keep_ticks).map(|gap| prospects.of(&gap));
        gaps.chain(self.checkpoints.awaits_fetched().then_some(Prospect::Open)).min()
    }

    /// Where the block is after which a start begins to execute.
    pub fn start(self) -> Option<Place> {
        Some(self.chain.extents().get(&self.checkpoints.sound().next()?.id.height)?.place)
    }

    /// The checkpoint that a restart and the last `keep_ticks` need, or the oldest before it whose blocks
    /// begin in segment `kept_from` or later.
    pub fn oldest_to_keep(
        self,
        keep_ticks: u32,
        old_before: Place,
        kept_from: u64,
    ) -> Option<CheckpointId> {
        let newest = self.chain.newest();
        // Those ticks must start from a checkpoint that a block in the log vouches for, since no other
        // proof survives a restart.
        let logged = |vouched: &Vouched| {
            vouched.proof.as_ref().is_some_and(|proof| proof.header.last_tick <= newest)
        };
        let old = |vouched: &Vouched| {
            let last = self.chain.extents().last_up_to(vouched.id.height);
            last.is_none_or(|(_, extent)| extent.place < old_before)
        };
        let is_start =
            |it: &&Vouched| old(it) && it.id.tick <= newest.minus(keep_ticks) && logged(it);
        let owed = self.checkpoints.sound().find(is_start)?.id;
        let older = self.checkpoints.sound().map(|it| it.id).filter(|id| id.height < owed.height);
        let fitting = older.take_while(|id| self.chain.segment_after(id.height) >= Some(kept_from));
        Some(fitting.last().unwrap_or(owed))
    }
}
