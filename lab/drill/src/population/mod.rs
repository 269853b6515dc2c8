//! Each region's first entities, from the seed. A region is made without making any other.

mod census;
mod crowd;
#[cfg(test)]
mod quota_tests;
mod stampede;
#[cfg(test)]
mod tests;
mod town;

use baton_protocol::{Checkpoint, Entity, EntityId, LabelParts, RegionId};
pub use census::Census;
pub(crate) use crowd::{attributes, founder, heading, newcomer};
pub(crate) use town::{TOWN_LIFETIME, Town};

use crate::{
    scenario::{Map, Scenario},
    seed::Purpose,
};

/// `extras` come after the scenario's own.
pub fn genesis(
    scenario: &Scenario,
    map: &Map,
    census: &Census,
    region: RegionId,
    extras: &[Entity],
) -> Checkpoint {
    let mut entities: Vec<Entity> = Vec::with_capacity(census.head_count(region) as usize);
    for (n, table) in scenario.crowds.iter().enumerate() {
        let mut rng = Purpose::Crowd.rng(scenario.seed, n << 16 | region.index());
        for member in census.members(n, region) {
            let spawn = newcomer(table, region, scenario, map, &mut rng);
            let id = EntityId::new(region, entities.len() as u32);
            let mut entity = founder(spawn, id, census.agency(n, member), table, scenario);
            if table.named {
                let label = LabelParts { name: table.name_of(member), ..LabelParts::default() };
                entity.extras.edit(|parts| parts.label = label.into());
            }
            entities.push(entity);
        }
    }
    for (n, table) in scenario.stampedes.iter().enumerate() {
        if map.region(table.from) == region {
            let rng = Purpose::Stampede.rng(scenario.seed, n);
            entities.extend(stampede::people(table, scenario, map, rng));
        }
    }
    entities.extend_from_slice(extras);
    Checkpoint::genesis(region, entities)
}
