//! One replica's opinion of its leader. Deposing takes f+1 such opinions, so one liar cannot.
//!
//! Lateness beyond the allowance is a debt, and the leader is out of time when the debt reaches
//! its credit. That one rule covers silence (one long delay) and foot-dragging (many short ones),
//! however close to any timeout the leader stays.

use std::time::Duration;

use baton_protocol::*;

use crate::turn::Turn;

/// What each punctual block pays back, besides the strain: under that, debts are larger too.
const REPAYMENT: Duration = Duration::from_millis(2);
/// When terms are this short, the trouble is not the leader, so each successor gets double.
const SHORT_TERM: Duration = Duration::from_secs(2);
const DOUBLINGS_MAX: u32 = 5;

pub(crate) struct Watch {
    term_began: (Moment, Height),
    debt: Duration,
    doublings: u32,
    calm_since: Option<Moment>,
    convicted: bool,
    /// Its last block was committed only when someone else proposed it again.
    was_carried: bool,
}

impl Watch {
    pub fn new(now: Moment, height: Height) -> Self {
        Self {
            term_began: (now, height),
            debt: Duration::ZERO,
            doublings: 0,
            calm_since: None,
            convicted: false,
            was_carried: false,
        }
    }

    pub fn begin_term(&mut self, now: Moment, height: Height) {
        let short = self.calm_since.is_some() && now - self.term_began.0 < SHORT_TERM;
        let doublings = (self.doublings + u32::from(short)).min(DOUBLINGS_MAX);
        *self = Self { doublings, calm_since: Some(now), ..Self::new(now, height) };
    }

    /// What a leader may owe, and so about what a silent one costs. It is small while this server
    /// runs smoothly; if we have hiccups, so will the leader. `journal/fail-over.md` has the trade.
    fn credit(&self, turn: &Turn) -> Duration {
        let least = Duration::from_millis(turn.me.world.limits.leader_credit_ms.into());
        (least * (1 << self.doublings)).max(2 * turn.peers.worst_lag())
    }

    /// When to give up on the proposer of `round`, who could have proposed at `expected`.
    pub fn deadline(&self, turn: &Turn, round: Round, expected: Moment) -> Moment {
        match round.0 {
            0 if self.convicted || self.was_carried => Moment(0),
            0 => expected + turn.leader_allowance() + self.credit(turn).saturating_sub(self.debt),
            // Tendermint ends only if its timeouts keep growing.
            later => expected + (turn.allowance() + self.credit(turn)) * later.min(1_000),
        }
    }

    /// The leader's own block was committed in this round, so it leads the next height too. If it
    /// had lost round 0 it is refused there, or a liar could keep the lead by losing every time.
    pub fn on_reelected(&mut self, round: Round) {
        self.was_carried = round > Round(0);
    }

    /// Books the leader's block for one height, which came `delay` after it could have.
    pub fn book(&mut self, turn: &Turn, delay: Duration) {
        let lateness = delay.saturating_sub(turn.leader_allowance());
        if !lateness.is_zero() {
            self.debt = (self.debt + lateness).min(self.credit(turn) * 3 / 2);
            return;
        }
        self.debt = self.debt.saturating_sub(REPAYMENT + turn.pace.strain);
        if self.debt.is_zero() && self.calm_since.is_some_and(|since| turn.now - since > SHORT_TERM)
        {
            self.doublings = self.doublings.saturating_sub(1);
            self.calm_since = Some(turn.now);
        }
    }

    /// Whether to refuse a block that has just been booked with this delay.
    pub fn has_had_enough(&self, turn: &Turn, delay: Duration) -> bool {
        self.convicted
            || self.was_carried
            || (delay > turn.leader_allowance() && self.debt >= self.credit(turn))
    }

    /// The leader is proven to have lied at `height`. Returns whether that is news.
    pub fn convict(&mut self, height: Height) -> bool {
        let news = !self.convicted && height >= self.term_began.1;
        self.convicted |= news;
        news
    }
}
