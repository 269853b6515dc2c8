//! What the disk lacks of the last `keep_ticks`, or of the older ticks that a recorder still needs, and
//! whether it may yet get it.
//!
//! That decides three things: what the backfill asks for, whether a client is told to wait or that a
//! tick is gone, and whether the server tells its operator that another disk may be replaced.

use std::ops::Bound;

use baton_protocol::*;

use super::{
    Store,
    checkpoint_queue::Origin,
    stored_region::{StoredRegion, Vouched},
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
    pub(super) fn height(self) -> Height {
        let (Self::Below(height) | Self::Checkpoint(height)) = self;
        height
    }
}

impl StoredRegion {
    fn prospect_of(&self, gap: &Gap) -> Prospect {
        self.prospects.get(&gap.missing()).copied().unwrap_or(Prospect::Open)
    }

    /// The best prospect of anything that is not on the disk. `None` if it has all that it should.
    fn prospect(&self, keep_ticks: u32) -> Option<Prospect> {
        let is_fetched = self.coming.values().any(|origin| *origin == Origin::Fetched);
        let gaps = self.gaps(keep_ticks).map(|gap| self.prospect_of(&gap));
        gaps.chain(is_fetched.then_some(Prospect::Open)).min()
    }
}

impl Store {
    /// How many of the region's last ticks the disk should have. That is `keep_ticks`, or more while we
    /// fetch what a recorder lacks. Any agency can claim to have one, so it lasts only while the budget
    /// has room and a mate is likely to answer.
    pub(super) fn ticks_wanted(&self, region: RegionId) -> u32 {
        let keep_ticks = self.world.limits().keep_ticks;
        let for_recorder = || {
            let stored = self.index.regions.get(&region)?;
            let ticks = stored.newest().since(self.index.recorders.furthest_behind(region)?);
            let is_wanted = ticks > keep_ticks
                && self.fits_budget(region)
                && stored.prospect(ticks) == Some(Prospect::Open);
            is_wanted.then_some(ticks)
        };
        for_recorder().unwrap_or(keep_ticks)
    }

    /// What to backfill next: the first of the gaps with the best prospect.
    pub fn gap(&self, region: RegionId) -> Option<Gap> {
        let stored = self.index.regions.get(&region)?;
        let recent = stored.gaps(self.world.limits().keep_ticks);
        recent
            .chain(stored.gaps(self.ticks_wanted(region)))
            .min_by_key(|gap| stored.prospect_of(gap))
    }

    pub fn gaps_after(&self, region: Bound<RegionId>) -> impl Iterator<Item = (RegionId, Gap)> {
        let regions = self.index.regions.range((region, Bound::Unbounded));
        regions.filter_map(|(region, _)| Some((*region, self.gap(*region)?)))
    }

    /// The hash of the next block to fetch.
    pub fn missing_parent(&self, region: RegionId) -> Option<Hash> {
        Some(self.index.regions.get(&region)?.missing_parent(self.ticks_wanted(region))?.1)
    }

    pub fn has_checkpoint(&self, region: RegionId, height: Height) -> bool {
        self.index.regions.get(&region).is_some_and(|stored| stored.has_checkpoint(height))
    }

    /// A gap's prospect never gets better, so no liar can keep a client waiting.
    pub fn note_prospect(&mut self, region: RegionId, missing: Missing, prospect: Prospect) {
        let Some(stored) = self.index.regions.get_mut(&region) else { return };
        let known = stored.prospects.entry(missing).or_insert(prospect);
        *known = prospect.max(*known);
    }

    /// Whether something is not on this disk that may be on a mate's.
    pub fn lacks_history(&self, region: RegionId) -> bool {
        let prospect = self.index.regions[&region].prospect(self.ticks_wanted(region));
        prospect.is_some_and(|it| it < Prospect::Hopeless)
    }

    /// The reason to give for a tick that we lack. A client gives up when a quorum says that a tick
    /// is trimmed. So while a mate should still have the tick, we say only that we are catching up.
    /// Nor is such a tick called gone in the answer about an older one, which ends other readers too.
    pub(super) fn excuse(&self, region: RegionId, tick: Tick, oldest: Option<Tick>) -> Unavailable {
        let (stored, wanted) = (&self.index.regions[&region], self.ticks_wanted(region));
        let first_owed = stored.first_owed(wanted);
        let oldest = match stored.prospect(wanted) {
            Some(Prospect::Doubtful | Prospect::Hopeless) => oldest,
            _ if tick >= first_owed => None,
            Some(Prospect::Open) => oldest.map(|oldest| oldest.min(first_owed)),
            None => oldest,
        };
        oldest.map_or(Unavailable::CatchingUp, |oldest| Unavailable::Trimmed { oldest })
    }
}
