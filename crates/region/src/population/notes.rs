//! What a tick has done that the region's index must know of. The tick's end takes it, so none is ever undone.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::scratch::recycle;

/// How many more entities have a key, or fewer.
pub(crate) type KeyChange = (NameKey, i32);

#[derive(Default)]
pub(crate) struct Notes {
    pub names: Vec<KeyChange>,
    /// Notable entities that may have changed, each with how many more copies of it are held.
    pub notable: Vec<(EntityClass, EntityId, i32)>,
    /// The releases that have brought notable entities, by source and number, in the order of their verdicts.
    pub arrivals: Vec<(RegionId, u64)>,
    /// The notable riders, by vehicle and id. Their places change with their vehicles'.
    riders: BTreeMap<(EntityId, EntityId), EntityClass>,
}

impl Notes {
    /// The region holds one more copy of an entity, or one fewer.
    #[inline]
    pub fn held(&mut self, entity: &Entity, by: i32) {
        self.names.extend(NameKey::of_entity(entity).map(|key| (key, by)));
        self.note(entity, by);
    }

    /// Its name and whether it is notable are as they were.
    #[inline]
    pub fn changed(&mut self, entity: &Entity) {
        self.note(entity, 0);
    }

    #[inline]
    fn note(&mut self, entity: &Entity, by: i32) {
        if entity.is_notable() {
            self.notable.push((entity.class(), entity.id, by));
        }
        if !self.riders.is_empty() && entity.kind != Kind::Person {
            let all = (entity.id, EntityId(0))..=(entity.id, EntityId(u64::MAX));
            self.notable.extend(self.riders.range(all).map(|((_, id), class)| (*class, *id, 0)));
        }
    }

    /// Unlike the rest, this follows from the records, and so an undo keeps it in step.
    pub(super) fn set_aboard(&mut self, vehicle: EntityId, rider: &Entity, is_aboard: bool) {
        match (rider.is_notable(), is_aboard) {
            (true, true) => _ = self.riders.insert((vehicle, rider.id), rider.class()),
            (true, false) => _ = self.riders.remove(&(vehicle, rider.id)),
            (false, _) => {}
        }
    }

    pub fn clear(&mut self) {
        recycle(&mut self.names);
        recycle(&mut self.notable);
        recycle(&mut self.arrivals);
    }
}
