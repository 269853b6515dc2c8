//! One replica's opinion of its leader. Deposing takes f+1 such opinions, so one liar cannot.
//!
//! Lateness beyond the timeout is a debt, and the leader is out of time when the debt reaches
//! its credit. That one rule covers silence (one long delay) and foot-dragging (many short ones),
//! however close to any timeout the leader stays.
//!
//! A server that is proven to have lied is not waited for at all, while a seat with a clean record
//! may be able to lead. That holds only on the first lap of the seats, so a group goes on even when
//! all its members have once lied.

use std::time::Duration;

use baton_protocol::*;

use crate::{
    effect::Path,
    tuning::{AMNESTY, DOUBLINGS_MAX, GROWING_ROUNDS_MAX, REPAYMENT, SHORT_TERM},
    turn::Turn,
};

pub(crate) struct LeaderWatch {
    term_began: (Moment, Height),
    debt: Duration,
    doublings: u32,
    calm_since: Option<Moment>,
    convicted: bool,
    /// The leader's last block was committed only after round 0, when another seat proposed it
    /// again.
    was_carried: bool,
    /// Until this time a proven liar may lead, because no other seat managed to.
    amnesty_until: Moment,
    /// How many times the leader has changed since the server started.
    pub leader_changes: u64,
}

impl LeaderWatch {
    pub fn new(now: Moment, height: Height) -> Self {
        Self {
            term_began: (now, height),
            debt: Duration::ZERO,
            doublings: 0,
            calm_since: None,
            convicted: false,
            was_carried: false,
            amnesty_until: Moment(0),
            leader_changes: 0,
        }
    }

    /// Notes the end of a height that began under `leader`, and returns whether the leader has
    /// changed. `missed_by` is how late the leader was, if we gave up on it before its block came.
    pub fn on_commit(
        &mut self,
        turn: &mut Turn,
        commit: &Commit,
        leader: Seat,
        missed_by: Option<Duration>,
    ) -> bool {
        let (header, round) = (&commit.header, commit.certificate.round);
        if has_lied(turn, header.leader) && !is_in_first_lap(turn, round) {
            self.amnesty_until = turn.now + AMNESTY;
        }
        if header.leader != leader {
            self.begin_term(turn.now, header.height);
            turn.outbox.took(Path::LeaderChanged);
            return true;
        }
        // A leader whose block needed a later round is refused at the next height. Otherwise a liar
        // could fail in round 0 at every height and still keep the lead.
        self.was_carried = round > Round(0);
        missed_by.into_iter().for_each(|delay| self.book(turn, delay));
        false
    }

    /// Whether to vote for no block at once in this proposer's round, because it is a proven liar.
    pub fn passes_over(
        &self,
        turn: &Turn,
        proposer: Seat,
        round: Round,
        is_rejoining: impl Fn(Seat) -> bool,
    ) -> bool {
        let may_lead = |seat| {
            let is_up = seat == turn.me.seat || turn.timeouts.is_reachable(turn.me.server_at(seat));
            is_up && !has_lied(turn, seat) && !is_rejoining(seat)
        };
        has_lied(turn, proposer)
            && is_in_first_lap(turn, round)
            && turn.now >= self.amnesty_until
            && (0..turn.me.world.group_size() as u8).map(Seat).any(may_lead)
    }

    fn begin_term(&mut self, now: Moment, height: Height) {
        let short = self.calm_since.is_some() && now - self.term_began.0 < SHORT_TERM;
        let doublings = (self.doublings + u32::from(short)).min(DOUBLINGS_MAX);
        let (amnesty_until, leader_changes) = (self.amnesty_until, self.leader_changes + 1);
        *self = Self {
            doublings,
            calm_since: Some(now),
            amnesty_until,
            leader_changes,
            ..Self::new(now, height)
        };
    }

    /// The debt of lateness at which the leader is deposed, and so about what a silent leader
    /// costs. The credit grows when this server has lately been held up, since the leader probably
    /// has been too. `journal/fail-over.md` explains the trade-off.
    fn credit(&self, turn: &Turn) -> Duration {
        let least = Duration::from_millis(turn.me.world.limits().leader_credit_ms.into());
        (least * (1 << self.doublings)).max(2 * turn.peers.worst_lag())
    }

    /// When to give up on the proposer of `round`, who could have proposed at `expected`.
    pub fn deadline(&self, turn: &Turn, round: Round, expected: Moment) -> Moment {
        match round.0 {
            0 if self.convicted || self.was_carried => Moment(0),
            0 => expected + turn.timeouts.proposal() + self.credit(turn).saturating_sub(self.debt),
            // The timeout grows with the round, because Tendermint's proof of progress needs that.
            later => {
                expected
                    + (turn.timeouts.step() + self.credit(turn)) * later.min(GROWING_ROUNDS_MAX)
            }
        }
    }

    /// Updates the leader's debt for one block, which came `delay` after it was expected.
    pub fn book(&mut self, turn: &Turn, delay: Duration) {
        let lateness = delay.saturating_sub(turn.timeouts.proposal());
        if !lateness.is_zero() {
            self.debt = (self.debt + lateness).min(self.credit(turn) * 3 / 2);
            return;
        }
        self.debt = self.debt.saturating_sub(REPAYMENT + turn.timeouts.queueing_delay());
        if self.debt.is_zero() && self.calm_since.is_some_and(|since| turn.now - since > SHORT_TERM)
        {
            self.doublings = self.doublings.saturating_sub(1);
            self.calm_since = Some(turn.now);
        }
    }

    /// Whether to refuse a block whose `delay` has just been passed to `book`.
    pub fn has_had_enough(&self, turn: &Turn, delay: Duration) -> bool {
        self.convicted
            || self.was_carried
            || (delay > turn.timeouts.proposal() && self.debt >= self.credit(turn))
    }

    /// The leader is proven to have lied at `height`. Returns whether that is news.
    pub fn convict(&mut self, height: Height) -> bool {
        let news = !self.convicted && height >= self.term_began.1;
        self.convicted |= news;
        news
    }
}

fn has_lied(turn: &Turn, seat: Seat) -> bool {
    turn.peers.is_convicted(turn.me.server_at(seat))
}

fn is_in_first_lap(turn: &Turn, round: Round) -> bool {
    (round.0 as usize) < turn.me.world.group_size()
}
