//! Who watches what, and when the slow ones look away.

use std::time::Duration;

use baton_protocol::{AgencyId, RegionId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{Stage, seed::Purpose};

pub struct WatcherPlan {
    pub agency: AgencyId,
    pub regions: Vec<RegionId>,
    /// `None` for a watcher that always reads.
    pub naps: Option<Naps>,
}

pub struct Naps(ChaCha8Rng);

impl Naps {
    /// How long to read, and then how long not to.
    pub fn draw(&mut self) -> [Duration; 2] {
        [1_000..4_000, 1_500..5_000].map(|ms| Duration::from_millis(self.0.random_range(ms)))
    }
}

/// Each watcher takes the regions nearest to one that it draws.
pub fn watches(stage: &Stage) -> Vec<WatcherPlan> {
    let Stage { scenario, map, .. } = stage;
    let Some(watchers) = scenario.watchers else { return Vec::new() };
    // Rounded up, so that a small scenario that asks for slow watchers has one.
    let slow = (f64::from(watchers.count) * watchers.slow_share - 1e-9).ceil() as u32;
    let watch = |n: u32| {
        let mut rng = Purpose::Watcher.rng(scenario.seed, n as usize);
        let mut regions: Vec<_> = map.regions().collect();
        let centre = map.cell(regions[rng.random_range(0..regions.len())]);
        regions.sort_by_key(|region| {
            let [across, up] = [0, 1].map(|axis| map.cell(*region)[axis].abs_diff(centre[axis]));
            (across.max(up), across.min(up))
        });
        regions.truncate(watchers.regions_each.into());
        let agency = stage.peaceful_agency(n as usize);
        WatcherPlan { agency, regions, naps: (n < slow).then_some(Naps(rng)) }
    };
    (0..watchers.count).map(watch).collect()
}
