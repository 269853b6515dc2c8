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
}

impl<'a> Seen<'a> {
    /// An entity from a snapshot. `carrier` is its vehicle, or else the entity itself.
    pub fn listed(listed: &'a Listed, carrier: &Entity, region: RegionId, tick: Tick) -> Self {
        let Listed { ref entity, position, crossing_to } = *listed;
        let velocity = crossing_to.map_or(velocity(carrier, tick), |_| Velocity::default());
        Self { entity, region, tick, position, velocity, crossing_to }
    }

    pub fn all_in(snapshot: &'a Snapshot) -> impl Iterator<Item = Self> {
        snapshot.regions.iter().flat_map(move |(region, owned)| {
            owned.iter().map(move |listed| {
                let place = |id| owned.binary_search_by_key(&id, |other| other.entity.id).ok();
                let carrier = vehicle(&listed.entity).and_then(place).map_or(listed, |n| &owned[n]);
                Self::listed(listed, &carrier.entity, *region, snapshot.tick)
            })
        })
    }

    pub fn vehicle(&self) -> Option<EntityId> {
        vehicle(self.entity)
    }

    /// The entity's state, and the region beyond the border that it is at, if any.
    pub fn state(&self) -> (api::State, Option<RegionId>) {
        match (self.entity.status, self.crossing_to) {
            (Status::Aboard(_), to) => (api::State::Aboard, to),
            (_, Some(to)) => (api::State::Crossing, Some(to)),
            (Status::Free, None) => (api::State::Free, None),
            (Status::Held { to, .. }, None) => (api::State::Held, Some(to)),
            (Status::Refused { to, .. }, None) => (api::State::Refused, Some(to)),
        }
    }
}

pub fn vehicle(entity: &Entity) -> Option<EntityId> {
    if let Status::Aboard(vehicle) = entity.status { Some(vehicle) } else { None }
}

/// How a live entity that is not a rider is moving.
pub fn velocity(entity: &Entity, tick: Tick) -> Velocity {
    let Motion { velocity, since, until, .. } = entity.motion;
    let moves = entity.status == Status::Free && (since..until).contains(&tick);
    if moves { velocity } else { Velocity::default() }
}
