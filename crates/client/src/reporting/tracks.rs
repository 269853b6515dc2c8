//! Every key that is followed, and the queues in which their rows wait for each region.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use baton_protocol::{AgencyId, EntityId, EntityKey, KeyDigest, RegionId, World};
use rustc_hash::FxHashMap;

use super::track::{Activity, Standing, Track};

/// About what a key takes: its track, its name, and its places in the maps.
pub(super) const KEY_BYTES: usize = size_of::<Track>() + 192;

/// Where a track is kept. A slot may be used again, so whoever holds one checks the track's activity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Slot(u32);

/// One agency's way to one region.
pub(super) type Lane = (AgencyId, RegionId);

/// One lane's queues. They also hold tracks that have since gone elsewhere.
#[derive(Default)]
struct Waiting {
    /// The first is for keys that are half way to getting or losing an entity, so that what a backlog has
    /// begun is also finished.
    queues: [VecDeque<Slot>; 2],
    /// Whether any has come for another reason than that this is its home.
    is_afield: bool,
}

#[derive(Default)]
pub(super) struct Tracks {
    /// Each is boxed, so that no one allocation is large, and a track that is forgotten gives its memory back.
    tracks: Vec<Option<Box<Track>>>,
    vacant: Vec<Slot>,
    by_key: FxHashMap<(AgencyId, EntityKey), Slot>,
    suspects: BTreeMap<(AgencyId, KeyDigest), Slot>,
    by_id: FxHashMap<EntityId, Slot>,
    queues: BTreeMap<Lane, Waiting>,
}

impl Tracks {
    pub fn len(&self) -> usize {
        self.by_key.len() + self.suspects.len()
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.tracks.len() as u32).map(Slot)
    }

    pub fn get(&mut self, slot: Slot) -> Option<&mut Track> {
        self.tracks[slot.0 as usize].as_deref_mut()
    }

    pub fn of_key(&mut self, agency: AgencyId, key: EntityKey) -> Slot {
        let name = (agency, key);
        if let Some(slot) = self.by_key.get(&name) {
            return *slot;
        }
        let digest = name.1.digest();
        let suspect = self.suspects.remove(&(agency, digest));
        let slot = suspect.unwrap_or_else(|| self.insert(Track::new(agency, digest)));
        self.get(slot).expect("it is in use").key = Some(name.1.clone());
        self.by_key.insert(name, slot);
        slot
    }

    /// Gives a track to each of these bound keys that has none.
    pub fn add_suspects(
        &mut self,
        agency: AgencyId,
        mut bound: BTreeMap<KeyDigest, EntityId>,
        world: &World,
    ) {
        for known in self.tracks.iter().flatten().filter(|it| it.agency == agency) {
            bound.remove(&known.digest);
        }
        for (digest, id) in bound {
            let slot = self.insert(Track::new(agency, digest));
            self.suspects.insert((agency, digest), slot);
            self.change(slot, world, |track| track.follow(id, world));
        }
    }

    /// How many there are of each home.
    pub fn suspects(&self, world: &World) -> BTreeMap<Lane, usize> {
        let mut counts = BTreeMap::new();
        for (agency, digest) in self.suspects.keys() {
            *counts.entry((*agency, digest.home(world.regions().len()))).or_default() += 1;
        }
        counts
    }

    fn insert(&mut self, track: Track) -> Slot {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.tracks.push(None);
            Slot(self.tracks.len() as u32 - 1)
        });
        self.tracks[slot.0 as usize] = Some(track.into());
        slot
    }

    pub fn of_id(&self, id: EntityId) -> Option<Slot> {
        self.by_id.get(&id).copied()
    }

    pub fn forget(&mut self, slot: Slot) {
        if let Some(track) = self.tracks[slot.0 as usize].take() {
            track.id().inspect(|id| _ = self.by_id.remove(id));
            match track.key {
                Some(key) => self.by_key.remove(&(track.agency, key)),
                None => self.suspects.remove(&(track.agency, track.digest)),
            };
            self.vacant.push(slot);
        }
    }

    /// Forgets up to so many that wait for nothing, from those that have been idle for longest.
    pub fn forget_idlest(&mut self, count: usize) {
        let idle = self.tracks.iter().zip(0..).filter_map(|(track, slot)| {
            let track = track
                .as_ref()
                .filter(|it| it.activity == Activity::Idle && it.parking.is_empty())?;
            Some((Reverse(track.idle_reviews), slot))
        });
        let mut idle = Vec::from_iter(idle);
        if count < idle.len() {
            idle.select_nth_unstable(count);
        }
        idle.into_iter().take(count).for_each(|(_, slot)| self.forget(Slot(slot)));
        self.shrink();
    }

    /// Gives back the room in its maps, once most of it is unused.
    pub fn shrink(&mut self) {
        self.by_key.shrink_to(2 * self.by_key.len());
        self.by_id.shrink_to(2 * self.by_id.len());
    }

    /// Changes a track. Unless it then waits for something, its next row is queued.
    pub fn change(&mut self, slot: Slot, world: &World, change: impl FnOnce(&mut Track)) {
        let Some(track) = &mut self.tracks[slot.0 as usize] else { return };
        let followed = track.id();
        change(track);
        if track.id() != followed {
            followed.inspect(|id| _ = self.by_id.remove(id));
            self.by_id.extend(track.id().map(|id| (id, slot)));
        }
        if !matches!(track.activity, Activity::Idle | Activity::Queued(_)) {
            return;
        }
        match track.destination(world) {
            Some(region) if track.activity == Activity::Queued(region) => {}
            Some(region) => {
                track.activity = Activity::Queued(region);
                let Waiting { queues: [first, second], is_afield } =
                    self.queues.entry((track.agency, region)).or_default();
                *is_afield |= track.is_afield();
                match track.standing {
                    Standing::Reserved(_) | Standing::Unborn(_) | Standing::Gone(_) => first,
                    Standing::Unknown | Standing::Sought(_) | Standing::Free | Standing::At(..) => {
                        second
                    }
                }
                .push_back(slot);
            }
            None if track.id().is_some() => track.activity = Activity::Idle,
            // By the time that it is needed, another client may have changed what the home said.
            None => (track.activity, track.standing) = (Activity::Idle, Standing::Unknown),
        }
    }

    /// Those that rows wait for, each with whether any is [afield](Track::is_afield).
    pub fn lanes(&self) -> impl Iterator<Item = (Lane, bool)> {
        self.queues.iter().map(|(lane, waiting)| (*lane, waiting.is_afield))
    }

    /// The track that has waited longest for this lane. It rests, unless the caller sends its row.
    pub fn pop(&mut self, lane @ (agency, region): Lane) -> Option<(Slot, &mut Track)> {
        let is_queued = |it: &Track| it.agency == agency && it.activity == Activity::Queued(region);
        let queues = &mut self.queues.get_mut(&lane)?.queues;
        let found = std::iter::from_fn(|| queues.iter_mut().find_map(VecDeque::pop_front))
            .find(|slot| self.tracks[slot.0 as usize].as_deref().is_some_and(is_queued));
        if queues.iter().all(VecDeque::is_empty) {
            self.queues.remove(&lane);
        }
        let track = self.get(found?)?;
        track.activity = Activity::Resting;
        Some((found?, track))
    }
}
