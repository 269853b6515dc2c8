//! A short pause between two heavy executions.
//!
//! While a server executes a block, no vote or batch leaves it and none is read. If it went straight from
//! one heavy block to the next, all that the first has made would wait for the second, and the second would
//! lack the batches that have come during the first.

use baton_protocol::Moment;

use crate::{tuning::RESPITE, turn::Turn};

#[derive(Clone, Copy, Default)]
pub(crate) enum Respite {
    #[default]
    Over,
    /// The time stands still within one of the server's steps, so it begins in the first after this moment.
    After(Moment),
    Until(Moment),
}

impl Respite {
    pub fn begin(&mut self, turn: &mut Turn) {
        *self = Self::After(turn.now);
        turn.timer.wake_soon();
    }

    pub fn begin_turn(&mut self, turn: &mut Turn) {
        match *self {
            Self::After(began) if turn.now == began => turn.timer.wake_soon(),
            Self::After(_) => *self = Self::Until(turn.now + RESPITE),
            _ => {}
        }
        if let Self::Until(end) = *self
            && turn.timer.wait_until(end)
        {
            *self = Self::Over;
        }
    }

    pub fn is_over(self) -> bool {
        matches!(self, Self::Over)
    }
}
