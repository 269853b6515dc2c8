//! A bulletin: one command that holds many position reports, and the steps by which keys get and
//! lose their entities. Every row may be repeated, delayed or reordered without harm.
//! Three rules keep a key unique:
//!
//! - **U1** A key's home binds it to one id at a time.
//! - **U2** A client gives an entity a key only when the home has certified that binding.
//! - **U3** A client undoes a binding only when it is certified that the id is gone for good.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    AgencyId, Entity, EntityId, EntityKey, KeyDigest, PositionReport, RegionId, Rejection, Renewal,
    Spawn, Tick,
};

/// A row that is older than this has no effect, since its key's home may have forgotten a later
/// removal. Before format 11, it could only not bind a key.
pub const BINDING_AGE_TICKS_MAX: u32 = crate::COMMAND_LIFETIME_TICKS_MAX / 2;

/// Its *rows* are numbered from 0: first the steps, then the reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bulletin {
    /// Each gets a [`RowReply`], except a renewal that is applied.
    pub steps: Vec<KeyStep>,
    /// Only those that are not applied get one.
    pub reports: Vec<(EntityId, PositionReport)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyStep {
    /// At the key's home. This and the next two are answered with `Bound` or `Free`, as things
    /// stand after them.
    LookUp(KeyDigest),
    /// Binds a key that is free, unless `tick` is before its `revives_from`.
    Bind { key: KeyDigest, id: EntityId, tick: Tick },
    /// Frees a key that is bound to this id, or puts off the `revives_from` of one that is free.
    Unbind { key: KeyDigest, id: Option<EntityId>, revives_from: Tick },
    /// Issues an id, whose entity this agency may later create here, once.
    Reserve,
    /// If it cannot create the entity of an id that is reserved, it cancels the reservation.
    Create(Box<Creation>),
    /// Changes nothing, but counts as a use of the entity.
    Find(EntityId),
    /// Retires an entity that has no report from after `tick`, or cancels a reservation.
    Remove { id: EntityId, tick: Tick },
    /// A `Remove` that a later one has overtaken. It takes only an entity that was born by `tick`.
    RemoveIfBorn { id: EntityId, tick: Tick },
    /// Answered with `Live` if the entity is on another course.
    Renew(Renewal),
    /// For a key whose home is silent. Answered with `Holds` or `NotHere`.
    Seek(EntityKey),
}

/// The entity of a reserved id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Creation {
    pub id: EntityId,
    pub key: EntityKey,
    pub spawn: Spawn,
    /// It is applied straight after the spawn.
    pub report: Option<PositionReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RowReply {
    /// For this and the next, all that is from before `revives_from` was overtaken by a removal.
    Bound {
        id: EntityId,
        revives_from: Tick,
    },
    Free {
        revives_from: Tick,
    },
    /// The id has just been issued.
    Reserved(EntityId),
    /// `Spawned` follows.
    Created,
    /// The events of a retirement follow.
    Removed(EntityId),
    /// The entity is live here.
    Live,
    /// It has a later report, or one from the same tick as this report.
    Superseded,
    /// Its id is reserved here, and it is still to be created.
    Unborn,
    /// Released to this neighbour, and not yet settled.
    Crossing(RegionId),
    /// It was retired here lately, or will never be created.
    Gone {
        revives_from: Tick,
    },
    NotHere,
    /// The agency's commands have caused too many events or records for now.
    Busy,
    Rejected(Rejection),
    /// This entity has the key, is live here, and has a report.
    Holds(EntityId),
    /// As [`Obstacle::Overtaken`](crate::Obstacle::Overtaken). For a `Bind`, the key has been freed since.
    Overtaken,
}

/// What a key's home knows of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Binding {
    To { id: EntityId, revives_from: Tick },
    Freed(Removal),
}

impl Binding {
    pub fn revives_from(self) -> Tick {
        let (Self::To { revives_from, .. } | Self::Freed(Removal { revives_from, .. })) = self;
        revives_from
    }
}

/// What a region knows of a key's id that has no entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Vacancy {
    Reserved { until: Tick },
    Removed(Removal),
}

/// A removal, which is remembered up to and including tick `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Removal {
    pub revives_from: Tick,
    pub until: Tick,
}

/// All that a region keeps about keys, as its checkpoints have it. Both lists are in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRecords {
    pub bindings: Vec<((AgencyId, KeyDigest), Binding)>,
    pub vacancies: Vec<((AgencyId, EntityId), Vacancy)>,
}

impl KeyRecords {
    /// By region, those of a world that begins with these entities. If its agency has given one key to
    /// several, the highest id gets it.
    pub fn at_genesis<'a>(regions: usize, entities: impl Iterator<Item = &'a Entity>) -> Vec<Self> {
        let keyed = |it: &Entity| Some(((it.agency, it.extras.key.as_ref()?.digest()), it.id));
        let mut bindings = Vec::from_iter(entities.filter_map(keyed));
        bindings.sort_unstable_by_key(|(name, id)| (*name, std::cmp::Reverse(*id)));
        bindings.dedup_by_key(|(name, _)| *name);
        let mut records = vec![Self::default(); regions];
        for (name @ (_, key), id) in bindings {
            records[key.home(regions).index()]
                .bindings
                .push((name, Binding::To { id, revives_from: Tick(0) }));
        }
        records
    }

    /// Adds a parent's removals that reach into its branch.
    pub fn bar(&mut self, barred: &BTreeMap<(AgencyId, KeyDigest), Tick>) {
        let mut bindings = BTreeMap::from_iter(self.bindings.drain(..));
        for (&key, &revives_from) in barred {
            let until = revives_from.plus(BINDING_AGE_TICKS_MAX);
            let binding = match bindings.get(&key) {
                Some(&Binding::To { id, .. }) => Binding::To { id, revives_from },
                _ => Binding::Freed(Removal { revives_from, until }),
            };
            bindings.insert(key, binding);
        }
        self.bindings.extend(bindings);
    }
}
