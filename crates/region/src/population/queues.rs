//! Entities that wait their turn: for room at a border, for their agency's motion budget, or for a
//! neighbour that has refused them.
//!
//! Each agency has its own queues, so that nobody waits behind another agency's entities.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Queue {
    /// The border at which the entities are held. `None` is the queue of those that wait for budget
    /// to wake.
    pub to: Option<RegionId>,
    pub agency: AgencyId,
}

/// The entities of one agency and kind that one neighbour has refused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RefusedQueue {
    pub to: RegionId,
    pub agency: AgencyId,
    kind: Kind,
}

impl RefusedQueue {
    pub fn of(entity: &Entity, to: RegionId) -> Self {
        Self { to, agency: entity.agency, kind: entity.kind }
    }
}

/// Since when an entity has waited, and its id. The lowest goes first.
pub(crate) type Place = (Tick, EntityId);

pub(crate) struct Queues<Q = Queue>(BTreeMap<Q, BTreeSet<Place>>);

impl<Q> Default for Queues<Q> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl Queues {
    pub fn held_count(&self, to: RegionId) -> u64 {
        let queues = self.0.iter().filter(|(queue, _)| queue.to == Some(to));
        queues.map(|(_, places)| places.len() as u64).sum()
    }
}

impl<Q: Copy + Ord> Queues<Q> {
    pub fn first(&self, queue: Q) -> Option<Place> {
        self.0.get(&queue)?.first().copied()
    }

    /// In order.
    pub(super) fn ids(&self, queue: Q) -> impl Iterator<Item = EntityId> {
        self.0.get(&queue).into_iter().flatten().map(|(_, id)| *id)
    }

    /// The first of every queue that anyone is in.
    pub fn firsts(&self) -> impl Iterator<Item = (Place, Q)> {
        self.0.iter().filter_map(|(queue, places)| Some((*places.first()?, *queue)))
    }

    pub(super) fn join(&mut self, queue: Q, place: Place) {
        self.0.entry(queue).or_default().insert(place);
    }

    /// Does nothing if the entity is not in the queue.
    #[inline]
    pub(super) fn leave(&mut self, queue: Q, place: Place) {
        let Some(places) = self.0.get_mut(&queue) else { return };
        places.remove(&place);
        if places.is_empty() {
            self.0.remove(&queue);
        }
    }
}
