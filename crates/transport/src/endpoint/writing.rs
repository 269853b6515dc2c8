//! Writes to the sockets: votes at once, and bulk as fast as its paces allow, with agencies in turn.

use std::{collections::BTreeMap, mem};

use baton_protocol::{Class, Link, Moment, Now, ServerId};
use mio::Token;

use super::Endpoint;
use crate::{
    clock::{now, steady},
    rate_limit::{Payer, Place},
};

/// A connection that has bulk to send, in one round of writing.
struct Claim {
    token: Token,
    /// The agency's servers, or its clients.
    payer: Payer,
    server: Option<ServerId>,
    has_download: bool,
    place: Place,
    wanted: usize,
    granted: usize,
}

/// Whose turn it is on our link, by start-time fair queueing: whoever has lately sent least goes first.
#[derive(Default)]
pub(super) struct Turns {
    /// For each payer, its place among the payers, and the place of its last connection to be served.
    places: BTreeMap<Payer, (Place, Place)>,
    front: Place,
}

impl Turns {
    /// Nobody gains by having been idle.
    fn join(&mut self, claim: &mut Claim) {
        let (place, own_front) = self.places.entry(claim.payer).or_default();
        (*place, claim.place) = (self.front.max(*place), claim.place.max(*own_front));
    }

    fn grant(&mut self, claim: &mut Claim, bytes: usize) {
        let (place, own_front) = self.places.entry(claim.payer).or_default();
        (self.front, *own_front) = (*place, claim.place);
        (*place, claim.place) = (place.after(bytes as u64), claim.place.after(bytes as u64));
        claim.granted += bytes;
    }
}

impl Endpoint {
    /// Sends what is queued and may go: for each connection, one pass of encryption and one system
    /// call. Bulk that must wait is sent by a later [`poll`](Self::poll).
    pub fn flush(&mut self) {
        let mut line = mem::take(&mut self.write_line);
        for token in line.drain(..) {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            connection.in_write_line = false;
            if connection.is_paced {
                self.held.insert(token);
                self.next_write = Moment(0);
            } else {
                self.write(token, usize::MAX);
            }
        }
        self.write_line = line;
        if self.next_write != Moment::NEVER && steady() >= self.next_write {
            self.write_bulk(now());
        }
    }

    fn write(&mut self, token: Token, at_most: usize) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        if let (Some(Link::Server(server)), Class::Votes) = (connection.link(), connection.class)
            && let Some(path) = self.paths.get_mut(&server)
            && let Some(stamp) = path.delay.stamp(steady(), connection.backlog() > 0, false)
        {
            connection.queue_stamp(stamp);
        }
        let was_full = connection.is_full();
        let result = connection.write(at_most);
        self.has_made_room |= was_full && !connection.is_full();
        if let Err(ending) = result {
            self.end(token, ending);
        }
    }

    fn write_bulk(&mut self, now: Now) {
        let mut claims = self.claims();
        self.update_uplink(now);
        for server in claims.iter().filter_map(|claim| claim.server) {
            self.paths.entry(server).and_modify(|path| path.update(now));
        }
        self.share_out(&mut claims);
        self.next_write = Moment::NEVER;
        self.ask_witnesses(now.steady, &claims);
        for Claim { token, server, has_download, place, wanted, granted, .. } in claims {
            let is_held = granted < wanted;
            if is_held {
                self.held.insert(token);
                let path = server.and_then(|it| self.paths.get(&it)).map(|path| &path.pace);
                let own = path.or(has_download.then_some(&self.downloads));
                let pace = own.filter(|pace| pace.allowance() == 0);
                self.next_write =
                    self.next_write.min(now.steady + pace.unwrap_or(&self.uplink).wait());
                self.note_held(now.steady, server.filter(|_| pace.is_some()));
            }
            // The stamp goes first, so that it measures the queue and not our own burst.
            if let Some(server) = server {
                self.pulse(now.steady, server, is_held);
            }
            self.connections.entry(token).and_modify(|it| it.write_place = place);
            self.write(token, granted);
        }
    }

    /// Takes the connections that have bulk to send. One whose socket is full comes back when the
    /// socket has room.
    fn claims(&mut self) -> Vec<Claim> {
        let mut claims = Vec::new();
        for token in mem::take(&mut self.held) {
            // What is already encrypted has been paid for.
            self.write(token, 0);
            let Some(connection) = self.connections.get(&token).filter(|it| it.wants_write())
            else {
                continue;
            };
            let server = match connection.link() {
                Some(Link::Server(server)) => Some(server),
                _ => None,
            };
            let (payer, place, wanted) =
                (connection.payer, connection.write_place, connection.plain_bytes());
            let has_download = connection.has_download;
            let mut claim = Claim { token, payer, server, has_download, place, wanted, granted: 0 };
            self.turns.join(&mut claim);
            claims.push(claim);
        }
        claims
    }

    /// Grants what our link allows, a piece at a time, to those whose own paths allow it too.
    fn share_out(&mut self, claims: &mut [Claim]) {
        let Self { uplink, downloads, paths, turns, .. } = self;
        while uplink.allowance() > 0 {
            let may_send = |claim: &&mut Claim| {
                let path = claim.server.and_then(|server| paths.get(&server));
                claim.granted < claim.wanted
                    && (!claim.has_download || downloads.allowance() > 0)
                    && path.is_none_or(|path| path.pace.allowance() > 0)
            };
            let order = |claim: &&mut Claim| (turns.places[&claim.payer].0, claim.place);
            let Some(claim) = claims.iter_mut().filter(may_send).min_by_key(order) else { return };
            let mut bytes = uplink.piece().min(claim.wanted - claim.granted);
            if let Some(path) = claim.server.and_then(|server| paths.get_mut(&server)) {
                bytes = bytes.min(path.pace.piece());
                path.pace.spend(bytes);
                path.delay.sent_bulk(bytes);
            }
            if claim.has_download {
                bytes = bytes.min(downloads.piece());
                downloads.spend(bytes);
            }
            uplink.spend(bytes);
            turns.grant(claim, bytes);
        }
    }

    /// Keeps our own link's queue in sight while much is sent, even if no votes are. Ordinary traffic
    /// is far too little to draw a stamp between two votes.
    fn ask_witnesses(&mut self, now: Moment, claims: &[Claim]) {
        let sent = claims.iter().map(|claim| claim.granted).sum::<usize>();
        let is_held = claims.iter().any(|claim| claim.granted < claim.wanted);
        for server in Vec::from_iter(self.paths.keys().copied().filter(|it| self.is_witness(*it))) {
            self.paths.entry(server).and_modify(|path| path.delay.sent_beside(sent));
            self.pulse(now, server, is_held);
        }
    }

    /// Sends a server a stamp by itself, if one is due.
    pub(super) fn pulse(&mut self, now: Moment, server: ServerId, is_held: bool) {
        if let Some(path) = self.paths.get_mut(&server)
            && let Some(&token) = self.links.get(&Link::Server(server))
            && let Some(stamp) = path.delay.stamp(now, false, is_held)
        {
            self.connections.entry(token).and_modify(|votes| votes.queue_stamp(stamp));
            self.write(token, usize::MAX);
        }
    }
}
