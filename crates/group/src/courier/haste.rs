//! Whether a chain spends packets to save a hop.
//!
//! Notices, seals and previews take four times the packets of plain certificates. A chain that is late for
//! want of CPU or network gains little by the hop, and would only make itself and its neighbours later.

use baton_protocol::Tick;

use crate::{
    tuning::{LATE_BLOCK_COSTS, LATE_BLOCKS_BORNE, LATE_BLOCKS_REMEMBERED},
    turn::Turn,
};

#[derive(Default)]
pub(super) struct Haste {
    /// Rises with each late commit, and falls by one with each other.
    debt: u32,
    is_late: bool,
}

impl Haste {
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// A leader ends its block with the tick that it can reach in time, however far away its mates are.
    /// So the lateness of that `last` tick comes of load, and not of distance.
    pub fn on_commit(&mut self, turn: &Turn, last: Tick) {
        self.debt = match turn.timetable.since_due(last, turn.now) > turn.timeouts.usual_lag() / 2 {
            true => (self.debt + LATE_BLOCK_COSTS).min(LATE_BLOCKS_REMEMBERED * LATE_BLOCK_COSTS),
            false => self.debt.saturating_sub(1),
        };
        self.is_late =
            self.debt > if self.is_late { 0 } else { LATE_BLOCKS_BORNE * LATE_BLOCK_COSTS };
    }

    /// A crowd's blocks are late by their weight, and the packets are few beside it.
    pub fn on_crowd(&mut self) {
        *self = Self::default();
    }
}
