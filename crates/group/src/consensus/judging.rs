//! When to give up on a round's proposer, and prevote for no block. That is always safe, so nothing
//! here bears on safety. `LeaderWatch` has the sums, and `docs/liveness.md` the argument.

use std::time::Duration;

use baton_protocol::*;

use super::{Consensus, Parts, voting::Voting};
use crate::{
    effect::Path,
    message::size_of_inputs,
    tuning::{AWAITED_BYTES_MAX, FIRST_PATIENT_ROUND, WANT_AFTER},
    turn::{Turn, carrying},
};

/// What we have done at this height that bears on how long we wait.
#[derive(Default)]
pub(super) struct Patience {
    /// The round in which we lacked inputs of the proposed block, and the size of all its inputs.
    awaited: Option<(Round, usize)>,
    /// The last round that was overdue, so that we probed.
    probed: Option<Round>,
    /// How many rounds we ended at once, because their proposers are proven liars.
    passed_over: u32,
}

impl Patience {
    pub fn awaits_inputs(&mut self, round: Round, bytes: usize) {
        self.awaited = Some((round, bytes.min(AWAITED_BYTES_MAX)));
    }

    /// The time that inputs which we lacked need to reach us, if they are at most so many bytes. An
    /// agency can cause that wait by giving commands to the leader alone, and so can a full link.
    fn for_inputs(&self, turn: &Turn, round: Round, bytes_max: usize) -> Duration {
        self.awaited.filter(|(of, _)| *of == round).map_or(Duration::ZERO, |(_, bytes)| {
            // Every mate may lack them, and all the copies share the proposer's link.
            let copies = turn.me.mates.len() * bytes.min(bytes_max);
            WANT_AFTER + turn.timeouts.round_trip() + carrying(copies)
        })
    }
}

impl Consensus {
    pub(super) fn pass_over_liar(&self, turn: &mut Turn, parts: &Parts, voting: &mut Voting) {
        let Voting { voter, patience, .. } = voting;
        let proposer = turn.me.proposer(self.vote_set.leader, voter.round);
        let is_rejoining = |seat| parts.mempool.rejoins.is_asking(seat);
        if voter.awaits_proposal()
            && parts.watch.passes_over(turn, proposer, voter.round, is_rejoining)
        {
            turn.outbox.took(Path::LiarPassedOver);
            patience.passed_over += 1;
            voter.give_up_on_proposal(turn, &self.vote_set);
        }
    }

    /// When this round's block should have arrived.
    fn expected(&self, turn: &Turn, parts: &Parts, voting: &Voting) -> Moment {
        let free = parts.watch.free(turn, voting.voter.round, voting.voter.round_began);
        turn.timetable.expected(free.max(turn.peers.resumed()), parts.chain.next_tick())
    }

    /// Checks whether the leader's valid block was late or left out inputs. If that is reason to
    /// depose the leader, we prevote for no block. The block is still valid, so we go along if a
    /// quorum accepts it anyway.
    pub(super) fn review(
        &self,
        turn: &mut Turn,
        parts: &mut Parts,
        voting: &mut Voting,
        (block, arrived): (&Block, Moment),
    ) {
        let (Header { first_tick, last_tick, .. }, weight) = (&*block.header, parts.chain.weight());
        // An honest leader builds a block no sooner than this. One that is announced earlier counts
        // as having come then, so it gains no excuse for what it leaves out, or for ticks that wait.
        let arrived =
            arrived.max(turn.timetable.proposal_time(*last_tick, weight)).max(self.last_began);
        let completed =
            turn.now - voting.patience.for_inputs(turn, Round(0), excusable_bytes(turn, block));
        let mut late = arrived.max(completed) - self.expected(turn, parts, voting);
        if last_tick.since(*first_tick) + 1 < weight.ticks_max() {
            // A block that leaves out ticks which were due counts as late. Otherwise a leader could
            // answer promptly and still let the region fall behind.
            let was_due = turn.timetable.prevote_time(last_tick.next());
            late = late.max(arrived - was_due.max(turn.peers.resumed()));
        }
        let is_too_late = parts.watch.book(turn, late) || parts.watch.refuses(self.height());
        let is_censored = parts.mempool.is_censored(turn, parts.watch, (block, arrived));
        if voting.voter.awaits_proposal() && (is_censored || is_too_late) {
            let why = if is_censored { Path::LeaderCensored } else { Path::LeaderLate };
            self.give_up(turn, parts, voting, why);
        }
    }

    pub(super) fn time_proposer(&self, turn: &mut Turn, parts: &mut Parts, voting: &mut Voting) {
        let (round, is_undecided) = (voting.voter.round, voting.voter.awaits_proposal());
        if is_undecided && self.is_hopeless(turn, parts, round) {
            return self.give_up(turn, parts, voting, Path::LeaderLate);
        }
        // A leader's block that we have checked only waits for its time.
        let awaits_block = is_undecided && (round, voting.checked) != (Round(0), Some(round));
        let expected = self.expected(turn, parts, voting)
            + voting.patience.for_inputs(turn, round, usize::MAX);
        // Slow votes are worth a probe too, since they make the next block old when it comes.
        let for_votes = if awaits_block { Duration::ZERO } else { turn.timeouts.echo() };
        let overdue = expected + for_votes + turn.timeouts.jitter();
        if voting.patience.probed != Some(round) && turn.timer.wait_until(overdue) {
            voting.patience.probed = Some(round);
            parts.watch.probes.send_unless_awaited(turn);
        }
        if !awaits_block {
            return;
        }
        // Timeouts grow in case the last was too short, and a round that was passed over had none.
        let waits = round.minus(voting.patience.passed_over).max(round.min(Round(1)));
        if turn.timer.wait_until(parts.watch.deadline(turn, waits.0, expected)) {
            if round == Round(0) {
                parts.watch.use_up_credit(turn);
            }
            self.give_up(turn, parts, voting, Path::LeaderLate);
        }
    }

    /// Whether there is no use in waiting for this round's block.
    fn is_hopeless(&self, turn: &Turn, parts: &Parts, round: Round) -> bool {
        // Once f+1 have prevoted no block, the round is lost. Give up too, since the next round may
        // need our vote to start.
        let nil = self.vote_set.vote(round, VoteKind::Prevote, None);
        if (self.vote_set.count(&nil) > turn.me.world.f() && round < FIRST_PATIENT_ROUND)
            || (round == Round(0) && parts.watch.refuses(self.height()))
        {
            return true;
        }
        let proposer = turn.me.proposer(self.vote_set.leader, round);
        let server = turn.me.server_at(proposer);
        // A silence is the proposer's own only if we can hear a quorum.
        let is_reachable = |mate: &&ServerId| turn.timeouts.is_reachable(**mate);
        let is_alone = || turn.me.mates.iter().filter(is_reachable).count() < 2 * turn.me.world.f();
        // At the first block, a missing server may only be slow to boot.
        let is_gone = proposer != turn.me.seat
            && parts.chain.height() > Height(0)
            && (turn.peers.heard(server).is_none() || !(is_reachable(&&server) || is_alone()));
        let is_rejoining = round > Round(0) && parts.mempool.rejoins.is_asking(proposer);
        (is_gone || is_rejoining) && self.vote_set.proposal(round).is_none()
    }

    fn give_up(&self, turn: &mut Turn, parts: &mut Parts, voting: &mut Voting, why: Path) {
        turn.outbox.took(why);
        let (region, round, allowance) =
            (turn.me.region, voting.voter.round, parts.watch.allowance(turn));
        let (height, has_block) = (self.height(), voting.checked == Some(round));
        let lacks_inputs = voting.patience.awaited.is_some_and(|(of, _)| of == round);
        let refusals = self.vote_set.count(&self.vote_set.vote(round, VoteKind::Prevote, None));
        tracing::debug!(%region, %height, %round, ?why, has_block, lacks_inputs, refusals, ?allowance, "giving up on a proposer");
        parts.watch.note_failure(turn, turn.me.proposer(self.vote_set.leader, voting.voter.round));
        voting.voter.give_up_on_proposal(turn, &self.vote_set);
    }
}

/// How much of a block's inputs its leader is excused the time for. Its own agency's commands count
/// for one copy only, since that agency has no reason to keep them from its mates.
fn excusable_bytes(turn: &Turn, block: &Block) -> usize {
    let own = turn.me.world.edition().agency_of(turn.me.server_at(block.header.leader));
    let commands = block.inputs.ticks.iter().flat_map(|tick| &tick.commands);
    let own_bytes: usize = commands.filter(|it| it.agency == own).map(Hashed::size).sum();
    size_of_inputs(block) - own_bytes + own_bytes / turn.me.mates.len()
}
