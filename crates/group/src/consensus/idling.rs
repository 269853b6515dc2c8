//! Blocks without ticks, by which a group lets a server rejoin or change seats while no tick is due.
//!
//! They are decided by the same rounds and locks as any block, so nothing here bears on safety. These rules
//! only say when a group makes one:
//!
//! - **I1.** A replica wants one while it has a reason of its own, or f+1 seats have voted for one or for no
//!   block. So either all honest replicas come to want it, or too few to end a round. Both are rationed.
//! - **I2.** It proposes, prevotes and times its rounds only while it wants one.
//! - **I3.** It refuses a new one once a tick is near. One with a polka is decided like any other block.
//! - **I4.** A block names the leader again, whoever proposes it, so a liar's requests depose nobody.
//! - **I5.** A replica refuses a block that leaves out a request which the last one left out too. It passes that
//!   request on, so that the next honest proposer has it.

use std::collections::BTreeSet;

use baton_protocol::{SignedVote, VoteKind};

use super::Consensus;
use crate::{
    agreement::Voter,
    crew_block::CrewBlock,
    patch::Patch,
    tuning::PROPOSAL_GROWTH,
    turn::{Turn, grown},
};

/// What to do about a new and valid block without ticks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Welcome {
    Prevote,
    Wait,
    Refuse,
}

impl Consensus {
    /// I1. Call it at the start of each turn.
    pub(super) fn review_idling(&mut self, turn: &mut Turn, patch: &Patch) {
        let is_wanted = patch.is_idle(turn)
            && (patch.needs_a_block(turn)
                || (self.idle_voters() > turn.me.world.f() && patch.may_follow_votes(turn)));
        self.wanted_since = self.wanted_since.or(Some(turn.now)).filter(|_| is_wanted);
    }

    fn idle_voters(&self) -> usize {
        let is_idle = |signed: &&SignedVote| match signed.vote.value {
            Some(value) => self.vote_set.block(value).is_some_and(|(it, _)| !it.header.has_ticks()),
            None => matches!(signed.vote.kind, VoteKind::Prevote | VoteKind::Precommit),
        };
        BTreeSet::from_iter(self.vote_set.votes.iter().filter(is_idle).map(|it| it.seat)).len()
    }

    pub(super) fn welcome(&self, turn: &mut Turn, patch: &Patch, block: &CrewBlock) -> Welcome {
        if self.vote_set.has_polka_for(block.header.hash()) {
            Welcome::Prevote
        } else if !patch.is_idle(turn)
            || block.header.leader != self.leader()
            || patch.forward_left_out(turn, block)
        {
            Welcome::Refuse
        } else if self.wanted_since.is_some() {
            Welcome::Prevote
        } else {
            Welcome::Wait
        }
    }

    /// I2. Nobody is blamed, since a leader may be switched off in a pause.
    pub(super) fn time_idle_round(&self, turn: &mut Turn, voter: &mut Voter) {
        let Some(wanted) = self.wanted_since.filter(|_| voter.awaits_proposal()) else { return };
        let wait = grown(2 * turn.timeouts.retry(), voter.round().next().0, PROPOSAL_GROWTH);
        if turn.timer.wait_until(wanted.max(voter.round_began()) + wait) {
            voter.give_up_on_proposal(turn, &self.vote_set);
        }
    }
}
