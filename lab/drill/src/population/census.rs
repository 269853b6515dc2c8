//! Who starts where. A region's first entities are its share of each crowd in turn, and then its
//! stampedes, so every entity's id and agency follow from the head counts alone.

use std::ops::Range;

use baton_protocol::{AgencyId, Entity, EntityId, RegionId};
use rand::seq::SliceRandom;

use crate::{
    scenario::{Crowd, Map, Scenario},
    seed::Purpose,
};

#[derive(Clone, Debug)]
pub struct Census {
    /// For each crowd, the numbers of the members that start in each region.
    members: Vec<Vec<Range<u32>>>,
    /// For each region, how many belong to crowds, and how many to stampedes.
    counts: Vec<(u32, u32)>,
    /// For each region, how many more it was given, beyond the scenario's.
    extras: Vec<u32>,
    /// For each crowd, whether its members come by reports and not in the genesis.
    is_fed: Vec<bool>,
    commanders: Vec<Option<AgencyId>>,
    agencies: u16,
}

impl Census {
    pub fn of(scenario: &Scenario, map: &Map) -> Self {
        // One ranking for all crowds: a town is busy with people and with cars.
        let mut ranked: Vec<_> = map.regions().collect();
        ranked.shuffle(&mut Purpose::Ranking.rng(scenario.seed, 0));
        let members: Vec<_> = scenario.crowds.iter().map(|c| spread(c, &ranked, map)).collect();
        let is_fed = Vec::from_iter(scenario.crowds.iter().map(|it| scenario.is_fed(&it.name)));
        let count = |region: RegionId| {
            let stampedes = scenario.stampedes.iter().filter(|s| map.region(s.from) == region);
            let in_crowds = members.iter().zip(&is_fed).filter(|(_, is_fed)| !**is_fed);
            let in_crowds = in_crowds.map(|(crowd, _)| crowd[region.index()].len() as u32);
            (in_crowds.sum(), stampedes.map(|stampede| stampede.count()).sum())
        };
        Self {
            counts: map.regions().map(count).collect(),
            members,
            is_fed,
            extras: Vec::new(),
            commanders: scenario.crowds.iter().map(|crowd| crowd.agency.map(AgencyId)).collect(),
            agencies: scenario.world.agencies,
        }
    }

    pub fn with_extras(self, extras: &[Vec<Entity>]) -> Self {
        Self { extras: extras.iter().map(|region| region.len() as u32).collect(), ..self }
    }

    pub fn total(&self) -> u64 {
        let fed = self.members.iter().zip(&self.is_fed).filter(|(_, is_fed)| **is_fed);
        let fed = fed.flat_map(|(crowd, _)| crowd).map(|members| members.len() as u64);
        (0..self.counts.len())
            .map(|n| u64::from(self.head_count(RegionId(n as u16))))
            .chain(fed)
            .sum()
    }

    pub fn head_count(&self, region: RegionId) -> u32 {
        let (crowds, stampedes) = self.counts[region.index()];
        crowds + stampedes + self.extras.get(region.index()).unwrap_or(&0)
    }

    /// The numbers, within the crowd, of its members in this region's genesis.
    pub fn members(&self, crowd: usize, region: RegionId) -> Range<u32> {
        if self.is_fed[crowd] { 0..0 } else { self.starting_in(crowd, region) }
    }

    /// The same, whether they start in the genesis or with a report.
    pub fn starting_in(&self, crowd: usize, region: RegionId) -> Range<u32> {
        self.members[crowd][region.index()].clone()
    }

    pub fn home(&self, crowd: usize, member: u32) -> RegionId {
        RegionId(self.members[crowd].partition_point(|members| members.end <= member) as u16)
    }

    pub fn id(&self, crowd: usize, member: u32) -> EntityId {
        let home = self.home(crowd, member);
        let before: u32 = (0..crowd).map(|earlier| self.members(earlier, home).len() as u32).sum();
        EntityId::new(home, before + member - self.members(crowd, home).start)
    }

    pub fn agency(&self, crowd: usize, member: u32) -> AgencyId {
        self.commanders[crowd].unwrap_or(AgencyId((member % u32::from(self.agencies)) as u16))
    }

    pub fn in_stampede(&self, id: EntityId) -> bool {
        let counts = id.birth().and_then(|region| self.counts.get(region.index()));
        counts
            .is_some_and(|(crowds, stampedes)| (*crowds..crowds + stampedes).contains(&id.serial()))
    }
}

/// Shares out a crowd over its area, the region of rank r in proportion to r^-zipf.
fn spread(crowd: &Crowd, ranked: &[RegionId], map: &Map) -> Vec<Range<u32>> {
    let [west, south, east, north] = crowd.area.unwrap_or([0, 0, u16::MAX, u16::MAX]);
    let in_area = |region: &&RegionId| {
        let [column, row] = map.cell(**region);
        (west..=east).contains(&column) && (south..=north).contains(&row)
    };
    let mut weights = vec![0.0; ranked.len()];
    for (region, rank) in ranked.iter().filter(in_area).zip(1..) {
        weights[region.index()] = f64::from(rank).powf(-crowd.zipf);
    }
    // Rounding the running total, and not each share, makes the shares add up exactly.
    let whole: f64 = weights.iter().sum();
    let (mut so_far, mut end) = (0.0, 0);
    let share = |weight: &f64| {
        so_far += weight;
        let start = end;
        end = (f64::from(crowd.count) * so_far / whole).round() as u32;
        start..end
    };
    weights.iter().map(share).collect()
}
