//! Which blocks and checkpoints are kept: the last `keep_ticks`, what a named recorder lacks, whatever a
//! mate has claimed, and older ones for as long as they fit the budget.

pub(super) mod budget;
mod claims;
pub(super) mod holdings;
mod horizons;

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;
use budget::Budget;
use claims::Claims;
use holdings::{Holdings, Missing, Prospect, Prospects};
use horizons::Horizons;

use super::{blocks::Blocks, checkpoints::Checkpoints, log::Log};

#[derive(Default)]
struct Kept {
    /// The oldest checkpoint that is kept. Nothing in the log up to this height is needed.
    floor: Height,
    claims: Claims,
    prospects: Prospects,
}

pub(crate) struct Retention {
    world: Arc<World>,
    pub horizons: Horizons,
    pub budget: Budget,
    regions: BTreeMap<RegionId, Kept>,
}

impl Retention {
    pub fn new(world: Arc<World>) -> Self {
        Self {
            world,
            horizons: Horizons::default(),
            budget: Budget::NONE,
            regions: BTreeMap::new(),
        }
    }

    /// Begins a region afresh.
    pub fn reset(&mut self, region: RegionId) {
        self.regions.insert(region, Kept::default());
    }

    pub fn floor(&self, region: RegionId) -> Height {
        self.regions[&region].floor
    }

    pub fn prospects(&self, region: RegionId) -> &Prospects {
        &self.regions[&region].prospects
    }

    pub fn note_prospect(&mut self, region: RegionId, missing: Missing, prospect: Prospect) {
        self.regions.entry(region).and_modify(|it| it.prospects.note(missing, prospect));
    }

    /// A mate or a client has asked for a chunk of this checkpoint.
    pub fn claim(&mut self, by: Party, (region, height): (RegionId, Height), holdings: Holdings) {
        let recent = holdings.recent_checkpoint(height, self.world.limits().keep_ticks);
        let until = recent.map(|id| self.horizons.uptime() + claims::term(id));
        // An honest mate fetches at most the newest checkpoint and f+1 that it was offered.
        let most = self.world.f() + 2;
        self.regions.entry(region).and_modify(|it| it.claims.note(by, height, until, most));
    }

    /// The oldest overdue segment that a region may still need, and that region.
    pub fn next_overdue(&self, log: &Log) -> Option<(u64, RegionId)> {
        let end = self.horizons.overdue.place.segment.min(self.budget.kept_from);
        let mut overdue = log.segments.range(..end);
        overdue.find_map(|(number, segment)| Some((number, *segment.heights.keys().next()?)))
    }

    /// Lets go of what is needed by no restart, no claim and none of the region's last `ticks`, unless it
    /// fits the budget.
    pub fn trim(
        &mut self,
        region: RegionId,
        ticks: u32,
        blocks: &mut Blocks,
        checkpoints: &mut Checkpoints,
    ) {
        let Some(kept) = self.regions.get_mut(&region) else { return };
        kept.claims.drop_lapsed(self.horizons.uptime());
        let start = Holdings::of(blocks, checkpoints, region).and_then(|it| {
            it.oldest_to_keep(ticks, self.horizons.kept.place, self.budget.kept_from)
        });
        let Some(start) = start else { return };
        checkpoints.retain(region, |height| height >= start.height || kept.claims.covers(height));
        let floor =
            checkpoints.of(region).and_then(|it| it.sound().last()).map_or(start, |it| it.id);
        if floor.height > kept.floor {
            kept.floor = floor.height;
            kept.prospects.raise_floor(floor.height);
            blocks.raise_floor(region, floor);
            checkpoints.raise_floor(region, floor.height);
        }
    }
}
