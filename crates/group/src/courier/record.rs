//! How a neighbouring chain has lived up to its notices, and so when to expect its next certificate.
//!
//! Each seat goes only by what it has seen itself. So no mate can have it distrust a sound neighbour.

use std::{collections::VecDeque, time::Duration};

use baton_protocol::{Hash, Moment, Tick};

use crate::{
    tuning::{DISTRUST_FIRST, DISTRUST_HALVES_IN, EARLY_BLOCKS_MAX, GAPS_KEPT},
    turn::Turn,
};

#[derive(Default)]
pub(super) struct Record {
    /// The blocks that all its seats have given notice of, and that have no certificate yet.
    open: VecDeque<Open>,
    /// How long its last few certificates came after their notices.
    gaps: VecDeque<Duration>,
    /// When a certificate was last overdue, and for how long we go by no notice after that.
    broken: Moment,
    distrust: Duration,
}

struct Open {
    block: Hash,
    noticed: Moment,
    /// Unless we have yet to time any of its blocks.
    expected: Option<Moment>,
}

impl Record {
    /// Takes a block that all the seats have given notice of, with its last tick if we know that. Returns
    /// when its certificate should come, if we may count on that.
    pub fn on_notices(&mut self, turn: &Turn, block: Hash, last: Option<Tick>) -> Option<Moment> {
        self.close_overdue(turn);
        if self.open.iter().all(|it| it.block != block) {
            let mut gaps = Vec::from_iter(self.gaps.iter().copied());
            gaps.sort();
            // No precommit leaves before its tick is due.
            let least = last.map(|it| turn.timetable.due(it) + turn.timeouts.round_trip() / 2);
            // One long gap is a hiccup. Two show a neighbour that is unsteady, and not worth waiting for.
            let expected = gaps
                .get(gaps.len().saturating_sub(2))
                .map(|gap| (turn.now + *gap).max(least.unwrap_or_default()));
            self.open.truncate(EARLY_BLOCKS_MAX - 1);
            self.open.push_front(Open { block, noticed: turn.now, expected });
        }
        self.expected(turn, block)
    }

    pub fn expected(&self, turn: &Turn, block: Hash) -> Option<Moment> {
        let expected = self.open.iter().find(|it| it.block == block)?.expected;
        expected.filter(|_| turn.now >= self.broken + self.distrust)
    }

    pub fn on_certificate(&mut self, turn: &Turn, block: Hash) {
        let Some(Open { noticed, .. }) = self.open.iter().find(|it| it.block == block) else {
            return;
        };
        self.gaps.truncate(GAPS_KEPT - 1);
        self.gaps.push_front(turn.now - *noticed);
        self.close_overdue(turn);
        self.open.retain(|it| it.block != block);
    }

    /// A bet on any of these would have been lost.
    fn close_overdue(&mut self, turn: &Turn) {
        for open in &mut self.open {
            let Some(deadline) = open.expected.map(|it| turn.bet_deadline(it)) else { continue };
            if deadline >= turn.now {
                continue;
            }
            open.expected = None;
            if deadline >= self.broken + self.distrust {
                let halvings = (deadline - self.broken).as_secs() / DISTRUST_HALVES_IN.as_secs();
                let doubled = 2 * self.distrust / (1 << halvings.min(16));
                (self.broken, self.distrust) = (deadline, doubled.max(DISTRUST_FIRST));
            }
        }
    }
}
