//! Every client must be given the same events for a tick, whether they come in a block or in a run.

use baton_client::VerifiedBlock;
use baton_protocol::{Domain, Hash, RegionId, Tick};
use rustc_hash::FxHashMap;

use super::{Failure, require, wire::Wire};

#[derive(Default)]
pub struct Events(FxHashMap<(RegionId, Tick), Hash>);

impl Events {
    pub fn on_block(&mut self, block: &VerifiedBlock, wire: &Wire) -> Result<(), Failure> {
        let region = block.region();
        for (tick, events) in block.ticks.iter().filter(|_| !wire.is_doomed(region)) {
            let hash = Hash::of(Domain::Changes, events);
            require!(
                *self.0.entry((region, *tick)).or_insert(hash) == hash,
                "clients are given different events for tick {tick} of region {region}"
            );
        }
        Ok(())
    }
}
