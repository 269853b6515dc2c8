//! Spreads the proof that a server has lied, so that no group lets the liar lead.
//!
//! The liar's mates need it at once. But its other groups may share no server with the one that
//! caught it, so every server also passes the first proof against each liar to all its other
//! contacts. That goes at a steady pace, because a whole agency's servers may be caught together.
//! It repeats the proof to a contact that reconnects, which may have missed it or lost its disk.
//! The council logs the conviction, and its entries tell every server of it from then on.

use std::collections::{BTreeSet, VecDeque};

use baton_group::{Envelope, Message};
use baton_protocol::*;

use crate::{node::services::Services, tuning::PROOFS_PER_HEARTBEAT};

#[derive(Default)]
pub(super) struct ProofGossip {
    /// The proofs that can wait: whom each is against, and whom it is for. A contact is here at most
    /// once for each liar.
    untold: VecDeque<(ServerId, ServerId)>,
}

impl ProofGossip {
    /// Stores a checked proof, and passes it on if it names a new liar. Returns whether it was new.
    pub fn take(
        &mut self,
        services: &mut Services,
        contacts: &BTreeSet<ServerId>,
        evidence: Evidence,
        servers: Vec<ServerId>,
    ) -> bool {
        let (world, store) = (services.world.clone(), &mut services.store);
        if !store.proofs.add(&mut store.log, &world, evidence.clone(), servers.clone()) {
            return false;
        }
        let (region, kind) = (evidence.region(), evidence.kind());
        let (offence, meaning) = (kind.name(), kind.meaning());
        tracing::warn!(%region, offence, ?servers, meaning, "misbehaviour is proven");
        let guilty = evidence.standing_offences(&world).into_iter().map(|it| it.server);
        let liars = Vec::from_iter(guilty.filter(|it| services.peers.convict(*it)));
        let mates = Vec::from_iter(liars.iter().map(|liar| world.edition().mates_of(*liar)));
        for &contact in contacts {
            if mates.iter().any(|mates| mates.contains(&contact)) {
                show(services, contact, evidence.clone());
            } else {
                self.untold.extend(liars.iter().map(|liar| (*liar, contact)));
            }
        }
        true
    }

    /// Sends the next few proofs that can wait. When there are none, it shows each mate that has lied
    /// the proof against it, in case it has since been repaired. One that took itself for a clean seat
    /// would pass over the other liars in vain. It shows the council too, until that has logged it.
    pub fn spread(
        &mut self,
        services: &mut Services,
        contacts: &BTreeSet<ServerId>,
        entry: &ClockEntry,
    ) {
        if self.untold.is_empty() {
            let Services { world, peers, .. } = &*services;
            let seats = entry.council(world).servers().iter().filter(|it| contacts.contains(it));
            for liar in peers.mates().filter(|mate| peers.is_convicted(*mate)) {
                self.untold.push_back((liar, liar));
                if entry.annex.convictions.standing(world).all(|it| it.server != liar) {
                    self.untold.extend(seats.clone().map(|seat| (liar, *seat)));
                }
            }
        }
        let count = self.untold.len().min(PROOFS_PER_HEARTBEAT);
        for (liar, contact) in Vec::from_iter(self.untold.drain(..count)) {
            if let Some(evidence) = services.store.proofs.against(&services.world, liar).cloned() {
                show(services, contact, evidence);
            }
        }
    }
}

/// Goes by the council's record and by the stored proofs that still stand. Returns the first of those
/// that the record lacks.
pub(super) fn review(services: &mut Services, entry: &ClockEntry) -> Vec<Evidence> {
    let Services { world, store, peers, .. } = services;
    store.proofs.drop_pardoned(world);
    let logged = &entry.annex.convictions;
    let proven = store.proofs.evidence().flat_map(|it| it.standing_offences(world));
    peers.convict_only(logged.standing(world).chain(proven).map(|it| it.server));
    let is_news = |proof: &&Evidence| {
        proof.standing_offences(world).iter().any(|it| logged.lacks(it, world.edition()))
    };
    store.proofs.evidence().filter(is_news).take(CHARGES_MAX).cloned().collect()
}

/// Sends a contact one proof against each liar with which that contact shares a group.
pub(super) fn remind_of_liars(services: &mut Services, server: ServerId) {
    if services.store.proofs.evidence().next().is_none() {
        return;
    }
    let mut unproven = services.world.edition().mates_of(server);
    let proofs = services.store.proofs.evidence().filter(|proof| {
        let offences = proof.standing_offences(&services.world);
        offences.iter().filter(|it| unproven.remove(&it.server)).count() > 0
    });
    for evidence in Vec::from_iter(proofs.cloned()) {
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
