//! What a server does with other servers' frames.

use baton_group::{Envelope, Message, Peers, Pulse};
use baton_protocol::*;

use super::Node;
use crate::{PeerFrame, budget::Work};

impl Node {
    pub(super) fn on_peer_frame(
        &mut self,
        now: Now,
        from: ServerId,
        frame: &[u8],
        out: &mut dyn Outlet,
    ) {
        let link = Link::Server(from);
        self.budgets.charge(link, now.steady, Work::of(5, frame.len(), 0));
        let Ok(PeerFrame { pulse, envelopes }) = decode(frame) else {
            return self.penalise(link, now.steady, &"an undecodable frame");
        };
        self.peers.on_frame(from, now.steady);
        if let Some(Err(why)) = pulse.map(|pulse| self.on_pulse(now.steady, from, &pulse, out)) {
            return self.penalise(link, now.steady, &why);
        }
        for envelope in envelopes {
            if !self.budgets.allows(link, now.steady) {
                return;
            }
            let bulk = envelope.message.asks_for_bulk();
            if bulk
                && (!self.budgets.allows_bulk(link, now.steady)
                    || out.backlog(link) > BLOCK_INPUT_BYTES_MAX)
            {
                continue;
            }
            if let Err(why) = self.on_envelope(now.steady, from, envelope, out) {
                return self.penalise(link, now.steady, &why);
            }
        }
    }

    fn on_envelope(
        &mut self,
        now: Moment,
        from: ServerId,
        envelope: Envelope,
        out: &mut dyn Outlet,
    ) -> Result<(), ProofError> {
        let Envelope { region, message } = envelope;
        let height = |node: &Self| {
            node.replicas.get(&region).and_then(|hosted| hosted.replica.tip()).map(|tip| tip.height)
        };
        let before = matches!(message, Message::Fetched { .. }).then(|| height(self));
        let checks = self.verifier.checks();
        let call = |replica: &mut baton_group::Replica, context: baton_group::Context| {
            replica.on_message(context, from, message)
        };
        let (result, sent) =
            self.with_replica(region, now, out, call).ok_or(ProofError::Stranger)?;
        // Catching up is our own business, and is not held against the mate that helps.
        if before.is_none_or(|before| before == height(self)) {
            self.budgets.charge(
                Link::Server(from),
                now,
                Work::of(1, 2 * sent, self.verifier.checks() - checks),
            );
        }
        result
    }

    pub(super) fn penalise(&mut self, link: Link, now: Moment, why: &dyn std::fmt::Display) {
        tracing::warn!(?link, %why, "ignoring a sender for a while");
        self.budgets.charge(link, now, Work::PENALTY);
    }

    fn on_pulse(
        &mut self,
        now: Moment,
        from: ServerId,
        pulse: &Pulse,
        out: &mut dyn Outlet,
    ) -> Result<(), ProofError> {
        if let Some(stamp) = pulse.highest.filter(|stamp| self.serials.is_forgotten(stamp.serial)) {
            self.verifier.stamp(Party::Server(self.me), stamp)?;
            tracing::warn!(shown_by = %from, "the disk is older than what this server has signed, so it will rejoin its groups");
            self.serials.account_for(stamp.serial);
            self.unsealed.clear();
            for region in Vec::from_iter(self.replicas.keys().copied()) {
                let nonce = self.fresh_nonce();
                self.with_replica(region, now, out, |replica, context| {
                    replica.forget_votes(context, nonce)
                });
            }
        }
        self.peers.on_pulse(from, now, pulse);
        Ok(())
    }

    pub(super) fn on_peer_down(&mut self, server: ServerId) {
        self.peers.on_down(server);
        self.replicas.values_mut().for_each(|hosted| hosted.alarm = Moment(0));
    }

    pub(super) fn pulse(&mut self, now: Now, to: ServerId) {
        self.post.pulse(to, self.peers.pulse(to, now, self.verifier.highest(Party::Server(to))));
    }

    pub(super) fn pulse_all(&mut self, now: Now) {
        self.next_pulse = now.steady + Peers::PULSE_EVERY;
        Vec::from_iter(self.peers.mates()).into_iter().for_each(|mate| self.pulse(now, mate));
        for hosted in self.replicas.values_mut() {
            hosted.replica.observe(&self.peers, now);
            hosted.alarm = Moment(0);
        }
    }
}
