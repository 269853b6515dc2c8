//! Which regions are recorded and verified together.

use std::collections::BTreeMap;

use baton_protocol::{RegionId, World};

/// A crew with more is divided, so that several cores can work on it.
const REGIONS_MAX: usize = 32;

/// The regions that the charter puts on the same servers. The same signatures certify them all.
pub struct Crews {
    by_region: Vec<usize>,
    count: usize,
}

impl Crews {
    /// They are numbered in the order of their first regions.
    pub fn of(world: &World) -> Self {
        let (mut filling, mut count) = (BTreeMap::new(), 0);
        let crew = |group: &[_]| {
            let mut servers = group.to_vec();
            servers.sort_unstable();
            let (crew, regions) = filling.entry(servers).or_insert((0, 0));
            if *regions % REGIONS_MAX == 0 {
                (*crew, count) = (count, count + 1);
            }
            *regions += 1;
            *crew
        };
        Self { by_region: world.first_edition().groups().map(crew).collect(), count }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// A region that the world does not have goes with the first.
    pub fn crew_of(&self, region: RegionId) -> usize {
        self.by_region.get(region.index()).copied().unwrap_or(0)
    }
}
