//! Keeping proven liars from leading.
//!
//! Proposers take turns by seat, as always. A replica simply votes for no block, at once, in the
//! round of a server that is proven to have lied. That is always safe in Tendermint. It does so only
//! while a seat with a clean record may be able to lead, and only on the first lap of the seats, so a
//! group goes on even when all its members have once lied.

use std::time::Duration;

use baton_protocol::*;

use super::Chain;
use crate::turn::Turn;

/// After a whole lap has failed, whoever can lead may do so for this long before the clean seats are
/// tried again. Otherwise one that only pretends to be up would cost a lap at every height.
const AMNESTY: Duration = Duration::from_secs(10);

impl Chain {
    pub(super) fn passes_over(&self, turn: &Turn, round: Round) -> bool {
        let has_lied = |seat| turn.peers.is_convicted(turn.me.server_at(seat));
        let may_lead = |seat| {
            let is_up = seat == turn.me.seat || turn.is_reachable(turn.me.server_at(seat));
            is_up && !has_lied(seat) && !self.supply.rejoins.is_asking(seat)
        };
        has_lied(turn.me.proposer(self.ballot.leader, round))
            && is_in_first_lap(turn, round)
            && turn.now >= self.amnesty_until
            && (0..turn.me.world.group_size() as u8).map(Seat).any(may_lead)
    }

    /// A height has ended in this round.
    pub(super) fn note_laps(&mut self, turn: &Turn, commit: &Commit) {
        let by_a_liar = turn.peers.is_convicted(turn.me.server_at(commit.header.leader));
        if by_a_liar && !is_in_first_lap(turn, commit.certificate.round) {
            self.amnesty_until = turn.now + AMNESTY;
        }
    }
}

fn is_in_first_lap(turn: &Turn, round: Round) -> bool {
    (round.0 as usize) < turn.me.world.group_size()
}
