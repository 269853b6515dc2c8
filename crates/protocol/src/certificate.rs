//! What replicas sign, and the quorums made of it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    /// `polka` is the earlier round in which a quorum prevoted this block, if it is not new.
    Proposal {
        polka: Option<Round>,
    },
    Prevote,
    Precommit,
    /// "I executed this proposal, and its header is false."
    Accusation,
    /// "I have caught up, and may vote as soon as the region adopts the edition that seats me." It
    /// names that edition, and no height or block.
    Ready,
}

/// A replica's statement about a block. Proposals and accusations share the format of prevotes and
/// precommits, so the code calls all four votes. `value` is the header's hash, or `None` for "no
/// block".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The edition that says which server has which seat.
    pub edition: EditionId,
    pub region: RegionId,
    pub height: Height,
    pub round: Round,
    pub kind: VoteKind,
    pub value: Option<Hash>,
}

impl Hashable for Vote {
    const DOMAIN: Domain = Domain::Vote;
}

impl Vote {
    /// Whether the two votes are for the same step of the same round, in which an honest replica
    /// signs only once.
    pub fn shares_slot_with(&self, other: &Vote) -> bool {
        use VoteKind::{Precommit, Prevote, Proposal};
        let same_step = matches!(
            (self.kind, other.kind),
            (Proposal { .. }, Proposal { .. }) | (Prevote, Prevote) | (Precommit, Precommit)
        );
        // In another edition the seat may be another server's.
        let place = |vote: &Vote| (vote.edition, vote.region, vote.height, vote.round);
        same_step && place(self) == place(other)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedVote {
    pub vote: Vote,
    pub seat: Seat,
    pub seal: Seal,
}

/// The seals of distinct seats, in rising order, on one vote of one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub round: Round,
    pub seals: Vec<(Seat, Seal)>,
}

/// A header with a [`Quorum`] of precommits. It is the certificate of every release, verdict and answer in
/// the block. Replicas may hold different certificates for one header: compare headers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub header: Hashed<Header>,
    pub certificate: Certificate,
}

impl Commit {
    /// The servers in the certificate's seats. Whether they really signed is for a verifier to say.
    pub fn signers(&self, world: &World) -> Vec<ServerId> {
        let Header { edition, region, .. } = *self.header;
        let seals = self.certificate.seals.iter();
        seals
            .filter_map(|(seat, _)| world.edition_named(edition)?.server_at(region, *seat))
            .collect()
    }

    /// What each seal of the certificate signs.
    pub fn vote(&self) -> Vote {
        self.header.vote(self.certificate.round, VoteKind::Precommit)
    }
}

impl Hashed<Header> {
    /// A vote for this header.
    pub fn vote(&self, round: Round, kind: VoteKind) -> Vote {
        let Header { edition, region, height, .. } = **self;
        Vote { edition, region, height, round, kind, value: Some(self.hash()) }
    }
}
