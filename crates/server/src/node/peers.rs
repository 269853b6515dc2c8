//! What a server does with other servers' frames.

use baton_group::{HEARTBEAT_EVERY, Heartbeat, Message, MessageKind, Path};
use baton_protocol::*;

use super::Node;
use crate::{
    PeerFrame,
    peer_outbox::{Unopened, Unread},
    rate_limits::{Account, Lane},
    tuning::{BULK_BACKLOG_BYTES_MAX, FREE_FIELDS},
};

/// Why a sender is ignored for a while.
#[derive(Debug, thiserror::Error)]
pub(super) enum Offence {
    #[error("an undecodable frame")]
    Undecodable,
    #[error(transparent)]
    Unproven(#[from] ProofError),
}

/// The work that one message caused, which is charged to its sender.
#[derive(Default)]
struct Bill {
    handling: Work,
    signatures: Work,
}

/// Whether answering this kind of message may cost far more than sending it.
fn asks_for_bulk(kind: MessageKind) -> bool {
    use MessageKind::*;
    matches!(kind, Want | RetransmitRequest | Fetch | FetchChunk | FetchPast)
}

fn asks_for_old_blocks(kind: MessageKind) -> bool {
    matches!(kind, MessageKind::Fetch | MessageKind::FetchPast)
}

impl Node {
    /// Reads a frame, or what is `unread` of it. It stops once the work charged to all senders has
    /// reached `until`, and then returns what is left.
    pub(super) fn on_peer_frame(
        &mut self,
        now: Now,
        from: ServerId,
        (frame, unread): (&[u8], Option<Unread>),
        until: Work,
        out: &mut dyn Outlet,
    ) -> Option<Unread> {
        let unread =
            unread.map_or_else(|| self.open_frame(now, from, frame, out), |it| Ok(Some(it)));
        let left = unread.and_then(|unread| match unread {
            Some(unread) => self.read_envelopes(now, from, (frame, unread), until, out),
            None => Ok(None),
        });
        left.map_err(|why| self.penalise(Link::Server(from), now.steady, why)).ok()?
    }

    /// Takes in the heartbeat and returns the envelopes, unless the sender cannot pay for a frame.
    fn open_frame(
        &mut self,
        now: Now,
        from: ServerId,
        frame: &[u8],
        out: &mut dyn Outlet,
    ) -> Result<Option<Unread>, Offence> {
        // The frame itself, with its heartbeat, is paid for as a vote is.
        let frame_account =
            Account::Server(from, Lane::of(MessageKind::Vote, self.peers.is_mate(from)));
        if !self.limits.allows(frame_account, now.steady) {
            return Ok(None);
        }
        let (heartbeat, unread) = PeerFrame::open(frame).map_err(|_| Offence::Undecodable)?;
        self.peers.on_frame(from, now.steady);
        let checks = self.verifier.checks();
        heartbeat.map_or(Ok(()), |heartbeat| self.on_heartbeat(now, from, &heartbeat, out))?;
        let checking = Work::signatures(self.verifier.checks() - checks);
        let skipping = Work::micros(5 + unread.count as usize / 32);
        self.limits.charge(frame_account, now.steady, checking + skipping);
        Ok(Some(unread))
    }

    fn read_envelopes(
        &mut self,
        now: Now,
        from: ServerId,
        (frame, mut unread): (&[u8], Unread),
        until: Work,
        out: &mut dyn Outlet,
    ) -> Result<Option<Unread>, Offence> {
        let (is_mate, sender) = (self.peers.is_mate(from), self.limits.sender(Link::Server(from)));
        let account = |kind| Account::Server(from, Lane::of(kind, is_mate));
        while let Some(envelope) = unread.next(frame) {
            let envelope = envelope.map_err(|_| Offence::Undecodable)?;
            let (kind, link) = (envelope.kind, Link::Server(from));
            let for_signatures = match kind {
                MessageKind::Wanted if is_mate => Account::Server(from, Lane::Wanted),
                _ => account(kind),
            };
            if self.limits.allows(account(kind), now.steady)
                && self.limits.allows(for_signatures, now.steady)
                && !(asks_for_bulk(kind) && out.backlog(link) > BULK_BACKLOG_BYTES_MAX)
                && (!asks_for_old_blocks(kind) || self.limits.allows_bytes(sender, now.steady))
            {
                let bill = self.on_envelope(now.steady, from, &envelope, out)?;
                self.limits.charge(account(kind), now.steady, bill.handling);
                self.limits.charge(for_signatures, now.steady, bill.signatures);
            }
            if unread.count > 0 && self.limits.charged() >= until {
                return Ok(Some(unread));
            }
        }
        Ok(None)
    }

    /// Answers a request that has waited for its agency's share of the link.
    pub(super) fn send_chunk_to_peer(
        &mut self,
        now: Moment,
        to: ServerId,
        request: ChunkRequest,
        out: &mut dyn Outlet,
    ) {
        let (link, reads, queued) = (Link::Server(to), self.store.reads(), self.outbox.bytes);
        if out.backlog(link) <= BULK_BACKLOG_BYTES_MAX && self.limits.allows(link, now) {
            let called = self.with_replica(request.region, now, out, |replica, context| {
                replica.on_message(context, to, Message::FetchChunk(request))
            });
            if let Some(Err(why)) = called {
                self.penalise(link, now, why.into());
            }
            let sent = self.outbox.bytes - queued;
            self.limits.charge_bytes(self.limits.sender(link), now, sent);
            self.limits.charge(link, now, Work::bytes(sent + (self.store.reads() - reads)));
        }
    }

    fn on_envelope(
        &mut self,
        now: Moment,
        from: ServerId,
        envelope: &Unopened,
        out: &mut dyn Outlet,
    ) -> Result<Bill, Offence> {
        let region = envelope.region;
        let progress = |node: &Self| Some(node.replicas.get(&region)?.replica.progress());
        let before = progress(self).ok_or(ProofError::Stranger)?;
        let (message, decoding) = envelope.open();
        let message = message.map_err(|_| Offence::Undecodable)?;
        if let Message::FetchChunk(request) = message
            && self.defer_chunk(now, Link::Server(from), request)
        {
            return Ok(Bill { handling: Work::micros(1) + decoding, ..Bill::default() });
        }
        let (checks, reads, queued) =
            (self.verifier.checks(), self.store.reads(), self.outbox.bytes);
        if let Some(message) = self.on_past_message(now, (region, from), message, out)? {
            let called = self.with_replica(region, now, out, |replica, context| {
                replica.on_message(context, from, message)
            });
            called.transpose()?;
        }
        // A message that brings a new batch or block is useful work, so its sender is not charged
        // for it. Fields beyond `FREE_FIELDS` are charged, or whoever came first with each batch
        // could pad it without limit.
        if let Some(gained @ 1..) = progress(self).map(|after| after.saturating_sub(before)) {
            let free = Work::decoding(gained as usize * FREE_FIELDS, envelope.size());
            return Ok(Bill { handling: decoding.beyond(free), ..Bill::default() });
        }
        let sent = self.outbox.bytes - queued;
        if asks_for_old_blocks(envelope.kind) || envelope.kind == MessageKind::FetchChunk {
            self.limits.charge_bytes(self.limits.sender(Link::Server(from)), now, sent);
        }
        let bytes = sent + (self.store.reads() - reads);
        Ok(Bill {
            handling: Work::micros(1) + decoding + Work::bytes(bytes),
            signatures: Work::signatures(self.verifier.checks() - checks),
        })
    }

    pub(super) fn penalise(&mut self, link: Link, now: Moment, why: Offence) {
        tracing::warn!(?link, %why, "ignoring a sender for a while");
        self.limits.penalise(link, now);
        let path = match why {
            Offence::Undecodable => Path::RefusedUndecodable,
            Offence::Unproven(why) => why.into(),
        };
        *self.paths.entry(path).or_default() += 1;
    }

    fn on_heartbeat(
        &mut self,
        now: Now,
        from: ServerId,
        heartbeat: &Heartbeat,
        out: &mut dyn Outlet,
    ) -> Result<(), ProofError> {
        if let Some(stamp) =
            heartbeat.highest.filter(|stamp| self.sequence_numbers.is_forgotten(stamp.sequence))
        {
            self.verifier.stamp(Party::Server(self.me), stamp)?;
            if self.sequence_numbers.account_for(stamp.sequence, now.steady) {
                tracing::warn!(shown_by = %from, "the disk is older than what this server has signed, so it will rejoin its groups");
                self.forget_votes(now.steady, out);
            }
        }
        // Answer a mate's first heartbeats at once, so that both sides soon know the round trip.
        // Until then it counts as zero, and a distant leader would seem late.
        if self.peers.on_heartbeat(from, now.steady, heartbeat) {
            self.heartbeat(now, from);
            self.observe_peers(now);
        }
        Ok(())
    }

    fn forget_votes(&mut self, now: Moment, out: &mut dyn Outlet) {
        self.unsealed.clear();
        for region in Vec::from_iter(self.replicas.keys().copied()) {
            let nonce = self.fresh_nonce();
            self.with_replica(region, now, out, |replica, context| {
                replica.forget_votes(context, nonce)
            });
        }
    }

    pub(super) fn on_peer_down(&mut self, server: ServerId) {
        self.peers.on_down(server);
        self.replicas.values_mut().for_each(|hosted| hosted.alarm = Moment(0));
    }

    pub(super) fn heartbeat(&mut self, now: Now, to: ServerId) {
        self.outbox
            .heartbeat(to, self.peers.heartbeat(to, now, self.verifier.highest(Party::Server(to))));
    }

    pub(super) fn heartbeat_all(&mut self, now: Now) {
        self.next_heartbeat = now.steady + HEARTBEAT_EVERY;
        for mate in Vec::from_iter(self.peers.mates()) {
            self.heartbeat(now, mate);
        }
        self.observe_peers(now);
    }

    fn observe_peers(&mut self, now: Now) {
        for hosted in self.replicas.values_mut() {
            hosted.replica.observe(&self.peers, now);
            hosted.alarm = Moment(0);
        }
    }
}
