//! How many ticks a leader puts in a block when its server is short of CPU.
//!
//! A crew that is behind takes all the ticks that are due, which spreads the cost of a height over them.
//! But nothing is committed, and no vote leaves, while a block is executed. So a server that is behind times
//! each block that it executes, and gives its own no more ticks than it could execute in `EXECUTION_MAX`.

use std::{mem, time::Duration};

use baton_protocol::{BLOCK_TICKS_MAX, Moment, Tick};

use crate::{
    tuning::{EXECUTION_MAX, STRIDE_LEAST, USUAL_TICK},
    turn::Turn,
};

#[derive(Default)]
pub(crate) struct Stride {
    /// The ticks that this turn has executed.
    executed: u32,
    /// The same for the turn that is being timed, and when it began.
    timed: Option<(u32, Moment)>,
    /// What those ticks have taken before, as a sketch.
    sketched: Duration,
    tick_takes: Duration,
}

impl Stride {
    pub fn ticks_max(&self) -> u32 {
        let fit = EXECUTION_MAX.as_nanos() / self.tick_takes.as_nanos().max(1);
        fit.clamp(STRIDE_LEAST.into(), BLOCK_TICKS_MAX.into()) as u32
    }

    pub fn note_executed(&mut self, first: Tick, last: Tick) {
        self.executed += last.next().since(first).min(BLOCK_TICKS_MAX);
    }

    pub fn note_sketched(&mut self, took: Duration) {
        self.sketched = took;
    }

    pub fn begin_turn(&mut self, now: Moment) {
        if let Some((ticks, began)) = self.timed.take_if(|(_, began)| now > *began) {
            self.tick_takes = (now - began + mem::take(&mut self.sketched)) / ticks;
        }
    }

    /// The time stands still within one of the server's steps, so timing one takes a turn in the next.
    pub fn end_turn(&mut self, turn: &mut Turn, awaited: Tick) {
        let ticks = mem::take(&mut self.executed);
        if turn.now - turn.timetable.due(awaited) < USUAL_TICK {
            (self.tick_takes, self.sketched) = Default::default();
        } else if ticks > 0 {
            self.timed.get_or_insert((0, turn.now)).0 += ticks;
        }
        if self.timed.is_some() {
            turn.timer.wake_at(turn.now + Duration::from_micros(1));
        }
    }
}
