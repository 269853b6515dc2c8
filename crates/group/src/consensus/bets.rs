//! Waiting for the certificates of batches that a block names on their neighbour's notices.
//!
//! A follower cannot put such a block together until it has them. Its builder has the block, and so must be
//! kept from prevoting it here. `docs/design/protocol.md` says why bets are safe.

use baton_protocol::{Moment, Round};

use super::Consensus;
use crate::{
    agreement::Voter, crew_block::CrewBlock, effect::Path, patch::Patch, tuning::GLANCE_EVERY,
    turn::Turn,
};

impl Consensus {
    /// Whether the block's inputs are all proven, by their certificates or by a polka. If our bet on one is
    /// lost, this prevotes for no block, so that our mates need wait no longer.
    pub(super) fn is_proven(
        &self,
        turn: &mut Turn,
        patch: &Patch,
        voter: &mut Voter,
        block: &CrewBlock,
    ) -> bool {
        let Some(expected) = patch.open_bet(block) else { return true };
        if self.vote_set.has_polka_for(block.header.hash()) {
            return true;
        }
        let deadline =
            turn.bet_deadline(expected.max(turn.timetable.prevote_time(block.header.last_tick)));
        if !turn.timer.wait_until(deadline) {
            glance_until(turn, deadline);
        } else if voter.awaits_proposal() {
            turn.outbox.took(Path::BetLost);
            voter.give_up_on_proposal(turn, &self.vote_set);
        }
        false
    }

    /// Whether the leader has bet in good time, on notices that we had too, and the certificate is overdue here.
    /// No liar can bring that about, so the round fails through no fault of the leader's.
    pub(super) fn has_leader_lost_a_bet(&self, turn: &Turn, patch: &Patch) -> bool {
        let Some(value) = self.vote_set.proposal(Round(0)).and_then(|it| it.vote.value) else {
            return false;
        };
        let is_overdue = |expected| turn.now >= turn.bet_deadline(expected);
        if let Some((block, _)) = self.vote_set.block(value) {
            return patch.open_bet(block).is_some_and(is_overdue);
        }
        let Some((proposed, came)) = self.vote_set.outline(value) else { return false };
        let sent = *came - turn.timeouts.round_trip() / 2;
        proposed.parts.iter().zip(patch.running()).any(|(part, running)| {
            let batches = part.outline.batches();
            batches
                .filter_map(|(from, batch)| running.mempool.announced(from, batch))
                .any(|(expected, _)| is_overdue(expected) && sent < turn.bet_deadline(expected))
        })
    }

    /// When the last certificate should come that a proposed block lacks, of the batches that we have notice of.
    pub(super) fn proofs_expected(&self, patch: &Patch) -> Option<Moment> {
        let next = self.voting.as_ref().and_then(|voting| voting.next.assembly());
        let parts = self.assembly.iter().chain(next).flat_map(|it| it.unfinished(patch));
        let expected = parts.flat_map(|(part, mempool)| {
            part.proposed
                .outline
                .batches()
                .filter_map(|(from, batch)| mempool.announced(from, batch))
        });
        expected.map(|(expected, _)| expected).max()
    }

    /// Keeps looking for those.
    pub(super) fn await_proofs(&self, turn: &mut Turn, patch: &Patch) {
        if let Some(expected) = self.proofs_expected(patch) {
            glance_until(turn, turn.bet_deadline(expected));
        }
    }
}

/// Whether our own block for the next height has its certificates. If not, this looks for them again soon.
pub(super) fn is_proven_ahead(turn: &mut Turn, patch: &Patch, block: &CrewBlock) -> bool {
    patch
        .open_bet(block)
        .inspect(|expected| glance_until(turn, turn.bet_deadline(*expected)))
        .is_none()
}

fn glance_until(turn: &mut Turn, deadline: Moment) {
    turn.timer.wake_at(deadline.min(turn.now + GLANCE_EVERY));
}
