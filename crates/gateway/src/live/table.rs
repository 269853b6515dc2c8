//! Our copy of a watcher's table, and what the watcher must be told so that it matches the picture.

use std::collections::BTreeSet;

use baton_protocol::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Picture;
use crate::{filter::Filter, seen::Seen};

pub struct Table {
    filter: Filter,
    /// The regions that the area's edge runs through. Entities cross that edge with no event.
    cut: Vec<RegionId>,
    /// Which copy of each entity the watcher has.
    shown: FxHashMap<EntityId, Version>,
    /// Entities that are shown as frozen, or that no sheet has. They are checked at every update,
    /// because their owner can change with no event that names them.
    unsure: Vec<EntityId>,
    /// The live copies of ids that have several. The table has one, and each of the others is either
    /// in a stale region or the work of colluders. So it is looked at whenever its region is current.
    doubled: BTreeSet<(EntityId, RegionId)>,
    /// What has changed since the watcher was last told, and where.
    touched: FxHashMap<EntityId, SmallVec<[RegionId; 4]>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Version {
    region: RegionId,
    hops: u32,
    crossing_to: Option<RegionId>,
    /// One that was released ahead stops at the border if its verdict is late, and no event says so.
    has_stopped: bool,
}

impl Version {
    fn of(seen: &Seen) -> Self {
        let Seen { region, entity, crossing_to, velocity, .. } = *seen;
        let has_stopped = crossing_to.is_some() && velocity == Velocity::default();
        Self { region, hops: entity.hops, crossing_to, has_stopped }
    }
}

impl Table {
    pub fn new(world: &World, filter: Filter) -> Self {
        let regions = filter.regions.iter().copied();
        let cut = regions.filter(|region| filter.cuts(world.region(*region).bounds)).collect();
        let (shown, unsure, doubled, touched) = Default::default();
        Self { filter, cut, shown, unsure, doubled, touched }
    }

    pub fn touch(&mut self, region: RegionId, id: EntityId) {
        let regions = self.touched.entry(id).or_default();
        if !regions.contains(&region) {
            regions.push(region);
        }
    }

    /// The entities to put in the table, and those to take out.
    pub fn take<'a>(&mut self, picture: &'a Picture) -> (Vec<Seen<'a>>, Vec<EntityId>) {
        for region in self.cut.clone() {
            for seen in picture.sheet(region).into_iter().flat_map(|sheet| sheet.live()) {
                if self.filter.passes(&seen) != self.shown.contains_key(&seen.entity.id) {
                    self.touch(region, seen.entity.id);
                }
            }
        }
        let frozen = picture.frozen(&self.filter);
        let mut candidates = std::mem::take(&mut self.touched);
        let is_current = |(_, region): &(EntityId, RegionId)| picture.is_current(*region);
        let doubled = BTreeSet::from_iter(self.doubled.extract_if(.., is_current));
        let again = frozen.keys().copied().chain(doubled.iter().map(|(id, _)| *id));
        for id in self.unsure.drain(..).chain(again) {
            candidates.entry(id).or_default();
        }

        let is_level = picture.stale(&self.filter.regions).is_empty();
        let (mut put, mut gone) = (Vec::new(), Vec::new());
        for (id, touched_in) in candidates {
            let shown = self.shown.get(&id).copied();
            let regions = touched_in.iter().copied().chain(shown.map(|shown| shown.region));
            let doubled_in = doubled.range((id, RegionId(0))..=(id, RegionId(u16::MAX)));
            let regions = regions.chain(doubled_in.map(|(_, region)| *region));
            let newest = self.newest(picture, id, regions, frozen.get(&id).copied());
            let newest = newest.map(|seen| self.newer_beyond_the_edge(picture, seen));
            let in_doubt = || shown.is_some() && !picture.has_seen_off(id);
            let newest = newest.or_else(|| in_doubt().then(|| picture.find(id))?);
            // No sheet has the entity, but some region is stale, so keep it for now. A sheet that
            // joins late does not show the entities that its region has already passed to a stale
            // one.
            if newest.is_none() && !is_level && in_doubt() {
                self.unsure.push(id);
                continue;
            }
            let Some(seen) = newest.filter(|seen| self.filter.passes(seen)) else {
                gone.extend(self.shown.remove(&id).map(|_| id));
                continue;
            };
            self.unsure.extend(seen.crossing_to.map(|_| id));
            self.shown.insert(id, Version::of(&seen));
            if shown != Some(Version::of(&seen)) || touched_in.contains(&seen.region) {
                put.push(seen);
            }
        }
        (put, gone)
    }

    /// The copy with the most hops, of a frozen one and those that are live in these regions. If there
    /// are several, the live ones are noted.
    fn newest<'a>(
        &mut self,
        picture: &'a Picture,
        id: EntityId,
        regions: impl Iterator<Item = RegionId>,
        frozen: Option<Seen<'a>>,
    ) -> Option<Seen<'a>> {
        let live = SmallVec::<[Seen; 2]>::from_iter(picture.copies(id, regions));
        let mut all = live.iter().chain(&frozen);
        if all.next().is_some_and(|first| all.any(|it| it.region != first.region)) {
            self.doubled.extend(live.iter().map(|seen| (id, seen.region)));
        }
        live.into_iter().chain(frozen).max_by_key(|seen| seen.entity.hops)
    }

    /// The live entities that pass the filter and are not in the table, since another has their id.
    pub fn doubles<'a>(&self, picture: &'a Picture) -> Vec<Seen<'a>> {
        let copies =
            self.doubled.iter().filter_map(|(id, region)| picture.sheet(*region)?.get(*id));
        let is_shown = |seen: &Seen| self.shown.get(&seen.entity.id) == Some(&Version::of(seen));
        let is_wanted = |seen: &Seen| seen.tick == picture.tick() && self.filter.passes(seen);
        copies.filter(|seen| is_wanted(seen) && !is_shown(seen)).collect()
    }

    /// For a stale or frozen copy, returns any newer copy that is just outside the area. If we
    /// showed the old copy, we would not notice when the new one walked in.
    fn newer_beyond_the_edge<'a>(&self, picture: &'a Picture, seen: Seen<'a>) -> Seen<'a> {
        if seen.tick == picture.tick() && seen.crossing_to.is_none() {
            return seen;
        }
        let copies = picture.copies(seen.entity.id, self.cut.iter().copied());
        copies.chain([seen]).max_by_key(|copy| copy.entity.hops).unwrap_or(seen)
    }
}
