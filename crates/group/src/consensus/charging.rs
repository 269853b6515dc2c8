//! What this height costs its leader. `Tenure` adds that up, and says when the lead must move.

use baton_protocol::{Moment, Round, Seat, Tick, VoteKind};

use super::{Consensus, Parts, voting::Voting};
use crate::{
    crew_block::{CrewBlock, CrewHeader},
    effect::Path,
    member::Member,
    mempool::Fairness,
    tenure::Attendance,
    tuning::USUAL_TICK,
    turn::{Turn, longest_wait},
};

impl Consensus {
    /// Charges the leader if its valid block came late or leaves inputs out. We vote for it all the same,
    /// unless no honest leader would have built it.
    pub(super) fn review(
        &self,
        turn: &mut Turn,
        parts: &mut Parts,
        voting: &mut Voting,
        (block, came): (&CrewBlock, Moment),
    ) {
        // An honest leader builds a block no sooner than this. One that is announced earlier counts
        // as having come then, so it gains no excuse for what it leaves out, or for ticks that wait.
        // But by the schedule before or after ours, its time may have been another than it is by ours.
        let may_follow_other = turn.me.rescheduling.has_new_schedule(came, turn.timeouts.step());
        let plan = parts.watch.distances.earliest_plan(turn, self.leader());
        let planned = plan.proposal_time(block.header.last_tick, parts.patch.weight());
        let arrived = if may_follow_other { came } else { came.max(planned) }.max(self.last_began);
        let expected = self.expected(turn, parts, voting);
        // A distant leader builds further ahead of the clock.
        let distance = turn.peers.round_trip(turn.me.server_at(self.leader())).unwrap_or_default();
        let latest = parts.watch.deadline(turn, 0, expected).max(turn.now);
        let runs_ahead =
            !may_follow_other && planned > latest + distance.min(longest_wait(turn.me));
        let fairness =
            parts.patch.review(turn, parts.watch, (block, arrived), self.voters(turn.me));
        let accounts = &mut parts.watch.tenure.accounts;
        if !may_follow_other && !self.is_cut_off(turn) {
            accounts.note_lateness(arrived - (expected + turn.timeouts.jitter()));
        }
        match fairness {
            Fairness::Fair => {}
            Fairness::Delaying => accounts.note_lateness(USUAL_TICK),
            Fairness::Censoring | Fairness::Unfair => {
                accounts.forfeit();
                turn.outbox.took(Path::LeaderCensored);
            }
        }
        if !voting.voter.awaits_proposal() {
            return;
        }
        if fairness == Fairness::Unfair {
            self.give_up(turn, parts, voting, Path::BlockUnfair);
        } else if runs_ahead {
            self.give_up(turn, parts, voting, Path::LeaderLate);
        } else if names_unfit_leader(turn, parts, &block.header, arrived) {
            self.give_up(turn, parts, voting, Path::LeaderClung);
        }
    }

    /// Whether the leader's block reaches past a pause. An honest leader's does if it hears of the pause
    /// just too late. Another block must then be decided in a later round, which may name that leader again.
    pub(super) fn is_cut_off(&self, turn: &Turn) -> bool {
        let value = self.vote_set.proposal(Round(0)).and_then(|signed| signed.vote.value);
        let block = value.and_then(|it| self.vote_set.block(it));
        block.is_some_and(|(block, _)| !turn.timetable.is_scheduled(block.header.last_tick))
    }

    /// The seat that our block for this round names to lead next, if it ends with the tick `last`.
    pub(super) fn next_leader(&self, turn: &Turn, parts: &Parts, round: Round, last: Tick) -> Seat {
        let has_lied = turn.peers.is_convicted(turn.me.server_at(self.leader()));
        match round {
            Round(0) => parts.watch.tenure.next_leader(turn, &parts.patch.siblings),
            Round(1) if self.is_cut_off(turn) && turn.timetable.pauses_after(last) && !has_lied => {
                self.leader()
            }
            _ => turn.me.seat,
        }
    }

    /// Whether the outline of the leader's block shows that its inputs are not worth waiting for.
    pub(super) fn clings(&self, turn: &Turn, parts: &Parts) -> bool {
        let value = self.vote_set.proposal(Round(0)).and_then(|signed| signed.vote.value);
        value.and_then(|it| self.vote_set.outline(it)).is_some_and(|(proposed, came)| {
            names_unfit_leader(turn, parts, &proposed.header, self.last_began.max(*came))
        })
    }

    /// Charges the leader for how late this height is by now, and complains if it is time to. A replica that
    /// only fetches the height charges nothing, since the lag is its own.
    pub fn hold_to_account(&self, turn: &mut Turn, Parts { patch, watch, .. }: &mut Parts) {
        if self.voting.is_none() || self.is_cut_off(turn) {
            return;
        }
        watch.tenure.await_tick(turn, patch.next_tick());
        let mut ours = self.vote_set.votes.iter().filter(|held| held.seat == turn.me.seat);
        let is_over = self.vote_set.decision().is_some()
            || ours.any(|held| held.vote.kind == VoteKind::Precommit);
        watch.tenure.complain_if_due(turn, self.height().plus(is_over.into()));
    }

    /// Each seat's, as of the height that has just ended.
    pub fn attendance(&self, me: &Member) -> Vec<Attendance> {
        let (voters, wanted) = (self.voters(me), (VoteKind::Precommit, Some(self.last_value)));
        let of = |seat: Seat| {
            let mut own = self.last_vote_set.votes.iter().filter(|it| it.seat == seat);
            if !voters.contains(&me.server_at(seat)) {
                Attendance::Absent
            } else if own
                .any(|it| (it.vote.kind, it.vote.value) == wanted && !it.seal.is_doubtful())
            {
                Attendance::Prompt
            } else {
                Attendance::Tardy
            }
        };
        (0..me.world.group_size() as u8).map(Seat).map(of).collect()
    }
}

pub(super) fn names_unfit_leader(
    turn: &Turn,
    parts: &Parts,
    header: &CrewHeader,
    arrived: Moment,
) -> bool {
    let is_rejoining = |seat| parts.patch.is_rejoining(seat);
    header.leader.index() < turn.me.world.group_size()
        && (parts.watch.tenure.forbids(turn, header, arrived)
            || parts.watch.passes_over(turn, header.leader, Round(0), is_rejoining))
}
