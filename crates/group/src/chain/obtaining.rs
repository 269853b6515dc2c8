//! Getting hold of a block that is proposed or decided, and helping other replicas to.
//!
//! A block enters the ballot in one of two ways. We put it together from its outline and from inputs
//! whose proofs we have checked. Or a quorum has voted for it, so that honest replicas have checked
//! them, and we take it whole from anyone.

use std::{sync::Arc, time::Duration};

use baton_protocol::*;

use super::Chain;
use crate::{supply::Assembly, turn::Turn, *};

/// What the proposer had a moment ago is usually about to reach us too.
pub(super) const WANT_AFTER: Duration = Duration::from_millis(2);

/// Our requests for one block.
pub(super) struct Asking {
    value: Hash,
    next: Moment,
    asked_proposer: Option<Moment>,
    asked_all: bool,
}

impl Chain {
    /// Tries to put the block together, and returns whether the ballot now has it.
    pub(super) fn assemble(&mut self, value: Hash) -> bool {
        if self.ballot.block(value).is_some() {
            return true;
        }
        let Some((proposed, arrived)) = self.ballot.outline(value).cloned() else { return false };
        // One at a time, so that earlier rounds leave nothing behind.
        self.assembly.take_if(|assembly| assembly.value() != value);
        let assembly = self.assembly.get_or_insert_with(|| Assembly::new(proposed));
        let Some(block) = assembly.complete(&self.supply) else { return false };
        self.ballot.keep_block(Arc::new(block), arrived);
        self.assembly = None;
        true
    }

    pub fn on_wanted(&mut self, turn: &mut Turn, packed: PackedCommands) -> Result<(), ProofError> {
        self.assembly.as_mut().map_or(Ok(()), |assembly| assembly.give(turn, packed))
    }

    /// Asks for what the block lacks, again and again. An honest proposer has all of it, so only it
    /// is asked at first. Everyone is, once a quorum has voted for the block and it has not answered.
    pub(super) fn ask(&mut self, turn: &mut Turn, lacking: Option<Hash>) {
        self.next_want.take_if(|asking| Some(asking.value) != lacking);
        let Some(value) = lacking else { return };
        let first = turn.now + WANT_AFTER;
        let asking = self.next_want.get_or_insert(Asking {
            value,
            next: first,
            asked_proposer: None,
            asked_all: false,
        });
        let vouched = self.ballot.is_vouched_for(turn, value);
        let unanswered = asking.asked_proposer.filter(|_| vouched);
        if let Some(asked) = unanswered.filter(|_| !asking.asked_all) {
            asking.next = asking.next.min(asked + turn.allowance());
        }
        if !turn.retry_due(&mut asking.next) {
            return;
        }
        turn.took(Path::InputWanted);
        let want = match self.assembly.as_mut().filter(|assembly| assembly.value() == value) {
            _ if vouched => Want::Block(value),
            Some(assembly) => Want::Inputs(assembly.lacking(&self.supply)),
            None => Want::Outline(value),
        };
        let proposer = self.ballot.proposer_of(value).map(|seat| turn.me.server_at(seat));
        match proposer.filter(|server| unanswered.is_none() && turn.is_reachable(*server)) {
            Some(proposer) => {
                asking.asked_proposer = Some(turn.now);
                // Nothing else may give us a turn in time to ask the others.
                if vouched {
                    turn.reached(turn.now + turn.allowance());
                }
                turn.tell(proposer, Message::Want(want));
            }
            None => {
                asking.asked_all = true;
                turn.tell_group(Message::Want(want));
            }
        }
    }

    pub fn answer_want(
        &self,
        turn: &mut Turn,
        to: ServerId,
        want: &Want,
    ) -> Result<(), ProofError> {
        let answer = match want {
            Want::Inputs(lacking) => return self.supply.answer(turn, to, lacking),
            Want::Outline(value) => self.sound_block(*value).map(Message::outline_of),
            Want::Block(value) => self.sound_block(*value).map(Message::whole),
        };
        answer.into_iter().for_each(|answer| turn.tell(to, answer));
        Ok(())
    }

    /// A block that may be passed on: a valid one of this height, or the one just committed. An
    /// invalid block may name one input thousands of times, and be far too long to send.
    fn sound_block(&self, value: Hash) -> Option<&Block> {
        if value == self.region.tip().hash {
            return Some(&self.last_ballot.block(value)?.0);
        }
        let (block, _) = self.ballot.block(value)?;
        self.region.check(block.header.leader, &block.inputs).is_ok().then_some(block)
    }
}
