//! A world as it is written down: its map, its members and its limits.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// The longest side of a world: 2,000 km. That leaves room in an `i32` for a step past the edge.
pub const WORLD_SIDE_MM_MAX: i32 = 2_000_000_000;
pub const F_MAX: u8 = 10;
pub const LEASE_S_LEAST: u32 = 5;
const STANDBY_S_USUAL: u32 = 600;
/// Every start, and every resume, is before this. It is some 9,000 years away.
pub const START_UNIX_MS_MAX: u64 = 1 << 48;

/// A world as written down, not yet checked.
#[derive(Clone, Debug, PartialEq, BorshSerialize)]
pub struct Charter {
    /// The format in which the world was made. The world's id hashes it, so an upgrade leaves it.
    pub format: Format,
    pub name: String,
    /// When it was made. This only gives two worlds of the same members and map different ids.
    pub assembled_unix_ms: u64,
    /// A start that was agreed in advance. Without one the world waits until it is started.
    pub start_unix_ms: Option<u64>,
    pub tick_hz: u32,
    pub f: u8,
    /// Longitude and latitude of the south-west corner.
    pub origin: [f64; 2],
    pub limits: Limits,
    pub parent: Option<Parent>,
    pub agencies: Vec<Agency>,
    pub servers: Vec<Server>,
    pub regions: Vec<RegionPlan>,
}

/// The world and the moment that a branch was made from. The branch's genesis is the state at that
/// tick, and its ticks count on from there.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parent {
    pub world: Hash,
    pub tick: Tick,
    /// The servers that had lost their last seat by then. They are still listed, so that the others
    /// keep their ids, but their keys count for nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired: Vec<ServerId>,
    /// The agencies that had been expelled by then, each with its heir. They too are still listed. Format 8
    /// had none, so the world's id covers them apart.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expelled: Vec<(AgencyId, AgencyId)>,
    /// The keys that its forebears have retired, which no card may bring back. Agencies may know of different
    /// ones, so the world's id leaves them out.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_keys: Vec<PublicKey>,
}

impl Parent {
    /// One that had all its first members.
    pub fn new(world: Hash, tick: Tick) -> Self {
        Self { world, tick, retired: Vec::new(), expelled: Vec::new(), retired_keys: Vec::new() }
    }
}

impl Charter {
    /// See [`World::id`].
    pub(crate) fn id(&self) -> Hash {
        let id = match (self.format, self.expelled()) {
            (format8::FORMAT, []) => Hash::of(Domain::World, self),
            (_, []) => Hash::of(Domain::World, &(self, self.limits.lease_s)),
            (_, expelled) => Hash::of(Domain::World, &(self, self.limits.lease_s, expelled)),
        };
        match self.limits.standby_s {
            STANDBY_S_USUAL => id,
            standby_s => Hash::of(Domain::World, &(id, standby_s)),
        }
    }

    pub(crate) fn expelled(&self) -> &[(AgencyId, AgencyId)] {
        self.parent.as_ref().map_or(&[], |parent| &parent.expelled)
    }

    /// See [`World::first_tick`].
    pub fn first_tick(&self) -> Tick {
        self.parent.as_ref().map_or(Tick(0), |parent| parent.tick)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, serde::Serialize, serde::Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// H5: the most open releases on one border. Further entities are held.
    pub open_releases: u32,
    /// H5: a border also holds entities while one of its open releases is this many ticks old.
    pub open_ticks: u32,
    /// H5: how fast a border releases entities, by about the bytes that they take on a link, until its verdicts
    /// show that the links can carry more, or less.
    pub border_bytes_per_s: u32,
    /// H5: a border has credit for this many ticks more than its releases usually take to settle.
    /// It slows down only when they take twice as long as that credit lasts.
    pub queue_ticks: u32,
    /// An entity accepted at most this long after it reached the border keeps its path unbroken.
    pub prompt_ticks: u32,
    /// Ticks between a region's checkpoints.
    pub checkpoint_ticks: u32,
    /// Ticks from a checkpoint until headers must vouch for it, which is the time allowed for
    /// hashing it.
    pub checkpoint_delay_ticks: u32,
    /// Servers keep at least this many past ticks for clients to resume from.
    pub keep_ticks: u32,
    /// How long a late block is waited for on machines that run smoothly. A leader's budget is twice that.
    pub leader_credit_ms: u32,
    /// The memory that one agency's waiting commands may take in one replica. Those that each mate
    /// forwards may take a further quarter of this.
    pub mempool_bytes: u32,
    /// The memory that one member's messages for later heights may take in one replica.
    pub early_bytes: u32,
    /// How long a region waits for a newcomer to catch up, before it hands over the seat all the same.
    pub newcomer_ticks: u32,
    /// The most times faster than real time that a schedule may be.
    pub speed_max: u16,
    /// When ticks have been due for this long and no region has committed one, the servers stop
    /// the clock, and wait for the agencies to resume or to catch up.
    pub outage_s: u32,
    /// For how long regions play on without hearing from the council. Format 8 had no such setting, so
    /// the world's id covers it apart.
    #[borsh(skip)]
    pub lease_s: u32,
    /// For how long a server must be silent before a standby takes its seats. Older formats had no such
    /// setting, so the world's id covers it apart, and only if it is not the default.
    #[borsh(skip)]
    pub standby_s: u32,
}

impl Limits {
    pub fn fastest(&self) -> Speed {
        Speed::times(self.speed_max.into()).unwrap_or(Speed::REAL)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            open_releases: 131_072,
            open_ticks: 40,
            // A stampede of 200,000 people a second, with a sixth to spare.
            border_bytes_per_s: 7_500_000,
            queue_ticks: 5,
            prompt_ticks: 8,
            checkpoint_ticks: 1_200,
            checkpoint_delay_ticks: 100,
            keep_ticks: 2_400,
            leader_credit_ms: 30,
            mempool_bytes: 2 << 20,
            early_bytes: 512 << 10,
            newcomer_ticks: 6_000,
            speed_max: 10,
            outage_s: 60,
            lease_s: 600,
            standby_s: STANDBY_S_USUAL,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Agency {
    pub name: String,
    pub key: PublicKey,
    pub quotas: Quotas,
}

impl Agency {
    /// Others choose an agency's name, and it ends up in our file names and on our terminal.
    pub fn is_name(text: &str) -> bool {
        (1..=64).contains(&text.len())
            && text.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    }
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
