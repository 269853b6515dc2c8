//! Which live entities a tick changes. Most are named by its events, but some start or stop without one,
//! and a watcher who was not told would go on moving them at their old velocity.

use std::collections::BTreeSet;

use baton_client::Mirror;
use baton_protocol::{
    Budget, COMMAND_LIFETIME_TICKS_MAX, Entity, EntityId, Event, Status, Tick, Verdict,
};
use rustc_hash::FxHashMap;

use crate::filter::Class;

/// One that is released again in the same tick is live neither before nor after, so only this has its class.
pub type Returning = FxHashMap<EntityId, Class>;

pub struct Touches {
    /// Those that wait to set off, by the tick at which they will. Some may have had other orders since.
    starts: BTreeSet<(Tick, EntityId)>,
}

impl Touches {
    pub fn new(mirror: &Mirror) -> Self {
        let starts = mirror.unsorted().map(|entity| (entity.motion.since, entity.id));
        Self { starts: starts.filter(|(since, _)| *since > mirror.tick()).collect() }
    }

    /// Those that the events will bring back from a refused release. Call it before they are applied.
    pub fn returning(mirror: &Mirror, events: &[Event]) -> Returning {
        let refused = events.iter().filter_map(|event| match *event {
            Event::Settled { to, number, verdict: Verdict::Refuse(_), .. } => {
                mirror.release(to, number)
            }
            _ => None,
        });
        refused.flat_map(|frozen| frozen.members()).map(|it| (it.id, Class::of(it))).collect()
    }

    /// Adds those that have changed, come or gone in the tick which has just been applied, and sorts them.
    pub fn list(&mut self, mirror: &Mirror, events: &[Event], ids: &mut Vec<EntityId>) {
        events.iter().for_each(|event| add_named(mirror, event, ids));
        let starts = ids.iter().filter_map(|id| Some((mirror.get(*id)?.motion.since, *id)));
        self.starts.extend(starts.filter(|(since, _)| *since > mirror.tick()));
        self.add_started(mirror, ids);
        add_halted(mirror, events, ids);
        let riders = Vec::from_iter(ids.iter().flat_map(|id| mirror.riders(*id)));
        ids.extend(riders);
        ids.sort_unstable();
        ids.dedup();
    }

    /// A leg may begin with a wait, as a load's `depart_s` does.
    fn add_started(&mut self, mirror: &Mirror, ids: &mut Vec<EntityId>) {
        let still_holds = |(since, id): &(Tick, EntityId)| {
            mirror.get(*id).is_some_and(|entity| entity.motion.since == *since)
        };
        let due = self.starts.extract_if(..(mirror.tick().next(), EntityId(0)), |_| true);
        ids.extend(due.filter(still_holds).map(|(_, id)| id));
        if mirror.tick().0.is_multiple_of(COMMAND_LIFETIME_TICKS_MAX) {
            self.starts.retain(still_holds);
        }
    }
}

fn add_named(mirror: &Mirror, event: &Event, ids: &mut Vec<EntityId>) {
    match event {
        Event::Moved { id, .. } | Event::Waiting { id, .. } | Event::Retired(id) => ids.push(*id),
        Event::Reported(reported) => ids.push(reported.id),
        Event::Changed(entity) | Event::Spawned(entity) | Event::Restored(entity) => {
            ids.push(entity.id);
        }
        Event::Arrived { entity, riders, .. } => {
            ids.extend(riders.iter().map(|rider| rider.id).chain([entity.id]));
        }
        Event::Released { to, number, id, .. } => {
            let riders = mirror.release(*to, *number).into_iter().flat_map(|it| &it.riders);
            ids.extend(riders.map(|rider| rider.id).chain([*id]));
        }
        Event::Refused { .. }
        | Event::Settled { .. }
        | Event::Answered { .. }
        | Event::Replied { .. }
        | Event::Renewed { .. }
        | Event::HadKey { .. }
        | Event::Barred { .. }
        | Event::Closed(_)
        | Event::Uploaded(_)
        | Event::Unacknowledged { .. }
        | Event::Revised(..)
        | Event::BorderSevered(_)
        | Event::Carried { .. }
        | Event::Lent { .. }
        | Event::Throttled { .. } => {}
    }
}

/// An entity whose agency has no motion budget stops at the end of its leg.
fn add_halted(mirror: &Mirror, events: &[Event], ids: &mut Vec<EntityId>) {
    if events.iter().any(|event| matches!(event, Event::Throttled { budget: Budget::Motion, .. })) {
        let has_halted =
            |it: &&Entity| it.status == Status::Free && it.motion.until == mirror.tick();
        ids.extend(mirror.unsorted().filter(has_halted).map(|entity| entity.id));
    }
}
