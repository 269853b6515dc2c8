//! Reads from the ballot what a stalled height is waiting for.

use baton_protocol::*;

use super::Consensus;
use crate::{chain::Chain, turn::Turn};

impl Consensus {
    /// `proven` is the highest height for which a mate has shown a certificate.
    pub fn diagnose(
        &self,
        turn: &Turn,
        chain: &Chain,
        proven: Height,
    ) -> (StallReason, Vec<ServerId>) {
        let (ballot, round) = (&self.ballot, self.round());
        let is_refuted = |value: Option<Hash>| value.is_some_and(|value| chain.has_refuted(value));
        match ballot.decision() {
            Some(decided) if is_refuted(decided.value) => return (StallReason::Diverged, vec![]),
            Some(_) => return (StallReason::CatchingUp, vec![]),
            None if proven > chain.height() => return (StallReason::CatchingUp, vec![]),
            None => {}
        }
        let proposer = vec![turn.me.server_at(turn.me.proposer(ballot.leader, round))];
        let proposed = ballot.proposal(round).and_then(|signed| signed.claim.value);
        if self.asking.is_some() {
            return (StallReason::MissingInputs, proposer);
        }
        if is_refuted(proposed) {
            return (StallReason::InvalidProposal, proposer);
        }
        // With more than f that say nothing at this height, no proposer could do any good.
        let silent = self.servers_without(turn, |_| true);
        if silent.len() > turn.me.world.f() {
            return (StallReason::TooFewVotes, silent);
        }
        if proposed.is_none() {
            return (StallReason::NoProposal, proposer);
        }
        let lacking = |kind| {
            let vote = ballot.claim(round, kind, proposed);
            self.servers_without(turn, |claim| *claim == vote)
        };
        let prevotes = Some(lacking(ClaimKind::Prevote)).filter(|it| it.len() > turn.me.world.f());
        (StallReason::TooFewVotes, prevotes.unwrap_or_else(|| lacking(ClaimKind::Precommit)))
    }

    /// The members that have made no such claim at this height.
    fn servers_without(&self, turn: &Turn, is_it: impl Fn(&Claim) -> bool) -> Vec<ServerId> {
        let has_claimed =
            |seat| self.ballot.claims.iter().any(|held| held.seat == seat && is_it(&held.claim));
        let seats = (0..turn.me.world.group_size() as u8).map(Seat);
        seats.filter(|seat| !has_claimed(*seat)).map(|seat| turn.me.server_at(seat)).collect()
    }
}
