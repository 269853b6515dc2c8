//! Entities that wait their turn: for room at a border, or for their agency's motion budget.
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

/// Since when an entity has waited, and its id. The lowest goes first.
pub(crate) type Place = (Tick, EntityId);

#[derive(Default)]
pub(crate) struct Queues(BTreeMap<Queue, BTreeSet<Place>>);

impl Queues {
    pub fn first(&self, queue: Queue) -> Option<Place> {
        self.0.get(&queue)?.first().copied()
    }

    /// The first of every queue that anyone is in.
    pub fn firsts(&self) -> impl Iterator<Item = (Place, Queue)> {
        self.0.iter().filter_map(|(queue, places)| Some((*places.first()?, *queue)))
    }

    pub fn held_count(&self, to: RegionId) -> u64 {
        let queues = self.0.iter().filter(|(queue, _)| queue.to == Some(to));
        queues.map(|(_, places)| places.len() as u64).sum()
    }

    pub(super) fn join(&mut self, queue: Queue, place: Place) {
        self.0.entry(queue).or_default().insert(place);
    }

    /// Does nothing if the entity is not in the queue.
    #[inline]
    pub(super) fn leave(&mut self, queue: Queue, place: Place) {
        let Some(places) = self.0.get_mut(&queue) else { return };
        places.remove(&place);
        if places.is_empty() {
            self.0.remove(&queue);
        }
    }
}
