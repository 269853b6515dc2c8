//! How long one server waits for a proposer before it lets the round fail.
//!
//! A failed round is dear, so the wait allows for whatever slowness the mates share. A leader gains little
//! by using that up, since its `Tenure` goes by the outcome alone.
//!
//! A proposer is not waited for at all while a seat of better `Standing` may be able to lead.

use std::{collections::VecDeque, time::Duration};

use baton_protocol::*;

use super::tenure::{Lead, Tenure};
use crate::{
    distances::Distances,
    member::Member,
    probes::Probes,
    tuning::{
        DELAYS_ALLOWED, DELAYS_OF_CREDIT, DOUBLINGS_MAX, FAILURE_COUNTS_FOR, PROPOSAL_GROWTH,
        QUEUEING_MAX, SHORT_TERM,
    },
    turn::{Timeouts, Turn, grown},
};

/// A seat's claim to a round, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Clean,
    Predecessor,
    ProvenLiar,
}

pub(super) struct LeaderWatch {
    pub tenure: Tenure,
    pub probes: Probes,
    pub distances: Distances,
    /// The height that gave the leader the lead, and whether it is proven to have lied since.
    elected_at: Height,
    is_convicted: bool,
    /// Each leader that fails soon after another doubles our patience, and each calm spell halves it.
    doublings: u32,
    last_fall: Option<Moment>,
    calm_since: Moment,
    /// The last f seats with a clean record whose rounds we gave up on, and when. It is all of them
    /// once a whole lap has failed twice.
    failed: VecDeque<(Seat, Moment)>,
    /// When a proven liar's block was last taken after a whole lap had failed.
    lap_failed: Option<Moment>,
}

impl LeaderWatch {
    /// `leader` leads the height after `tip`.
    pub fn new(me: &Member, now: Moment, (tip, leader): (Height, Seat)) -> Self {
        let (probes, distances, doublings, last_fall, failed, lap_failed) = Default::default();
        Self {
            tenure: Tenure::new(me, now, (tip, leader)),
            probes,
            distances,
            elected_at: tip,
            is_convicted: false,
            doublings,
            last_fall,
            calm_since: now,
            failed,
            lap_failed,
        }
    }

    /// Notes the end of a height, and returns what becomes of the lead.
    pub fn on_commit(&mut self, turn: &mut Turn, height: Height, commit: &Commit) -> Lead {
        let builder = commit.header.leader;
        let seats = turn.me.world.group_size();
        if has_lied(turn, builder) && commit.certificate.round.0 as usize >= seats {
            // One lap may fail because servers were paused. They are then tried again at once.
            let before = self.lap_failed.replace(turn.now);
            if before.is_some_and(|at| turn.now - at < 2 * FAILURE_COUNTS_FOR) {
                self.failed = (0..seats as u8).map(|seat| (Seat(seat), turn.now)).collect();
            }
        }
        self.failed.retain(|(seat, _)| *seat != builder);
        let lead = self.tenure.on_commit(turn, height, commit);
        let has_changed = lead != Lead::Stays;
        if has_changed {
            (self.elected_at, self.is_convicted) = (height, false);
        }
        if has_changed && commit.certificate.round > Round(0) {
            let before = self.last_fall.replace(turn.now);
            let was_short = before.is_some_and(|at| turn.now - at < SHORT_TERM);
            self.doublings = (self.doublings + u32::from(was_short)).min(DOUBLINGS_MAX);
            self.calm_since = turn.now;
        } else if turn.now - self.calm_since > SHORT_TERM {
            (self.doublings, self.calm_since) = (self.doublings.saturating_sub(1), turn.now);
        }
        lead
    }

    /// The leader is proven to have lied at `height`. Returns whether that is news.
    pub fn convict(&mut self, height: Height) -> bool {
        height >= self.elected_at && !std::mem::replace(&mut self.is_convicted, true)
    }

    /// Whether the leader is proven to have lied in this term, so that none of its blocks is waited for.
    pub fn is_convicted(&self) -> bool {
        self.is_convicted
    }

    /// Whether to vote for no block at once in this proposer's round, because a seat of better standing
    /// could lead. That ends after one lap of the seats, so that a group goes on whoever is left in it.
    pub fn passes_over(
        &self,
        turn: &Turn,
        proposer: Seat,
        round: Round,
        is_rejoining: impl Fn(Seat) -> bool,
    ) -> bool {
        let may_lead = |seat| {
            let is_up = seat == turn.me.seat || turn.timeouts.is_reachable(turn.me.server_at(seat));
            let failed_lately = |(failed, at): &(Seat, Moment)| {
                *failed == seat && turn.now - *at < FAILURE_COUNTS_FOR
            };
            is_up
                && !has_lied(turn, seat)
                && !is_rejoining(seat)
                && !self.failed.iter().any(failed_lately)
        };
        let seats = turn.me.world.group_size();
        let standing = |seat| {
            if has_lied(turn, seat) {
                Standing::ProvenLiar
            } else if round > Round(0) && self.tenure.has_just_led(turn.now, seat) {
                Standing::Predecessor
            } else {
                Standing::Clean
            }
        };
        let theirs = standing(proposer);
        (round.0 as usize) < seats
            && (0..seats as u8).map(Seat).any(|seat| standing(seat) < theirs && may_lead(seat))
    }

    /// We have given up on this seat's round. For a while it is no reason to pass over a liar, or
    /// the group would go round to it and wait for it again.
    pub fn note_failure(&mut self, turn: &Turn, proposer: Seat) {
        if !has_lied(turn, proposer) {
            self.failed.retain(|(seat, _)| *seat != proposer);
            self.failed.truncate(turn.me.world.f() - 1);
            self.failed.push_front((proposer, turn.now));
        }
    }

    /// The group's queueing delay. Leaders that fall quickly show that it was underestimated.
    fn delay(&self, turn: &Turn, timeouts: Timeouts) -> Duration {
        let implied = least_credit(turn) * ((1 << self.doublings) - 1) / DELAYS_OF_CREDIT;
        timeouts.delay().max(implied)
    }

    /// How much later than expected a message of the leader's may be without counting as late.
    pub fn allowance(&self, turn: &Turn) -> Duration {
        self.slack(turn, turn.timeouts) + self.probes.excuse(turn)
    }

    fn slack(&self, turn: &Turn, timeouts: Timeouts) -> Duration {
        timeouts.jitter() + DELAYS_ALLOWED * self.delay(turn, timeouts)
    }

    /// How long a late block is waited for, and so about what a silent leader costs. It leaves
    /// time for a probe's echoes. `journal/fail-over.md` explains the trade-off.
    fn credit(&self, turn: &Turn, timeouts: Timeouts, waits: u32) -> Duration {
        let for_load = DELAYS_OF_CREDIT * self.delay(turn, timeouts);
        let credit = least_credit(turn).max(timeouts.echo()).max(for_load);
        match waits {
            0 => credit,
            // The timeout grows with the round, because Tendermint's proof of progress needs that.
            _ => grown(credit + timeouts.step(), waits, PROPOSAL_GROWTH),
        }
    }

    /// When to give up on a block that was `expected`, having waited in vain for so many proposers
    /// at this height.
    pub fn deadline(&self, turn: &Turn, waits: u32, expected: Moment) -> Moment {
        expected + self.allowance(turn) + self.credit(turn, turn.timeouts, waits)
    }

    /// The same, for a proposer that is known to be behind no more than one queue.
    pub fn least_deadline(&self, turn: &Turn, waits: u32, expected: Moment) -> Moment {
        let calm = turn.timeouts.without_queues();
        expected + QUEUEING_MAX + self.slack(turn, calm) + self.credit(turn, calm, waits)
    }
}

fn least_credit(turn: &Turn) -> Duration {
    Duration::from_millis(turn.me.world.limits().leader_credit_ms.into())
}

fn has_lied(turn: &Turn, seat: Seat) -> bool {
    turn.peers.is_convicted(turn.me.server_at(seat))
}
