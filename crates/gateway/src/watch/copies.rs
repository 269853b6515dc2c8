//! The copies of entities that a [wide watch](super::wide) knows of, and H6 for those that are released.
//!
//! A destination's lists prove that it has not accepted a release, or else that it has judged it. A copy with more
//! hops then shows the verdict. There is none if the entity was refused, or was retired or lost its label as it
//! arrived. That is rare, and the destination is then followed for its verdicts.

use std::collections::BTreeSet;

use baton_client::{Reckoning, RegionLists};
use baton_protocol::*;
use rustc_hash::FxHashMap;

use crate::{filter::Filter, mirror::Picture, seen::Seen, work::heavy};

/// What the regions hold, as far as it is known at the picture's tick.
pub struct Copies {
    pub lists: RegionLists,
    /// The regions that have no lists, and the judges.
    pub picture: Picture,
    /// The regions whose lists leave a verdict in doubt. Each is stale until the picture has it.
    pub judges: BTreeSet<RegionId>,
}

impl Copies {
    /// The picture has yet to get the judges.
    pub async fn judged(lists: RegionLists, picture: Picture, filter: Filter) -> Self {
        let copies = Self { lists, picture, judges: BTreeSet::new() };
        heavy(move || Self { judges: copies.doubts(&filter), ..copies }).await
    }

    pub fn heard_to(&self, region: RegionId) -> Option<Tick> {
        let listed = self.lists.regions.get(&region).filter(|_| !self.judges.contains(&region));
        listed.map(|it| it.tick).or_else(|| self.picture.view(region).map(|view| view.tick()))
    }

    /// The regions that must be judges. A region that is stale says so anyway, and needs none.
    pub fn doubts(&self, filter: &Filter) -> BTreeSet<RegionId> {
        let (RegionLists { classes, regions }, tick) = (&self.lists, self.picture.tick());
        let mut judged = FxHashMap::<_, Vec<_>>::default();
        let mut note = |entity: &Entity, source, to, number| {
            let there = regions.get(&to).filter(|it| it.tick == tick && filter.admits(entity));
            if there.is_some_and(|it| it.lists.may_have_accepted(source, number))
                && self
                    .picture
                    .find(entity.id, filter)
                    .is_none_or(|it| it.entity.hops <= entity.hops)
            {
                judged.entry(entity.id).or_default().push((entity.hops, to));
            }
        };
        for (source, all) in regions.iter().filter(|(_, it)| it.tick == tick) {
            for member in all.lists.members(classes) {
                if let HeldAs::Released { to, number, .. } = member.held_as {
                    note(&member.entity, *source, to, number);
                }
            }
        }
        for view in self.picture.views(filter).filter(|it| it.tick() == tick) {
            for it in view.released(filter, |_| Tick::NEVER) {
                note(&it.seen.entity, view.region(), it.to, it.number);
            }
        }
        for ClassMember { entity, .. } in
            regions.values().flat_map(|it| it.lists.members(classes)).map(|it| &**it)
        {
            if let Some(releases) = judged.get_mut(&entity.id) {
                releases.retain(|(hops, _)| entity.hops <= *hops);
            }
        }
        judged.into_values().flatten().map(|(_, to)| to).collect()
    }

    /// Visits each copy, with whether it is in a release that the picture knows to be accepted. Some do not pass the
    /// filter.
    pub(super) fn visit(&self, world: &World, filter: &Filter, mut visit: impl FnMut(Seen, bool)) {
        // A destination forgets the refusals that its source has heard of, so it cannot speak for a stale source.
        let is_taken = |(source, tick): (RegionId, Tick), to, number| {
            let there = self.picture.view(to).filter(|it| it.tick() <= tick);
            there.is_some_and(|it| it.verdicts().has_accepted(source, number))
        };
        for (region, all) in &self.lists.regions {
            let bounds = world.region(*region).bounds;
            let at = Reckoning { bounds, tick_hz: world.tick_hz(), tick: all.tick };
            for member in all.lists.members(&self.lists.classes) {
                let is_taken = matches!(member.held_as, HeldAs::Released { to, number, .. }
                    if is_taken((*region, all.tick), to, number));
                visit(see(*region, at, member), is_taken);
            }
        }
        for view in self.picture.views(filter).filter(|it| !self.judges.contains(&it.region())) {
            let live = view.rows(filter).into_iter().map(|row| view.see(row));
            live.chain(view.set_aside()).for_each(|seen| visit(seen, false));
            for it in view.released(filter, |_| Tick::NEVER) {
                visit(it.seen, is_taken((view.region(), view.tick()), it.to, it.number));
            }
        }
    }
}

fn see(region: RegionId, at: Reckoning, member: &ClassMember) -> Seen {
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
