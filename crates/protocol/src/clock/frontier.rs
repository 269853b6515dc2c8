//! Proof that a region has reached a tick.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, Commit, Hashed, Header, ProofError, RegionId, RosterAge, ServerId, Tick, Verifier,
    VoteKind, World,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Frontier {
    Committed(Arc<Commit>),
    /// With its polka. A commit reaches the disk a moment after clients hear of it, so after a power
    /// cut the locks may be its only trace.
    Locked(Hashed<Header>, Certificate),
}

impl Frontier {
    pub fn tick(&self) -> Tick {
        self.played().1
    }

    /// Its region, and that tick.
    pub fn played(&self) -> (RegionId, Tick) {
        (self.header().region, self.header().last_tick)
    }

    fn header(&self) -> &Header {
        match self {
            Self::Committed(commit) => &commit.header,
            Self::Locked(header, _) => header,
        }
    }

    /// The servers that certified it, if the region's seats have changed once since.
    pub fn former_roster<'a>(&self, world: &'a World) -> Option<&'a [ServerId]> {
        let (newest, header) = (world.edition(), self.header());
        let age = newest.roster_age(header.region, header.edition);
        (age == RosterAge::Changed).then(|| newest.former_group(header.region))
    }

    pub fn verify(&self, verifier: &mut Verifier) -> Result<(), ProofError> {
        match self {
            Self::Committed(commit) => verifier.commit(commit),
            Self::Locked(header, polka) => {
                verifier.quorum_for(header, VoteKind::Prevote, polka)?;
                verifier.require_open(header)
            }
        }
    }
}
