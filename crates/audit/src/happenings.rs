//! A region's events, each with the entity that it is about.

use baton_protocol::{AgencyId, Entity, EntityId, Event, Outcome, Point, RegionId, Tick, Velocity};

use crate::{Owned, replay::Replay};

#[derive(Clone, Debug)]
pub struct Happening {
    pub tick: Tick,
    pub region: RegionId,
    pub event: Event,
    subject: Option<(Entity, AgencyId, Point, Velocity)>,
}

impl Happening {
    /// The entity at the end of that tick, or as it left the region in that tick. `None` if the event is
    /// about none that the region had live.
    pub fn subject(&self) -> Option<Owned<'_>> {
        let &(ref entity, commander, position, velocity) = self.subject.as_ref()?;
        Some(Owned {
            owner: self.region,
            entity,
            commander,
            position,
            velocity,
            is_set_aside: false,
        })
    }
}

/// Replays one tick, and returns what happened in it.
pub fn replay_tick(replay: &mut Replay, region: RegionId, events: Vec<Event>) -> Vec<Happening> {
    replay.tick_with_leavers(events.clone());
    let happening = |event| {
        let subject = subject(&event)
            .and_then(|id| replay.last_seen(id))
            .map(|it| (it.entity.clone(), it.commander, it.position, it.velocity));
        Happening { tick: replay.now(), region, event, subject }
    };
    events.into_iter().map(happening).collect()
}

fn subject(event: &Event) -> Option<EntityId> {
    match event {
        Event::Moved { id, .. }
        | Event::Waiting { id, .. }
        | Event::Retired(id)
        | Event::Released { id, .. }
        | Event::Settled { id, .. } => Some(*id),
        Event::Changed(entity)
        | Event::Spawned(entity)
        | Event::Restored(entity)
        | Event::Arrived { entity, .. } => Some(entity.id),
        Event::Reported(reported) => Some(reported.id),
        Event::Answered { outcome: Outcome::Applied(target), .. } => *target,
        Event::Answered { .. }
        | Event::Refused { .. }
        | Event::Closed(_)
        | Event::Uploaded(_)
        | Event::Unacknowledged { .. }
        | Event::Revised(..)
        | Event::BorderSevered(_)
        | Event::Throttled { .. }
        | Event::Lent { .. }
        | Event::Renewed { .. }
        | Event::HadKey { .. }
        | Event::Barred { .. }
        | Event::Replied { .. }
        | Event::Carried { .. } => None,
    }
}
