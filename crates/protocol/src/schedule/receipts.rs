//! Proof that a schedule came in time.
//!
//! The agencies' signatures say nothing of when a schedule was handed in, so whoever has them could
//! keep it for later. A server therefore signs a receipt for one that it gets in time, and goes on to
//! the round of [`Pledges`] only on the receipts of 2f+1 agencies' servers.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipts(Vec<(ServerId, Signature)>);

impl Receipts {
    pub fn by(server: ServerId, key: &SecretKey, world: &World, schedule: Hash) -> Self {
        Self(vec![(server, key.sign(&Self::signed_bytes(world, schedule).0))])
    }

    /// Once they are checked, each is another agency's.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Adds those of servers that `counts` lets through, one for each agency, until there is a quorum.
    /// Returns how many signatures it checked, or an error at the first that is false.
    pub fn gather(
        &mut self,
        world: &World,
        (schedule, offered): (Hash, &Self),
        counts: impl Fn(ServerId) -> bool,
    ) -> Result<u64, ProofError> {
        let (edition, signed) = (world.edition(), Self::signed_bytes(world, schedule));
        let mut agencies = BTreeSet::from_iter(self.0.iter().map(|it| edition.agency_of(it.0)));
        let before = self.count();
        for (server, signature) in offered.0.iter().take(world.quorum()) {
            let key = edition.checking_key(Party::Server(*server));
            if let Some(key) = key.filter(|_| self.count() < world.quorum() && counts(*server))
                && agencies.insert(edition.agency_of(*server))
            {
                key.accepts(&signed.0, signature).then_some(()).ok_or(ProofError::BadSignature)?;
                self.0.push((*server, *signature));
            }
        }
        Ok((self.count() - before) as u64)
    }

    pub(super) fn retain(&mut self, counts: impl Fn(ServerId) -> bool) {
        self.0.retain(|(server, _)| counts(*server));
    }

    fn signed_bytes(world: &World, schedule: Hash) -> Hash {
        Hash::of(Domain::ScheduleReceipt, &(world.id(), schedule))
    }
}
