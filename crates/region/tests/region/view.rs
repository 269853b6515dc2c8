//! A region as a client sees it: nothing but its genesis and its events.

use std::collections::BTreeMap;

use baton_protocol::*;

#[derive(Default)]
pub struct View {
    pub live: BTreeMap<EntityId, Entity>,
    /// Each open release's traveller and riders, by neighbour and number.
    pub frozen: BTreeMap<(RegionId, u64), Vec<Entity>>,
}

impl View {
    pub fn add(&mut self, entity: &Entity) {
        assert!(self.live.insert(entity.id, entity.clone()).is_none(), "{entity:?} is here twice");
    }

    fn set(&mut self, id: EntityId, motion: Motion, status: Status) {
        let entity = self.live.get_mut(&id).expect("it is live");
        (entity.motion, entity.status) = (motion, status);
    }

    pub fn apply(&mut self, event: &Event) {
        match *event {
            Event::Moved { id, motion } => self.set(id, motion, Status::Free),
            Event::Waiting { id, motion, status } => self.set(id, motion, status),
            Event::Renewed { id, tick } => {
                self.live.get_mut(&id).unwrap().extras.edit(|it| it.renewed = Some(tick))
            }
            Event::Reported(it) => it.apply_to(self.live.get_mut(&it.id).expect("it is live")),
            Event::Changed(ref entity) => {
                *self.live.get_mut(&entity.id).expect("it is live") = Entity::clone(entity);
            }
            Event::Spawned(ref entity) => self.add(entity),
            Event::Retired(id) => assert!(self.live.remove(&id).is_some()),
            Event::Released { to, number, id, motion, .. } => {
                self.set(id, motion, Status::Free);
                let leaves =
                    |_: &_, it: &mut Entity| it.id == id || it.status == Status::Aboard(id);
                // Nobody rides a person, so a crowd's releases need no search.
                let may_leave = match self.live[&id].kind {
                    Kind::Person => id..=id,
                    _ => EntityId(0)..=EntityId(u64::MAX),
                };
                let party =
                    self.live.extract_if(may_leave, leaves).map(|(_, entity)| entity).collect();
                self.frozen.insert((to, number), party);
            }
            Event::Restored(ref entity) => self.add(entity),
            Event::Arrived { ref entity, ref riders, .. } => {
                riders.iter().chain([&**entity]).for_each(|entity| self.add(entity));
            }
            Event::Settled { to, number, verdict, .. } => {
                let party = self.frozen.remove(&(to, number)).expect("it is open");
                if verdict != Verdict::Accept {
                    party.iter().for_each(|entity| self.add(entity));
                }
            }
            Event::Refused { .. }
            | Event::Answered { .. }
            | Event::Replied { .. }
            | Event::HadKey { .. }
            | Event::Barred { .. }
            | Event::Throttled { .. }
            | Event::Closed(_)
            | Event::Uploaded(_)
            | Event::Unacknowledged { .. }
            | Event::Revised(..)
            | Event::Lent { .. }
            | Event::Carried { .. }
            | Event::BorderSevered(_) => {}
        }
    }
}
