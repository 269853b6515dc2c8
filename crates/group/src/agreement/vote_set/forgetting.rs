//! A group that lacks one vote goes through round after round. This drops what the earlier ones have
//! left, so that a long halt takes no more memory or time for a turn than a short one.
//!
//! To a replica that has dropped a vote, it is as if the vote had been lost, which is always safe. Its
//! lock is in its log. A polka that a proposal needs comes with that proposal.

use baton_protocol::*;

use super::{VoteSet, is_proposal};
use crate::{member::Member, tuning::LAPS_KEPT};

impl VoteSet {
    /// Drops the outlines and blocks of earlier rounds. It keeps those that our locks have `needed`,
    /// that we may propose again or commit, or that have come `since` our round began.
    pub fn forget_old_blocks(&mut self, needed: [Option<Hash>; 3], since: Moment) {
        let votes = self.votes.iter().map(|held| held.vote);
        let recent = votes.filter(|vote| is_proposal(vote) && vote.round >= self.round.minus(1));
        let again = self.polkas_to_propose().map(|(_, value)| Some(value));
        let decided = self.decision().and_then(|vote| vote.value);
        let kept = recent.map(|vote| vote.value).chain(needed).chain(again).chain([decided]);
        let kept = Vec::from_iter(kept.flatten());
        self.outlines.retain(|(it, _)| kept.contains(&it.header.hash()));
        self.blocks.retain(|(it, came)| *came >= since || kept.contains(&it.header.hash()));
    }

    /// Now and then drops the votes and polkas of earlier laps, and returns whether it has.
    #[must_use = "the driver has counted these votes, and must be renewed"]
    pub fn forget_old_votes(&mut self, me: &Member) -> bool {
        let rounds = LAPS_KEPT * me.world.group_size() as u32;
        if self.round < self.floor.plus(2 * rounds) {
            return false;
        }
        let floor = self.round.minus(rounds);
        let named = self.around(self.round).filter_map(|held| match held.vote.kind {
            VoteKind::Proposal { polka } => polka,
            _ => None,
        });
        let needed = Vec::from_iter(self.polkas_to_propose().map(|(round, _)| round).chain(named));
        let is_kept = |round: Round| round >= floor || needed.contains(&round);
        self.polkas.retain(|(_, polka)| is_kept(polka.round));
        self.quorums.retain(|vote| vote.kind == VoteKind::Precommit || is_kept(vote.round));
        self.votes.retain(|held| held.vote.round >= floor || self.quorums.contains(&held.vote));
        self.floor = floor;
        true
    }

    /// The polka whose block we would propose again, and a later one whose block we may yet get.
    fn polkas_to_propose(&self) -> impl Iterator<Item = (Round, Hash)> {
        let next = self.round.next();
        self.last_held_polka(next).into_iter().chain(self.last_polka(next))
    }
}
