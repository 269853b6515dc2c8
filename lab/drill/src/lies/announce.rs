//! True blocks that are announced long before their time. Each runs far ahead of the clock, so it can
//! leave out all that arrives until its last tick, and no replica has any of that when it comes.

use baton_protocol::*;

use super::strategy::{Scene, Strategy};

/// How far ahead of the clock a block ends. It goes by the first tick, so that all the parts end together.
const TICKS_AHEAD: [u32; 3] = [4, 16, BLOCK_TICKS_MAX];

pub(super) struct Announce;

impl Strategy for Announce {
    fn edit(&mut self, scene: &mut Scene, _: RegionId, first: Tick, inputs: &mut Inputs) {
        let ahead = TICKS_AHEAD[(first.0 as usize + scene.order.fault) % TICKS_AHEAD.len()];
        let ticks = (inputs.ticks.len() as u32 + ahead).min(BLOCK_TICKS_MAX);
        inputs.ticks.resize(ticks as usize, TickInputs::default());
        *scene.acts += 1;
    }
}
