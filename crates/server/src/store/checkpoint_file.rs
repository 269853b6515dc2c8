//! A checkpoint on disk: a head with its [`ChunkTree`], and then its bytes. The tree lets a server
//! prove one chunk, and notice that the chunk is corrupt, without reading the rest of the file.

use std::io;

use baton_protocol::*;

use super::{
    files::write_whole,
    log::{ENTRY_HEAD_BYTES, entry_len, parse_entry, push_entry},
};
use crate::{Disk, tuning::PIECE_BYTES};

/// The longest head, which is enough for a checkpoint of 16 GB. The limit keeps a corrupt length
/// from making us read a whole file.
const HEAD_BYTES_MAX: usize = 1 << 20;

pub(super) fn checkpoint_name(region: RegionId, height: Height) -> String {
    format!("checkpoint-{region}-{height}")
}

pub(super) fn checkpoint_named(name: &str) -> Option<(RegionId, Height)> {
    let (region, height) = name.strip_prefix("checkpoint-")?.split_once('-')?;
    let (region, height) = (region.parse().ok()?, height.parse().ok()?);
    (checkpoint_name(region, height) == name).then_some((region, height))
}

pub(super) fn write(
    disk: &dyn Disk,
    (region, height): (RegionId, Height),
    checkpoint: &[u8],
    rest: &mut dyn FnMut(),
) -> io::Result<()> {
    let mut head = Vec::new();
    push_entry(&ChunkTree::of(checkpoint), &mut head);
    // The head is written together with the checkpoint's first bytes, so that it needs no sync of
    // its own and every write starts on a page boundary.
    let fill = head.len().next_multiple_of(PIECE_BYTES) - head.len();
    let (first, others) = checkpoint.split_at(fill.min(checkpoint.len()));
    let first = [&head, first].concat();
    let pieces = [&first[..]].into_iter().chain(others.chunks(PIECE_BYTES));
    write_whole(disk, &checkpoint_name(region, height), pieces, rest)
}

/// `None` unless the file is sound, and holds the checkpoint that `id` names.
pub(super) fn read(disk: &dyn Disk, region: RegionId, id: CheckpointId) -> Option<Vec<u8>> {
    let mut bytes = disk.read_at(&checkpoint_name(region, id.height), 0, usize::MAX).ok()?;
    let head_len = ENTRY_HEAD_BYTES + parse_entry(&bytes)?.len();
    bytes.drain(..head_len);
    id.names(&bytes).then_some(bytes)
}

/// Reads one chunk with its proof. Returns `None` if there is no such chunk or it is corrupt, since
/// a receiver would take a corrupt one for a lie. `count` is told the length of each read, whether
/// or not a chunk comes of it.
pub(super) fn read_chunk(
    disk: &dyn Disk,
    request: ChunkRequest,
    count: impl Fn(usize),
) -> Option<Chunk> {
    let name = checkpoint_name(request.region, request.height);
    let read = |offset, len| disk.read_at(&name, offset, len).ok().inspect(|it| count(it.len()));
    let head = read(0, entry_len(&read(0, ENTRY_HEAD_BYTES)?)?.min(HEAD_BYTES_MAX))?;
    let tree: ChunkTree = decode(parse_entry(&head)?).ok()?;
    let bytes = read(request.offset.checked_add(head.len() as u64)?, CHUNK_BYTES_MAX)?;
    tree.prove(request, bytes.into())
}
