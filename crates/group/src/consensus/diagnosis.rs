//! Reads from the vote set what a stalled height is waiting for.

use baton_protocol::*;

use super::Consensus;
use crate::{chain::Chain, stall::Diagnosis, turn::Turn};

impl Consensus {
    /// `proven` is the highest height for which a mate has shown a certificate.
    pub fn diagnose(&self, turn: &Turn, chain: &Chain, proven: Height) -> Diagnosis {
        let (reason, servers) = self.reason(turn, chain, proven);
        (reason, self.round(), servers)
    }

    fn reason(&self, turn: &Turn, chain: &Chain, proven: Height) -> (StallReason, Vec<ServerId>) {
        let (vote_set, round) = (&self.vote_set, self.round());
        let is_refuted = |value: Option<Hash>| {
            let parts =
                value.and_then(|it| vote_set.block(it)).into_iter().flat_map(|it| &it.0.parts);
            parts.map(|part| part.header.hash()).chain(value).any(|it| chain.has_refuted(it))
        };
        match vote_set.decision() {
            Some(decided) if is_refuted(decided.value) => return (StallReason::Diverged, vec![]),
            Some(_) => return (StallReason::CatchingUp, vec![]),
            None if proven > chain.height() => return (StallReason::CatchingUp, vec![]),
            None => {}
        }
        let proposer = vec![turn.me.server_at(turn.me.proposer(vote_set.leader, round))];
        let proposed = vote_set.proposal(round).and_then(|signed| signed.vote.value);
        if self.asking.is_some() {
            return (StallReason::MissingInputs, proposer);
        }
        if is_refuted(proposed) {
            return (StallReason::InvalidProposal, proposer);
        }
        // If more than f members are silent at this height, no proposal could reach a quorum, so we
        // name them and not the proposer.
        let silent = self.servers_without(turn, |_| true);
        if silent.len() > turn.me.world.f() {
            return (StallReason::TooFewVotes, silent);
        }
        if proposed.is_none() {
            return (StallReason::NoProposal, proposer);
        }
        let lacking = |kind| {
            let wanted = vote_set.vote(round, kind, proposed);
            self.servers_without(turn, |vote| *vote == wanted)
        };
        let prevotes = Some(lacking(VoteKind::Prevote)).filter(|it| it.len() > turn.me.world.f());
        (StallReason::TooFewVotes, prevotes.unwrap_or_else(|| lacking(VoteKind::Precommit)))
    }

    /// The members that have cast no vote at this height for which `is_it` is true.
    fn servers_without(&self, turn: &Turn, is_it: impl Fn(&Vote) -> bool) -> Vec<ServerId> {
        let has_voted =
            |seat| self.vote_set.votes.iter().any(|held| held.seat == seat && is_it(&held.vote));
        let seats = (0..turn.me.world.group_size() as u8).map(Seat);
        seats.filter(|seat| !has_voted(*seat)).map(|seat| turn.me.server_at(seat)).collect()
    }
}
