//! Some of a world's regions, by number.

use std::{collections::BTreeSet, str::FromStr};

use anyhow::{Result, ensure};
use baton_protocol::{RegionId, World};

/// Such as `0-7,12`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegionList(BTreeSet<RegionId>);

impl FromStr for RegionList {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let range = |item: &str| {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            let range = first.trim().parse().ok()?..=last.trim().parse::<u16>().ok()?;
            (!range.is_empty()).then_some(range)
        };
        let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
        let ranges = ranges.ok_or("expected the numbers of regions, such as 0-7,12")?;
        Ok(Self(ranges.into_iter().flatten().map(RegionId).collect()))
    }
}

impl RegionList {
    pub fn of(&self, world: &World) -> Result<BTreeSet<RegionId>> {
        let last = world.regions().len() - 1;
        for region in &self.0 {
            ensure!(world.has_region(*region), "there is no region {region}: the last is {last}");
        }
        Ok(self.0.clone())
    }
}

#[test]
fn regions_are_numbers_and_ranges_in_any_order() {
    assert_eq!("7, 0-2,1".parse(), Ok(RegionList([0, 1, 2, 7].map(RegionId).into())));
    for text in ["", "1,", "3-1", "-1", "1-", "a", "70000", "1-2-3"] {
        assert!(text.parse::<RegionList>().is_err(), "{text}");
    }
}
