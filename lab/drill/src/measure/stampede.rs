//! What a stampede does to the regions around it.

use baton_protocol::RegionId;

use super::{Measure, Window};
use crate::{Stage, report::Latency, scenario::Stampede};

impl Measure<'_> {
    pub fn stampede_bystander_tick_lag_ms(&self, stage: &Stage) -> Latency {
        let lags_us = |stampede: &Stampede| {
            let [from, to] = [stampede.from, stampede.to].map(|cell| stage.map.region(cell));
            let start_us = stage.clock.unix_us(stage.scenario.elapsed(stampede.at_s));
            let crossings = (self.ledger.crossings())
                .filter(|c| (c.from, c.to) == (from, to) && stage.census.in_stampede(c.id));
            // If none of it was seen, it is not over.
            let ends_us = crossings.map(|c| c.ending.at_us().unwrap_or(self.closed_us));
            let window = Window { start_us, end_us: ends_us.max().unwrap_or(self.closed_us) };
            self.bystanders([from, to]).flat_map(move |region| self.tick_lags_us(window, region))
        };
        stage.scenario.stampedes.iter().flat_map(lags_us).collect()
    }

    /// The other regions that touch one of these, or share a server with it.
    fn bystanders(&self, sides: [RegionId; 2]) -> impl Iterator<Item = RegionId> {
        let world = &self.ledger.world;
        let is_near = |region: RegionId, side: RegionId| {
            let is_shared = |server| world.edition().group(side).contains(server);
            world.neighbours(side).contains(&region)
                || world.edition().group(region).iter().any(is_shared)
        };
        let others = world.region_ids().filter(move |region| !sides.contains(region));
        others.filter(move |region| sides.iter().any(|side| is_near(*region, *side)))
    }
}
