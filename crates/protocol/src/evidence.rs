//! Proof of misbehaviour that anyone can check with the world file alone.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// A run numbers its flushes in turn, from its start's time in microseconds. No two starts are this close.
const ONE_RUN: u64 = 10_000;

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
    pub fn region(&self) -> RegionId {
        match self {
            Self::Equivocation(pair) => pair[0].vote.region,
            Self::FalseBlock { proposal, .. } => proposal.vote.region,
            Self::Fork(pair) => pair[0].header.region,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Equivocation(_) => "equivocation",
            Self::FalseBlock { .. } => "false block",
            Self::Fork(_) => "fork",
        }
    }

    /// Whether it is two votes from different runs of their server, as a trusted disk leaves though it
    /// never lies. A liar can imitate that.
    pub fn may_be_forgetting(&self) -> bool {
        matches!(self, Self::Equivocation(pair) if pair[0].seal.sequence.abs_diff(pair[1].seal.sequence) > ONE_RUN)
    }

    /// Whether a proof that was verified at this time has since lost its worth. A server that was away during
    /// an amendment may have taken an accusation by a key that was already retired. So a false block stays
    /// proven only if more than f of its accusers still had their seats then.
    pub fn has_lapsed(&self, world: &World, verified_us: i64) -> bool {
        let Self::FalseBlock { proposal, accusers } = self else { return false };
        let Vote { edition, region, .. } = proposal.vote;
        let Some(then) = world.edition_named(edition) else { return false };
        let later = world.amendments_after(edition).find(|it| it.time_us() > Some(verified_us));
        let seated = later.and_then(|it| world.edition_named(it.bill.amendment.amends));
        let seated = seated.unwrap_or(world.edition());
        let stays = |(seat, _): &&(Seat, Seal)| {
            then.server_at(region, *seat) == seated.server_at(region, *seat)
        };
        accusers.iter().filter(stays).count() <= world.f()
    }

    /// Checks the proof, and names the servers that it convicts.
    ///
    /// A fork counts only until its region's seats are changed, and a false block while more than f accusers
    /// keep theirs. Each is then [`ProofError::Retired`]. One retired key and f liars could otherwise frame an
    /// honest proposer, or forge a rival to an old header and so freeze the region's borders.
    pub fn verify(&self, verifier: &mut Verifier) -> Result<Vec<ServerId>, ProofError> {
        let holds = |condition: bool| condition.then_some(()).ok_or(ProofError::WrongContent);
        let (vote, seats) = match self {
            Self::Equivocation(pair) => {
                let [a, b] = &**pair;
                holds(a.seat == b.seat && a.vote.shares_slot_with(&b.vote) && a.vote != b.vote)?;
                verifier.vote(a).and(verifier.vote(b))?;
                (a.vote, vec![a.seat])
            }
            Self::FalseBlock { proposal, accusers } => {
                holds(matches!(proposal.vote.kind, VoteKind::Proposal { .. }))?;
                verifier.vote(proposal)?;
                let accusation = Vote { kind: VoteKind::Accusation, ..proposal.vote };
                verifier.seals(&accusation, accusers, verifier.world().f() + 1)?;
                if self.has_lapsed(verifier.world(), i64::MAX) {
                    return Err(ProofError::Retired);
                }
                (proposal.vote, vec![proposal.seat])
            }
            Self::Fork([a, b]) => {
                holds(a.header.rivals(&b.header))?;
                verifier.certificate(a).and(verifier.certificate(b))?;
                verifier.require_newest(a.header.region, a.header.edition.min(b.header.edition))?;
                // Seats are convicted only if both certificates are from one round, since an honest
                // seat may precommit different blocks in different rounds. Otherwise the fork is
                // proven, but these two certificates do not say who caused it.
                let same_round = a.vote().shares_slot_with(&b.vote());
                let signed_b =
                    |seat: &Seat| b.certificate.seals.iter().any(|(other, _)| other == seat);
                let seats = a.certificate.seals.iter().map(|(seat, _)| *seat);
                (a.vote(), seats.filter(|s| same_round && signed_b(s)).collect())
            }
        };
        seats.into_iter().map(|seat| verifier.seated(&vote, seat)).collect()
    }
}
