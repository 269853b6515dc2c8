//! Drops a server that exceeds its budget of bytes that were not asked for.

use baton_protocol::*;

use super::{
    Servers,
    terms::{self, Stream},
};
use crate::tuning::{DROP, MESSAGE_BYTES_MIN};

/// A part of a stream that must be proven true, by its reader or else by [`Servers::settle`].
pub(crate) struct Unproven(Stream, Response);

impl Servers {
    /// Call it for each response before that is acted on, and [`Self::settle`] afterwards.
    pub fn book(&mut self, now: Now, server: ServerId, response: &Response) -> Option<Unproven> {
        let (world, account) = (self.verifier.world(), &mut self.known[server.index()].account);
        let (bytes, mut stream) = (encoded_len(response).max(MESSAGE_BYTES_MIN), None);
        let claims = terms::claims(response, world).inspect(|claim| stream = claim.stream());
        account.book(now.steady, claims, bytes);
        let due = stream.filter(|stream| account.needs_proof(*stream));
        due.map(|stream| Unproven(stream, response.clone()))
    }

    /// Notes that the server's last message on a stream has been proven true.
    pub fn on_proven(&mut self, now: Now, server: ServerId, stream: Stream) {
        self.known[server.index()].account.on_proof(now.steady, stream, true);
    }

    pub fn settle(&mut self, now: Now, server: ServerId, unproven: Option<Unproven>) {
        let account = &mut self.known[server.index()].account;
        if let Some(Unproven(stream, part)) = unproven.filter(|it| account.needs_proof(it.0)) {
            account.on_proof(now.steady, stream, terms::is_true(part, &mut self.verifier));
        }
    }

    /// Charges for bytes that have brought no response.
    pub fn charge(&mut self, now: Now, server: ServerId, bytes: usize) {
        self.known[server.index()].account.charge(now.steady, bytes);
    }

    pub fn drop_if_overdrawn(&mut self, now: Now, server: ServerId, out: &mut dyn Outlet) {
        if self.known[server.index()].account.take_overdraft() && !self.is_dropped(now, server) {
            let why = "it has sent too much that was not asked for";
            tracing::warn!(%server, "not listening to a server for {} s: {why}", DROP.as_secs());
            self.shun(now, server, &why);
            let (known, until) = (&mut self.known[server.index()], now.steady + DROP);
            (known.shunned_until, known.dropped_until, self.drops_end) = (until, until, until);
            out.close(Link::Server(server));
        }
    }

    pub fn has_dropped_any(&self, now: Now) -> bool {
        now.steady < self.drops_end
    }

    /// Whether its link is not even to be read.
    pub fn is_dropped(&self, now: Now, server: ServerId) -> bool {
        self.known.get(server.index()).is_some_and(|it| now.steady < it.dropped_until)
    }
}
