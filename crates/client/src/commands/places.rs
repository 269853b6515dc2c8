//! Where entities were last known to be.
//!
//! An entity that has been seen is followed from region to region by their releases. So a second
//! entity with its id, which colluders can make, is not taken for it.

use baton_protocol::{EntityId, RegionId, Tick, World};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    /// Where the entity is, or is bound for.
    pub region: RegionId,
    /// The newest tick that this rests on.
    pub tick: Tick,
    pub basis: Basis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Basis {
    /// Nothing says that it is there.
    Guess,
    Live,
    /// Blocks have shown a release by `source`, then an arrival, and no command for it since. So it is no
    /// rider, and the region's blocks will show when it leaves. It may have been anywhere in between.
    Followed {
        source: RegionId,
    },
    /// A block of `source` has shown its release, at the place's tick.
    Released {
        source: RegionId,
    },
    /// An answer or a search has said that `source` has released it.
    Crossing {
        source: RegionId,
    },
}

impl Place {
    /// Its birth region. Any region will say that an id with none is unknown.
    pub fn first_guess(id: EntityId, world: &World) -> Self {
        let anywhere = RegionId((id.0 % world.regions().len() as u64) as u16);
        let region = id.birth().filter(|birth| world.has_region(*birth)).unwrap_or(anywhere);
        Self { region, tick: Tick(0), basis: Basis::Guess }
    }

    pub fn live(region: RegionId, tick: Tick) -> Self {
        Self { region, tick, basis: Basis::Live }
    }

    /// It keeps its tick, since the release may be much older than the word of it.
    pub fn crossing(self, source: RegionId, to: RegionId) -> Self {
        Self { region: to, basis: Basis::Crossing { source }, ..self }
    }

    pub fn is_live(self) -> bool {
        matches!(self.basis, Basis::Live | Basis::Followed { .. })
    }

    /// The region that it is leaving, if it is frozen.
    pub fn source(self) -> Option<RegionId> {
        match self.basis {
            Basis::Released { source } | Basis::Crossing { source } => Some(source),
            Basis::Guess | Basis::Live | Basis::Followed { .. } => None,
        }
    }

    fn may_be_in(self, region: RegionId) -> bool {
        self.region == region || self.source() == Some(region)
    }

    /// The place after a block's notice of a release, unless that is old or of another entity.
    pub fn after_release(self, source: RegionId, to: RegionId, tick: Tick) -> Option<Self> {
        let next = Self { region: to, tick, basis: Basis::Released { source } };
        (self.may_be_in(source) && tick >= self.tick && next != self).then_some(next)
    }

    /// The same for a notice that it has arrived, or is back after a refusal.
    pub fn after_entry(self, region: RegionId, tick: Tick) -> Option<Self> {
        let basis = match self.basis {
            Basis::Released { source } if source != region => Basis::Followed { source },
            _ => Basis::Live,
        };
        (self.may_be_in(region) && tick > self.tick).then_some(Self { region, tick, basis })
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
