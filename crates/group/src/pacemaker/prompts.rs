//! Telling a silent proposer from a busy one.
//!
//! Under load the wait for a block is many times the queueing delay, since heartbeats show that only roughly.
//! But a proposer that echoes a probe has worked through its queue. So we probe again after each echo, and once
//! it and a quorum have echoed a few in turn, no queue explains why it has proposed nothing.

use baton_protocol::*;

use crate::{
    probes::{ProbeNumber, Probes},
    tuning::{HELD_UP_MAX, PROMPTS_MAX, QUEUEING_MAX},
    turn::Turn,
};

pub(super) struct Prompts {
    pub round: Round,
    /// The wait does not end before this, however quick the echoes.
    least_deadline: Moment,
    last: ProbeNumber,
    sent: u32,
}

impl Prompts {
    pub fn begin(
        turn: &mut Turn,
        probes: &mut Probes,
        round: Round,
        least_deadline: Moment,
    ) -> Self {
        let last = probes.next();
        probes.send(turn);
        Self { round, least_deadline, last, sent: 1 }
    }

    pub fn are_echoed_by(&self, probes: &Probes, seat: Seat) -> bool {
        probes.has_echoed(seat, self.last)
    }

    /// Sends the next if it is due. Returns whether the proposer has had them all, and its time.
    pub fn are_ignored(&mut self, turn: &mut Turn, probes: &mut Probes, proposer: Seat) -> bool {
        let Some(answered) = probes.quorum_echoed(turn, self.last) else { return false };
        // A proposal may wait for a sync, which an echo does not. Its heartbeats say so.
        let held_up = turn.peers.held_up(turn.me.server_at(proposer));
        let least_deadline =
            if held_up < HELD_UP_MAX { self.least_deadline + held_up } else { Moment::NEVER };
        if !self.are_echoed_by(probes, proposer) {
            // A liar would withhold its echo, so that is awaited only for as long as any queue counts.
            return turn.timer.wait_until(least_deadline.max(answered + QUEUEING_MAX));
        }
        if self.sent < PROMPTS_MAX {
            (self.last, self.sent) = (probes.next(), self.sent + 1);
            probes.send(turn);
            return false;
        }
        turn.timer.wait_until(least_deadline)
    }
}
