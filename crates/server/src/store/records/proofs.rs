//! The proofs of misbehaviour that the server has verified.

use std::collections::BTreeMap;

use baton_protocol::{Evidence, RegionId, ServerId, World};

use crate::store::log::{Log, entry::Entry};

/// The key of a stored proof. One is kept for each set of culprits and kind of offence, and for
/// each forked region. A vote that a server may have forgotten does not stand for a later lie.
type Offence = (Vec<ServerId>, &'static str, Option<RegionId>, bool);

fn offence(evidence: &Evidence, servers: Vec<ServerId>) -> Offence {
    let forked = matches!(evidence, Evidence::Fork(_)).then(|| evidence.region());
    (servers, evidence.name(), forked, evidence.may_be_forgetting())
}

/// Each with a time of day by which it had been verified.
#[derive(Default)]
pub(crate) struct Proofs(BTreeMap<Offence, (Evidence, i64)>);

impl Proofs {
    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.0.values().map(|(evidence, _)| evidence)
    }

    /// Each proof, with the servers that it convicts.
    pub fn convictions(&self) -> impl Iterator<Item = (&[ServerId], &Evidence)> {
        self.0.iter().map(|((servers, ..), (evidence, _))| (&servers[..], evidence))
    }

    /// The log is not told. A start drops them again, and a new segment does not repeat them.
    pub fn drop_lapsed(&mut self, world: &World) {
        self.0.retain(|_, (it, unix_us)| !it.has_lapsed(world, *unix_us));
    }

    /// Stores a proof unless we have one of the same offence, and returns whether it was new.
    pub fn add(
        &mut self,
        log: &mut Log,
        evidence: Evidence,
        servers: Vec<ServerId>,
        unix_us: i64,
    ) -> bool {
        let offence = offence(&evidence, servers.clone());
        let new = !self.0.contains_key(&offence);
        if new {
            log.append(&Entry::DatedEvidence(evidence.clone(), servers, unix_us));
            self.0.insert(offence, (evidence, unix_us));
        }
        new
    }

    pub fn recall(&mut self, evidence: Evidence, servers: Vec<ServerId>, unix_us: i64) {
        self.0.insert(offence(&evidence, servers), (evidence, unix_us));
    }

    pub fn restate(&self, log: &mut Log) {
        for ((servers, ..), (evidence, unix_us)) in &self.0 {
            log.append(&Entry::DatedEvidence(evidence.clone(), servers.clone(), *unix_us));
        }
    }
}
