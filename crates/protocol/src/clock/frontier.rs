//! Proof that a region has reached a tick.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, Commit, CrewPath, Hashed, Header, ProofError, Round, Seconding, Tick, Verifier,
    VoteKind, World,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Frontier {
    Committed(Arc<Commit>),
    /// With its polka. A commit reaches the disk a moment after clients hear of it, so after a power
    /// cut the locks may be its only trace.
    Locked(Hashed<Header>, Certificate),
    /// The same for a lone lock, which has no polka. The header is that of the crew's anchor.
    Seconded(Hashed<Header>, Option<CrewPath>, Box<Seconding>),
}

impl Frontier {
    /// How many of a group must say that they have backed no block beyond a tick, for it to have no
    /// frontier there. A seconded block may have only one honest signer, so among four that is all.
    pub fn seats_to_rule_out(world: &World) -> usize {
        if world.f() == 1 { world.group_size() } else { world.quorum() }
    }

    pub fn tick(&self) -> Tick {
        match self {
            Self::Committed(commit) => commit.header.last_tick,
            Self::Locked(header, _) | Self::Seconded(header, ..) => header.last_tick,
        }
    }

    pub fn verify(&self, verifier: &mut Verifier) -> Result<(), ProofError> {
        match self {
            Self::Committed(commit) => verifier.commit(commit),
            Self::Locked(header, polka) => {
                verifier.quorum_for(header, VoteKind::Prevote, polka)?;
                verifier.require_open(header)
            }
            Self::Seconded(header, crew, seconding) => {
                let place = Certificate { round: Round(0), seals: Vec::new(), crew: crew.clone() };
                let prevote = place.vote(header, VoteKind::Prevote);
                let edition = verifier.world().edition_named(header.edition);
                let anchor = edition.and_then(|it| it.siblings(header.region).first().copied());
                seconding.verify(verifier)?;
                if prevote != seconding.prevote.vote || anchor != Some(prevote.region) {
                    return Err(ProofError::WrongContent);
                }
                verifier.require_open(header)
            }
        }
    }
}
