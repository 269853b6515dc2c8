//! How long the timeouts of a long height are.
//!
//! They grow with the round, in case the last ones were too short. But rounds also fail for want of a
//! vote, and the group must then go on soon after that vote can be had. So a wait stays short if the votes
//! show that more time would not help, and timeouts begin to grow anew when a seat comes back after an
//! absence. `docs/liveness.md` says why every honest replica is still waited for long enough in the end.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

use super::VoteSet;
use crate::{
    member::Member,
    tuning::{FIRST_PATIENT_ROUND, IDLE_WAIT_AS, RETURNS_MAX, SLOW_GROWTH_FROM},
};

impl VoteSet {
    /// The round whose wait for a proposal this one has.
    ///
    /// The wait is idle if the proposer has prevoted for no block in its own round, now or a lap ago.
    /// One that only lacked our time would have prevoted its block.
    pub fn proposal_timed_as(&self, me: &Member, round: Round) -> Round {
        self.timed_as(me, round, |_| {
            let proposer = me.proposer(self.leader, round);
            let has_declined = |round| {
                let nil = self.vote(round, VoteKind::Prevote, None);
                self.votes.iter().any(|held| (held.seat, held.vote) == (proposer, nil))
            };
            // Our own proposal may have waited for our disk, so we always allow it more time.
            proposer != me.seat && (has_declined(round) || has_declined(lap_before(me, round)))
        })
    }

    /// The round whose wait for this kind of vote this one has.
    ///
    /// The wait is idle once every seat that has voted within a lap has cast this vote, and we hold the
    /// polka and the block of any lock that a mate may have.
    pub fn step_timed_as(&self, me: &Member, round: Round, kind: VoteKind) -> Round {
        self.timed_as(me, round, |present| {
            let polka = self.last_polka(round.next());
            let hides_lock = |vote: &Vote| {
                kind == VoteKind::Precommit
                    && vote.value.is_some_and(|it| polka != Some((round, it)))
            };
            let is_heard =
                |vote: &Vote| (vote.round, vote.kind) == (round, kind) && !hides_lock(vote);
            present == self.seats_with(is_heard) && polka == self.last_held_polka(round.next())
        })
    }

    /// `is_idle` is given the seats that have voted within a lap. It is asked only while one is absent:
    /// if all take part, so do 2f+1 honest ones, and time is all that a round can lack.
    fn timed_as(
        &self,
        me: &Member,
        round: Round,
        is_idle: impl FnOnce(BTreeSet<Seat>) -> bool,
    ) -> Round {
        let counted = round.min(round.minus(self.returns.last.0).plus(FIRST_PATIENT_ROUND.0));
        if counted > IDLE_WAIT_AS
            && let present = self.seats_with(|vote| vote.round >= lap_before(me, round))
            && present.len() < me.world.group_size()
            && is_idle(present)
        {
            return IDLE_WAIT_AS;
        }
        let slowed = (u64::from(counted.0) * u64::from(SLOW_GROWTH_FROM.0)).isqrt();
        counted.min(Round(slowed as u32))
    }

    fn seats_with(&self, is_it: impl Fn(&Vote) -> bool) -> BTreeSet<Seat> {
        self.votes.iter().filter(|held| is_it(&held.vote)).map(|held| held.seat).collect()
    }
}

fn lap_before(me: &Member, round: Round) -> Round {
    round.minus(me.world.group_size() as u32)
}

#[derive(Default)]
pub(super) struct Returns {
    /// Only a seat's first few returns count. So however liars come and go, timeouts grow without bound
    /// in the end, which Tendermint's proof of progress needs.
    counts: BTreeMap<Seat, u32>,
    /// The round in which a seat last came back.
    last: Round,
}

impl Returns {
    /// We are in `round`, and the seat has voted. It is back if we have `held` no vote of its for a lap.
    pub fn note(&mut self, me: &Member, seat: Seat, round: Round, held: &[SignedVote]) {
        let lap_began = lap_before(me, round);
        let is_recent = |it: &SignedVote| it.seat == seat && it.vote.round >= lap_began;
        if lap_began > self.last && !held.iter().rev().any(is_recent) {
            let count = self.counts.entry(seat).or_default();
            if *count < RETURNS_MAX {
                (*count, self.last) = (*count + 1, round);
            }
        }
    }
}
