//! Subscribes to a few regions only to know their leaders, on a machine that has no other client.

use std::time::Duration;

use anyhow::Result;
use baton_client::News;
use baton_protocol::{RegionId, ServerId};

use super::station::Station;
use crate::Stage;

pub struct LeaderTracker {
    station: Station,
    leaders: Vec<ServerId>,
}

impl LeaderTracker {
    pub fn new(stage: &Stage, regions: impl IntoIterator<Item = RegionId>) -> Result<Self> {
        let mut station = Station::reader(stage, stage.peaceful_agency(0), None)?;
        for region in regions {
            station.session.subscribe(region, None)?;
        }
        let leaders =
            stage.world.region_ids().map(|region| stage.world.edition().first_led_by(region));
        Ok(Self { station, leaders: leaders.collect() })
    }

    /// Reads for up to this long.
    pub fn listen(&mut self, wait: Duration) {
        self.station.turn(wait);
        while let Some(update) = self.station.session.next_update() {
            if let News::Block(_, block) = update.news
                && let Some(leader) = self
                    .station
                    .session
                    .world()
                    .edition()
                    .server_at(block.region(), block.header().leader)
            {
                self.leaders[block.region().index()] = leader;
            }
        }
    }

    pub fn leader_of(&self, region: RegionId) -> ServerId {
        self.leaders[region.index()]
    }
}
