//! The world's charter: its map, its members and its limits. Its hash is the world's id.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::atomic::AtomicUsize,
};

use borsh::BorshSerialize;

use crate::{keys::CheckingKey, *};

/// 2,000 km, which leaves room in an `i32` for a step past the edge.
pub const WORLD_SIDE_MM_MAX: i32 = 2_000_000_000;
pub const F_MAX: u8 = 10;

/// A world as written down, not yet checked.
#[derive(Clone, Debug, PartialEq, BorshSerialize)]
pub struct Charter {
    pub name: String,
    /// Tick t is due `t / tick_hz` seconds after this.
    pub start_unix_ms: u64,
    pub tick_hz: u32,
    pub f: u8,
    /// Longitude and latitude of the south-west corner.
    pub origin: [f64; 2],
    pub limits: Limits,
    pub agencies: Vec<Agency>,
    pub servers: Vec<Server>,
    pub regions: Vec<RegionPlan>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, serde::Serialize, serde::Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// H5: a border holds entities back when it has this many open releases,
    pub open_releases: u32,
    /// or one that is this many ticks old.
    pub open_ticks: u32,
    /// An entity accepted at most this long after its release keeps its path unbroken.
    pub prompt_ticks: u32,
    /// Ticks between a region's checkpoints,
    pub checkpoint_ticks: u32,
    /// and from each one until headers must vouch for it.
    pub checkpoint_delay_ticks: u32,
    /// Servers keep at least this many past ticks for clients to resume from.
    pub keep_ticks: u32,
    /// How late a leader may be, in all, on machines that are running smoothly.
    pub leader_credit_ms: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            open_releases: 65_536,
            open_ticks: 40,
            prompt_ticks: 8,
            checkpoint_ticks: 1_200,
            checkpoint_delay_ticks: 100,
            keep_ticks: 2_400,
            leader_credit_ms: 30,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Agency {
    pub name: String,
    pub key: PublicKey,
    /// Its quotas in any one region: live entities, and commands in a tick.
    pub entities_max: u32,
    pub commands_max: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Server {
    pub agency: AgencyId,
    pub key: PublicKey,
    /// `host:port`. Only the key is trusted, so a server can move without changing the world's id.
    #[borsh(skip)]
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct RegionPlan {
    pub bounds: Rect,
    /// The group, by seat: 3f+1 servers of different agencies, in rising order.
    pub servers: Vec<ServerId>,
    pub first_leader: Seat,
    /// The one agency that may close the region.
    pub steward: AgencyId,
    pub genesis: CheckpointId,
}

/// Someone who has a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Server(ServerId),
    Agency(AgencyId),
}

/// What is wrong with a charter. `key` is a path such as `region.3.servers`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {problem}")]
pub struct CharterError {
    pub key: String,
    pub problem: String,
}

/// A checked charter, with what follows from it.
#[derive(Debug)]
pub struct World {
    charter: Charter,
    id: Hash,
    bounds: Rect,
    neighbours: Vec<Vec<RegionId>>,
    parties: BTreeMap<PublicKey, Party>,
    checking_keys: BTreeMap<Party, CheckingKey>,
    /// How many of those have asked for a table.
    pub(crate) tables: AtomicUsize,
}

impl Deref for World {
    type Target = Charter;
    fn deref(&self) -> &Charter {
        &self.charter
    }
}

mod check;

impl World {
    pub fn new(charter: Charter) -> Result<Self, CharterError> {
        check::settings(&charter)?;
        let (parties, checking_keys) = check::keys(&charter)?;
        check::groups(&charter)?;
        let (bounds, neighbours) = check::tiling(&charter)?;
        let id = Hash::of(Domain::World, &charter);
        Ok(Self {
            charter,
            id,
            bounds,
            neighbours,
            parties,
            checking_keys,
            tables: AtomicUsize::new(0),
        })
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
