//! All that one block of a chain sends to the regions of another chain, under one certificate.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BLOCK_TICKS_MAX, Batch, Certificate, Commit, CrewPath, Cursor, Hash, Hashed, Header, Packed,
    RegionId, Seal, Seat, StreamHeads, StreamSlice, Vote, World, encoded_len, merkle,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CrewSlice {
    pub precommit: Vote,
    /// A quorum's, or only the sender's own if it has yet to commit the block. With none, the slice is a
    /// *notice*: the sender has prevoted the block, and expects to send this precommit.
    pub seals: Vec<(Seat, Seal)>,
    pub stretches: Vec<Stretch>,
}

/// What a block adds to one stream, with the way from there to its crew's vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    pub header: Hashed<Header>,
    /// As in [`CrewPath`]. It is empty on a solo chain.
    pub path: Vec<Hash>,
    pub heads: Hashed<StreamHeads>,
    pub to: RegionId,
    pub start: Cursor,
    pub batches: Vec<Packed<Batch>>,
}

impl CrewSlice {
    /// Whether it has left before its block was committed, so that the receiver must collect the seals.
    pub fn is_early(&self) -> bool {
        self.seals.len() <= 1
    }

    /// Each stretch by itself. None of them is verified.
    pub fn into_slices(self) -> impl Iterator<Item = StreamSlice> {
        let Self { precommit, seals, stretches } = self;
        stretches.into_iter().map(move |it| it.into_slice(&precommit, seals.clone()))
    }
}

impl Stretch {
    /// Its source and its destination.
    pub fn border(&self) -> (RegionId, RegionId) {
        (self.header.region, self.to)
    }

    /// Whether a block could have a stretch of this shape. Ask that first, since all else walks its lists.
    pub fn is_possible(&self, world: &World) -> bool {
        let (source, shortest) = (self.header.region, encoded_len(&Batch::default()));
        let neighbours = if world.has_region(source) { world.neighbours(source) } else { &[] };
        neighbours.contains(&self.to)
            && self.heads.0.len() <= neighbours.len()
            && self.path.len() <= CrewPath::NODES_MAX
            && (1..=BLOCK_TICKS_MAX as usize).contains(&self.batches.len())
            && self.batches.iter().all(|batch| batch.size() >= shortest)
    }

    /// The memory that it takes while its batches are not decoded, and at least its length in Borsh.
    pub fn size(&self) -> usize {
        let batches = self.batches.iter().map(|batch| size_of_val(batch) + batch.size());
        size_of::<(Self, Header)>()
            + size_of_val(&self.path[..])
            + size_of_val(&self.heads.0[..])
            + batches.sum::<usize>()
    }

    pub fn end(&self) -> Cursor {
        self.batches.iter().map(Packed::hash).fold(self.start, Cursor::after)
    }

    /// The hash of the block whose certificate would prove it, unless its batches are not its header's.
    pub fn block(&self) -> Option<Hash> {
        (self.heads.0.contains(&(self.to, self.end())) && self.heads.hash() == self.header.streams)
            .then(|| merkle::root_above(self.header.hash(), &self.path))
    }

    /// With these seals on its block's precommit. Nothing is verified.
    pub fn into_slice(self, precommit: &Vote, seals: Vec<(Seat, Seal)>) -> StreamSlice {
        let Self { header, path, heads, to, start, batches } = self;
        let Vote { region: anchor, height, round, .. } = *precommit;
        let crew = (!path.is_empty()).then_some(CrewPath { anchor, height, path });
        let commit = Arc::new(Commit { header, certificate: Certificate { round, seals, crew } });
        StreamSlice { commit, heads, to, start, batches, rest: Vec::new() }
    }
}
