//! Every number that tunes a server, and the relations that must hold between them.
//!
//! A replica's own are in `baton_group`, and those of the links in `baton_transport`. Numbers that
//! are part of a format on disk or on the wire stay beside that format.

use std::time::Duration;

use baton_group::FORWARDS_TAKEN;
use baton_protocol::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn share(per_thousand: u32, burst_micros: usize) -> Share {
    Share { per_thousand, burst: Work::micros(burst_micros) }
}

// What one agency may take of a core. `rate_limits.rs` says what each lane carries.

pub const VOTES: Share = share(80, 6_000);
pub const PROPOSALS: Share = share(40, 3_000);
/// This share is multiplied by f, the number of agencies that may be hostile.
pub const WANTED: Share = share(80, 250_000);
pub const CATCH_UP: Share = share(100, 8_000);
pub const BORDERS: Share = share(50, 3_000);
pub const EVIDENCE: Share = share(2, 2_000);
/// The least that a server gets of a lane, in thousandths of a core, however many of its agency's
/// servers divide it.
pub const LANE_LEAST: u32 = 10;
/// For sending an agency's clients their ticks, and answering their questions.
pub const READS: Share = share(250, 20_000);
/// For taking in an agency's commands. This is separate from `READS` so that a flood of commands
/// cannot shut out the blocks that answer them.
pub const COMMANDS: Share = share(40, 4_000);
/// A sender of something that no honest member would send is ignored for this long.
pub const PENALTY: Duration = ms(500);
/// A message may have this many fields free of charge for each new batch or block that it brings. A
/// certificate of the largest group has about half as many.
pub const FREE_FIELDS: usize = 1 << 10;
// An honest leader must be able to prove all the commands that one agency can get into its mempool.
const _: () = assert!(WANTED.per_thousand > COMMANDS.per_thousand + FORWARDS_TAKEN.per_thousand);

// What one agency may take of the link, in bulk answers. Votes, proposals, batches and a
// subscriber's new blocks do not count. Together the two are a fifth of 1 Gbit/s.

const fn megabytes(per_second: u32, burst: usize) -> Share {
    // A byte counts as a nanosecond, so a thousandth of a core is a megabyte a second.
    Share { per_thousand: per_second, burst: Work::bytes(burst * 1_000_000) }
}

pub const BULK_FOR_SERVERS: Share = megabytes(15, 16);
pub const BULK_FOR_CLIENTS: Share = megabytes(10, 16);
/// The most requests for chunks that may wait from one agency's servers, or from its clients. A
/// download has one with each server.
pub const CHUNK_REQUESTS_MAX: usize = 256;
/// A subscription that begins this few ticks back, as after a fail-over, goes before downloads.
pub const RECENT_TICKS: u32 = 40;

/// How long a sender may keep the server from its votes. `node/time_slices.rs` says why.
pub mod time_slices {
    use super::*;

    /// The work that is done for one sender in a row. The last message may go beyond it.
    pub const SLICE: Work = Work::micros(1_000);
    /// An event that has waited this long needs no slice, however busy the server is.
    pub const WAIT_MAX: Duration = ms(250);
    /// The most bytes that may wait from one sender, beyond which its frames are dropped. The
    /// transport does not read a sender that has something waiting, so it never brings this much.
    pub const QUEUE_BYTES_MAX: usize = PEER_FRAME_BYTES_MAX;
}

// Frames for other servers.

/// A frame is sent once it is this full.
pub const FRAME_BYTES_FULL: usize = 1 << 20;
/// While this much is queued for a peer, its requests for bulk are ignored. What it asks for is
/// probably in the queue already.
pub const BULK_BACKLOG_BYTES_MAX: usize = 2 << 20;
// A frame that is nearly full must still have room for the longest message, which is fetched blocks.
const _: () = assert!(PEER_FRAME_BYTES_MAX >= BLOCK_INPUT_BYTES_MAX + 4 * FRAME_BYTES_FULL);
const _: () = assert!(BULK_BACKLOG_BYTES_MAX >= 2 * CHUNK_BYTES_MAX);

// Clients.

/// No more blocks are queued for a client that has this many bytes unread.
pub const BACKLOG_BYTES_MAX: usize = 512 << 10;
/// No more requests are answered for a client that has this many bytes unread.
pub const ANSWER_BACKLOG_BYTES_MAX: usize = 4 << 20;
/// Old blocks are read this many at a time and this far apart, so that new ones are not delayed.
pub const SPURT_BLOCKS: usize = 48;
pub const SPURT_EVERY: Duration = ms(2);
/// How soon to look again when no client that is behind, or no request for a chunk, could be served.
pub const BLOCKED_RETRY: Duration = ms(20);
/// An agency's postdated commands may take this many times `mempool_bytes` on one server.
pub const POSTDATED_MEMPOOLS: usize = 8;
const _: () = assert!(ANSWER_BACKLOG_BYTES_MAX > BACKLOG_BYTES_MAX + CHUNK_BYTES_MAX);

// The disk.

/// The usual size of a log segment: some ten seconds of a busy server.
pub const SEGMENT_BYTES: u64 = 16 << 20;
/// Records that no vote is waiting for are flushed when there is this much, or with a heartbeat.
pub const UNFLUSHED_BYTES_MAX: usize = 4 << 20;
/// How much of a halted region's log is copied with one flush. The votes in that flush wait for it.
pub const COPY_BYTES: usize = 256 << 10;
/// Large files are written and synced in pieces this small, with a rest after each, so that the
/// log's syncs never queue behind much.
pub const PIECE_BYTES: usize = 256 << 10;
pub const PIECE_REST: Duration = ms(5);
/// Each read from the disk is charged this many extra bytes, for the cost of starting it.
pub const READ_OVERHEAD_BYTES: usize = 4 << 10;
/// A step or a sync that takes this long is logged, since a leader this slow is soon replaced.
pub const SLOW: Duration = ms(25);
const _: () = assert!(UNFLUSHED_BYTES_MAX + COPY_BYTES < SEGMENT_BYTES as usize);

/// Fetching the history that a replaced disk lacks.
pub mod backfill {
    use super::*;

    /// An answer holds at most `BLOCKS` blocks and about `BYTES` bytes, and is followed by `PAUSE`.
    /// That limits the backfill to about a tenth of a core and 12 MB/s.
    pub const BLOCKS: usize = 32;
    pub const BYTES: usize = 256 << 10;
    pub const PAUSE: Duration = ms(20);
    /// The backfill does not send a block longer than this. A block's changes can be of any length,
    /// but the receiver would penalise us for a frame that is too long.
    pub const BLOCK_BYTES_MAX: usize = BLOCK_INPUT_BYTES_MAX;
    /// The next request goes to another server if this one answers later than `PROMPT`. After
    /// `PATIENCE` we stop waiting for the answer.
    pub const PROMPT: Duration = ms(100);
    pub const PATIENCE: Duration = ms(500);
    /// How long to wait before looking for a gap again, when there was none.
    pub const REST: Duration = ms(250);
    const _: () = assert!(PROMPT.as_millis() < PATIENCE.as_millis());
    const _: () = assert!(FRAME_BYTES_FULL + BYTES + BLOCK_BYTES_MAX < PEER_FRAME_BYTES_MAX);
}
