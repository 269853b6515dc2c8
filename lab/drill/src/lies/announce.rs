//! True blocks that are announced long before their time. Each runs far ahead of the clock, so it can
//! leave out all that arrives until its last tick, and no replica has any of that when it comes.

use baton_protocol::*;

use super::strategy::{Scene, Strategy};

/// How far ahead of the clock a block ends. Each is drawn anew, from little to the most that fits.
const TICKS_AHEAD: [u32; 3] = [4, 16, BLOCK_TICKS_MAX];

pub(super) struct Announce;

impl Strategy for Announce {
    fn edit(&mut self, scene: &mut Scene, _: RegionId, _: Tick, inputs: &mut Inputs) {
        let ticks = (inputs.ticks.len() as u32 + scene.choose(TICKS_AHEAD)).min(BLOCK_TICKS_MAX);
        inputs.ticks.resize(ticks as usize, TickInputs::default());
        *scene.acts += 1;
    }
}
