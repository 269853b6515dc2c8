//! Where entities were last known to be.

use baton_protocol::*;
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    Entity(EntityId),
    /// The target of spawns and closures.
    Region(RegionId),
    /// The entity that has this id in this region, whatever has it elsewhere.
    Seen(EntityId, RegionId),
}

/// Where to send an entity's commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub region: RegionId,
    /// The tick at which the entity was known to be there.
    pub tick: Tick,
    pub basis: Basis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Basis {
    /// Nothing is known but the region where the entity was born.
    Guess,
    Live,
    /// The entity was released by this region. Batches come before commands in a tick, so a command
    /// that goes straight to the destination usually finds it there.
    CrossingFrom(RegionId),
}

impl Place {
    pub fn live(region: RegionId, tick: Tick) -> Self {
        Self { region, tick, basis: Basis::Live }
    }

    pub fn crossing(from: RegionId, to: RegionId, tick: Tick) -> Self {
        Self { region: to, tick, basis: Basis::CrossingFrom(from) }
    }

    pub fn is_guess(&self) -> bool {
        self.basis == Basis::Guess
    }
}

pub(super) struct Known {
    pub place: Place,
    /// False once the entity has been found to have no commands waiting. This saves a search of the
    /// queues on each crossing, which would be the largest cost of reading a busy world.
    pub may_have_queues: bool,
}

pub(super) struct Places {
    known: FxHashMap<EntityId, Known>,
    /// How many may be added before all that are not needed are forgotten.
    room: usize,
    max: usize,
}

impl Places {
    pub fn new(max: usize) -> Self {
        Self { known: FxHashMap::default(), room: max, max }
    }

    pub fn get(&self, id: EntityId) -> Option<Place> {
        self.known.get(&id).map(|known| known.place)
    }

    pub fn get_mut(&mut self, id: EntityId) -> Option<&mut Known> {
        self.known.get_mut(&id)
    }

    pub fn of(&self, target: Target, world: &World) -> Place {
        match target {
            Target::Region(region) | Target::Seen(_, region) => Place::live(region, Tick(0)),
            Target::Entity(id) => self.get(id).unwrap_or_else(|| {
                // Any region will say that an id with no birth region is unknown.
                let anywhere = RegionId((id.0 % world.regions().len() as u64) as u16);
                let region = id.birth().filter(|birth| world.has_region(*birth));
                Place { region: region.unwrap_or(anywhere), tick: Tick(0), basis: Basis::Guess }
            }),
        }
    }

    /// Records a place. A full table is simply cleared of all but the entities that `is_needed`
    /// names, since a forgotten place costs only one search.
    pub fn insert(&mut self, id: EntityId, place: Place, is_needed: impl Fn(EntityId) -> bool) {
        if self.known.insert(id, Known { place, may_have_queues: true }).is_none() {
            self.room = self.room.checked_sub(1).unwrap_or_else(|| {
                self.known.retain(|other, _| *other == id || is_needed(*other));
                self.max
            });
        }
    }
}
