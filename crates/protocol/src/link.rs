//! How a state machine meets the network. Sockets and the simulator both stand behind this.

use bytes::Bytes;

use crate::{AgencyId, ServerId};

/// The longest frames: from a server to a client, from a server to a peer, and from a client.
pub const SERVER_FRAME_BYTES_MAX: usize = 64 << 20;
pub const PEER_FRAME_BYTES_MAX: usize = 16 << 20;
pub const CLIENT_FRAME_BYTES_MAX: usize = 1 << 20;

/// The other end of a connection, as proven by its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    Server(ServerId),
    /// `connection` is never used twice by one process.
    Client {
        agency: AgencyId,
        connection: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    Up(Link),
    /// Closed, or an attempt to connect was refused. What was sent lately may not have arrived.
    Down(Link),
    Frame(Link, Bytes),
}

pub trait Outlet {
    /// Queues a frame. It is dropped if the link is down or its queue is full.
    fn send(&mut self, to: Link, frame: &[u8]);

    /// Bytes queued for `to` and not yet taken by the network.
    fn backlog(&self, to: Link) -> usize;

    /// Asks that nothing more be read, before the next step, from the agency's servers or clients of
    /// which this link is one. What they send then waits in the sockets, and takes none of our memory.
    fn pause(&mut self, _from: Link) {}
}
