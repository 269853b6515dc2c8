//! A wait for an endpoint's sockets and alarm that leaves the endpoint free for another thread.

use std::{io, os::fd::AsRawFd, time::Duration};

use mio::{Events, Interest, Poll, Token, unix::SourceFd};

/// It takes nothing from the sockets, so whoever looks at them next finds all that has come.
pub struct Lookout {
    poll: Poll,
    readiness: Events,
}

impl Lookout {
    pub(crate) fn over(watched: &Poll) -> io::Result<Self> {
        let poll = Poll::new()?;
        poll.registry().register(
            &mut SourceFd(&watched.as_raw_fd()),
            Token(0),
            Interest::READABLE,
        )?;
        Ok(Self { poll, readiness: Events::with_capacity(1) })
    }

    /// It takes what [`Endpoint::set_alarm`](crate::Endpoint::set_alarm) has returned.
    pub fn wait(&mut self, timeout: Option<Duration>) {
        if timeout != Some(Duration::ZERO) {
            // A signal only ends it early.
            _ = self.poll.poll(&mut self.readiness, timeout);
        }
    }
}
