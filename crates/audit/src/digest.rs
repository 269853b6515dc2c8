//! A digest of a set of entities in 32 bytes, kept up to date one entity at a time.
//!
//! Snapshots and checkpoints may reach the audit long after it has replayed their tick, so it keeps a
//! digest of every recent tick in place of the entities. The digest is a sum of hashes. That
//! catches any accident, but an attacker could search for many entities whose hashes cancel out.

use std::{
    iter::Sum,
    ops::{Add, AddAssign, Sub, SubAssign},
};

use baton_protocol::{Domain, Entity, EntityId, Hash};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    count: u64,
    ids: u64,
    hashes: u64,
    /// The sum of hash times id, from which the id of a single altered entity can be worked out.
    weighted: u64,
}

/// What a replay's digests of its live entities cover.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Digests {
    #[default]
    Whole,
    /// That saves hashing an entity at each event. It will do if there are no snapshots, and each
    /// checkpoint comes before its tick is replayed.
    IdsOnly,
}

pub fn fingerprint(entity: &Entity) -> u64 {
    let Hash(bytes) = Hash::of(Domain::Checkpoint, entity);
    u64::from_le_bytes(std::array::from_fn(|n| bytes[n]))
}

impl Digest {
    pub fn new(EntityId(id): EntityId, fingerprint: u64) -> Self {
        Self { count: 1, ids: id, hashes: fingerprint, weighted: fingerprint.wrapping_mul(id) }
    }

    pub fn of<'a>(entities: impl IntoIterator<Item = &'a Entity>) -> Self {
        entities.into_iter().map(|entity| Self::new(entity.id, fingerprint(entity))).sum()
    }

    pub fn count(self) -> u64 {
        self.count
    }

    /// How a set that was served, with these ids, differs from the true one, if it does. The entity
    /// is named when only one is wrong.
    pub fn fault(
        self,
        truth: Self,
        mut ids: impl Iterator<Item = EntityId>,
    ) -> Option<(Option<EntityId>, String)> {
        if self == truth {
            return None;
        }
        let explains = |gap: Self, id: &EntityId| gap.hashes.wrapping_mul(id.0) == gap.weighted;
        let lone =
            |gap: Self| Some(EntityId(gap.ids)).filter(|id| gap.count == 1 && explains(gap, id));
        let (extra, missing) = (self - truth, truth - self);
        Some(if let Some(id) = lone(extra) {
            (Some(id), "has an entity that does not belong there".into())
        } else if let Some(id) = lone(missing) {
            (Some(id), "lacks an entity".into())
        } else if let Some(id) = ids.find(|id| extra.count == 0 && explains(extra, id)) {
            (Some(id), "has an altered entity".into())
        } else {
            (None, format!("has {} entities that are not the true {}", self.count, truth.count))
        })
    }

    fn combine(self, other: Self, op: fn(u64, u64) -> u64) -> Self {
        Self {
            count: op(self.count, other.count),
            ids: op(self.ids, other.ids),
            hashes: op(self.hashes, other.hashes),
            weighted: op(self.weighted, other.weighted),
        }
    }
}

impl Add for Digest {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_add)
    }
}

impl Sub for Digest {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_sub)
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Digest {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        digests.fold(Self::default(), Add::add)
    }
}
