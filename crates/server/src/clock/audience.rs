//! The clients that have asked the time, and what they have been told of the clock.

use std::collections::BTreeSet;

use baton_protocol::{ClockState, Hash, Link, Outlet, Response, encode};

pub(crate) struct Audience {
    clients: BTreeSet<Link>,
    told: ClockState,
    digest: Option<Hash>,
    /// They are told of the present state once the log's sequence number is this. A director then knows
    /// which groups will keep a pause through a power cut.
    tell_at: Option<u64>,
}

impl Audience {
    pub fn new(told: ClockState) -> Self {
        Self { clients: BTreeSet::new(), digest: told.digest(), told, tell_at: None }
    }

    /// A client has asked the time. Returns the digest of what it has been told.
    pub fn greet(&mut self, link: Link, out: &mut dyn Outlet) -> Option<Hash> {
        if self.clients.insert(link) && self.digest.is_some() {
            out.send(link, &encode(&self.response()));
        }
        self.digest
    }

    pub fn response(&self) -> Response {
        Response::Clock(self.told.clone())
    }

    pub fn forget(&mut self, link: Link) {
        self.clients.remove(&link);
    }

    pub(super) fn tell_after(&mut self, sequence: u64) {
        self.tell_at = self.tell_at.max(Some(sequence));
    }

    pub(super) fn tell(&mut self, state: &ClockState, synced: u64, out: &mut dyn Outlet) {
        if self.tell_at.take_if(|needed| *needed <= synced).is_some() && self.told != *state {
            (self.told, self.digest) = (state.clone(), state.digest());
            let frame = encode(&self.response());
            self.clients.iter().for_each(|link| out.send(*link, &frame));
        }
    }
}
