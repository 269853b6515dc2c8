//! Whether a proposer should put off its block for a neighbouring chain's.
//!
//! A batch that just misses a block costs its crossings a whole tick, and to wait for it costs everybody
//! a few milliseconds. A busy neighbour's blocks come at much the same time after their ticks, however far
//! away it is. So a proposer waits for the next if that may come within `NEIGHBOUR_WAIT_MAX`. Neighbouring
//! chains so fall in step, each as early as the others allow. Every seat keeps this record, since any may
//! have to propose.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::{Height, Moment, RegionId, Seat, Tick, Vote};

use crate::{
    tuning::{GLANCE_EVERY, NEIGHBOUR_WAIT_MAX, NEIGHBOUR_WAITS_IN_VAIN_MAX, QUIET_HEIGHTS_TOLD},
    turn::Turn,
};

/// By anchor.
#[derive(Default)]
pub(crate) struct Arrivals(BTreeMap<RegionId, Neighbour>);

#[derive(Default)]
struct Neighbour {
    /// Those of its last block that we could build on.
    height: Height,
    tick: Tick,
    /// It tells us of its blocks up to this height, even if they have nothing for us.
    told_until: Height,
    /// How many microseconds after their ticks were due its last few blocks came.
    lateness: VecDeque<i64>,
    /// The last height of which each seat has said that it has nothing urgent for us.
    quiet: BTreeMap<Seat, Height>,
}

impl Neighbour {
    /// Whether its next block is of use to ours, which begins with `first`, and may come by the deadline.
    fn is_awaited(&self, turn: &Turn, first: Tick, deadline: Moment) -> bool {
        let Some(least) = self.lateness.iter().min() else { return false };
        let may_come =
            |tick| turn.timetable.due(tick).0.saturating_add_signed(*least) <= deadline.0;
        let next = self.tick.next();
        self.height < self.told_until
            && next < first
            && may_come(next)
            // If that one should be here too, it has halted.
            && !may_come(next.plus(NEIGHBOUR_WAITS_IN_VAIN_MAX))
    }
}

impl Arrivals {
    /// This precommit's block may be built on from now. We know its last tick if it has anything for us.
    pub fn note(&mut self, turn: &Turn, Vote { region, height, .. }: Vote, tick: Option<Tick>) {
        let neighbour = self.0.entry(region).or_default();
        if tick.is_some() {
            neighbour.told_until = neighbour.told_until.max(height.plus(QUIET_HEIGHTS_TOLD));
        }
        if height > neighbour.height {
            neighbour.tick = tick.unwrap_or(neighbour.tick.plus(height.since(neighbour.height)));
            neighbour.height = height;
            if neighbour.lateness.len() == NEIGHBOUR_WAITS_IN_VAIN_MAX as usize {
                neighbour.lateness.pop_front();
            }
            let due = turn.timetable.due(neighbour.tick);
            neighbour.lateness.push_back(turn.now.0.checked_signed_diff(due.0).unwrap_or(0));
        }
    }

    /// A seat says that its block at this height is not worth waiting for. It takes f+1 to end a wait.
    pub fn note_quiet(&mut self, turn: &Turn, seat: Seat, Vote { region, height, .. }: Vote) {
        let neighbour = self.0.entry(region).or_default();
        neighbour.quiet.insert(seat, height);
        let witnesses = neighbour.quiet.values().filter(|it| **it == height).count();
        if witnesses > turn.me.world.f() && height > neighbour.height {
            neighbour.tick = neighbour.tick.plus(height.since(neighbour.height));
            neighbour.height = height;
        }
    }

    /// Returns true once the block that begins with this tick, and was `planned` for then, may be proposed.
    pub fn wait(&self, turn: &mut Turn, first: Tick, planned: Moment) -> bool {
        let deadline = planned + NEIGHBOUR_WAIT_MAX;
        let is_over = !self.0.values().any(|it| it.is_awaited(turn, first, deadline))
            || turn.timer.wait_until(deadline);
        if !is_over {
            turn.timer.wake_at(turn.now + GLANCE_EVERY);
        }
        is_over
    }
}
