//! Spreads the proof that a server has lied, so that no group lets the liar lead.
//!
//! The liar's mates need it at once. But its other groups may share no server with the one that
//! caught it. So the council's seats are shown it too, at a steady pace, because a whole agency's servers
//! may be caught together. They log the conviction, and their entries tell every server of it. Only if that
//! does not happen does each server pass the proof to all its contacts.
//! It is repeated to a mate of the liar that reconnects, which may have missed it or lost its disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_group::{Envelope, Message};
use baton_protocol::*;

use crate::{
    node::services::Services,
    tuning::{CONVICTION_AWAITED, PROOF_REPEATED_EVERY, PROOFS_PER_HEARTBEAT},
};

#[derive(Default)]
pub(super) struct ProofGossip {
    /// The liars that we can prove and the council has yet to log.
    unlogged: BTreeMap<ServerId, Case>,
    next_reminder: Moment,
}

struct Case {
    /// When all contacts are to be told, unless they have been.
    overdue_at: Option<Moment>,
    next_repeat: Moment,
    untold: VecDeque<ServerId>,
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
        for &contact in contacts.iter().filter(|it| mates.iter().any(|mates| mates.contains(it))) {
            show(services, contact, evidence.clone());
        }
        true
    }

    /// Sends the next few proofs that the council has yet to log. It also shows each mate that has lied
    /// the proof against it, in case it has since been repaired. One that took itself for a clean seat
    /// would pass over the other liars in vain.
    pub fn spread(
        &mut self,
        now: Moment,
        services: &mut Services,
        contacts: &BTreeSet<ServerId>,
        entry: &ClockEntry,
    ) {
        self.review_cases(now, services, contacts, entry);
        // The liars take turns, so that each is soon known to some seat.
        let mut due = Vec::new();
        while due.len() < PROOFS_PER_HEARTBEAT
            && let Some((liar, case)) = (self.unlogged.iter_mut())
                .filter(|(_, case)| !case.untold.is_empty())
                .min_by_key(|(liar, case)| (case.next_repeat, liar.0.wrapping_sub(services.me.0)))
        {
            case.next_repeat = now + PROOF_REPEATED_EVERY;
            due.extend(case.untold.pop_front().map(|contact| (*liar, contact)));
        }
        if now >= self.next_reminder {
            self.next_reminder = now + PROOF_REPEATED_EVERY;
            let peers = &services.peers;
            due.extend(peers.mates().filter(|it| peers.is_convicted(*it)).map(|it| (it, it)));
        }
        for (liar, contact) in due {
            if let Some(evidence) = services.store.proofs.against(&services.world, liar).cloned() {
                show(services, contact, evidence);
            }
        }
    }

    fn review_cases(
        &mut self,
        now: Moment,
        Services { world, me, store, .. }: &Services,
        contacts: &BTreeSet<ServerId>,
        entry: &ClockEntry,
    ) {
        let proven = store.proofs.evidence().flat_map(|it| it.standing_offences(world));
        let unlogged = proven.filter(|it| entry.annex.convictions.lacks(it, world.edition()));
        let liars = BTreeSet::from_iter(unlogged.map(|it| it.server));
        self.unlogged.retain(|liar, _| liars.contains(liar));
        for liar in liars {
            let case = self.unlogged.entry(liar).or_insert_with(|| Case {
                overdue_at: Some(now + CONVICTION_AWAITED),
                next_repeat: Moment(0),
                untold: VecDeque::new(),
            });
            if case.overdue_at.take_if(|at| *at <= now).is_some() {
                case.untold = contacts.iter().copied().collect();
            } else if case.untold.is_empty() && case.next_repeat <= now {
                let seats = entry.council(world).servers().iter().copied();
                case.untold = seats.filter(|it| contacts.contains(it)).collect();
            } else {
                continue;
            }
            // Servers begin with different ones, so that none is sent all proofs at once.
            let first = me.index().checked_rem(case.untold.len());
            case.untold.rotate_left(first.unwrap_or(0));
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
