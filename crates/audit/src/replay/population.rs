//! A region's live entities, with the running totals that the checks ask for.

use std::{
    collections::{BTreeMap, BTreeSet, hash_map::Entry},
    mem,
};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::held::HeldIndex;
use crate::digest::{Digest, Digests, fingerprint};

pub struct Slot {
    pub entity: Entity,
    /// The tick of its last event.
    pub written: Tick,
    /// It has been live here without a break since this tick.
    pub came: Tick,
    fingerprint: u64,
}

/// The slots lie side by side. As entities come and go, a hash table of them would be two thirds empty.
struct Slots {
    all: Vec<Slot>,
    places: FxHashMap<EntityId, u32>,
}

impl Slots {
    fn with_capacity(count: usize) -> Self {
        let places = FxHashMap::with_capacity_and_hasher(count, Default::default());
        Self { all: Vec::with_capacity(count + count / 32), places }
    }

    fn get(&self, id: EntityId) -> Option<&Slot> {
        Some(&self.all[*self.places.get(&id)? as usize])
    }

    fn get_mut(&mut self, id: EntityId) -> Option<&mut Slot> {
        Some(&mut self.all[*self.places.get(&id)? as usize])
    }

    fn insert(&mut self, slot: Slot) -> Option<Slot> {
        match self.places.entry(slot.entity.id) {
            Entry::Occupied(place) => {
                Some(mem::replace(&mut self.all[*place.get() as usize], slot))
            }
            Entry::Vacant(place) => {
                place.insert(self.all.len() as u32);
                if self.all.len() == self.all.capacity() {
                    self.all.reserve_exact(1 + self.all.len() / 8);
                }
                self.all.push(slot);
                None
            }
        }
    }

    fn remove(&mut self, id: EntityId) -> Option<Slot> {
        let place = self.places.remove(&id)?;
        let slot = self.all.swap_remove(place as usize);
        if let Some(moved) = self.all.get(place as usize) {
            self.places.insert(moved.entity.id, place);
        }
        Some(slot)
    }
}

pub struct Population {
    slots: Slots,
    digest: Digest,
    digests: Digests,
    by_agency: Vec<Holding>,
    held: BTreeMap<(RegionId, AgencyId), i64>,
    /// Vehicle and rider.
    aboard: BTreeSet<(EntityId, EntityId)>,
    /// The replay adds the entities that are not live.
    pub index: HeldIndex,
}

impl Population {
    pub fn new(entities: usize, digests: Digests) -> Self {
        Self {
            slots: Slots::with_capacity(entities),
            digest: Digest::default(),
            digests,
            by_agency: Vec::new(),
            held: BTreeMap::new(),
            aboard: BTreeSet::new(),
            index: HeldIndex::default(),
        }
    }

    pub fn get(&self, id: EntityId) -> Option<&Entity> {
        self.slots.get(id).map(|slot| &slot.entity)
    }

    /// Reads the entity's slot into the cache.
    pub fn warm(&self, id: EntityId) {
        self.slots.get(id).inspect(|slot| prefetch(*slot));
    }

    pub fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots.all.iter()
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn holding(&self, agency: AgencyId) -> Holding {
        self.by_agency.get(agency.index()).copied().unwrap_or_default()
    }

    /// Each border at which any of an agency's entities is held.
    pub fn holds(&self) -> impl Iterator<Item = (RegionId, AgencyId)> {
        self.held.iter().filter(|(_, count)| **count > 0).map(|(hold, _)| *hold)
    }

    pub fn held_in_all(&self) -> u64 {
        self.held.values().map(|count| count.unsigned_abs()).sum()
    }

    /// In order of id.
    pub fn riders(&self, vehicle: EntityId) -> impl Iterator<Item = EntityId> {
        let everyone = (vehicle, EntityId(0))..=(vehicle, EntityId(u64::MAX));
        self.aboard.range(everyone).map(|(_, rider)| *rider)
    }

    /// Returns what it replaces.
    pub fn put(&mut self, entity: Entity, now: Tick) -> Option<Slot> {
        let earlier = self.slots.get(entity.id);
        let came = earlier.map_or(now, |earlier| earlier.came);
        let is_named_alike = |Slot { entity: it, .. }: &Slot| {
            (it.class(), &it.extras.label, &it.attributes)
                == (entity.class(), &entity.extras.label, &entity.attributes)
        };
        if !earlier.is_some_and(is_named_alike) {
            earlier.inspect(|slot| self.index.count(&slot.entity, -1));
            self.index.count(&entity, 1);
        }
        self.index.touch(&entity);
        for (_, rider) in
            self.aboard.range((entity.id, EntityId(0))..=(entity.id, EntityId(u64::MAX)))
        {
            self.slots.get(*rider).inspect(|slot| self.index.touch(&slot.entity));
        }
        let fingerprint = if self.digests == Digests::Whole { fingerprint(&entity) } else { 0 };
        let slot = Slot { fingerprint, written: now, came, entity };
        let Entity { id, agency, status, .. } = slot.entity;
        let size = Holding::of(&slot.entity);
        self.digest += Digest::new(id, slot.fingerprint);
        let earlier = self.slots.insert(slot).inspect(|earlier| self.discount(earlier));
        self.count(id, agency, status, size, 1);
        earlier
    }

    /// Says since when an entity has been here, if that was before the replay began.
    pub fn backdate(&mut self, id: EntityId, came: Tick) {
        self.slots.get_mut(id).into_iter().for_each(|slot| slot.came = came);
    }

    pub fn came(&self, id: EntityId) -> Option<Tick> {
        self.slots.get(id).map(|slot| slot.came)
    }

    pub fn take(&mut self, id: EntityId) -> Option<Slot> {
        let slot = self.slots.remove(id)?;
        self.discount(&slot);
        self.index.count(&slot.entity, -1);
        Some(slot)
    }

    fn discount(&mut self, slot: &Slot) {
        let Entity { id, agency, status, .. } = slot.entity;
        self.digest -= Digest::new(id, slot.fingerprint);
        self.count(id, agency, status, Holding::of(&slot.entity), -1);
    }

    fn count(&mut self, id: EntityId, agency: AgencyId, status: Status, size: Holding, step: i32) {
        self.by_agency.resize(self.by_agency.len().max(agency.index() + 1), Holding::default());
        let holding = &mut self.by_agency[agency.index()];
        *holding = if step > 0 { holding.plus(size) } else { holding.minus(size) };
        match status {
            Status::Held { to, .. } => {
                *self.held.entry((to, agency)).or_default() += i64::from(step)
            }
            Status::Aboard(vehicle) if step > 0 => _ = self.aboard.insert((vehicle, id)),
            Status::Aboard(vehicle) => _ = self.aboard.remove(&(vehicle, id)),
            Status::Free | Status::Refused { .. } => {}
        }
    }
}
