//! What a finished snapshot holds. `snapshot.rs` puts it together.

use std::collections::BTreeMap;

use baton_protocol::*;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub tick: Tick,
    /// What each region owns, in order of id.
    pub regions: BTreeMap<RegionId, Vec<Listed>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub entity: Entity,
    pub position: Point,
    pub velocity: Velocity,
    /// It is frozen: released to this neighbour, which has not accepted it.
    pub crossing_to: Option<RegionId>,
}

impl Snapshot {
    pub fn find(&self, id: EntityId) -> Option<(RegionId, &Listed)> {
        self.regions.iter().find_map(|(region, listed)| {
            let index = listed.binary_search_by_key(&id, |listed| listed.entity.id).ok()?;
            Some((*region, &listed[index]))
        })
    }
}
