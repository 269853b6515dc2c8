//! Spreads the proof that a server has lied, so that no group lets the liar lead.
//!
//! The liar's mates need it at once. But its other groups may share no server with the one that
//! caught it, so every server also passes the first proof against each liar to all its other
//! contacts. That goes at a steady pace, because a whole agency's servers may be caught together.
//! It repeats the proof to a contact that reconnects, which may have missed it or lost its disk.

use std::collections::VecDeque;

use baton_group::{Envelope, Message};
use baton_protocol::*;

use super::Node;
use crate::tuning::PROOFS_PER_HEARTBEAT;

/// The proofs that can wait: whom each is against, and whom it is for. A contact is here at most
/// once for each liar.
pub(super) type Untold = VecDeque<(ServerId, ServerId)>;

impl Node {
    pub(super) fn convict(&mut self, now: Moment, evidence: Evidence, servers: Vec<ServerId>) {
        let (offence, region) = (evidence.name(), evidence.region());
        let unix_us = self.own_epoch_us.saturating_add_unsigned(now.0);
        if self.store.proofs.add(&mut self.store.log, evidence.clone(), servers.clone(), unix_us) {
            tracing::warn!(%region, offence, ?servers, "misbehaviour is proven");
        }
        let liars = Vec::from_iter(servers.into_iter().filter(|it| self.peers.convict(*it)));
        if liars.is_empty() {
            return;
        }
        let edition = self.world.edition();
        let mates = Vec::from_iter(liars.iter().map(|liar| edition.mates_of(*liar)));
        for contact in self.contacts.clone() {
            if mates.iter().any(|mates| mates.contains(&contact)) {
                self.show(contact, evidence.clone());
            } else {
                self.untold.extend(liars.iter().map(|liar| (*liar, contact)));
            }
        }
    }

    /// Goes by the stored proofs that still stand. Call it at a start, and after an amendment.
    pub(super) fn review_convictions(&mut self) {
        self.store.proofs.drop_lapsed(&self.world);
        self.peers
            .convict_only(self.store.proofs.convictions().flat_map(|(liars, _)| liars).copied());
    }

    /// Sends the next few proofs that can wait. When there are none, it shows each mate that has lied
    /// the proof against it, in case it has since been repaired. One that took itself for a clean seat
    /// would pass over the other liars in vain.
    pub(super) fn spread_proofs(&mut self) {
        if self.untold.is_empty() {
            let liars = self.peers.mates().filter(|mate| self.peers.is_convicted(*mate));
            self.untold.extend(liars.map(|liar| (liar, liar)));
        }
        let count = self.untold.len().min(PROOFS_PER_HEARTBEAT);
        for (liar, contact) in Vec::from_iter(self.untold.drain(..count)) {
            let proof = self.store.proofs.convictions().find(|(liars, _)| liars.contains(&liar));
            if let Some(evidence) = proof.map(|(_, evidence)| evidence.clone()) {
                self.show(contact, evidence);
            }
        }
    }

    /// Sends a contact one proof against each liar with which that contact shares a group.
    pub(super) fn remind_of_liars(&mut self, server: ServerId) {
        if self.store.proofs.convictions().next().is_none() || !self.contacts.contains(&server) {
            return;
        }
        let mut unproven = self.world.edition().mates_of(server);
        let proofs =
            self.store.proofs.convictions().filter(|(liars, _)| {
                liars.iter().filter(|liar| unproven.remove(*liar)).count() > 0
            });
        for evidence in Vec::from_iter(proofs.map(|(_, evidence)| evidence.clone())) {
            self.show(server, evidence);
        }
    }

    fn show(&mut self, to: ServerId, evidence: Evidence) {
        // Address the evidence to the region that it concerns, if the server hosts that, since that
        // replica acts on it at once. Otherwise any of its replicas can check it.
        let concerned =
            self.world.edition().seat_of(evidence.region(), to).map(|_| evidence.region());
        if let Some(region) = concerned.or_else(|| self.world.edition().hosted_by(to).next()) {
            let envelope = Envelope { region, message: Message::Evidence(evidence) };
            self.sender.add([to], envelope);
        }
    }
}
