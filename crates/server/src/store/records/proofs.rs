//! The proofs of misbehaviour that the server has verified.

use std::collections::BTreeMap;

use baton_protocol::{Evidence, OffenceKind, RegionId, ServerId, World};

use crate::store::log::{Log, entry::Entry};

/// The key of a stored proof. One is kept for each set of culprits and kind of offence, and for
/// each forked region.
type Offence = (Vec<ServerId>, OffenceKind, Option<RegionId>);

fn offence(evidence: &Evidence, servers: Vec<ServerId>) -> Offence {
    let forked = matches!(evidence, Evidence::Fork(_)).then(|| evidence.region());
    (servers, evidence.kind(), forked)
}

/// One that can no longer be verified convicts nobody. It is kept so that readers can be told of it.
#[derive(Default)]
pub(crate) struct Proofs(BTreeMap<Offence, Evidence>);

impl Proofs {
    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.0.values()
    }

    /// One that still convicts this server.
    pub fn against(&self, world: &World, liar: ServerId) -> Option<&Evidence> {
        let naming = self.0.iter().filter(|((servers, ..), _)| servers.contains(&liar));
        let mut proofs = naming.map(|(_, proof)| proof);
        proofs.find(|proof| proof.standing_offences(world).iter().any(|it| it.server == liar))
    }

    /// The log is not told. A start drops them again, and a new segment does not repeat them.
    pub fn drop_pardoned(&mut self, world: &World) {
        self.0.retain(|_, it| !it.is_pardoned(world));
    }

    /// Stores a proof unless we have one of the same offence that still counts. Returns whether it was new.
    pub fn add(
        &mut self,
        log: &mut Log,
        world: &World,
        evidence: Evidence,
        servers: Vec<ServerId>,
    ) -> bool {
        let offence = offence(&evidence, servers.clone());
        let counts = |it: &Evidence| it.is_verifiable(world) && !it.is_pardoned(world);
        let new = !self.0.get(&offence).is_some_and(counts) && counts(&evidence);
        if new {
            log.append(&Entry::Evidence(evidence.clone(), servers));
            self.0.insert(offence, evidence);
        }
        new
    }

    pub fn recall(&mut self, evidence: Evidence, servers: Vec<ServerId>) {
        self.0.insert(offence(&evidence, servers), evidence);
    }

    pub fn restate(&self, log: &mut Log) {
        for ((servers, ..), evidence) in &self.0 {
            log.append(&Entry::Evidence(evidence.clone(), servers.clone()));
        }
    }
}
