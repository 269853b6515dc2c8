//! Blocks without ticks, by which a group lets a server rejoin or change seats while no tick is due.
//!
//! They are decided by the same rounds and locks as any block, so nothing here bears on safety. These rules
//! only say when a group makes one:
//!
//! - **I1.** A replica says that it wants one if it has a reason, no tick is near and the [`Pace`] allows, or if f+1 seats say so.
//! - **I2.** It proposes, prevotes and times its rounds only once 2f+1 say so. Then all honest ones will. A
//!   seat that voted alone would have spent its vote in the round that the leader needs at the resume.
//! - **I3.** Once a tick is near, it refuses a new one that is not wanted. One with a polka is always decided.
//! - **I4.** A block names the leader again, whoever proposes it, so a liar's requests depose nobody. So does
//!   the block with ticks that ends a height whose first round was spent in the pause.
//! - **I5.** A replica refuses a block that leaves out what the last one left out too: an adoption that was due, or
//!   any region's oldest request. It passes that on, so that the next honest proposer has it.

use std::collections::BTreeMap;

use baton_protocol::{Header, Height, Moment, Round, Seat};

use super::{Consensus, pace::Pace};
use crate::{
    agreement::Voter,
    crew_block::CrewBlock,
    message::Message,
    patch::Patch,
    tuning::PROPOSAL_GROWTH,
    turn::{Turn, grown},
};

#[derive(Default)]
pub(super) struct Idling {
    /// The height at which each seat last wanted a block without ticks.
    wanted_at: BTreeMap<Seat, Height>,
    /// Since when we have wanted one at this height, and since when a quorum has.
    pub wanted: Option<Moment>,
    pub agreed: Option<Moment>,
    next_word: Moment,
    /// Whether we have prevoted at this height while no tick was near, which leaves the leader no round 0.
    pub has_spent_a_round: bool,
    pace: Pace,
    /// Whether the last block had no ticks, and left out an adoption that was due.
    is_adoption_overdue: bool,
}

impl Idling {
    pub fn end_height(&mut self, turn: &Turn, patch: &Patch, header: &Header) {
        (self.wanted, self.agreed, self.next_word, self.has_spent_a_round) = Default::default();
        self.is_adoption_overdue =
            !header.has_ticks() && patch.adoption_time().is_some_and(|due| due <= turn.now);
        match header.has_ticks() {
            true => self.pace.on_block_with_ticks(turn.now),
            false => self.pace.on_block_without_ticks(turn.now, patch.siblings.len()),
        }
    }

    fn is_block_due(&mut self, turn: &mut Turn, patch: &Patch) -> bool {
        let reasons = patch.reasons_for_a_block(turn);
        let (edition, f) = (patch.replicas[0].edition(), turn.me.world.f());
        reasons.iter().for_each(|it| self.pace.on_reason(edition, *it, f));
        !reasons.is_empty() && turn.timer.wait_until(self.pace.next_block(patch.siblings.len()))
    }
}

/// What to do about a new and valid block without ticks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Welcome {
    Prevote,
    Wait,
    Refuse,
}

impl Consensus {
    pub fn on_idle(&mut self, seat: Seat, height: Height) {
        self.idling.wanted_at.insert(seat, height);
    }

    /// I1. Call it at the start of each turn.
    pub(super) fn review_idling(&mut self, turn: &mut Turn, patch: &Patch) {
        let (height, idling) = (self.height(), &mut self.idling);
        let is_mates = |(seat, at): &(&Seat, &Height)| **seat != turn.me.seat && **at == height;
        let mates = idling.wanted_at.iter().filter(is_mates).count();
        if idling.wanted.is_some()
            || mates > turn.me.world.f()
            || (patch.is_idle(turn) && idling.is_block_due(turn, patch))
        {
            idling.wanted.get_or_insert(turn.now);
            if mates + 1 >= turn.me.world.quorum() {
                idling.agreed.get_or_insert(turn.now);
            }
            if turn.timer.wait_to_retry(&mut idling.next_word) {
                turn.outbox.tell_group(Message::Idle(height));
            }
        }
    }

    /// An honest proposer's quorum may include a liar that has told only it, so ours may take another hop.
    pub(super) fn welcome(
        &self,
        turn: &mut Turn,
        patch: &Patch,
        (block, arrived): (&CrewBlock, Moment),
    ) -> Welcome {
        if self.vote_set.has_polka_for(block.header.hash()) {
            Welcome::Prevote
        } else if self.idling.agreed.is_some() {
            let is_unfit = block.header.leader != self.leader()
                || (self.idling.is_adoption_overdue && patch.forward_adoption(turn, block))
                || patch.forward_requests(turn, block);
            if is_unfit { Welcome::Refuse } else { Welcome::Prevote }
        } else if !patch.is_idle(turn) && turn.timer.wait_until(arrived + turn.timeouts.step()) {
            Welcome::Refuse
        } else {
            Welcome::Wait
        }
    }

    /// I2. Nobody is blamed, since a leader may be switched off in a pause.
    pub(super) fn time_idle_round(&mut self, turn: &mut Turn, patch: &Patch, voter: &mut Voter) {
        let Some(agreed) = self.idling.agreed.filter(|_| patch.is_idle(turn)) else { return };
        let timed_as = self.vote_set.proposal_timed_as(turn.me, voter.round());
        let wait = grown(2 * turn.timeouts.retry(), timed_as.next().0, PROPOSAL_GROWTH);
        if voter.awaits_proposal() && turn.timer.wait_until(agreed.max(voter.round_began()) + wait)
        {
            voter.give_up_on_proposal(turn, &self.vote_set);
        }
        self.idling.has_spent_a_round |= !voter.awaits_proposal() || voter.round() > Round(0);
    }
}
