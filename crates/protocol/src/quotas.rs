//! What one agency may spend in one region, and what each thing costs.
//!
//! Work is priced in bytes, at about what it makes a replica write to its log. Each agency has two
//! token buckets in each region, so that entities which have used up its budget for motion can
//! still be told to stop. It also has one allowance for all the regions of a patch, which is lent
//! to the buckets that run low. `lab/spec/region.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::*;

/// A bucket holds this many seconds of its rate.
pub const BURST_SECONDS: i64 = 4;
/// For each byte that a motion budget is lent in a tick, it may spend this many more of its savings
/// in that tick. So one agency's stampede is not held, and stampedes all over a patch are.
const PEAK_PER_BYTE_LENT: i64 = 8;
/// The cost of one new leg of motion.
pub const WAKE_COST: i64 = 40;
/// The source pays this for each entity in a release, and the destination credits it on arrival.
/// So a crowd that has just arrived can come to a stop without throttling its agency there.
pub const ARRIVAL_CREDIT: i64 = 3 * WAKE_COST;
/// The cost of a list of commands, apart from its bytes: its signature must be checked and passed
/// on.
const LIST_COST: i64 = 256;
/// The cost of a command, apart from its bytes: looking up its target, and its answer.
const COMMAND_COST: i64 = 64;
/// The cost of a position report with its event. Its bytes count only for an altitude or a heading.
const REPORT_COST: i64 = 48;
/// The same for the renewal that stands for a report which is left out.
const RENEWAL_COST: i64 = 24;
/// The cost of a reply to a row of a bulletin.
pub const REPLY_COST: i64 = 96;
/// The cost of the events with which both regions report one release, apart from the entities in
/// it.
const RELEASE_COST: i64 = 96;
/// A command, an entity or an event of up to this many bytes is mostly numbers, which are packed to
/// a fraction of that in the log and on links. Beyond it come attributes, which are not.
const PACKABLE_BYTES: usize = 256;
/// What an entity counts for in `held_bytes_max`, apart from its attributes and waypoints.
const ENTITY_BYTES: u64 = 80;

/// One agency's quotas, which apply in each region separately, except for the last.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    /// The most live entities.
    pub entities_max: u32,
    /// The most bytes that the live entities may hold.
    pub held_bytes_max: u32,
    /// The most dedup counters and tombstones that the agency's commands may create in a burst. The
    /// quota refills over [`COMMAND_LIFETIME_TICKS_MAX`], which is the longest that one lasts. Its
    /// entities may bring as many again from other regions.
    pub records_max: u32,
    /// The most commands in one tick.
    pub commands_max: u32,
    /// The budget for commands and the events that they cause.
    pub command_bytes_per_s: u32,
    /// The budget for wakes and releases.
    pub motion_bytes_per_s: u32,
    /// The most of its saved motion budget that the agency may spend in one tick. The regions of a
    /// patch share it while they claim more than `patch_bytes_per_s`.
    pub motion_bytes_per_tick: u32,
    /// What the regions of one patch, which have the same servers, together lend to the agency's
    /// budgets that run low. It may be zero.
    pub patch_bytes_per_s: u32,
}

impl Quotas {
    /// For measuring what the quotas prevent, and for worlds whose members all trust each other.
    pub const LIFTED: Self = Self {
        entities_max: u32::MAX,
        held_bytes_max: u32::MAX,
        records_max: u32::MAX,
        commands_max: u32::MAX,
        command_bytes_per_s: u32::MAX,
        motion_bytes_per_s: u32::MAX,
        motion_bytes_per_tick: u32::MAX,
        patch_bytes_per_s: 0,
    };

    pub const DEFAULT: Self = Self {
        entities_max: 320_000,
        held_bytes_max: 64 << 20,
        records_max: 640_000,
        commands_max: 10_000,
        command_bytes_per_s: 192 << 10,
        motion_bytes_per_s: 192 << 10,
        motion_bytes_per_tick: 512 << 10,
        patch_bytes_per_s: 6 << 20,
    };

    pub fn admits(&self, holding: Holding) -> bool {
        self.exceeded_by(holding).is_none()
    }

    pub fn exceeded_by(&self, holding: Holding) -> Option<Quota> {
        let too_many = (holding.entities > self.entities_max.into()).then_some(Quota::EntitiesMax);
        too_many.or((holding.bytes > self.held_bytes_max.into()).then_some(Quota::HeldBytesMax))
    }

    /// The part of each quota that is in use, from 0 to 1. For a rate, that is the part of its bucket
    /// that is empty, which is none while the agency spends no more than it gains.
    pub fn used_by(&self, holding: Holding, account: &Account) -> [(Quota, f64); 5] {
        let part = |used: i64, of: i64| (used as f64 / of as f64).clamp(0.0, 1.0);
        let spent = |left: i64, of: i64| part(of - left, of);
        let records = account.records.min(account.arriving_records);
        [
            (Quota::EntitiesMax, part(holding.entities as i64, self.entities_max.into())),
            (Quota::HeldBytesMax, part(holding.bytes as i64, self.held_bytes_max.into())),
            (Quota::RecordsMax, spent(records, self.records_max.into())),
            (Quota::CommandBytesPerS, spent(account.commands, self.command_burst())),
            (Quota::MotionBytesPerS, spent(account.motion, self.motion_burst(holding))),
        ]
    }

    /// The part of a holding that does not fit.
    pub fn excess_of(&self, holding: Holding) -> Holding {
        Holding {
            entities: holding.entities.saturating_sub(self.entities_max.into()),
            bytes: holding.bytes.saturating_sub(self.held_bytes_max.into()),
        }
    }

    /// What each of the two buckets of records gains in this tick. The gains of any
    /// [`COMMAND_LIFETIME_TICKS_MAX`] ticks in a row add up to exactly `records_max`.
    pub fn records_gained_in(&self, tick: Tick) -> i64 {
        let period = i64::from(COMMAND_LIFETIME_TICKS_MAX);
        let (gained_by, phase) =
            (|ticks| i64::from(self.records_max) * ticks / period, i64::from(tick.0) % period);
        gained_by(phase + 1) - gained_by(phase)
    }

    pub fn command_burst(&self) -> i64 {
        i64::from(self.command_bytes_per_s) * BURST_SECONDS
    }

    /// The most motion budget that an agency can save, which is enough to move all that it holds
    /// over a border once, unless its attributes are large. So a stampede, in which many entities cross once, is not throttled,
    /// while a few entities that cross for ever are.
    pub fn motion_burst(&self, holding: Holding) -> i64 {
        let to_move_all = 4 * holding.bytes + 256 * holding.entities;
        i64::from(self.motion_bytes_per_s) * BURST_SECONDS + to_move_all as i64
    }

    /// The most motion budget that an agency may spend in a tick in which it is lent this much.
    pub fn motion_peak(&self, lent: u32) -> i64 {
        i64::from(self.motion_bytes_per_tick) + PEAK_PER_BYTE_LENT * i64::from(lent)
    }

    /// These quotas, for a motion budget that is lent only a part of what it has claimed. It gets that
    /// part of `motion_bytes_per_tick` too, so that stampedes all over a patch cost no more than one.
    /// It can always spend its own rate, whatever other regions claim.
    #[must_use]
    pub fn with_shared_peak(self, lent_per_s: u64, claimed_per_s: u64, tick_hz: u32) -> Self {
        if lent_per_s < tick_hz.into() {
            return self;
        }
        let whole = u64::from(self.motion_bytes_per_tick);
        let part = whole.saturating_mul(lent_per_s) / claimed_per_s.max(1);
        let part = part.max(self.motion_bytes_per_s.div_ceil(tick_hz).into()).min(whole);
        Self { motion_bytes_per_tick: part as u32, ..self }
    }

    /// Refuses a quota of zero that would stop an agency's entities for good.
    pub fn check(&self) -> Result<(), CharterError> {
        let quotas = [
            ("entities_max", self.entities_max),
            ("held_bytes_max", self.held_bytes_max),
            ("records_max", self.records_max),
            ("commands_max", self.commands_max),
            ("command_bytes_per_s", self.command_bytes_per_s),
            ("motion_bytes_per_s", self.motion_bytes_per_s),
            ("motion_bytes_per_tick", self.motion_bytes_per_tick),
        ];
        quotas.iter().find(|(_, quota)| *quota == 0).map_or(Ok(()), |(name, _)| {
            Err(CharterError { key: format!("quotas.{name}"), problem: "must not be 0".into() })
        })
    }
}

/// Which of an agency's two token buckets.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Budget {
    Commands,
    Motion,
}

/// Who claims part of an agency's `patch_bytes_per_s`, as one region sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Claimant {
    Here(Budget),
    /// All the regions of the patch that are reached through this neighbour.
    Beyond(RegionId),
}

/// What one agency has left to spend in one region. It may spend while a balance is above zero, and
/// so go into debt by one item. That way no item is too large ever to be afforded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// How many more entities it may spawn here, out of its equal share of the region's ids.
    pub ids_left: u32,
    /// How many more dedup counters and tombstones its commands may leave.
    pub records: i64,
    /// How many more dedup counters its entities may bring when they arrive.
    pub arriving_records: i64,
    pub commands: i64,
    pub motion: i64,
}

/// Some live entities of one agency, as its quotas count them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    pub entities: u64,
    pub bytes: u64,
}

impl Holding {
    pub fn of(entity: &Entity) -> Self {
        Self::of_one_with(&entity.plan, &entity.attributes, &entity.extras)
    }

    pub fn of_one_with(plan: &Plan, attributes: &Attributes, extras: &Extras) -> Self {
        let waypoints = if let Plan::Route(points) = plan { points.len() } else { 0 };
        let bytes = ENTITY_BYTES + (attributes.len() + waypoints * size_of::<Point>()) as u64;
        Self { entities: 1, bytes: bytes + extras.held_bytes() }
    }

    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self { entities: self.entities + other.entities, bytes: self.bytes + other.bytes }
    }

    /// `other` must be part of this holding.
    #[must_use]
    pub fn minus(self, other: Self) -> Self {
        Self { entities: self.entities - other.entities, bytes: self.bytes - other.bytes }
    }
}

/// What this many items of this many bytes in all are charged as. Bytes that cannot be packed count
/// twice, so that large attributes are not the cheapest way to fill a link or a disk.
pub fn weight(items: usize, bytes: usize) -> i64 {
    (bytes + bytes.saturating_sub(items * PACKABLE_BYTES)) as i64
}

/// What it costs to put a list into a block, whatever becomes of its commands. Its bytes count
/// twice: each replica is sent them, and logs them.
pub fn commands_cost(commands: &Hashed<Commands>) -> i64 {
    let count = commands.list.len();
    let (mut steps, mut renewals, mut reports) = (0, 0, 0);
    for command in &commands.list {
        if let Order::Bulletin(_, bulletin) = command.order.unguarded() {
            steps += bulletin.steps.len();
            renewals +=
                bulletin.steps.iter().filter(|it| matches!(it, crate::KeyStep::Renew(_))).count();
            reports += bulletin.reports.len();
        }
    }
    let rest =
        commands.size() - reports * packing::REPORT_BYTES - renewals * packing::RENEWAL_BYTES;
    let rows = REPORT_COST * reports as i64 + RENEWAL_COST * renewals as i64;
    LIST_COST + 2 * weight(count + steps - renewals, rest) + COMMAND_COST * count as i64 + rows
}

/// What it costs to release this many entities, which take this many bytes with their dedup
/// counters. Their bytes count three times: the destination is sent them, logs them as an input, and
/// logs them again as an event.
pub fn release_cost(entities: usize, bytes: usize) -> i64 {
    RELEASE_COST + 3 * weight(entities, bytes) + ARRIVAL_CREDIT * entities as i64
}
