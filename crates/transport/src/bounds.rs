//! Every limit on what a link may cost.

use std::time::Duration;

use baton_protocol::{PEER_FRAME_BYTES_MAX, Party, SERVER_FRAME_BYTES_MAX};

use crate::pace::Flow;

/// Links are checked for timeouts this often. The timeouts count sweeps and not time, so a pause of
/// our own, however long, is one sweep and is never blamed on a peer.
pub const SWEEP: Duration = Duration::from_millis(250);
/// A link on which we have sent nothing for this many sweeps since a frame gets a keepalive.
pub const IDLE_SWEEPS: u32 = 2;
/// The same since a keepalive. See `liveness.rs`.
pub const REST_SWEEPS: u32 = 8;
/// A link on which we have heard nothing for this many sweeps since a frame is closed. After a partition, TCP
/// would back off for far longer than a new connection takes.
pub const SILENT_SWEEPS: u32 = 9;
const _: () = assert!(SILENT_SWEEPS > 4 * IDLE_SWEEPS);
/// While a server is at work, a second thread sends its keepalives this often.
pub const BUSY: Duration = Duration::from_millis(500);
/// But not for longer than this. A server that has not looked at its sockets since then is stuck.
pub const BUSY_MAX: Duration = Duration::from_secs(60);
/// A connection for bulk is given longer, since it is the first to suffer on a full link, and the one
/// for votes already watches for a partition.
pub const BULK_SILENT_SWEEPS: u32 = 40;
const _: () = assert!(BULK_SILENT_SWEEPS > 4 * REST_SWEEPS);
/// A server that seldom gets a core at all is silent too, and a client that kept hanging up on it would never
/// be served. So a client doubles its patience with each link that falls silent, up to this.
pub const SILENT_SWEEPS_MAX: u32 = 16 * SILENT_SWEEPS;
/// Its patience begins anew once no keepalive has been late for this many sweeps, or the server's
/// machine does not answer. So a partition is noticed as soon as ever.
pub const STEADY_SWEEPS: u32 = 120;

/// The bulk to one server. A tick's ordinary bytes leave in a small part of the tick.
pub const PATH: Flow = Flow { least: 4e3, start: 6e6, headroom: 8.0, own_bytes: 8e3 };
/// All heavy frames together.
pub const HEAVY: Flow = Flow { least: 32e3, ..PATH };
/// All bulk together. It stands for several flows, so it gives way later than they do. Otherwise a
/// sibling server's heavy frames would hold our ordinary ones back.
pub const UPLINK: Flow = Flow { own_bytes: 24e3, ..HEAVY };
/// Downloads fill any link, and many may begin at once. So they double only in about 500 ms, and do
/// not outgrow the link by much before the news of a queue comes.
pub const DOWNLOADS: Flow = Flow { start: 1e6, headroom: 1.1, ..HEAVY };
/// What is read from one payer. That is slowed only for a queue that is `READING_PATIENCE` longer than
/// a sender should allow.
pub const READING: Flow = Flow { least: 200e3, ..PATH };
pub const READING_PATIENCE: Duration = Duration::from_millis(15);

/// A handshake that we start times out after this many sweeps. That doubles after each timeout, up
/// to `HANDSHAKE_SWEEPS_MAX`.
pub const HANDSHAKE_SWEEPS: u32 = 5;
pub const HANDSHAKE_SWEEPS_MAX: u32 = 20;

/// The least wait before dialling again. `retries.rs` says when it is longer.
pub const REDIAL: Duration = Duration::from_millis(75);
/// The wait before dialling again after a wrong key, world, format or host name. Those will not
/// mend soon, and each try costs real work.
pub const REDIAL_MISTAKEN: Duration = Duration::from_secs(1);
/// The wait before a client dials a server again that has exceeded [`OVERHEAD_BYTES_MAX`].
pub const REDIAL_WASTEFUL: Duration = Duration::from_secs(20);
/// The wait for a server with no seat that has been turned away. It may dial the whole world for weeks.
pub const REDIAL_SEATLESS: Duration = Duration::from_secs(2);

/// Connections that the kernel keeps for us to accept. We empty a full queue in under a second, so
/// a dialler that gets into it is answered before its first timeout.
pub const ACCEPT_QUEUE: i32 = 512;
/// The most accepted connections that have neither knocked nor proven a key. When there are more,
/// the oldest is closed.
pub const STRANGERS_MAX: usize = 512;
/// The most links of one agency's clients, and also the most handshakes. Even an idle link costs
/// a keepalive a second.
pub const AGENCY_CONNECTIONS_MAX: usize = 256;
/// The open files that strangers and clients must leave, whatever the process's limit: for the disk
/// and the like, and for the connections and lookups of each peer.
pub const FILES_RESERVED: usize = 128;
pub const FILES_RESERVED_PER_PEER: usize = 4;
/// Strangers and clients may hold this many in any case, or no peer could dial us.
pub const VISITORS_MIN: usize = 16;

/// What all of one agency's clients may hold, in queues and in frames that are not whole. The
/// fullest connections are closed until the rest fit.
pub const AGENCY_CLIENTS_BYTES_MAX: usize = 32 << 20;
/// `AGENCY_CLIENTS_BYTES_MAX` is checked at each sweep, and whenever this much more has been queued
/// for clients.
pub const CLIENTS_CHECK_BYTES: usize = 4 << 20;
/// What may be held for one agency's servers, each way: one of the longest frames, and some ordinary
/// ones. `endpoint/memory.rs` says which links are closed when there is more.
pub const AGENCY_SERVERS_BYTES_MAX: usize = PEER_FRAME_BYTES_MAX + (8 << 20);
/// What the kernel may hold for one client's connection, unread. At a round trip of 30 ms
/// that still lets in some megabytes a second.
pub const CLIENT_KERNEL_BYTES: usize = 512 << 10;
/// A link between a client and a server is closed when this much is queued on it.
pub const CLIENT_QUEUE_BYTES: usize = 16 << 20;

/// The longest frame that a server may send to this receiver.
pub fn server_frame_bytes(receiver: Party) -> usize {
    match receiver {
        Party::Server(_) => PEER_FRAME_BYTES_MAX,
        Party::Agency(_) => SERVER_FRAME_BYTES_MAX,
    }
}

/// What a client reads of one server beyond what frames have earned. An honest server may be halfway
/// through a heavy frame and an ordinary one. Each frame earns twice its length, and a record's envelope.
pub const OVERHEAD_BYTES_MAX: usize = 2 * SERVER_FRAME_BYTES_MAX;
pub const OVERHEAD_BYTES_PER_SWEEP: usize = 256 << 10;
pub const FRAME_OVERHEAD_BYTES: usize = 64;

/// One system call reads at most this much. Each read is charged before the next, so a sender
/// cannot cause more uncharged work than one read's worth, whatever it sends.
pub const READ_BYTES: usize = 32 << 10;
pub const STRANGER_READ_BYTES: usize = 4 << 10;
/// The most bytes that may arrive during a handshake. The handshake itself is under 1 KiB, but the
/// same read may bring the start of the first frames.
pub const HANDSHAKE_BYTES_MAX: u64 = 8 << 10;

/// What work costs, in nanoseconds of a core. Work is counted and not timed, so that nobody pays
/// for a moment in which we were descheduled. `examples/floods` checks the prices.
pub mod price {
    /// One connection's turn: the wake, the system calls, and the step that the server then takes.
    pub const TURN: u64 = 30_000;
    /// Taking a socket out of the set that wakes us, putting it back, and the two wakes for that.
    pub const MUTE: u64 = 60_000;
    pub const BYTE: u64 = 1;
    /// A byte of a frame that is longer than `LONG_FRAME_BYTES`, for which memory is mapped afresh.
    pub const LONG_FRAME_BYTE: u64 = 2;
    pub const LONG_FRAME_BYTES: usize = 4 << 20;
    pub const RECORD: u64 = 500;
    pub const FRAME: u64 = 150;
    /// Accepting a connection, checking its knock, and closing it in the end.
    pub const ACCEPT: u64 = 40_000;
    /// The key exchange, both signatures, and the link's `Up` and `Down`.
    pub const HANDSHAKE: u64 = 500_000;
}

/// One payer's part of a core. Amounts are in the nanoseconds of [`price`].
#[derive(Debug)]
pub struct Share {
    pub per_mille: u64,
    /// What can be saved up.
    pub burst: u64,
    /// No further turn starts in a poll in which this much has been spent.
    pub poll: u64,
    /// A connection's turn ends once it has cost this much.
    pub turn: u64,
    /// We sleep at least this long while the payer is in debt, so that one wake serves many turns.
    pub retry: Duration,
}

/// The share for reading one agency's servers' bulk: about 50 MB a second, of which 20 MB may come at
/// once.
pub const SERVERS: Share = Share {
    per_mille: 60,
    burst: 20_000_000,
    poll: 2_000_000,
    turn: 550_000,
    retry: Duration::from_millis(2),
};
/// The share for reading their votes.
pub const VOTES: Share = Share { per_mille: 40, ..SERVERS };
/// The share for reading one agency's clients: about 23 MB a second in long frames, or a thousand
/// small flushes.
pub const CLIENTS: Share = Share {
    per_mille: 30,
    burst: 10_000_000,
    poll: 1_000_000,
    turn: 160_000,
    retry: Duration::from_millis(5),
};
/// The share for one payer's handshakes: about 9 a second, and 100 at once.
pub const HANDSHAKES: Share = Share {
    per_mille: 5,
    burst: 60_000_000,
    poll: 1_000_000,
    turn: 0,
    retry: Duration::from_millis(20),
};
/// The share for accepting connections: 750 a second.
pub const LISTENER: Share = Share { per_mille: 30, burst: 40_000_000, ..HANDSHAKES };
pub const UNLIMITED: Share =
    Share { per_mille: 1_000_000, burst: 1_000_000_000, poll: u64::MAX, ..SERVERS };

/// A turn may cost this much even if its payer must go into debt. In shorter turns, a sender that
/// is at its limit would spend its share on being woken and not on bytes.
pub const TURN_ON_CREDIT: u64 = 300_000;
