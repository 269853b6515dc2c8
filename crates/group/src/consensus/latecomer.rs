//! A replica that has restarted, or has been behind, may have missed the proposal of the height that
//! it comes to. It must not blame the leader for that, since the group may need its vote.

use baton_protocol::*;
use baton_region::Tip;

use crate::{tuning::LATECOMING_EXCUSED_EVERY, turn::Turn};

#[derive(Default)]
pub(super) struct Latecomer {
    /// When we came to this height, if we came late and had no part in the last.
    came: Option<Moment>,
    /// A leader can make us late by keeping a block from us. So once the group has had to wait for
    /// us, we are not so patient again until then.
    next: Moment,
}

impl Latecomer {
    pub fn at_start(turn: &Turn, tip: Tip) -> Self {
        let is_late = tip.height > Height(0) && is_overdue(turn, tip.tick.next());
        Self { came: is_late.then_some(turn.now), ..Self::default() }
    }

    pub fn on_commit(&mut self, turn: &Turn, header: &Header, has_voted: bool) {
        if has_voted && self.came.is_some_and(|came| turn.now - came > turn.timeouts.step()) {
            self.next = turn.now + LATECOMING_EXCUSED_EVERY;
        }
        let is_late = !has_voted && is_overdue(turn, header.last_tick.next());
        self.came = (is_late && turn.now >= self.next).then_some(turn.now);
    }

    /// By when our mates have repeated their votes, and we have asked for the block.
    pub fn ready(&self, turn: &Turn) -> Moment {
        self.came.map_or(Moment(0), |came| came + 2 * turn.timeouts.retry())
    }
}

fn is_overdue(turn: &Turn, tick: Tick) -> bool {
    turn.now > turn.timetable.due(tick)
}
