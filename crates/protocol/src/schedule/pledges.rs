//! Proof that a group has not gone on without a schedule.
//!
//! [`Receipts`] show that a schedule came in time, but a liar can hold back the last of them. So they
//! only lead a server to pledge, which it does only while its region has not left the schedule behind.
//! It then keeps the region from doing so. The pledges of a quorum of one group put the schedule in
//! force, however late they come, since that group cannot have gone on without it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// The pledges that servers of one region have signed for a schedule.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledges {
    region: RegionId,
    signatures: Receipts,
}

impl Pledges {
    pub fn none(region: RegionId) -> Self {
        Self { region, signatures: Receipts::default() }
    }

    pub fn by(
        server: ServerId,
        key: &SecretKey,
        world: &World,
        (schedule, region): (Hash, RegionId),
    ) -> Self {
        let signatures = Receipts::by(server, key, world, Self::subject(schedule, region));
        Self { region, signatures }
    }

    pub fn region(&self) -> RegionId {
        self.region
    }

    /// Once they are checked, each is another agency's.
    pub fn count(&self) -> usize {
        self.signatures.count()
    }

    /// As [`Receipts::gather`]. Pledges for another region are false.
    pub fn gather(
        &mut self,
        world: &World,
        (schedule, offered): (Hash, &Self),
        counts: impl Fn(ServerId) -> bool,
    ) -> Result<u64, ProofError> {
        let subject = Self::subject(schedule, self.region);
        self.signatures.gather(world, (subject, &offered.signatures), counts)
    }

    pub fn retain(&mut self, counts: impl Fn(ServerId) -> bool) {
        self.signatures.retain(counts);
    }

    fn subject(schedule: Hash, region: RegionId) -> Hash {
        Hash::of(Domain::SchedulePledge, &(schedule, region))
    }
}

/// A schedule that a server has pledged for, with what it takes to have its mates do the same.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledged {
    pub signed: Arc<SignedSchedule>,
    pub receipts: Receipts,
    pub pledges: Pledges,
    /// How far the server may vote without the schedule, in steps from the first tick that it changes.
    pub horizon_steps: u32,
}

impl Pledged {
    /// A server has at most one with each key.
    pub fn key(&self) -> (Rank, RegionId) {
        (self.signed.schedule.rank(), self.pledges.region)
    }
}
