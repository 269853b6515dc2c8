//! The entities that neighbours have lately accepted.
//!
//! Groups answer a search at different moments, so without this all of them could truthfully deny an
//! entity that crossed meanwhile. It is no part of the certified state, and is never undone.

use std::collections::{HashMap, VecDeque};

use baton_protocol::*;
use foldhash::fast::FixedState;

use crate::crossings::Crossing;

/// What a table of 32,768 places holds. One that is full is left as it is, so the table that a crowd
/// writes to stays in the cache, and no tick has to move a large one.
const TABLE_DEPARTURES_MAX: usize = 28_672;
const LATEST_MAX: usize = 32;

struct Table {
    began: Tick,
    by_entity: HashMap<EntityId, (u32, RegionId), FixedState>,
}

#[derive(Default)]
pub(crate) struct Departures {
    /// The newest first.
    tables: VecDeque<Table>,
    /// What has yet to enter the newest table, in order. Several enter at once, so that their cache misses overlap.
    latest: Vec<(EntityId, (u32, RegionId))>,
    hasher: FixedState,
}

impl Departures {
    /// At the highest speed, an entity is remembered for at least this long. A client waits two seconds
    /// for a search's answers, and a replica that answers may be half a second behind.
    const SECONDS: u32 = 3;

    pub fn salt(&mut self, salt: u64) {
        self.hasher = FixedState::with_seed(salt);
    }

    pub fn add(&mut self, Crossing { id, hops, to, .. }: Crossing, now: Tick) {
        match self.tables.front().map(|table| table.by_entity.len()) {
            None => self.begin_table(now, 0),
            Some(held) if held + self.latest.len() >= TABLE_DEPARTURES_MAX => {
                self.begin_table(now, TABLE_DEPARTURES_MAX)
            }
            Some(_) if self.latest.len() == LATEST_MAX => self.enter_latest(),
            Some(_) => {}
        }
        self.latest.push((id, (hops, to)));
    }

    fn enter_latest(&mut self) {
        if let Some(Table { by_entity, .. }) = self.tables.front_mut() {
            self.latest.drain(..).for_each(|(id, departure)| _ = by_entity.insert(id, departure));
        }
    }

    fn begin_table(&mut self, began: Tick, room: usize) {
        self.enter_latest();
        let by_entity = HashMap::with_capacity_and_hasher(room, self.hasher.clone());
        self.tables.push_front(Table { began, by_entity });
    }

    pub fn begin_tick(&mut self, world: &World, now: Tick) {
        let ticks = Self::SECONDS * world.tick_hz() * u32::from(world.limits().speed_max);
        let is_old = |table: &Table| now.since(table.began) >= ticks;
        // A table ends where the next begins.
        while self.tables.iter().rev().nth(1).is_some_and(is_old) {
            self.tables.pop_back();
        }
        if self.tables.front().is_some_and(is_old) {
            self.begin_table(now, 0);
        }
    }

    pub fn find(&self, id: EntityId) -> Option<Presence> {
        let latest = self.latest.iter().rfind(|(other, _)| *other == id).map(|(_, it)| it);
        let older = || self.tables.iter().find_map(|table| table.by_entity.get(&id));
        let (hops, to) = *latest.or_else(older)?;
        Some(Presence::Released { hops, to })
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_crowd_is_remembered_for_long_enough_by_its_newest_crossings_and_then_forgotten() {
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), |_| {}).world;
        let ticks = Departures::SECONDS * world.tick_hz() * u32::from(world.limits().speed_max);
        let (mut departures, to) = (Departures::default(), RegionId(1));
        let still = Entity::still(Kind::Person, AgencyId(0), Point::default());
        for now in 1..=3 * ticks {
            departures.begin_tick(&world, Tick(now));
            for id in (0..TABLE_DEPARTURES_MAX as u64 + 9).filter(|_| now <= 2).map(EntityId) {
                let entity = Entity { id, hops: now, ..still.clone() };
                let traveller = Resident::from(entity);
                let release = Release { traveller, riders: Vec::new() };
                Crossing::all_in(&release, to, 0).for_each(|it| departures.add(it, Tick(now)));
            }
            for id in [0, TABLE_DEPARTURES_MAX as u64]
                .map(EntityId)
                .into_iter()
                .filter(|_| now < 2 + ticks)
            {
                assert_eq!(departures.find(id), Some(Presence::Released { hops: now.min(2), to }));
            }
        }
        assert!(departures.tables.iter().all(|table| table.by_entity.capacity() == 0));
    }
}
