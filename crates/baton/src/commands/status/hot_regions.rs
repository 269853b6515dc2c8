//! The regions that are worth moving to less busy servers.

use std::fmt;

use baton_amend::{Conditions, Relief, Reports, worth_relocating};
use baton_protocol::{ClockEntry, RegionId, World};
use serde::Serialize;

#[derive(Serialize)]
pub struct HotRegionRow {
    region: RegionId,
    /// On the busiest server that the region would leave or go to.
    entities_now: u64,
    entities_after: u64,
}

impl HotRegionRow {
    pub fn all(world: &World, entry: &ClockEntry, reports: &Reports) -> Vec<Self> {
        let row = |Relief { region, before, after }| Self {
            region,
            entities_now: before,
            entities_after: after,
        };
        worth_relocating(world, &Conditions::new(world, entry, reports))
            .into_iter()
            .map(row)
            .collect()
    }
}

impl fmt::Display for HotRegionRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { region, entities_now, entities_after } = self;
        write!(
            f,
            "WORTH MOVING: region {region} is on a server with {entities_now} entities. After \
             `baton amend propose relocate {region}` none of its old or new servers would have over {entities_after}"
        )
    }
}
