//! An entity as a reader is shown it, whether from a snapshot or from a live mirror.

use baton_client::{Listed, Snapshot};
use baton_protocol::*;

use crate::api;

#[derive(Clone, Copy, Debug)]
pub struct Seen<'a> {
    pub entity: &'a Entity,
    pub region: RegionId,
    pub tick: Tick,
    pub position: Point,
    pub velocity: Velocity,
    /// It is frozen, and this neighbour is not known to have accepted it.
    pub crossing_to: Option<RegionId>,
    pub is_set_aside: bool,
}

impl<'a> Seen<'a> {
    /// An entity from a snapshot.
    pub fn listed(listed: &'a Listed, region: RegionId, tick: Tick) -> Self {
        let Listed { ref entity, position, velocity, crossing_to, is_set_aside } = *listed;
        Self { entity, region, tick, position, velocity, crossing_to, is_set_aside }
    }

    pub fn all_in(snapshot: &'a Snapshot) -> impl Iterator<Item = Self> {
        snapshot.regions.iter().flat_map(move |(region, owned)| {
            owned.iter().map(move |listed| Self::listed(listed, *region, snapshot.tick))
        })
    }

    pub fn vehicle(&self) -> Option<EntityId> {
        if let Status::Aboard(vehicle) = self.entity.status { Some(vehicle) } else { None }
    }

    /// The entity's state, and the region beyond the border that it is at, if any.
    pub fn state(&self) -> (api::State, Option<RegionId>) {
        match (self.entity.status, self.crossing_to) {
            _ if self.is_set_aside => (api::State::SetAside, None),
            (Status::Aboard(_), to) => (api::State::Aboard, to),
            (_, Some(to)) => (api::State::Crossing, Some(to)),
            (Status::Free, None) => (api::State::Free, None),
            (Status::Held { to, .. }, None) => (api::State::Held, Some(to)),
            (Status::Refused { to, .. }, None) => (api::State::Refused, Some(to)),
        }
    }
}
