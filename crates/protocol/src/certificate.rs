//! What replicas sign, and the quorums made of it.

use std::io;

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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub round: Round,
    pub seals: Vec<(Seat, Seal)>,
    /// How the vote covers the header that goes with this, if that region shares its chain.
    pub crew: Option<CrewPath>,
}

/// The way from one region's header to the vote of its crew, which is for the root of a
/// [`MerkleTree`] over the next header of each [sibling](Edition::siblings).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CrewPath {
    pub anchor: RegionId,
    /// That of the anchor's header.
    pub height: Height,
    pub path: Vec<Hash>,
}

impl CrewPath {
    pub const NODES_MAX: usize = SIBLINGS_MAX.next_power_of_two().ilog2() as usize;
}

impl Certificate {
    /// Stands in the place of the round, ahead of a crew's path. No group gets to such a round, so
    /// the certificate of a region that has a chain of its own has the bytes that it had in format 8.
    const CREW_MARK: Round = Round(u32::MAX);

    /// One whose seals are on the very vote that goes with it.
    pub fn new(round: Round, seals: Vec<(Seat, Seal)>) -> Self {
        Self { round, seals, crew: None }
    }

    /// What each seal signs, if it is a certificate of this header.
    pub fn vote(&self, header: &Hashed<Header>, kind: VoteKind) -> Vote {
        let own = header.vote(self.round, kind);
        self.crew.as_ref().map_or(own, |CrewPath { anchor, height, path }| {
            let value = Some(merkle::root_above(header.hash(), path));
            Vote { region: *anchor, height: *height, value, ..own }
        })
    }

    /// The region and the height that its vote bears, which take no hashing to find.
    pub fn place(&self, header: &Header) -> (RegionId, Height) {
        self.crew.as_ref().map_or((header.region, header.height), |it| (it.anchor, it.height))
    }
}

impl BorshSerialize for Certificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.crew.is_some() || self.round == Self::CREW_MARK {
            (Self::CREW_MARK, &self.crew).serialize(writer)?;
        }
        (self.round, &self.seals).serialize(writer)
    }
}

impl BorshDeserialize for Certificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let round = Round::deserialize_reader(reader)?;
        if round != Self::CREW_MARK {
            return Ok(Self::new(round, Vec::deserialize_reader(reader)?));
        }
        let (crew, round, seals) = <(Option<CrewPath>, _, _)>::deserialize_reader(reader)?;
        let is_sound = match &crew {
            Some(crew) => crew.path.len() <= CrewPath::NODES_MAX,
            None => round == Self::CREW_MARK,
        };
        is_sound.then_some(Self { round, seals, crew }).ok_or(io::ErrorKind::InvalidData.into())
    }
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
        self.certificate.vote(&self.header, VoteKind::Precommit)
    }
}

impl Hashed<Header> {
    /// A vote for this header.
    pub fn vote(&self, round: Round, kind: VoteKind) -> Vote {
        let Header { edition, region, height, .. } = **self;
        Vote { edition, region, height, round, kind, value: Some(self.hash()) }
    }
}
