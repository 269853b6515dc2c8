//! Proof that a region has reached a tick.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Commit, Hashed, Header, ProofError, RegionId, Tick, Verifier, VoteKind};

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
        let header = match self {
            Self::Committed(commit) => &commit.header,
            Self::Locked(header, _) => header,
        };
        (header.region, header.last_tick)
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
