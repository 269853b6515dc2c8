//! Proof that a schedule came in time.
//!
//! The agencies' signatures say nothing of when a schedule was handed in, so whoever has them could
//! keep it for later. A server therefore signs a receipt for one that it gets in time, and a group goes
//! on to the round of [`Pledges`] only on the receipts of a quorum of its own servers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipts(Vec<(ServerId, Signature)>);

impl Receipts {
    pub fn by(server: ServerId, key: &SecretKey, world: &World, schedule: Hash) -> Self {
        Self(vec![(server, key.sign(&Self::signed_bytes(world, schedule).0))])
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Once they are checked, none comes twice.
    pub fn signers(&self) -> impl Iterator<Item = ServerId> {
        self.0.iter().map(|(server, _)| *server)
    }

    pub fn is_signed_by(&self, server: ServerId) -> bool {
        self.signers().any(|it| it == server)
    }

    pub fn has_quorum_of(&self, world: &World, roster: &[ServerId]) -> bool {
        roster.iter().filter(|it| self.is_signed_by(**it)).count() >= world.quorum()
    }

    /// Adds those of servers that `counts` lets through. Returns how many signatures it checked, or an
    /// error at the first that is false.
    pub fn gather(
        &mut self,
        world: &World,
        (schedule, offered): (Hash, &Self),
        counts: impl Fn(ServerId) -> bool,
    ) -> Result<u64, ProofError> {
        let (edition, signed) = (world.edition(), Self::signed_bytes(world, schedule));
        let before = self.count();
        for (server, signature) in offered.0.iter().take(edition.servers().len()) {
            let key = edition.checking_key(Party::Server(*server));
            if let Some(key) = key.filter(|_| counts(*server) && !self.is_signed_by(*server)) {
                key.accepts(&signed.0, signature).then_some(()).ok_or(ProofError::BadSignature)?;
                self.0.push((*server, *signature));
            }
        }
        Ok((self.count() - before) as u64)
    }

    pub fn retain(&mut self, mut counts: impl FnMut(ServerId) -> bool) {
        self.0.retain(|(server, _)| counts(*server));
    }

    fn signed_bytes(world: &World, schedule: Hash) -> Hash {
        Hash::of(Domain::ScheduleReceipt, &(world.id(), schedule))
    }
}
