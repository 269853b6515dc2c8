//! Among four seats, round 0 needs no polka: a follower precommits the leader's block as it prevotes it.
//!
//! Prevotes guard against a leader that proposes two blocks. Such a leader is the only liar, so its
//! followers can settle the matter in a later round. `docs/design/protocol.md` has the argument.

use baton_protocol::{Hash, Round, Vote, VoteKind};

use super::{Consensus, voting::Voting};
use crate::{
    agreement::{LoneLock, is_first_prevote},
    effect::LogRecord,
    patch::Patch,
    turn::Turn,
};

impl Consensus {
    /// Locks on the leader's block and precommits it, if we have prevoted it. The leader waits to be
    /// seconded, so that every such lock has two signers. Its mates could not otherwise tell its word from
    /// a liar's, and could never act on it.
    pub(super) fn precommit_at_once(&self, turn: &Turn, patch: &Patch, voting: &mut Voting) {
        let logged_votes = patch.logged_votes();
        if turn.me.votes_once()
            && (voting.voter.round(), voting.checked) == (Round(0), Some(Round(0)))
            && let Some(proposal) = self.vote_set.proposal(Round(0))
            && logged_votes.votes.contains(&Vote { kind: VoteKind::Prevote, ..proposal.vote })
            && !logged_votes.cover(&Vote { kind: VoteKind::Precommit, ..proposal.vote })
            && let seconding = proposal.vote.value.and_then(|it| self.vote_set.seconding(it))
            && (proposal.seat != turn.me.seat || seconding.is_some())
        {
            let prevote = seconding.map(|seconding| seconding.prevote);
            voting.voter.lock_alone(LoneLock { proposal: proposal.clone(), prevote });
        }
    }

    pub(super) fn lone_lock<'a>(&self, patch: &'a Patch) -> Option<&'a LoneLock> {
        patch.logged_votes().lone_lock().filter(|lone| lone.vote().height == self.height())
    }

    /// Whether we must refuse this block, since another may have a certificate with our precommit.
    pub(super) fn is_locked_against(&self, patch: &Patch, proposed: Hash) -> bool {
        let locked = self.lone_lock(patch).and_then(LoneLock::value);
        locked.is_some_and(|locked| locked != proposed && !self.vote_set.rules_out(locked))
    }

    /// After a restart the vote set may lack what our lone lock stands on.
    pub(super) fn recall_seconding(&mut self, turn: &mut Turn, patch: &Patch) {
        if self.round() > Round(0)
            && let Some(seconding) = self.lone_lock(patch).and_then(LoneLock::seconding)
        {
            self.vote_set.add_seconding(turn, seconding).ok();
        }
    }

    /// Our mates' seals can expose an old disk of theirs, if ours has them. A lone lock brings none, and
    /// nor does a certificate before we vote ahead.
    pub(super) fn log_prevotes_heard(&self, turn: &mut Turn, patch: &mut Patch) {
        let prevotes = self.vote_set.votes.iter().filter(|it| is_first_prevote(&it.vote));
        if self.lone_lock(patch).is_some() && prevotes.clone().any(|it| it.seat != turn.me.seat) {
            patch.logged_votes_mut().log(turn, LogRecord::Heard(prevotes.cloned().collect()));
        }
    }

    /// A block that a mate may be locked on, and that all could prevote now.
    pub(super) fn seconded_block(&self, turn: &Turn, patch: &Patch) -> Option<Hash> {
        self.vote_set.seconded_values().filter(|it| !self.vote_set.rules_out(*it)).find(|value| {
            self.vote_set.block(*value).is_some_and(|(block, _)| {
                turn.timetable.due(block.header.last_tick) <= turn.now && patch.check(block)
            })
        })
    }
}
