//! A block's header, which is what a group signs, and the name of the checkpoint that it vouches for.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The edition whose roster certifies the block.
    pub edition: EditionId,
    pub region: RegionId,
    pub height: Height,
    /// The previous header's hash; zero at height 1.
    pub parent: Hash,
    /// Who leads the next height. That is the block's builder, unless it has handed over.
    pub leader: Seat,
    pub first_tick: Tick,
    pub last_tick: Tick,
    /// [`Inputs::hash`].
    pub inputs: Hash,
    /// [`hash_changes`], which commits to the events and to their [`Summary`].
    pub changes: Hash,
    /// The hash of the [`StreamHeads`] after the block.
    pub streams: Hash,
    /// The newest checkpoint that the group vouches for.
    pub checkpoint: CheckpointId,
    pub amending: Amending,
}

impl Header {
    /// The edition of the next block.
    pub fn next_edition(&self) -> EditionId {
        if self.amending.adopted().is_some() { self.edition.next() } else { self.edition }
    }

    /// The edition that the block was executed by: its agencies, their keys and quotas, and its stewards.
    /// That is a later one than its own while the region waits for a newcomer.
    pub fn terms(&self) -> EditionId {
        if let Amending::Early { terms, .. } = self.amending { terms } else { self.edition }
    }

    pub fn next_terms(&self) -> EditionId {
        self.amending.next_terms(self.next_edition())
    }

    /// The newest edition that it takes to execute its block.
    pub fn edition_needed(&self) -> EditionId {
        if self.amending.is_enacted() {
            self.edition.next()
        } else {
            self.next_terms().max(self.next_edition())
        }
    }

    /// Whether the two headers cannot be on one chain: they differ, yet share a height or a tick.
    pub fn rivals(&self, other: &Header) -> bool {
        let share_a_tick = self.first_tick <= other.last_tick && other.first_tick <= self.last_tick;
        self.region == other.region
            && (self.height == other.height || share_a_tick)
            && self != other
    }
}

impl Hashable for Header {
    const DOMAIN: Domain = Domain::Header;
}

/// Names the bytes of one encoded [`Checkpoint`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointId {
    pub height: Height,
    pub tick: Tick,
    pub size: u64,
    pub hash: Hash,
}

impl CheckpointId {
    pub fn of(height: Height, tick: Tick, bytes: &[u8]) -> Self {
        Self {
            height,
            tick,
            size: bytes.len() as u64,
            hash: Hash::of_bytes(Domain::Checkpoint, bytes),
        }
    }

    pub fn names(&self, bytes: &[u8]) -> bool {
        *self == Self::of(self.height, self.tick, bytes)
    }
}
