//! What the next value is expected to be, from those before it in the same packed bytes. Both ends
//! make the same guesses, so a right one costs a bit.

use smallvec::SmallVec;

use crate::*;

#[derive(Default)]
pub(super) struct Guesses {
    pub region: RegionId,
    /// The lowest and highest corners of the region that motions begin in.
    pub corners: [Point; 2],
    pub tick: Tick,
    pub height: Height,
    pub seat: Seat,
    pub vote_tag: u64,
    pub event_tag: u64,
    pub id: EntityId,
    /// The last entity of each kind, since a crowd's members are alike.
    pub likenesses: [Likeness; Kind::ALL.len()],
    pub neighbour: RegionId,
    /// The last number that was seen, for each neighbour and each tag of event.
    pub crossings: Table<(u64, RegionId)>,
    pub agency: AgencyId,
    /// Each client's last command number.
    pub clients: Table<ClientId>,
    /// A command's `valid_from` less its list's tick, and its `valid_until` less its `valid_from`.
    pub delay: i32,
    pub lifetime: u32,
    pub set_bytes: usize,
    pub guard: Guard,
    /// That of the last position report.
    pub fix: Fix,
}

pub(super) struct Likeness {
    pub plan: Plan,
    pub attribute_bytes: usize,
}

impl Default for Likeness {
    fn default() -> Self {
        Self { plan: Plan::Stop, attribute_bytes: 16 }
    }
}

impl Guesses {
    pub fn enter(&mut self, world: &World, region: RegionId) {
        (self.region, self.corners) = (region, corners_of(world, region));
    }
}

pub(super) fn corners_of(world: &World, region: RegionId) -> [Point; 2] {
    let known = world.regions().get(region.index());
    known.map(|known| [known.bounds.min, known.bounds.max]).unwrap_or_default()
}

/// A number for each of a few keys. It is short, so that no choice of keys makes a search slow.
#[derive(Default)]
pub(super) struct Table<K>(SmallVec<[(K, u64); 16]>);

impl<K: PartialEq> Table<K> {
    const KEYS_MAX: usize = 32;

    pub fn place_of(&self, key: &K) -> Option<usize> {
        self.0.iter().position(|(known, _)| known == key)
    }

    pub fn at(&mut self, place: usize) -> Option<&mut (K, u64)> {
        self.0.get_mut(place)
    }

    /// Returns the key's place. A full table gives up its last one.
    pub fn add(&mut self, key: K, number: u64) -> usize {
        self.0.truncate(Self::KEYS_MAX - 1);
        self.0.push((key, number));
        self.0.len() - 1
    }

    pub fn number_at(&mut self, place: usize) -> &mut u64 {
        &mut self.0[place].1
    }
}
