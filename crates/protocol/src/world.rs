//! A charter that has been checked, with what follows from it. Its hash is the world's id.

mod check;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use crate::{keys::CheckingKey, *};

/// Someone who has a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Server(ServerId),
    Agency(AgencyId),
}

#[derive(Debug)]
pub struct World {
    charter: Charter,
    id: Hash,
    bounds: Rect,
    neighbours: Vec<Vec<RegionId>>,
    parties: BTreeMap<PublicKey, Party>,
    checking_keys: BTreeMap<Party, CheckingKey>,
}

impl Deref for World {
    type Target = Charter;
    fn deref(&self) -> &Charter {
        &self.charter
    }
}

impl World {
    pub fn new(charter: Charter) -> Result<Self, CharterError> {
        check::settings(&charter)?;
        let (parties, checking_keys) = check::keys(&charter)?;
        check::groups(&charter)?;
        let (bounds, neighbours) = check::tiling(&charter)?;
        let id = Hash::of(Domain::World, &charter);
        Ok(Self { charter, id, bounds, neighbours, parties, checking_keys })
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn bounds(&self) -> Rect {
        self.bounds
    }

    pub fn f(&self) -> usize {
        usize::from(self.charter.f)
    }

    pub fn quorum(&self) -> usize {
        2 * self.f() + 1
    }

    pub fn group_size(&self) -> usize {
        3 * self.f() + 1
    }

    pub fn region_ids(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.regions.len() as u16).map(RegionId)
    }

    pub fn server_ids(&self) -> impl Iterator<Item = ServerId> + use<> {
        (0..self.servers.len() as u16).map(ServerId)
    }

    pub fn has_region(&self, region: RegionId) -> bool {
        region.index() < self.regions.len()
    }

    /// Panics on an id that is not this world's: check [`World::has_region`] for a peer's.
    pub fn region(&self, region: RegionId) -> &RegionPlan {
        &self.regions[region.index()]
    }

    /// The regions that touch this one, at a corner too, in rising order.
    pub fn neighbours(&self, region: RegionId) -> &[RegionId] {
        &self.neighbours[region.index()]
    }

    pub fn region_at(&self, point: Point) -> Option<RegionId> {
        self.region_ids().find(|region| self.region(*region).bounds.contains(point))
    }

    pub fn server_at(&self, region: RegionId, seat: Seat) -> Option<ServerId> {
        self.regions.get(region.index())?.servers.get(seat.index()).copied()
    }

    pub fn seat_of(&self, region: RegionId, server: ServerId) -> Option<Seat> {
        let seat = self.regions.get(region.index())?.servers.iter().position(|s| *s == server)?;
        Some(Seat(seat as u8))
    }

    pub fn hosted_by(&self, server: ServerId) -> impl Iterator<Item = RegionId> {
        self.region_ids().filter(move |region| self.seat_of(*region, server).is_some())
    }

    /// The other servers of all the groups that this one has a seat in.
    pub fn mates_of(&self, server: ServerId) -> BTreeSet<ServerId> {
        let seated = self.hosted_by(server).flat_map(|region| &self.region(region).servers);
        seated.copied().filter(|other| *other != server).collect()
    }

    pub fn party_with(&self, key: &PublicKey) -> Option<Party> {
        self.parties.get(key).copied()
    }

    #[cfg(feature = "testing")]
    pub(crate) fn accept_stand_ins(&mut self) {
        let stand_in = |(key, party): (&PublicKey, &Party)| (*party, CheckingKey::StandIn(*key));
        self.checking_keys = self.parties.iter().map(stand_in).collect();
    }

    pub(crate) fn checking_key(&self, party: Party) -> Option<&CheckingKey> {
        self.checking_keys.get(&party)
    }

    /// When a tick is due, in microseconds of Unix time.
    pub fn due_us(&self, tick: Tick) -> i64 {
        let elapsed = (u64::from(tick.0) * 1_000_000).div_ceil(self.tick_hz.into());
        (self.start_unix_ms * 1_000 + elapsed) as i64
    }

    /// The newest tick that is due at this Unix time; 0 before the start.
    pub fn tick_at(&self, unix_us: i64) -> Tick {
        let elapsed = unix_us.saturating_sub(self.due_us(Tick(0))).max(0);
        let tick = elapsed.saturating_mul(self.tick_hz.into()) / 1_000_000;
        Tick(tick.try_into().unwrap_or(u32::MAX))
    }
}
