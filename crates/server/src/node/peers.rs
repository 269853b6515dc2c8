//! What a server does with other servers' frames.

use baton_group::{HEARTBEAT_EVERY, Heartbeat, MessageKind, Path};
use baton_protocol::*;

use super::Node;
use crate::{
    PeerFrame,
    peer_outbox::Unopened,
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

impl Node {
    pub(super) fn on_peer_frame(
        &mut self,
        now: Now,
        from: ServerId,
        frame: &[u8],
        out: &mut dyn Outlet,
    ) {
        if let Err(why) = self.read_frame(now, from, frame, out) {
            self.penalise(Link::Server(from), now.steady, why);
        }
    }

    fn read_frame(
        &mut self,
        now: Now,
        from: ServerId,
        frame: &[u8],
        out: &mut dyn Outlet,
    ) -> Result<(), Offence> {
        let is_mate = self.peers.is_mate(from);
        let account = |kind| Account::Server(from, Lane::of(kind, is_mate));
        // The frame itself, with its heartbeat, is paid for as a vote is.
        let postage = account(MessageKind::Vote);
        if !self.limits.allows(postage, now.steady) {
            return Ok(());
        }
        let (heartbeat, envelopes) = PeerFrame::open(frame).map_err(|_| Offence::Undecodable)?;
        self.peers.on_frame(from, now.steady);
        let checks = self.verifier.checks();
        heartbeat.map_or(Ok(()), |heartbeat| self.on_heartbeat(now, from, &heartbeat, out))?;
        let checking = Work::signatures(self.verifier.checks() - checks);
        self.limits.charge(postage, now.steady, checking + Work::micros(5 + envelopes.len() / 32));
        for envelope in envelopes {
            let envelope = envelope.map_err(|_| Offence::Undecodable)?;
            let (kind, link) = (envelope.kind, Link::Server(from));
            let for_signatures = match kind {
                MessageKind::Wanted if is_mate => Account::Server(from, Lane::Wanted),
                _ => account(kind),
            };
            if self.limits.allows(account(kind), now.steady)
                && self.limits.allows(for_signatures, now.steady)
                && !(asks_for_bulk(kind) && out.backlog(link) > BULK_BACKLOG_BYTES_MAX)
            {
                let bill = self.on_envelope(now.steady, from, &envelope, out)?;
                self.limits.charge(account(kind), now.steady, bill.handling);
                self.limits.charge(for_signatures, now.steady, bill.signatures);
            }
        }
        Ok(())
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
        let bytes = (self.outbox.bytes - queued) + (self.store.reads() - reads);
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
