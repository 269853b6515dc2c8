//! One recorder's part of a world that several record between them.

use std::{collections::BTreeSet, str::FromStr};

use anyhow::{Result, ensure};
use baton_audit::Crews;
use baton_protocol::{RegionId, World};

/// Such as `2/4`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    number: u16,
    of: u16,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let share = text.split_once('/').and_then(|(number, of)| {
            Some(Self { number: number.trim().parse().ok()?, of: of.trim().parse().ok()? })
        });
        let share = share.filter(|it| (1..=it.of).contains(&it.number));
        share.ok_or("expected which recorder this is, and of how many, from 1/4 to 4/4 for example")
    }
}

impl Share {
    /// Whole crews, so that no signature is fetched, checked or stored twice.
    pub fn regions(self, world: &World) -> Result<BTreeSet<RegionId>> {
        let (crews, of) = (Crews::of(world), usize::from(self.of));
        let count = crews.count();
        ensure!(of <= count, "--share can divide this world by {count} at most: use --regions");
        let is_ours =
            |region: &_| crews.crew_of(*region) * of / count + 1 == usize::from(self.number);
        Ok(world.region_ids().filter(is_ours).collect())
    }
}

#[test]
fn the_shares_have_every_region_once() {
    let world = baton_protocol::testing::Fixture::grid(10, 10, 1).world;
    let regions = |text: &str| text.parse::<Share>().unwrap().regions(&world);
    let shares = ["1/3", "2/3", " 3 / 3"].map(|text| regions(text).unwrap());
    assert!(shares.iter().flatten().copied().eq(world.region_ids()));
    assert_eq!(shares.map(|share| share.len()), [64, 32, 4]);
    assert!(regions("1/5").is_err());
    assert!(["0/4", "5/4", "1", "1/0"].iter().all(|text| text.parse::<Share>().is_err()));
}
