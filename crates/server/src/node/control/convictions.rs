//! Spreads the proof that a server has lied, so that no group lets the liar lead.
//!
//! The liar's mates need it at once. But its other groups may share no server with the one that
//! caught it, so every server also passes the first proof against each liar to all its other
//! contacts. That goes at a steady pace, because a whole agency's servers may be caught together.
//! It repeats the proof to a contact that reconnects, which may have missed it or lost its disk.

use std::collections::{BTreeSet, VecDeque};

use baton_group::{Envelope, Message};
use baton_protocol::*;

use crate::{node::services::Services, tuning::PROOFS_PER_HEARTBEAT};

#[derive(Default)]
pub(super) struct Convictions {
    /// The proofs that can wait: whom each is against, and whom it is for. A contact is here at most
    /// once for each liar.
    untold: VecDeque<(ServerId, ServerId)>,
}

impl Convictions {
    pub fn convict(
        &mut self,
        services: &mut Services,
        contacts: &BTreeSet<ServerId>,
        (evidence, servers): (Evidence, Vec<ServerId>),
        unix_us: i64,
    ) {
        let (offence, region) = (evidence.name(), evidence.region());

        if services.store.proofs.add(
            &mut services.store.log,
            evidence.clone(),
            servers.clone(),
            unix_us,
        ) {
            tracing::warn!(%region, offence, ?servers, "misbehaviour is proven");
        }
        let liars = Vec::from_iter(servers.into_iter().filter(|it| services.peers.convict(*it)));
        if liars.is_empty() {
            return;
        }
        let world = services.world.clone();
        let edition = world.edition();
        let mates = Vec::from_iter(liars.iter().map(|liar| edition.mates_of(*liar)));
        for &contact in contacts {
            if mates.iter().any(|mates| mates.contains(&contact)) {
                show(services, contact, evidence.clone());
            } else {
                self.untold.extend(liars.iter().map(|liar| (*liar, contact)));
            }
        }
    }

    /// Sends the next few proofs that can wait. When there are none, it shows each mate that has lied
    /// the proof against it, in case it has since been repaired. One that took itself for a clean seat
    /// would pass over the other liars in vain.
    pub fn spread(&mut self, services: &mut Services) {
        if self.untold.is_empty() {
            let liars = services.peers.mates().filter(|mate| services.peers.is_convicted(*mate));
            self.untold.extend(liars.map(|liar| (liar, liar)));
        }
        let count = self.untold.len().min(PROOFS_PER_HEARTBEAT);
        for (liar, contact) in Vec::from_iter(self.untold.drain(..count)) {
            let proof =
                services.store.proofs.convictions().find(|(liars, _)| liars.contains(&liar));
            if let Some(evidence) = proof.map(|(_, evidence)| evidence.clone()) {
                show(services, contact, evidence);
            }
        }
    }
}

/// Goes by the stored proofs that still stand. Call it at a start, and after an amendment.
pub(super) fn review(services: &mut Services) {
    services.store.proofs.drop_lapsed(&services.world);
    services
        .peers
        .convict_only(services.store.proofs.convictions().flat_map(|(liars, _)| liars).copied());
}

/// Sends a contact one proof against each liar with which that contact shares a group.
pub(super) fn remind_of_liars(services: &mut Services, server: ServerId) {
    if services.store.proofs.convictions().next().is_none() {
        return;
    }
    let mut unproven = services.world.edition().mates_of(server);
    let proofs = services
        .store
        .proofs
        .convictions()
        .filter(|(liars, _)| liars.iter().filter(|liar| unproven.remove(*liar)).count() > 0);
    for evidence in Vec::from_iter(proofs.map(|(_, evidence)| evidence.clone())) {
        show(services, server, evidence);
    }
}

fn show(services: &mut Services, to: ServerId, evidence: Evidence) {
    // Address the evidence to the region that it concerns, if the server hosts that, since that
    // replica acts on it at once. Otherwise any of its replicas can check it.
    let concerned =
        services.world.edition().seat_of(evidence.region(), to).map(|_| evidence.region());
    if let Some(region) = concerned.or_else(|| services.world.edition().hosted_by(to).next()) {
        let envelope = Envelope { region, message: Message::Evidence(evidence) };
        services.sender.add([to], envelope);
    }
}
