//! Regions' lists of their notable entities, and what a search by name makes of them.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::{Found, Listed, Reckoning};

/// Some regions' certified lists of some classes. Each is of its own tick. A clone is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegionLists {
    pub classes: ClassChoice,
    pub regions: BTreeMap<RegionId, Arc<TickLists>>,
}

/// What regions' indexes prove about some names at one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Narrowed {
    pub tick: Tick,
    /// In order, those of the regions that are not proven to lack the names.
    pub regions: Vec<RegionId>,
    /// If those need not be read: what a snapshot of them would have of every entity with any of the names, and
    /// perhaps of others. In order of region and id.
    pub bearers: Option<Vec<Found>>,
}

impl RegionLists {
    pub fn none_of(classes: ClassChoice) -> Self {
        Self { classes, regions: BTreeMap::new() }
    }

    /// The members with these keys that the regions own at that tick. `None` if their lists cannot say.
    pub(crate) fn bearers(
        &self,
        (world, tick): (&World, Tick),
        regions: &[RegionId],
        keys: &[NameKey],
    ) -> Option<Vec<Found>> {
        let is_wanted = |key| keys.iter().any(|it| it.borne_by(true) == key);
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for region in regions {
            let TickLists { lists, .. } =
                &**self.regions.get(region).filter(|it| it.tick == tick)?;
            if lists.is_crowded_for(&self.classes) {
                return None;
            }
            for member in lists.members(&self.classes) {
                if NameKey::of_entity(&member.entity).is_some_and(is_wanted) {
                    held.entry(member.entity.id).or_default().push((*region, &**member));
                }
            }
        }
        let mut found = Vec::new();
        for copies in held.values() {
            let (region, member) = owner(copies)?;
            let reckoning =
                Reckoning { bounds: world.region(region).bounds, tick_hz: world.tick_hz(), tick };
            let (position, velocity) = reckoning.of_member(member);
            let entity = Entity::clone(&member.entity);
            let listed =
                Listed { entity, position, velocity, crossing_to: None, is_set_aside: false };
            found.push(Found { region, tick, listed, vehicle: member.vehicle.as_deref().cloned() });
        }
        found.sort_by_key(|it| it.region);
        Some(found)
    }
}

/// H6 without verdicts: the live copy, if any other is the release that brought it. A release that may be unjudged or
/// refused is for a snapshot to decide, and so is whatever colluders have made.
fn owner<'a>(copies: &[(RegionId, &'a ClassMember)]) -> Option<(RegionId, &'a ClassMember)> {
    let (region, live) = *copies.iter().find(|(_, it)| it.held_as == HeldAs::Live)?;
    let has_brought_it = |(_, other): &&(RegionId, &ClassMember)| {
        matches!(other.held_as, HeldAs::Released { to, .. } if to == region)
            && other.entity.hops.checked_add(1) == Some(live.entity.hops)
    };
    (copies.iter().filter(has_brought_it).count() + 1 == copies.len()).then_some((region, live))
}
