//! Links that are read whenever the endpoint is awake anyway, and that never wake it.
//!
//! Waking a sleeping thread costs more than handling a small frame, at both ends. What a neighbour
//! sends is not needed until the next tick, so a dozen frames can share one waking.

use std::{collections::BTreeSet, io, os::fd::AsRawFd, time::Duration};

use baton_protocol::{Moment, ServerId};
use mio::{Events, Interest, Poll, Registry, Token, net::TcpStream, unix::SourceFd};

use crate::bounds::READ_BYTES;

/// The longest that passive links go unread.
const GLANCE: Duration = Duration::from_millis(20);
/// After a link has filled a whole read, passive links are read every `BULK_GLANCE` for
/// `BULK_LASTS`, because the sender may be waiting for room.
const BULK_GLANCE: Duration = Duration::from_millis(1);
const BULK_LASTS: Duration = Duration::from_millis(10);

pub struct PassiveLinks {
    pub servers: BTreeSet<ServerId>,
    poll: Poll,
    readiness: Events,
    next_glance: Moment,
    bulk_until: Moment,
}

impl PassiveLinks {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            servers: BTreeSet::new(),
            poll: Poll::new()?,
            readiness: Events::with_capacity(1_024),
            next_glance: Moment(0),
            bulk_until: Moment(0),
        })
    }

    /// Takes over a socket's reading. Room to write still wakes the endpoint.
    pub fn adopt(&self, from: &Registry, socket: &mut TcpStream, token: Token) -> io::Result<()> {
        from.reregister(socket, token, Interest::WRITABLE)?;
        self.poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)
    }

    pub fn next_glance(&self) -> Moment {
        if self.servers.is_empty() { Moment::NEVER } else { self.next_glance }
    }

    pub fn glance(&mut self, now: Moment) -> &Events {
        self.readiness.clear();
        if !self.servers.is_empty() {
            // An interrupted poll loses nothing, since the next one sees the same sockets.
            _ = self.poll.poll(&mut self.readiness, Some(Duration::ZERO));
            self.next_glance = now + if now < self.bulk_until { BULK_GLANCE } else { GLANCE };
        }
        &self.readiness
    }

    pub fn note_read(&mut self, server: ServerId, bytes: usize, now: impl FnOnce() -> Moment) {
        if bytes >= READ_BYTES && self.servers.contains(&server) {
            let now = now();
            (self.next_glance, self.bulk_until) = (now + BULK_GLANCE, now + BULK_LASTS);
        }
    }
}
