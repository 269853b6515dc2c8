//! Proposing on the polka: the leader proposes the next height once a quorum has prevoted its block.
//!
//! A height takes three hops, which is more than a tick between distant sites. This takes the first
//! hop off that path: the next proposal travels while the precommits do. Mates hold it until they
//! have committed its parent, so no vote or lock changes. `docs/tendermint.md` says why it is safe.

use std::sync::Arc;

use baton_protocol::*;

use super::{Consensus, Parts};
use crate::{
    agreement::{LoggedVotes, Voter},
    effect::{Effect, LogRecord, Path},
    message::Message,
    turn::Turn,
};

pub(super) struct Ahead {
    block: Arc<Block>,
    proposal: Vote,
    /// There is one if the proposal was sealed before its height began.
    seal: Option<Seal>,
}

impl Consensus {
    /// Proposes the next height, if our block has a polka in round 0 and the next tick's time has
    /// come.
    pub(super) fn propose_ahead(
        &mut self,
        turn: &mut Turn,
        Parts { chain, mempool, .. }: &mut Parts,
        logged_votes: &mut LoggedVotes,
    ) {
        let (me, height) = (turn.me, self.vote_set.height.next());
        let kind = VoteKind::Proposal { polka: None };
        let slot = Vote { height, ..self.vote_set.vote(Round(0), kind, None) };
        if (self.vote_set.leader, self.vote_set.round) != (me.seat, Round(0))
            || !logged_votes.has_reserved(&slot)
            || logged_votes.may_have_proposed(height, Round(0))
        {
            return;
        }
        let Some((_, value)) = self.vote_set.last_polka(Round(1)) else { return };
        let Some((parent, _)) = self.vote_set.block(value) else { return };
        let Some(weight) = chain.weight_if_staged(parent) else { return };
        let first = parent.header.last_tick.next();
        if !turn.timer.wait_until(turn.timetable.proposal_time(first, weight)) {
            return;
        }
        let last = turn.timetable.last_tick_to_propose(turn.now, first, weight);
        let gather = |accounts: &[Account]| {
            mempool.build_after(turn, (&parent.inputs, accounts), first, last)
        };
        // If there is no block now, we propose one when its height begins, like any other.
        let Some(Ok(block)) = chain.build_ahead(me, gather) else { return };
        let proposal = Vote { value: Some(block.header.hash()), ..slot };
        self.ahead = Some(Ahead { block: Arc::new(block), proposal, seal: None });
        // The proposal must not be logged yet. The log keeps the votes of one height, so a restart
        // would then forget our lock at this one.
        logged_votes.note_unlogged(&proposal);
        turn.outbox.emit(Effect::SignAtOnce(proposal));
        turn.outbox.took(Path::ProposedAhead);
    }

    /// Sends this vote with its outline if it is our proposal for the next height, and returns
    /// whether it was.
    pub(super) fn send_ahead(&mut self, turn: &mut Turn, signed: &SignedVote) -> bool {
        let is_early = signed.vote.height > self.vote_set.height;
        let Some(ahead) = self.ahead.as_mut().filter(|it| is_early && it.proposal == signed.vote)
        else {
            return false;
        };
        ahead.seal = Some(signed.seal.clone());
        turn.outbox.tell_group(Message::Vote(signed.clone()));
        turn.outbox.tell_group(Message::outline_of(&ahead.block));
        true
    }

    /// Enters our proposal in the vote set of the height that has just begun after the block
    /// `tip`. If it was built on another block it is of no use, and we will let the round pass.
    pub(super) fn enter_ahead(&mut self, turn: &mut Turn, tip: Hash) {
        self.ahead.take_if(|ahead| ahead.block.header.parent != tip);
        let Some(Ahead { block, proposal, seal }) = &mut self.ahead else { return };
        self.vote_set.keep_block(block.clone(), turn.now);
        if let Some(seal) = seal.take() {
            self.vote_set.add(turn, SignedVote { vote: *proposal, seat: turn.me.seat, seal }).ok();
        }
    }

    /// Logs the proposal that we made ahead of this height, when the voter asks for a block.
    pub(super) fn take_up_ahead(
        &mut self,
        turn: &mut Turn,
        voter: &mut Voter,
        logged_votes: &mut LoggedVotes,
    ) {
        let wanted = voter.wants_block.then_some((self.vote_set.height, voter.round));
        let is_wanted = |it: &mut Ahead| wanted == Some((it.proposal.height, it.proposal.round));
        if let Some(Ahead { proposal, .. }) = self.ahead.take_if(is_wanted) {
            voter.wants_block = false;
            logged_votes.note(&LogRecord::Vote(proposal));
            turn.outbox.emit(Effect::Log(LogRecord::Vote(proposal)));
        }
    }
}
