//! The clients that have asked the time, and what they have been told of the clock.
//!
//! They ask every few seconds, and each answer offers our entry. So one that can wait is not sent.

use std::collections::BTreeSet;

use baton_protocol::{ClockState, Hash, Link, Outlet, Rank, Response, ServerId, World, encode};

pub(crate) struct Audience {
    clients: BTreeSet<Link>,
    told: ClockState,
    digest: Option<Hash>,
    holds: Rank,
    /// They are told of the present state once the log's sequence number is this. A director then knows
    /// which groups will keep a pause through a power cut.
    tell_at: Option<u64>,
}

impl Audience {
    pub fn new(world: &World, told: ClockState) -> Self {
        let (digest, holds) = (told.digest(), told.entry(world).rank());
        Self { clients: BTreeSet::new(), digest, holds, told, tell_at: None }
    }

    /// A client has asked the time. Returns the digest of what it has been told, and the rank to offer it.
    pub fn greet(&mut self, link: Link, out: &mut dyn Outlet) -> (Option<Hash>, Rank) {
        if self.clients.insert(link) && self.digest.is_some() {
            out.send(link, &encode(&self.response()));
        }
        (self.digest, self.holds)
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

    pub(super) fn tell(
        &mut self,
        (world, me): (&World, ServerId),
        (state, unix_us): (&ClockState, i64),
        synced: u64,
        out: &mut dyn Outlet,
    ) {
        if self.tell_at.take_if(|needed| *needed <= synced).is_none() || self.told == *state {
            return;
        }
        let (digest, entry) = (state.digest(), state.entry(world));
        // Whoever has business with the council reads the outcome from its seats.
        let is_urgent = digest != self.digest
            || self.told.entry(world).runs_low_us(world) <= unix_us
            || entry.council(world).seat_of(me).is_some();
        (self.told, self.digest, self.holds) = (state.clone(), digest, entry.rank());
        if is_urgent {
            let frame = encode(&self.response());
            self.clients.iter().for_each(|link| out.send(*link, &frame));
        }
    }
}
