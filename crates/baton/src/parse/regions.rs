//! Some of a world's regions, by number.

use std::{collections::BTreeSet, fmt, str::FromStr};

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

impl FromIterator<RegionId> for RegionList {
    fn from_iter<I: IntoIterator<Item = RegionId>>(regions: I) -> Self {
        Self(regions.into_iter().collect())
    }
}

impl fmt::Display for RegionList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let regions = Vec::from_iter(&self.0);
        let runs = regions.chunk_by(|a, b| a.0 + 1 == b.0).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        f.write_str(&Vec::from_iter(runs).join(","))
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
    assert_eq!("7, 0-2,1".parse::<RegionList>().unwrap().to_string(), "0-2,7");
    for text in ["", "1,", "3-1", "-1", "1-", "a", "70000", "1-2-3"] {
        assert!(text.parse::<RegionList>().is_err(), "{text}");
    }
}
