//! What a server does with other servers' frames.

use baton_group::{Envelope, Message, Peers, Pulse};
use baton_protocol::*;

use super::Node;
use crate::{
    PeerFrame,
    budget::{Account, Work},
};

/// While this much is queued for a peer, what it asks for is probably in the queue already.
const BULK_BACKLOG_BYTES_MAX: usize = 2 << 20;

impl Node {
    pub(super) fn on_peer_frame(
        &mut self,
        now: Now,
        from: ServerId,
        frame: &[u8],
        out: &mut dyn Outlet,
    ) {
        let link = Link::Server(from);
        let Ok((pulse, mut envelopes)) = PeerFrame::open(frame) else {
            return self.penalise(link, now.steady, &"an undecodable frame");
        };
        self.peers.on_frame(from, now.steady);
        if let Some(Err(why)) = pulse.map(|pulse| self.on_pulse(now, from, &pulse, out)) {
            self.penalise(link, now.steady, &why);
        }
        while self.budgets.allows(link, now.steady) {
            let Some(envelope) = envelopes.next() else { break };
            match envelope.map(|envelope| self.on_envelope(now.steady, from, envelope, out)) {
                Ok(Ok(())) => {}
                Ok(Err(why)) => self.penalise(link, now.steady, &why),
                Err(why) => self.penalise(link, now.steady, &why),
            }
        }
        self.budgets.charge(link, now.steady, Work::of(5, frame.len(), 0));
    }

    fn on_envelope(
        &mut self,
        now: Moment,
        from: ServerId,
        Envelope { region, message }: Envelope,
        out: &mut dyn Outlet,
    ) -> Result<(), ProofError> {
        let (link, agency) = (Link::Server(from), self.world.servers[from.index()].agency);
        self.budgets.charge(link, now, Work::of(1, 0, 0));
        let own_commands = match &message {
            Message::Commands(signed) if signed.commands.agency == agency => {
                Some(signed.commands.size())
            }
            _ => None,
        };
        let affordable = if message.asks_for_bulk() {
            self.budgets.allows_bulk(link, now) && out.backlog(link) <= BULK_BACKLOG_BYTES_MAX
        } else {
            own_commands.is_none() || self.budgets.allows(Account::OwnRelays(agency), now)
        };
        if !affordable {
            return Ok(());
        }
        let Some(message) = self.on_past_message(now, (region, from), message, out)? else {
            return Ok(());
        };
        let height = |node: &Self| {
            node.replicas.get(&region).and_then(|hosted| hosted.replica.tip()).map(|tip| tip.height)
        };
        let before = matches!(message, Message::Fetched { .. }).then(|| height(self));
        let (checks, reads) = (self.verifier.checks(), self.store.reads());
        let called = self.with_replica(region, now, out, |replica, context| {
            replica.on_message(context, from, message)
        });
        let (result, sent) = called.ok_or(ProofError::Stranger)?;
        let (checks, reads) = (self.verifier.checks() - checks, self.store.reads() - reads);
        if let Some(bytes) = own_commands {
            self.budgets.charge(Account::OwnRelays(agency), now, Work::of_commands(bytes, checks));
        } else if before.is_none_or(|before| before == height(self)) {
            // Catching up is our own business, and is not held against the mate that helps.
            self.budgets.charge(link, now, Work::of(0, 2 * sent + reads, checks));
        }
        result
    }

    pub(super) fn penalise(&mut self, link: Link, now: Moment, why: &dyn std::fmt::Display) {
        tracing::warn!(?link, %why, "ignoring a sender for a while");
        self.budgets.charge(link, now, Work::PENALTY);
    }

    fn on_pulse(
        &mut self,
        now: Now,
        from: ServerId,
        pulse: &Pulse,
        out: &mut dyn Outlet,
    ) -> Result<(), ProofError> {
        if let Some(stamp) = pulse.highest.filter(|stamp| self.serials.is_forgotten(stamp.serial)) {
            self.verifier.stamp(Party::Server(self.me), stamp)?;
            if self.serials.account_for(stamp.serial, now.steady) {
                tracing::warn!(shown_by = %from, "the disk is older than what this server has signed, so it will rejoin its groups");
                self.forget_votes(now.steady, out);
            }
        }
        // Until the distance is known it counts as none, and a distant leader as late.
        if self.peers.on_pulse(from, now.steady, pulse) {
            self.pulse(now, from);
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

    pub(super) fn pulse(&mut self, now: Now, to: ServerId) {
        self.post.pulse(to, self.peers.pulse(to, now, self.verifier.highest(Party::Server(to))));
    }

    pub(super) fn pulse_all(&mut self, now: Now) {
        self.next_pulse = now.steady + Peers::PULSE_EVERY;
        for mate in Vec::from_iter(self.peers.mates()) {
            self.pulse(now, mate);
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
