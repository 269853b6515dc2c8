//! The entities that neighbours have lately accepted.
//!
//! Groups answer a search at different moments, so without this all of them could truthfully deny an
//! entity that crossed meanwhile. It is no part of the certified state, and is never undone.

use std::collections::BTreeMap;

use baton_protocol::*;

#[derive(Default)]
pub(crate) struct Departures {
    /// The newer half, which began at `since`, and the older.
    halves: [BTreeMap<EntityId, (u32, RegionId)>; 2],
    since: Tick,
}

impl Departures {
    /// At the highest speed, an entity is remembered for at least this long. A client waits two seconds
    /// for a search's answers, and a replica that answers may be half a second behind.
    const SECONDS: u32 = 3;

    pub fn add(&mut self, id: EntityId, hops: u32, to: RegionId) {
        self.halves[0].insert(id, (hops, to));
    }

    pub fn begin_tick(&mut self, world: &World, now: Tick) {
        let ticks = Self::SECONDS * world.tick_hz() * u32::from(world.limits().speed_max);
        if now.since(self.since) >= ticks {
            (self.halves[1], self.since) = (std::mem::take(&mut self.halves[0]), now);
        }
    }

    pub fn find(&self, id: EntityId) -> Option<Presence> {
        let (hops, to) = *self.halves.iter().find_map(|half| half.get(&id))?;
        Some(Presence::Released { hops, to })
    }
}
