//! How far the blocks go that a replica has proposed or voted for.
//!
//! With a polka, any of them can level the clock, even one that has lost its height. So a pause is final
//! only once a quorum has backed no block beyond it.

use baton_protocol::{BLOCK_TICKS_MAX, Height, Tick};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backing {
    /// The last tick of any block that we have backed since the restart.
    pub remembered: Tick,
    /// The last height at which we may have backed a block that we have forgotten.
    forgotten: Height,
    /// The forgotten blocks up to this height go no further than this tick.
    bound: (Height, Tick),
}

impl Backing {
    pub fn back(&mut self, last_tick: Tick) {
        self.remembered = self.remembered.max(last_tick);
    }

    pub fn forget_up_to(&mut self, height: Height) {
        self.forgotten = self.forgotten.max(height);
    }

    /// The log says that nothing which we had backed went beyond the block of this height.
    pub fn recall_rest(&mut self, tip: Height) {
        self.bound.0 = tip;
    }

    /// We begin to vote at this height, after the tick `tip`. Every block above `idled` has had a tick.
    pub fn on_voting(&mut self, height: Height, tip: Tick, idled: Height) {
        if self.bound.0 < self.forgotten && self.forgotten <= height {
            // A block may stand on one other that lost.
            let tip_then = tip.minus(height.since(self.forgotten.max(idled.next())));
            self.bound = (self.forgotten, self.bound.1.max(tip_then.plus(2 * BLOCK_TICKS_MAX)));
        }
    }

    /// The furthest that a block can go which we have backed and forgotten.
    pub fn forgotten(&self) -> Tick {
        if self.bound.0 < self.forgotten { Tick::NEVER } else { self.bound.1 }
    }

    pub fn may_pass(&self, tick: Tick) -> bool {
        self.remembered.max(self.forgotten()) > tick
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heights_without_ticks_do_not_lower_the_bound_on_forgotten_blocks() {
        let bound = |idled| {
            let mut backing = Backing::default();
            backing.forget_up_to(Height(100));
            backing.on_voting(Height(300), Tick(1_000), Height(idled));
            backing.forgotten().0 - 2 * BLOCK_TICKS_MAX
        };
        assert_eq!([0, 249, 299].map(bound), [800, 950, 1_000]);
    }
}
