//! Proof of misbehaviour that anyone can check with the world file alone.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// One seat signed two different votes for the same step of the same round.
    Equivocation(Box<[SignedVote; 2]>),
    /// f+1 seats, so at least one honest, executed a proposal and found its header false.
    FalseBlock { proposal: Box<SignedVote>, accusers: Vec<(Seat, Seal)> },
    /// Two certified headers for one height or one tick: more than f of the group collude.
    Fork([Arc<Commit>; 2]),
}

impl Evidence {
    /// Whether no honest server signs both. One whose disk may be old can repeat a step, and so marks its
    /// prevotes and precommits as [doubtful](Seal::is_doubtful). No quorum rests on those alone.
    pub fn is_equivocation(a: &SignedVote, b: &SignedVote) -> bool {
        let is_excused = |it: &SignedVote| {
            it.seal.is_doubtful() && matches!(it.vote.kind, VoteKind::Prevote | VoteKind::Precommit)
        };
        a.seat == b.seat
            && a.vote.shares_slot_with(&b.vote)
            && a.vote != b.vote
            && !(is_excused(a) || is_excused(b))
    }

    pub fn region(&self) -> RegionId {
        match self {
            Self::Equivocation(pair) => pair[0].vote.region,
            Self::FalseBlock { proposal, .. } => proposal.vote.region,
            Self::Fork(pair) => pair[0].header.region,
        }
    }

    pub fn kind(&self) -> OffenceKind {
        match self {
            Self::Equivocation(_) => OffenceKind::Equivocation,
            Self::FalseBlock { .. } => OffenceKind::FalseBlock,
            Self::Fork(_) => OffenceKind::Fork,
        }
    }

    pub fn name(&self) -> &'static str {
        self.kind().name()
    }

    /// Checks the proof, and names the servers that it shows to be guilty, pardoned or not.
    /// It is [`ProofError::Retired`] unless it [is verifiable](Evidence::is_verifiable).
    pub fn verify(&self, verifier: &mut Verifier) -> Result<Vec<ServerId>, ProofError> {
        let holds = |condition: bool| condition.then_some(()).ok_or(ProofError::WrongContent);
        match self {
            Self::Equivocation(pair) => {
                let [a, b] = &**pair;
                holds(Self::is_equivocation(a, b))?;
                verifier.vote(a).and(verifier.vote(b))?;
            }
            Self::FalseBlock { proposal, accusers } => {
                holds(matches!(proposal.vote.kind, VoteKind::Proposal { .. }))?;
                verifier.vote(proposal)?;
                let accusation = Vote { kind: VoteKind::Accusation, ..proposal.vote };
                verifier.seals(&accusation, accusers, verifier.world().f() + 1)?;
            }
            Self::Fork([a, b]) => {
                holds(a.header.rivals(&b.header))?;
                verifier.certificate(a).and(verifier.certificate(b))?;
            }
        }
        let world = verifier.world();
        self.is_verifiable(world).then_some(()).ok_or(ProofError::Retired)?;
        Ok(self.offences(world).iter().map(|it| it.server).collect())
    }

    /// V1: a fork counts only until its region's seats are changed, and a false block while more than f
    /// accusers keep theirs. One retired key and f liars could otherwise frame an honest proposer, or forge
    /// a rival to an old header and so freeze the region's borders. The signatures must have been checked.
    pub fn is_verifiable(&self, world: &World) -> bool {
        let newest = world.edition();
        match self {
            Self::Equivocation(_) => true,
            Self::FalseBlock { proposal, accusers } => {
                let Vote { edition, region, .. } = proposal.vote;
                let Some(then) = world.edition_named(edition) else { return false };
                let stays = |(seat, _): &&(Seat, Seal)| {
                    then.server_at(region, *seat) == newest.server_at(region, *seat)
                };
                accusers.iter().filter(stays).count() > world.f()
            }
            Self::Fork([a, b]) => {
                let edition = a.header.edition.min(b.header.edition);
                newest.roster_age(a.header.region, edition) == RosterAge::Present
            }
        }
    }

    /// What it says of each server, if it is true.
    pub fn offences(&self, world: &World) -> Vec<Offence> {
        let (vote, seats) = match self {
            Self::Equivocation(pair) => (pair[0].vote, vec![pair[0].seat]),
            Self::FalseBlock { proposal, .. } => (proposal.vote, vec![proposal.seat]),
            // Seats are guilty only if both certificates are from one round, since an honest seat may
            // precommit different blocks in different rounds. Otherwise the fork is proven, but these
            // two certificates do not say who caused it.
            Self::Fork([a, b]) => {
                let same_round = a.vote().shares_slot_with(&b.vote());
                let [mut seats, others] = [a, b].map(|it| {
                    let sure = it.certificate.seals.iter().filter(|(_, seal)| !seal.is_doubtful());
                    Vec::from_iter(sure.map(|(seat, _)| *seat))
                });
                seats.retain(|seat| same_round && others.contains(seat));
                (a.vote(), seats)
            }
        };
        let (kind, region, edition) = (self.kind(), self.region(), vote.edition);
        let server = |seat| world.edition_named(edition)?.server_at(vote.region, seat);
        let servers = seats.into_iter().filter_map(server);
        servers.map(|server| Offence { server, kind, region, edition }).collect()
    }

    /// V1 and V3: the offences of which a proof that was once checked still convicts.
    pub fn standing_offences(&self, world: &World) -> Vec<Offence> {
        let mut offences = self.offences(world);
        offences.retain(|it| self.is_verifiable(world) && !it.is_pardoned(world.edition()));
        offences
    }

    /// Whether it names some server, and each that it names has been pardoned.
    pub fn is_pardoned(&self, world: &World) -> bool {
        let offences = self.offences(world);
        !offences.is_empty() && offences.iter().all(|it| it.is_pardoned(world.edition()))
    }
}
