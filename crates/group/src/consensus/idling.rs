//! Blocks without ticks, by which a group lets a server rejoin or change seats while no tick is due.
//!
//! They are decided by the same rounds and locks as any block, so nothing here bears on safety. These rules
//! only say when a group makes one:
//!
//! - **I1.** A replica says that it wants one if it has a reason and no tick is near, or if f+1 seats say so.
//! - **I2.** It proposes, prevotes and times its rounds only once 2f+1 say so. Then all honest ones will. A
//!   seat that voted alone would have spent its vote in the round that the leader needs at the resume.
//! - **I3.** Once a tick is near, it refuses a new one that is not wanted. One with a polka is always decided.
//! - **I4.** A block names the leader again, whoever proposes it, so a liar's requests depose nobody.
//! - **I5.** A replica refuses a block that leaves out a request which the last one left out too. It passes that
//!   request on, so that the next honest proposer has it.

use std::collections::BTreeMap;

use baton_protocol::{Height, Moment, Seat};

use super::Consensus;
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
}

impl Idling {
    pub fn end_height(&mut self) {
        (self.wanted, self.agreed, self.next_word) = Default::default();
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
            || (patch.is_idle(turn) && patch.needs_a_block(turn))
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
            let is_unfit =
                block.header.leader != self.leader() || patch.forward_left_out(turn, block);
            if is_unfit { Welcome::Refuse } else { Welcome::Prevote }
        } else if !patch.is_idle(turn) && turn.timer.wait_until(arrived + turn.timeouts.step()) {
            Welcome::Refuse
        } else {
            Welcome::Wait
        }
    }

    /// I2. Nobody is blamed, since a leader may be switched off in a pause.
    pub(super) fn time_idle_round(&self, turn: &mut Turn, patch: &Patch, voter: &mut Voter) {
        let Some(agreed) = self.idling.agreed else { return };
        let wait = grown(2 * turn.timeouts.retry(), voter.round().next().0, PROPOSAL_GROWTH);
        if voter.awaits_proposal()
            && patch.is_idle(turn)
            && turn.timer.wait_until(agreed.max(voter.round_began()) + wait)
        {
            voter.give_up_on_proposal(turn, &self.vote_set);
        }
    }
}
