//! Regions of a [picture](super::Picture) that it knows only by their lists of notable entities.
//!
//! Lists have no verdicts. They prove that a release is not accepted, or else that it is judged, and a copy with more
//! hops then shows the verdict. There is none if the entity was refused, or was retired or lost its label as it
//! arrived. That is rare, and the picture then needs a view of the destination.

use std::{collections::BTreeMap, sync::Arc};

use baton_client::{Crossing, Reckoning, RegionLists};
use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::view::Released;
use crate::{filter::Filter, seen::Seen};

#[derive(Default)]
pub struct Lists {
    regions: BTreeMap<RegionId, Listed>,
    /// Of each entity that has travelled.
    most_hops: FxHashMap<EntityId, u32>,
}

struct Listed {
    all: Arc<TickLists>,
    reckoning: Reckoning,
    classes: ClassChoice,
}

impl Listed {
    fn members(&self) -> impl Iterator<Item = &ClassMember> {
        self.all.lists.members(&self.classes).map(|member| &**member)
    }
}

impl Lists {
    /// It leaves out the regions that are crowded.
    pub fn new(world: &World, RegionLists { classes, regions }: RegionLists) -> Self {
        let uncrowded = regions.into_iter().filter(|(_, it)| !it.lists.is_crowded_for(&classes));
        let regions = BTreeMap::from_iter(uncrowded.map(|(region, all)| {
            let bounds = world.region(region).bounds;
            let reckoning = Reckoning { bounds, tick_hz: world.tick_hz(), tick: all.tick };
            (region, Listed { all, reckoning, classes: classes.clone() })
        }));
        let mut most_hops = FxHashMap::default();
        let entities = regions.values().flat_map(Listed::members).map(|member| &member.entity);
        for entity in entities.filter(|it| it.hops > 0) {
            let most = most_hops.entry(entity.id).or_default();
            *most = entity.hops.max(*most);
        }
        Self { regions, most_hops }
    }

    pub fn tick_of(&self, region: RegionId) -> Option<Tick> {
        self.regions.get(&region).map(|it| it.all.tick)
    }

    /// Drops the region, unless its lists are newer than a view of this tick.
    pub fn give_way(&mut self, region: RegionId, viewed: Tick) {
        if self.tick_of(region).is_some_and(|listed| listed <= viewed) {
            self.regions.remove(&region);
        }
    }

    /// Whether the destination proves that it has not accepted a notable entity in that release by this tick.
    pub fn rules_out(&self, Crossing { source, to, number }: Crossing, tick: Tick) -> bool {
        let there = self.regions.get(&to).filter(|it| it.all.tick == tick);
        there.is_some_and(|it| !it.all.lists.may_have_accepted(source, number))
    }

    pub fn has_later(&self, copy: &Entity) -> bool {
        self.most_hops.get(&copy.id).is_some_and(|most| *most > copy.hops)
    }

    /// Those of the filter's regions that it admits, and that are live or set aside.
    pub fn held(&self, filter: &Filter) -> impl Iterator<Item = Seen> {
        let held = self.members(filter).filter(|(.., member)| {
            !matches!(member.held_as, HeldAs::Released { .. }) && filter.admits(&member.entity)
        });
        held.map(see)
    }

    /// Those that it admits, and that are in open releases.
    pub fn released(&self, filter: &Filter) -> impl Iterator<Item = Released> {
        self.members(filter).filter_map(|found @ (.., member)| {
            let HeldAs::Released { to, tick: at, number } = member.held_as else { return None };
            filter.admits(&member.entity).then(|| Released { seen: see(found), to, number, at })
        })
    }

    fn members(
        &self,
        filter: &Filter,
    ) -> impl Iterator<Item = (RegionId, Reckoning, &ClassMember)> {
        let regions = self.regions.iter().filter(|(region, _)| filter.reads(**region));
        regions.flat_map(|(region, it)| it.members().map(|member| (*region, it.reckoning, member)))
    }
}

fn see((region, at, member): (RegionId, Reckoning, &ClassMember)) -> Seen {
    let ClassMember { entity, vehicle, held_as } = member;
    let (position, velocity) = at.of_member(member);
    Seen {
        entity: entity.clone(),
        region,
        tick: at.tick,
        position,
        velocity,
        altitude: vehicle.as_ref().unwrap_or(entity).extras.fix.and_then(|fix| fix.altitude),
        crossing_to: if let HeldAs::Released { to, .. } = held_as { Some(*to) } else { None },
        is_set_aside: *held_as == HeldAs::SetAside,
    }
}
