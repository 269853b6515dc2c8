//! A voter's part in one height: propose when it is our round, check the proposal, and vote.

use std::{sync::Arc, time::Duration};

use baton_protocol::*;

use super::{Consensus, Parts};
use crate::{
    agreement::{Pledges, Voter},
    chain::Chain,
    effect::{Effect, Path},
    tuning::{FIRST_PATIENT_ROUND, WANT_AFTER},
    turn::Turn,
};

pub(super) struct Voting {
    voter: Voter,
    /// The round whose proposal we have executed and found true, and hold until it may be prevoted.
    checked: Option<Round>,
    /// The time that it takes to ask for proofs, if we had to. An agency can make us, by giving its
    /// commands to the leader alone, so it is not held against the leader.
    asking: Duration,
    /// We gave up on the leader before its block came.
    pub missed_leader: bool,
}

impl Consensus {
    /// Returns the block that we lack in order to vote, if any.
    pub(super) fn vote(
        &mut self,
        turn: &mut Turn,
        parts: &mut Parts,
        pledges: &mut Pledges,
    ) -> Option<Hash> {
        let mut voting = self.voting.take().unwrap_or_else(|| self.start_voting(turn, pledges));
        let lacking = loop {
            voting.voter.advance(turn, &self.ballot);
            self.ballot.round = self.ballot.round.max(voting.voter.round);
            let round = voting.voter.round;
            if voting.voter.awaits_proposal() && self.passes_over(turn, parts, round) {
                turn.outbox.took(Path::LiarPassedOver);
                voting.voter.give_up_on_proposal(turn, &self.ballot);
            }
            self.propose(turn, parts, &mut voting.voter, pledges);
            let lacking = self.examine(turn, parts, &mut voting);
            self.time_proposer(turn, parts, &mut voting);
            if !voting.voter.pledge(turn, &self.ballot, pledges) && voting.voter.round == round {
                break lacking;
            }
        };
        self.voting = Some(voting);
        lacking
    }

    fn start_voting(&mut self, turn: &mut Turn, pledges: &Pledges) -> Voting {
        if pledges.height == self.ballot.height {
            if let Some((block, polka)) = &pledges.lock {
                self.ballot.polkas.push((block.header.hash(), polka.clone()));
                self.ballot.keep_block(block.clone(), turn.now);
            }
            self.ballot.round =
                pledges.claims.iter().map(|claim| claim.round).fold(self.ballot.round, Round::max);
            for signed in &pledges.heard {
                self.ballot.add(turn, signed.clone()).ok();
            }
        }
        Voting {
            voter: Voter::start(turn, &self.ballot, pledges),
            checked: None,
            asking: Duration::ZERO,
            missed_leader: false,
        }
    }

    fn propose(
        &mut self,
        turn: &mut Turn,
        parts: &mut Parts,
        voter: &mut Voter,
        pledges: &Pledges,
    ) {
        if voter.wants_block && pledges.may_have_proposed(self.ballot.height, voter.round) {
            turn.outbox.took(Path::ProposalForgone);
            return voter.give_up_on_proposal(turn, &self.ballot);
        }
        // A mate that is locked on it refuses any other, and the quorum may need every vote.
        if voter.wants_block
            && voter.round >= FIRST_PATIENT_ROUND
            && let Some((polka, value)) = self.ballot.last_polka(voter.round)
            && self.ballot.block(value).is_some()
        {
            return voter.propose_again(&self.ballot, polka, value);
        }
        let first = parts.chain.next_tick();
        if !voter.wants_block
            || !turn.timer.wait_until(turn.timetable.proposal_time(first, parts.chain.weight()))
        {
            return;
        }
        let last = turn
            .timetable
            .last_tick_to_propose(turn.now)
            .clamp(first, first.plus(parts.chain.weight().ticks_max() - 1));
        match parts.chain.build(turn.me, parts.supply.build(turn, first, last)) {
            Ok(block) => {
                let value = block.header.hash();
                self.ballot.keep_block(Arc::new(block), turn.now);
                voter.propose(turn, &self.ballot, value);
            }
            Err(why) => {
                tracing::error!(%why, "our own block is invalid");
                voter.give_up_on_proposal(turn, &self.ballot);
            }
        }
    }

    fn passes_over(&self, turn: &Turn, parts: &Parts, round: Round) -> bool {
        let is_rejoining = |seat| parts.supply.rejoins.is_asking(seat);
        parts.watch.passes_over(
            turn,
            turn.me.proposer(self.ballot.leader, round),
            round,
            is_rejoining,
        )
    }

    /// Takes this round's proposal as far as it can go. Returns its block's hash if we lack that.
    fn examine(&mut self, turn: &mut Turn, parts: &mut Parts, voting: &mut Voting) -> Option<Hash> {
        let round = voting.voter.round;
        let signed = self.ballot.proposal(round).filter(|_| !voting.voter.judged)?;
        let (claim, proposer, value) = (signed.claim, signed.seat, signed.claim.value?);
        // The height is over, and the block that ends it is the one to put together.
        if self.ballot.decision().is_some_and(|decided| decided.value != claim.value) {
            return None;
        }
        if !self.assemble(parts.supply, value) {
            return self.wait_for_inputs(turn, parts.chain, voting, claim);
        }
        let (block, arrived) = self.ballot.block(value).cloned()?;
        // With a polka, honest members have seen the time come.
        let vouched = self.ballot.has_polka_for(value);
        if voting.checked != Some(round) {
            let fresh = claim.kind == ClaimKind::Proposal { polka: None };
            if (fresh && block.header.leader != proposer)
                || !parts.chain.execute(&block.header, &block.inputs)
            {
                self.refuse(turn, parts.chain, voting, claim, &block.header);
                return None;
            }
            voting.checked = Some(round);
            if round == Round(0) && proposer != turn.me.seat {
                self.review(turn, parts, voting, (&block, arrived));
            }
        }
        if vouched || turn.timer.wait_until(turn.timetable.prevote_time(block.header.last_tick)) {
            voting.voter.judge(turn, &self.ballot, &claim, true);
        }
        None
    }

    /// The proposal's block cannot be put together yet. Returns its hash, unless it never could be.
    fn wait_for_inputs(
        &self,
        turn: &mut Turn,
        chain: &Chain,
        voting: &mut Voting,
        claim: Claim,
    ) -> Option<Hash> {
        let Some((proposed, _)) = self.ballot.outline(claim.value?) else { return claim.value };
        let outline = &proposed.outline;
        let mut sources = outline.forks().chain(outline.batches().map(|(from, _)| from));
        if sources.any(|source| !turn.me.neighbours().contains(&source)) {
            self.refuse(turn, chain, voting, claim, &proposed.header);
            return None;
        }
        voting.asking = WANT_AFTER + turn.timeouts.round_trip() + turn.timeouts.for_load();
        claim.value
    }

    /// Votes against a false block, and accuses its proposer.
    fn refuse(
        &self,
        turn: &mut Turn,
        chain: &Chain,
        voting: &mut Voting,
        proposal: Claim,
        header: &Header,
    ) {
        turn.outbox.took(Path::FalseBlock);
        // On another parent it may be an honest block on the other side of a fork.
        if header.parent == chain.region().tip().hash {
            turn.outbox.emit(Effect::Sign(Claim { kind: ClaimKind::Accusation, ..proposal }));
        }
        voting.voter.judge(turn, &self.ballot, &proposal, false);
    }

    /// Holds the leader's true block against what it should have been. An unfair block is still
    /// valid: we withhold our prevote, and go along if a quorum takes it all the same.
    fn review(
        &self,
        turn: &mut Turn,
        parts: &mut Parts,
        voting: &mut Voting,
        (block, arrived): (&Block, Moment),
    ) {
        let Header { first_tick, last_tick, .. } = *block.header;
        let mut delay = turn.now
            - (turn.timetable.expected(voting.voter.round_began, first_tick) + voting.asking);
        if last_tick.since(first_tick) + 1 < parts.chain.weight().ticks_max() {
            // Leaving out ticks that are due is a way of being late while answering promptly.
            delay = delay.max(arrived - turn.timetable.prevote_time(last_tick.next()));
        }
        parts.watch.book(turn, delay);
        voting.missed_leader = false;
        let censored = parts.supply.is_censored(turn, block, arrived);
        if voting.voter.awaits_proposal() && (censored || parts.watch.has_had_enough(turn, delay)) {
            turn.outbox.took(if censored { Path::LeaderCensored } else { Path::LeaderLate });
            voting.voter.give_up_on_proposal(turn, &self.ballot);
        }
    }

    fn time_proposer(&mut self, turn: &mut Turn, parts: &mut Parts, voting: &mut Voting) {
        let voter = &mut voting.voter;
        if !voter.awaits_proposal() {
            return;
        }
        let proposer = turn.me.proposer(self.ballot.leader, voter.round);
        let gone =
            proposer != turn.me.seat && !turn.timeouts.is_reachable(turn.me.server_at(proposer));
        let rejoins = voter.round > Round(0) && parts.supply.rejoins.is_asking(proposer);
        let expected =
            turn.timetable.expected(voter.round_began, parts.chain.next_tick()) + voting.asking;
        // Before the world starts, a server that is missing may only be slow to boot.
        let hopeless = (rejoins || (gone && parts.chain.height() > Height(0)))
            && self.ballot.proposal(voter.round).is_none();
        // Once f+1 have given up, the round is lost, and the next cannot start without our vote.
        let nil = self.ballot.claim(voter.round, ClaimKind::Prevote, None);
        let outvoted =
            self.ballot.count(&nil) > turn.me.world.f() && voter.round < FIRST_PATIENT_ROUND;
        if hopeless
            || outvoted
            || turn.timer.wait_until(parts.watch.deadline(turn, voter.round, expected))
        {
            voting.missed_leader |= voter.round == Round(0) && voting.checked.is_none();
            turn.outbox.took(Path::LeaderLate);
            voter.give_up_on_proposal(turn, &self.ballot);
        }
    }
}
