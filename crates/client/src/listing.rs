//! What a finished snapshot holds. `snapshot.rs` puts it together.

use std::collections::BTreeMap;

use baton_protocol::*;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub tick: Tick,
    /// What each region owns, in order of id. An id repeats only if colluders have forged it, and the
    /// live entity then comes first.
    pub regions: BTreeMap<RegionId, Vec<Listed>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub entity: Entity,
    pub position: Point,
    pub velocity: Velocity,
    /// It is frozen: released to this neighbour, which has not accepted it.
    pub crossing_to: Option<RegionId>,
    /// It waits for its id, which colluders have given to another entity.
    pub is_set_aside: bool,
}

/// An entity under its owner at one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    pub region: RegionId,
    pub tick: Tick,
    pub listed: Listed,
    /// The vehicle that the entity is aboard, if any.
    pub vehicle: Option<Entity>,
}

impl Snapshot {
    pub fn find(&self, id: EntityId) -> Option<(RegionId, &Listed)> {
        self.find_all(id).next()
    }

    /// One entity for each region that has this id. There is more than one only with colluders.
    pub fn find_all(&self, id: EntityId) -> impl Iterator<Item = (RegionId, &Listed)> {
        self.regions.iter().filter_map(move |(region, listed)| {
            let first = listed.get(listed.partition_point(|listed| listed.entity.id < id))?;
            (first.entity.id == id).then_some((*region, first))
        })
    }
}
