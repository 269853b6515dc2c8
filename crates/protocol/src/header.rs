//! A block's header, which is what a group signs, and the name of the checkpoint that it vouches for.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// The edition whose roster certifies the block.
    pub edition: EditionId,
    pub region: RegionId,
    pub height: Height,
    /// The hash of the last header before it that [has ticks](Header::has_ticks), or zero if none has.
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
    /// A block has one if it is played by the rules of format 11.
    pub index: Option<IndexRoots>,
}

/// Stands ahead of an index, in the place of `amending`'s tag. So a header with none has the bytes that it
/// had in format 8.
pub(crate) const INDEX_MARK: u8 = u8::MAX;

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { edition, region, height, parent, leader, first_tick, last_tick, .. } = self;
        let Self { inputs, changes, streams, checkpoint, amending, index, .. } = self;
        (edition, region, height, parent, leader, first_tick, last_tick).serialize(writer)?;
        (inputs, changes, streams, checkpoint).serialize(writer)?;
        index.iter().try_for_each(|roots| (INDEX_MARK, roots).serialize(writer))?;
        amending.serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let (edition, region, height, parent, leader, first_tick, last_tick) = read(reader)?;
        let (inputs, changes, streams, checkpoint) = read(reader)?;
        let (index, amending) = match read(reader)? {
            INDEX_MARK => (Some(read(reader)?), read(reader)?),
            tag => (None, read(&mut [tag].chain(reader))?),
        };
        Ok(Self {
            edition,
            region,
            height,
            parent,
            leader,
            first_tick,
            last_tick,
            inputs,
            changes,
            streams,
            checkpoint,
            amending,
            index,
        })
    }
}

impl Header {
    /// While no tick is due, a group rejoins and changes seats by blocks without ticks. Such a block begins
    /// at the tick after its last, has no events, and is nobody's parent. So readers are never sent one, and
    /// see only that some heights are left out.
    pub fn has_ticks(&self) -> bool {
        self.first_tick <= self.last_tick
    }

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

impl Hashed<Header> {
    /// What the next block names as its parent.
    pub fn next_parent(&self) -> Hash {
        if self.has_ticks() { self.hash() } else { self.parent }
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
