//! A checkpoint travels in chunks, and each chunk proves itself against the checkpoint's hash.
//!
//! BLAKE3 is a Merkle tree inside, and a chunk is one of its subtrees. So the ordinary hash of the
//! whole checkpoint is already the root, and a chunk needs only the siblings on its way there. The
//! [`Piece`]s of a long block are proven in the same way.

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::*;

/// The length of every chunk but a checkpoint's last. It is short enough that bulk never sits long
/// ahead of a vote or a tick.
pub const CHUNK_BYTES_MAX: usize = 512 << 10;
const _: () = assert!(CHUNK_BYTES_MAX.is_power_of_two(), "or a chunk is no subtree of BLAKE3");
const CHUNK: u64 = CHUNK_BYTES_MAX as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRequest {
    pub region: RegionId,
    pub height: Height,
    /// A multiple of [`CHUNK_BYTES_MAX`].
    pub offset: u64,
}

/// Part of an encoded checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub request: ChunkRequest,
    pub bytes: Bytes,
    /// Its siblings in the checkpoint's tree, from the leaf upward.
    pub path: Vec<Hash>,
}

impl Chunk {
    /// Whether these are the bytes that the checkpoint has at this offset.
    pub fn is_part_of(&self, id: &CheckpointId) -> bool {
        let Self { request, bytes, path } = self;
        root(Domain::Checkpoint, id.size, request.offset, bytes, path) == Some(id.hash)
    }
}

/// The hash of the whole, if the chunk and its path have the right shape for one of this size.
pub(crate) fn root(
    domain: Domain,
    size: u64,
    offset: u64,
    bytes: &[u8],
    path: &[Hash],
) -> Option<Hash> {
    let mut siblings = path.iter();
    let mut node = leaf(domain, size, offset, bytes)?;
    for (place, width) in climb(size, offset) {
        if place ^ 1 < width {
            let sibling = *siblings.next()?;
            let pair = if place % 2 == 0 { [node, sibling] } else { [sibling, node] };
            node = parent(domain, &pair, width);
        }
    }
    siblings.next().is_none().then_some(node)
}

/// The hash of each chunk of a checkpoint. With it a server can prove any one chunk without reading
/// the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkTree {
    size: u64,
    leaves: Vec<Hash>,
}

impl ChunkTree {
    pub fn of(checkpoint: &[u8]) -> Self {
        Self::in_domain(Domain::Checkpoint, checkpoint)
    }

    pub(crate) fn in_domain(domain: Domain, whole: &[u8]) -> Self {
        let size = whole.len() as u64;
        let chunks = whole.chunks(CHUNK_BYTES_MAX).zip((0..).step_by(CHUNK_BYTES_MAX));
        let leaves = chunks.filter_map(|(bytes, at)| leaf(domain, size, at, bytes)).collect();
        Self { size, leaves }
    }

    /// Adds the path. `None` unless the bytes are those that the tree has at the request's offset.
    pub fn prove(&self, request: ChunkRequest, bytes: Bytes) -> Option<Chunk> {
        let expected = self.leaves.get((request.offset / CHUNK) as usize)?;
        if leaf(Domain::Checkpoint, self.size, request.offset, &bytes)? != *expected {
            return None;
        }
        Some(Chunk { request, bytes, path: self.path(Domain::Checkpoint, request.offset) })
    }

    pub(crate) fn path(&self, domain: Domain, offset: u64) -> Vec<Hash> {
        let (mut level, mut path) = (self.leaves.clone(), Vec::new());
        for (place, width) in climb(self.size, offset) {
            path.extend(level.get(place as usize ^ 1));
            level = level.chunks(2).map(|children| parent(domain, children, width)).collect();
        }
        path
    }
}

/// For each level below the root: the place in it of the chunk or its ancestor, and its width.
fn climb(size: u64, offset: u64) -> impl Iterator<Item = (u64, u64)> {
    let up = |&(place, width): &(u64, u64)| Some((place / 2, width.div_ceil(2)));
    let levels = std::iter::successors(Some((offset / CHUNK, size.div_ceil(CHUNK))), up);
    levels.take_while(|(_, width)| *width > 1)
}

/// `None` unless a checkpoint of this size has a chunk of that length at that offset.
fn leaf(domain: Domain, size: u64, offset: u64, bytes: &[u8]) -> Option<Hash> {
    let fits = offset.is_multiple_of(CHUNK)
        && offset < size
        && bytes.len() as u64 == (size - offset).min(CHUNK);
    fits.then(|| {
        if size <= CHUNK {
            return Hash::of_bytes(domain, bytes);
        }
        let mut hasher = blake3::Hasher::new_keyed(&domain.key());
        Hash(hasher.set_input_offset(offset).update(bytes).finalize_non_root())
    })
}

/// The parent of one or two `children`, in a level of `width` nodes. A node that has no sibling
/// moves up unchanged.
fn parent(domain: Domain, children: &[Hash], width: u64) -> Hash {
    let key = domain.key();
    let mode = Mode::KeyedHash(&key);
    match children {
        [left, right] if width == 2 => Hash(merge_subtrees_root(&left.0, &right.0, mode).into()),
        [left, right] => Hash(merge_subtrees_non_root(&left.0, &right.0, mode)),
        _ => children[0],
    }
}

#[cfg(test)]
mod tests;
