//! Where a watch has got to: a tick of one world, as one number.
//!
//! A branch has its parent's tokens and ticks of the same numbers, so a tick alone could be resumed
//! in the wrong world. Each world therefore counts its cursors from a number that is drawn from its
//! id. Another world's cursor passes for one of the ticks that are still kept about once in 10^11 worlds.

use baton_protocol::{Tick, World};

/// Every cursor is above every tick, and has at most 15 digits, which is all that spreadsheets and
/// some JSON libraries keep. One that was rounded would stand for another tick.
const LOWEST: u64 = 1 << 32;
const ORIGIN_BITS: u32 = 49;

/// The cursors of one world.
pub struct Cursors {
    origin: u64,
}

impl Cursors {
    pub fn of(world: &World) -> Self {
        let id = world.id().0;
        let drawn = u64::from_be_bytes(*id.last_chunk().expect("an id has 32 bytes"));
        Self { origin: LOWEST + (drawn >> (u64::BITS - ORIGIN_BITS)) }
    }

    pub fn at(&self, tick: Tick) -> u64 {
        self.origin + u64::from(tick.0)
    }

    /// `None` unless the cursor is one of this world's.
    pub fn tick_of(&self, cursor: u64) -> Option<Tick> {
        cursor.checked_sub(self.origin)?.try_into().ok().map(Tick)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_cursor_is_a_tick_only_in_its_own_world() {
        let [ours, theirs] = [1, 2].map(|columns| Cursors::of(&Fixture::grid(columns, 1, 1).world));
        for tick in [Tick(0), Tick(960), Tick::NEVER] {
            let cursor = ours.at(tick);
            assert_eq!((ours.tick_of(cursor), theirs.tick_of(cursor)), (Some(tick), None));
            assert_eq!(ours.tick_of(tick.0.into()), None);
            assert!(cursor < 10u64.pow(f64::DIGITS));
        }
    }
}
