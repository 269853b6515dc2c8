//! Keeps a halted region from holding up the trimming of the log that it shares.
//!
//! The log is trimmed from its oldest end, and a halted region needs its last blocks, its votes
//! and its lock for as long as it stays halted. So once a segment is older than a running region
//! would need, and no longer fits the budget, whatever is still needed in it is appended to the log
//! again. The old segment is trimmed only when the copies are durable, and a restart that finds
//! both reads the same state.

use std::io;

use super::{
    blocks::Blocks, checkpoints::Checkpoints, log::Log, retention::Retention, votes::VoteLog,
};
use crate::tuning::COPY_BYTES;

/// Copies about `COPY_BYTES` of what is still needed from overdue segments to the end of the log.
pub(super) fn compact(
    log: &mut Log,
    retention: &Retention,
    votes: &mut VoteLog,
    blocks: &mut Blocks,
    checkpoints: &mut Checkpoints,
) -> io::Result<()> {
    let mut bytes_left = COPY_BYTES;
    while let Some((segment, region)) = retention.next_overdue(log) {
        if !blocks.copy_out_of(log, checkpoints, segment, region, &mut bytes_left)? {
            break;
        }
        let before = log.unflushed_bytes();
        votes.copy_out_of(log, segment, region, retention.floor(region));
        bytes_left = bytes_left.saturating_sub(log.unflushed_bytes() - before);
        log.segments.release(segment..=segment, region);
    }
    Ok(())
}
