//! An entity as a reader is shown it.

use std::sync::Arc;

use baton_client::{Found, Listed};
use baton_protocol::*;

use crate::api;

#[derive(Clone, Debug)]
pub struct Seen {
    pub entity: Arc<Entity>,
    pub region: RegionId,
    pub tick: Tick,
    pub position: Point,
    pub velocity: Velocity,
    /// In millimetres. A rider has its vehicle's, as with the two above.
    pub altitude: Option<i32>,
    /// It is frozen, and this neighbour is not known to have accepted it.
    pub crossing_to: Option<RegionId>,
    pub is_set_aside: bool,
}

impl From<Found> for Seen {
    fn from(Found { region, tick, listed, vehicle }: Found) -> Self {
        let Listed { entity, position, velocity, crossing_to, is_set_aside } = listed;
        let altitude = vehicle.as_ref().unwrap_or(&entity).extras.fix.and_then(|fix| fix.altitude);
        let entity = entity.into();
        Self { entity, region, tick, position, velocity, altitude, crossing_to, is_set_aside }
    }
}

impl Seen {
    /// What its entity takes, once the mirror no longer shares it.
    pub const COPY_BYTES: usize = size_of::<Entity>() + 2 * size_of::<usize>();
    /// What one takes that is kept until its entity has changed.
    pub const KEPT_BYTES: usize = size_of::<Self>() + Self::COPY_BYTES;

    /// What it takes in a message beyond what every entity does.
    pub fn extra_bytes(&self) -> usize {
        let Entity { attributes, extras, .. } = &*self.entity;
        // Attributes may be repeated as its name.
        attributes.len() + attributes.len().min(Name::BYTES_MAX) + extras.held_bytes() as usize
    }

    pub fn vehicle(&self) -> Option<EntityId> {
        if let Status::Aboard(vehicle) = self.entity.status { Some(vehicle) } else { None }
    }

    /// Where its last report has it facing, unless it is being driven or carried since.
    pub fn reported_heading_deg(&self) -> Option<f64> {
        let follows_it = self.entity.plan == Plan::Stop && self.vehicle().is_none();
        self.entity.extras.fix.filter(|_| follows_it)?.heading_deg()
    }

    /// The entity's state, and the region beyond the border that it is at, if any.
    pub fn state(&self) -> (api::State, Option<RegionId>) {
        match self.is_set_aside {
            true => (api::State::SetAside, None),
            false => Self::state_of(&self.entity, self.crossing_to),
        }
    }

    /// The same, for one that is not set aside.
    pub(crate) fn state_of(
        entity: &Entity,
        crossing_to: Option<RegionId>,
    ) -> (api::State, Option<RegionId>) {
        match (entity.status, crossing_to) {
            (Status::Aboard(_), to) => (api::State::Aboard, to),
            (_, Some(to)) => (api::State::Crossing, Some(to)),
            (Status::Free, None) => (api::State::Free, None),
            (Status::Held { to, .. }, None) => (api::State::Held, Some(to)),
            (Status::Refused { to, .. }, None) => (api::State::Refused, Some(to)),
        }
    }
}
