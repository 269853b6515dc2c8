//! Timeouts grow with the round, in case the last ones were too short. But rounds also fail for want of
//! a vote. So when a seat comes back after an absence, timeouts begin to grow anew.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::{
    member::Member,
    tuning::{FIRST_PATIENT_ROUND, RETURNS_MAX},
};

#[derive(Default)]
pub(crate) struct Returns {
    /// Only a seat's first few returns count. So however liars come and go, timeouts grow without bound
    /// in the end, which Tendermint's proof of progress needs.
    counts: BTreeMap<Seat, u32>,
    /// The round in which a seat last came back.
    last: Round,
}

impl Returns {
    /// We are in `round`, and the seat has voted. It is back if we have `held` no vote of its for a lap.
    pub fn note(&mut self, me: &Member, seat: Seat, round: Round, held: &[SignedVote]) {
        let lap_began = round.minus(me.world.group_size() as u32);
        let is_recent = |it: &SignedVote| it.seat == seat && it.vote.round >= lap_began;
        if lap_began > self.last && !held.iter().rev().any(is_recent) {
            let count = self.counts.entry(seat).or_default();
            if *count < RETURNS_MAX {
                (*count, self.last) = (*count + 1, round);
            }
        }
    }

    /// The round whose timeouts this one has.
    pub fn timed_as(&self, round: Round) -> Round {
        round.min(round.minus(self.last.0).plus(FIRST_PATIENT_ROUND.0))
    }
}
