//! A block that is too long for a frame travels in pieces, to clients and to mates alike.
//!
//! Nothing bounds the events of one tick but the agencies' quotas, which a world may lift. So a
//! receiver cannot refuse a block for its length. Instead each piece proves itself against the
//! block's header, and a liar can make a receiver hold no more than a certified block.

use std::{mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{chunk::root, *};

/// The most bytes of events that travel in one frame.
pub const WHOLE_BLOCK_BYTES_MAX: usize = 12 << 20;

/// Part of a block's encoded [`Changes`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub commit: Arc<Commit>,
    /// The hash of the block's [`Notices`], which the header commits to beside the events.
    pub notices: Hash,
    /// The length of the whole. Only the last piece proves it.
    pub size: u64,
    /// A multiple of [`CHUNK_BYTES_MAX`].
    pub offset: u64,
    pub bytes: Bytes,
    /// Its siblings in the tree of the events, from the leaf upward.
    pub path: Vec<Hash>,
}

impl Piece {
    pub fn matches_header(&self) -> bool {
        let events = root(Domain::Changes, self.size, self.offset, &self.bytes, &self.path);
        let changes = events.map(|events| Hash::of_pair(Domain::Changes, &events, &self.notices));
        changes == Some(self.commit.header.changes)
    }
}

/// A block that is ready to be cut into pieces.
pub struct LongBlock {
    block: CertifiedBlock,
    notices: Hash,
    tree: ChunkTree,
}

impl From<CertifiedBlock> for LongBlock {
    fn from(block: CertifiedBlock) -> Self {
        let notices = Hash::of(Domain::Changes, &Summary::from(&block).notices);
        Self { notices, tree: ChunkTree::in_domain(Domain::Changes, &block.changes), block }
    }
}

impl LongBlock {
    pub fn header(&self) -> &Hashed<Header> {
        self.block.header()
    }

    /// `None` if no piece begins there.
    pub fn piece(&self, offset: u64) -> Option<Piece> {
        let CertifiedBlock { commit, changes } = &self.block;
        let start = usize::try_from(offset).ok()?;
        (start < changes.len() && start.is_multiple_of(CHUNK_BYTES_MAX)).then(|| Piece {
            commit: commit.clone(),
            notices: self.notices,
            size: changes.len() as u64,
            offset,
            bytes: changes.slice(start..changes.len().min(start + CHUNK_BYTES_MAX)),
            path: self.tree.path(Domain::Changes, offset),
        })
    }
}

/// The first pieces of one block, which may have come from different servers.
#[derive(Default)]
pub struct PartialBlock {
    header: Hash,
    changes: Vec<u8>,
}

impl PartialBlock {
    /// The offset of the piece that this block needs next.
    pub fn needs(&self, header: Hash) -> u64 {
        if header == self.header { self.changes.len() as u64 } else { 0 }
    }

    /// Returns the block once it is whole. A piece that is not the next is ignored, and the first
    /// piece of another block takes this one's place.
    pub fn add(
        &mut self,
        piece: &Piece,
        verifier: &mut Verifier,
    ) -> Result<Option<CertifiedBlock>, ProofError> {
        let header = piece.commit.header.hash();
        if piece.offset != self.needs(header) {
            return Ok(None);
        }
        if !piece.matches_header() {
            return Err(ProofError::WrongContent);
        }
        verifier.commit_of_ticks(&piece.commit)?;
        if piece.offset == 0 {
            *self = Self { header, changes: Vec::new() };
        }
        self.changes.extend_from_slice(&piece.bytes);
        Ok((self.changes.len() as u64 == piece.size).then(|| CertifiedBlock {
            commit: piece.commit.clone(),
            changes: mem::take(self).changes.into(),
        }))
    }
}

#[cfg(test)]
mod tests;
