//! Every limit on what a link may cost.

use std::time::Duration;

use baton_protocol::{CLIENT_FRAME_BYTES_MAX, SERVER_FRAME_BYTES_MAX};

/// Links are looked over this often. Their timeouts count sweeps and not time, so that a pause
/// of our own, however long, is one sweep and is never blamed on a peer.
pub const SWEEP: Duration = Duration::from_millis(250);
/// A link on which we have sent nothing for this many sweeps gets a heartbeat,
pub const IDLE_SWEEPS: u32 = 2;
/// and one on which we have heard nothing for this many is closed. After a split TCP would back
/// off for far longer than a new connection takes.
pub const SILENT_SWEEPS: u32 = 9;
const _: () = assert!(SILENT_SWEEPS > 4 * IDLE_SWEEPS);

/// A handshake that we start gets the first, doubling after each timeout up to the second.
pub const HANDSHAKE_SWEEPS: u32 = 5;
pub const HANDSHAKE_SWEEPS_MAX: u32 = 20;

pub const REDIAL: Duration = Duration::from_millis(75);
/// A wrong key, world or host name will not mend soon, and each try costs real work.
pub const REDIAL_MISTAKEN: Duration = Duration::from_secs(1);

/// Accepted connections that have yet to prove a key. The oldest makes room for the next.
pub const STRANGERS_MAX: usize = 512;
pub const AGENCY_CONNECTIONS_MAX: usize = 2_048;
/// What all of one agency's connections may hold, in queues and in frames that are not whole. A
/// sweep closes the fullest until the rest fit.
pub const AGENCY_BYTES_MAX: usize = 128 << 20;
/// Each costs a signature before it has proven anything.
pub const ACCEPTS_PER_POLL: usize = 16;
/// From all clients and strangers together, so that many connections buy no more than a few.
pub const CLIENT_BYTES_PER_POLL: usize = 1 << 20;
/// What each frame counts for towards that, besides its bytes: even an empty one must be handled.
pub const FRAME_WEIGHT: usize = 128;
/// No connection is read any further in a sweep that has brought this many frames from it.
pub const SWEEP_FRAMES: usize = 1 << 15;

/// The limits that depend on who is at the other end.
#[derive(Debug)]
pub struct Allowance {
    /// The longest frame that it may send.
    pub frame_bytes: usize,
    /// We read at most this much from it in one poll,
    pub poll_bytes: usize,
    /// and this much between two sweeps. TCP then makes it wait.
    pub sweep_bytes: usize,
    /// Frames for it are dropped while this much is queued.
    pub queue_bytes: usize,
}

pub const SERVER: Allowance = Allowance {
    frame_bytes: SERVER_FRAME_BYTES_MAX,
    poll_bytes: 512 << 10,
    sweep_bytes: usize::MAX,
    queue_bytes: 64 << 20,
};

/// 32 MiB a second: some hundreds of thousands of commands.
pub const CLIENT: Allowance = Allowance {
    frame_bytes: CLIENT_FRAME_BYTES_MAX,
    poll_bytes: 128 << 10,
    sweep_bytes: 8 << 20,
    queue_bytes: 16 << 20,
};

pub const STRANGER: Allowance =
    Allowance { frame_bytes: 0, poll_bytes: 4 << 10, sweep_bytes: 16 << 10, queue_bytes: 0 };
