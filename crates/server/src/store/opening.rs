//! How far back a start must read the log before the server may vote.
//!
//! Each segment's first flush restates all that belongs to no height, and ends that with an [`Opening`].
//! The newest opening names the oldest segment that holds a live vote, or a block that a start executes
//! again. A start reads from there, and leaves the rest to the [backlog](super::backlog).
//!
//! The opening is only a hint. The start works the same number out from what it has read, and reads the
//! whole log if that falls short, or if it has met any damage.

use std::{collections::BTreeSet, io};

use baton_protocol::decode;

use super::{
    blocks::Blocks,
    checkpoints::Checkpoints,
    log::{
        entry::{Entry, Opening},
        segment_files::SegmentReader,
    },
    retention::holdings::Holdings,
    votes::VoteLog,
};
use crate::tuning::{UNTRIMMED_SEGMENTS, UNTRIMMED_SHARE};

/// The oldest segment that a start needs, or `u64::MAX` if it needs none.
pub(super) fn needed_from(votes: &VoteLog, blocks: &Blocks, checkpoints: &Checkpoints) -> u64 {
    let replayed = |region| Holdings::of(blocks, checkpoints, region)?.replayed_from();
    let needs = votes.regions().flat_map(|region| [votes.live_from(region), replayed(region)]);
    needs.flatten().min().unwrap_or(u64::MAX)
}

/// The segment at which a start should try to begin, unless that is the first.
pub(super) fn hint(reader: &SegmentReader, segments: &BTreeSet<u64>) -> io::Result<Option<u64>> {
    // The last may be prepared, and not yet begun.
    for &segment in segments.iter().rev().take(2) {
        let bytes = reader.read_first_flush(segment)?;
        let entries = reader.flushes(segment, &bytes).flat_map(|flush| flush.entries());
        for (_, entry) in entries {
            let Ok(Entry::Opening(Opening { needed_from, untrimmed, .. })) = decode(entry) else {
                continue;
            };
            // A server that always stops before its backlog is read would fill its disk.
            let may_wait =
                untrimmed as usize <= UNTRIMMED_SEGMENTS + segments.len() / UNTRIMMED_SHARE;
            let is_inside =
                segments.first() < Some(&needed_from) && segments.contains(&needed_from);
            return Ok((may_wait && is_inside).then_some(needed_from));
        }
    }
    Ok(None)
}
