//! Spreads the proof that a server has lied, so that no group lets the liar lead.
//!
//! The liar's other groups may share no server with the one that caught it. So every server passes
//! the first proof against each liar to all its contacts. It repeats the proof to a contact that
//! reconnects, which may have missed it or lost its disk.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message};
use baton_protocol::*;

use super::Node;
use crate::tuning::REMIND_LIARS_EVERY;

impl Node {
    pub(super) fn convict(&mut self, evidence: Evidence, servers: Vec<ServerId>) {
        let (offence, region) = (evidence.name(), evidence.region());
        if self.store.add_evidence(evidence.clone(), servers.clone()) {
            tracing::warn!(%region, offence, ?servers, "misbehaviour is proven");
        }
        if servers.into_iter().filter(|server| self.peers.convict(*server)).count() > 0 {
            for contact in self.contacts.clone() {
                self.show(contact, evidence.clone());
            }
        }
    }

    /// Sends a contact one proof against each liar with which that contact shares a group.
    pub(super) fn remind_of_liars(&mut self, server: ServerId) {
        if self.store.convictions().next().is_none() || !self.contacts.contains(&server) {
            return;
        }
        let mut unproven = self.world.edition().mates_of(server);
        let proofs = self
            .store
            .convictions()
            .filter(|(liars, _)| liars.iter().filter(|liar| unproven.remove(*liar)).count() > 0);
        for evidence in Vec::from_iter(proofs.map(|(_, evidence)| evidence.clone())) {
            self.show(server, evidence);
        }
    }

    /// Shows each mate that has lied the proof against it, in case it has since been repaired. One
    /// that took itself for a clean seat would pass over the other liars in vain.
    pub(super) fn remind_liars(&mut self, now: Moment) {
        if now < self.next_reminder {
            return;
        }
        self.next_reminder = now + REMIND_LIARS_EVERY;
        let mut proofs = BTreeMap::new();
        for (liars, evidence) in self.store.convictions() {
            for liar in liars.iter().filter(|liar| self.peers.is_mate(**liar)) {
                proofs.entry(*liar).or_insert_with(|| evidence.clone());
            }
        }
        proofs.into_iter().for_each(|(liar, evidence)| self.show(liar, evidence));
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
