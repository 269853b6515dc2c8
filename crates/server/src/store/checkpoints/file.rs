//! A checkpoint on disk: a [`Head`], and then its chunks, each compressed by itself. So a server can
//! prove one chunk, and notice that the chunk is corrupt, without reading the rest of the file.

use std::io;

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Disk,
    store::{
        files::write_whole,
        log::segment_files::{ENTRY_HEAD_BYTES, entry_len, parse_entry, push_entry},
    },
    tuning::PIECE_BYTES,
};

/// The longest head, which is enough for a checkpoint of 16 GB. The limit keeps a corrupt length
/// from making us read a whole file.
const HEAD_BYTES_MAX: usize = 2 << 20;
/// Zstandard's quickest ordinary level, which about halves a checkpoint.
const COMPRESSION_LEVEL: i32 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    tree: ChunkTree,
    /// What each chunk takes in the file.
    lengths: Vec<u32>,
}

pub(crate) fn checkpoint_name(region: RegionId, height: Height) -> String {
    format!("checkpoint-{region}-{height}")
}

pub(crate) fn checkpoint_named(name: &str) -> Option<(RegionId, Height)> {
    let (region, height) = name.strip_prefix("checkpoint-")?.split_once('-')?;
    let (region, height) = (region.parse().ok()?, height.parse().ok()?);
    (checkpoint_name(region, height) == name).then_some((region, height))
}

/// Returns the length of the file.
pub(crate) fn write(
    disk: &dyn Disk,
    (region, height): (RegionId, Height),
    checkpoint: &[u8],
    rest: &mut dyn FnMut(),
) -> io::Result<u64> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    let compress = |chunk| compressor.compress(chunk);
    let chunks =
        checkpoint.chunks(CHUNK_BYTES_MAX).map(compress).collect::<io::Result<Vec<_>>>()?;
    let lengths = chunks.iter().map(|chunk| chunk.len() as u32).collect();
    let mut file = Vec::new();
    push_entry(&Head { tree: ChunkTree::of(checkpoint), lengths }, &mut file);
    file.reserve_exact(chunks.iter().map(Vec::len).sum());
    chunks.into_iter().for_each(|chunk| file.extend_from_slice(&chunk));
    write_whole(disk, &checkpoint_name(region, height), file.chunks(PIECE_BYTES), rest)?;
    Ok(file.len() as u64)
}

#[cfg(test)]
pub(crate) fn read(disk: &dyn Disk, region: RegionId, id: CheckpointId) -> Option<Vec<u8>> {
    parse(&disk.read_at(&checkpoint_name(region, id.height), 0, usize::MAX).ok()?, id)
}

/// `None` unless the file is sound, and holds the checkpoint that `id` names.
pub(crate) fn parse(file: &[u8], id: CheckpointId) -> Option<Vec<u8>> {
    let head = parse_entry(file)?;
    let (mut rest, mut bytes) = (&file[ENTRY_HEAD_BYTES + head.len()..], Vec::new());
    for length in decode::<Head>(head).ok()?.lengths {
        bytes.extend(decompress(rest.split_off(..length as usize)?)?);
    }
    (rest.is_empty() && id.names(&bytes)).then_some(bytes)
}

/// Reads one chunk with its proof. Returns `None` if there is no such chunk or it is corrupt, since
/// a receiver would take a corrupt one for a lie. `read` takes an offset in the file and a length.
/// `count` is told the bytes that were decompressed, whether or not a chunk comes of them.
pub(crate) fn read_chunk(
    request: ChunkRequest,
    read: impl Fn(u64, usize) -> Option<Vec<u8>>,
    count: impl Fn(usize),
) -> Option<Chunk> {
    let head = read(0, entry_len(&read(0, ENTRY_HEAD_BYTES)?)?.min(HEAD_BYTES_MAX))?;
    let Head { tree, lengths } = decode(parse_entry(&head)?).ok()?;
    let number = usize::try_from(request.offset).ok()? / CHUNK_BYTES_MAX;
    let (length, before) = lengths.get(..=number)?.split_last()?;
    let offset = head.len() as u64 + before.iter().copied().map(u64::from).sum::<u64>();
    let bytes = decompress(&read(offset, *length as usize)?)?;
    count(bytes.len());
    tree.prove(request, bytes.into())
}

fn decompress(chunk: &[u8]) -> Option<Vec<u8>> {
    zstd::bulk::decompress(chunk, CHUNK_BYTES_MAX).ok()
}
