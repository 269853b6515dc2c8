//! How long the timeouts of a long height are.
//!
//! They grow with the round, in case the last ones were too short. But rounds also fail for want of a
//! vote, and the group must then go on soon after that vote can be had. So a wait stays short if the votes
//! show that more time would not help, and timeouts begin to grow anew when a seat comes back after an
//! absence. `docs/design/protocol.md` says why every honest replica is still waited for long enough in the end.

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
    ///
    /// The wait for a proposer that is absent grows only with the late votes that it sends. One that
    /// is slow keeps sending them, and one that never votes should not hold its group up.
    pub fn proposal_timed_as(&self, me: &Member, round: Round) -> Round {
        let proposer = me.proposer(self.leader, round);
        let timed_as = self.timed_as(me, round, |_| {
            let has_declined = |round| {
                let nil = self.vote(round, VoteKind::Prevote, None);
                self.votes.iter().any(|held| (held.seat, held.vote) == (proposer, nil))
            };
            // Our own proposal may have waited for our disk, so we always allow it more time.
            proposer != me.seat && (has_declined(round) || has_declined(lap_before(me, round)))
        });
        if proposer == me.seat || !self.is_absent(me, proposer) {
            return timed_as;
        }
        timed_as.min(Round(IDLE_WAIT_AS.0.saturating_mul(1 + self.stragglers.count(proposer))))
    }

    /// Whether the height has lasted for over a lap, and we hold no vote of this seat's from the last.
    pub fn is_absent(&self, me: &Member, seat: Seat) -> bool {
        let lap_began = lap_before(me, self.round);
        let is_recent = |it: &SignedVote| it.seat == seat && it.vote.round >= lap_began;
        lap_began > Round(0) && !self.votes.iter().rev().any(is_recent)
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
    /// We are in `round`, and a seat that was absent has voted.
    pub fn note(&mut self, me: &Member, seat: Seat, round: Round) {
        if lap_before(me, round) > self.last {
            let count = self.counts.entry(seat).or_default();
            if *count < RETURNS_MAX {
                (*count, self.last) = (*count + 1, round);
            }
        }
    }
}

/// For each seat that has voted while it was absent: in how many rounds, and the last of them.
#[derive(Default)]
pub(super) struct Stragglers(BTreeMap<Seat, (u32, Round)>);

impl Stragglers {
    /// A round counts once, so that repeats of an old vote show nothing.
    pub fn is_news(&self, signed: &SignedVote) -> bool {
        self.0.get(&signed.seat).is_none_or(|(_, last)| signed.vote.round > *last)
    }

    pub fn note(&mut self, signed: &SignedVote) {
        if self.is_news(signed) {
            self.0.insert(signed.seat, (self.count(signed.seat) + 1, signed.vote.round));
        }
    }

    fn count(&self, seat: Seat) -> u32 {
        self.0.get(&seat).map_or(0, |(count, _)| *count)
    }
}
