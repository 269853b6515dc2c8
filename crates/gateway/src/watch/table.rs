//! What a watcher's table holds, and what the watcher must be told so that it matches a picture.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Entity, EntityId, RegionId, Tick, Velocity, World};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{edges::Edges, updates::News};
use crate::{
    budget::Share,
    error::Result,
    filter::Filter,
    mirror::{Change, Picture, View},
    seen::Seen,
};

/// What an entity takes while it is looked at, and its reader is told of it.
const TELLING_BYTES: usize = size_of::<Seen>() + 2 * size_of::<(EntityId, Version)>();

pub struct Table {
    filter: Filter,
    /// The last tick of each region whose changes have been noted.
    read_to: FxHashMap<RegionId, Tick>,
    /// The regions that the area's edge runs through.
    cut: BTreeMap<RegionId, Edges>,
    /// Which copy of each entity the watcher has.
    shown: FxHashMap<EntityId, Version>,
    /// Entities that are shown as frozen, or that no view has. They are checked at every update,
    /// because their owner can change with no event that names them.
    unsure: Vec<EntityId>,
    /// Those of them that no view had at the last update. Each may be in a stale region, or gone.
    uncertain: Vec<EntityId>,
    /// The live copies of ids that have several. The table has one, and each of the others is either
    /// in a stale region or the work of colluders. So it is looked at whenever its region is current.
    doubled: BTreeSet<(EntityId, RegionId)>,
    /// What is to be looked at before the watcher is next told.
    leads: FxHashMap<EntityId, SmallVec<[Lead; 4]>>,
    /// The last handoff of each that has been accepted since then, unless the watcher has a later copy.
    left: FxHashMap<EntityId, Seen>,
}

/// Where to look for an entity.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Lead {
    region: RegionId,
    /// If not, it may only have crossed the area's edge.
    has_changed: bool,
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
        let Seen { region, ref entity, crossing_to, velocity, .. } = *seen;
        let has_stopped = crossing_to.is_some() && velocity == Velocity::default();
        Self { region, hops: entity.hops, crossing_to, has_stopped }
    }
}

impl Table {
    pub fn new(world: &World, filter: Filter) -> Self {
        let cut = filter.regions.iter().filter(|it| filter.cuts(world.region(**it).bounds));
        let cut = cut.map(|region| (*region, Edges::default())).collect();
        let (read_to, shown, unsure, uncertain, doubled, leads, left) = Default::default();
        Self { filter, read_to, cut, shown, unsure, uncertain, doubled, leads, left }
    }

    pub fn len(&self) -> usize {
        self.shown.len()
    }

    /// What it takes between updates.
    pub fn bytes(&self) -> usize {
        let ids = self.unsure.capacity() + self.uncertain.capacity() + 4 * self.doubled.len();
        let maps = map_bytes(&self.shown) + map_bytes(&self.leads) + map_bytes(&self.left);
        maps + self.cut.values().map(Edges::bytes).sum::<usize>() + ids * size_of::<EntityId>()
    }

    /// [`Self::note`], unless the share cannot grow to what it would take to tell of it all.
    pub fn note_within(&mut self, picture: &Picture, share: &mut Share) -> Result<()> {
        let joining = picture.views(&self.filter).filter(|view| !self.has_read(view.region()));
        let joining: usize = joining.map(|view| view.count(&self.filter)).sum();
        if joining > 0 {
            share.cover(self.bytes() + joining * TELLING_BYTES, joining * Seen::COPY_BYTES)?;
        }
        self.note(picture);
        let told = self.leads.len() + self.unsure.len();
        share.cover(self.bytes() + told * TELLING_BYTES, told * Seen::COPY_BYTES)
    }

    pub fn has_read(&self, region: RegionId) -> bool {
        self.read_to.contains_key(&region)
    }

    /// Notes what has changed since the last picture.
    pub fn note(&mut self, picture: &Picture) {
        let Self { filter, shown, leads, .. } = self;
        for view in picture.views(filter) {
            let region = view.region();
            let mut follow = |id, has_changed| {
                let (leads, lead) = (leads.entry(id).or_default(), Lead { region, has_changed });
                leads.extend((!leads.contains(&lead)).then_some(lead));
            };
            let on_change = |Change { id, after, .. }: &Change| {
                let may_pass = after.is_some_and(|(class, reach)| filter.may_pass(class, reach));
                if may_pass || shown.contains_key(id) {
                    follow(*id, true);
                }
            };
            let known = self.read_to.insert(region, view.tick());
            if !known.is_some_and(|known| view.changes_since(known, filter, on_change)) {
                let here = shown.iter().filter(|(_, it)| known.is_some() && it.region == region);
                here.for_each(|(id, _)| follow(*id, true));
                view.rows(filter).iter().for_each(|row| follow(row.entity.id, true));
            }
            let edges = self.cut.get_mut(&region).into_iter();
            edges.flat_map(|edges| edges.take_due(view.tick())).for_each(|id| follow(id, false));
            let is_news =
                |left: &Entity| shown.get(&left.id).is_some_and(|it| it.hops <= left.hops);
            let left = known.into_iter().flat_map(|known| view.handed_over(known, is_news));
            left.for_each(|seen| note_handoff(&mut self.left, seen));
        }
    }

    pub fn news(&mut self, picture: &Picture) -> News {
        let (put, gone) = self.take(picture);
        let set_aside = [picture.set_aside(&self.filter), self.doubles(picture)].concat();
        News { tick: picture.tick(), put, gone, set_aside, uncertain: self.uncertain.clone() }
    }

    /// The entities to put in the table, and those to take out.
    pub fn take(&mut self, picture: &Picture) -> (Vec<Seen>, Vec<EntityId>) {
        self.note(picture);
        let mut frozen = picture.frozen(&self.filter);
        let mut candidates = std::mem::take(&mut self.leads);
        let is_current = |(_, region): &(EntityId, RegionId)| picture.is_current(*region);
        for (id, region) in self.doubled.extract_if(.., is_current) {
            candidates.entry(id).or_default().push(Lead { region, has_changed: false });
        }
        let crossing = frozen.values().filter(|it| self.filter.passes(it)).map(|it| it.entity.id);
        for id in self.unsure.drain(..).chain(crossing) {
            candidates.entry(id).or_default();
        }

        let may_lack_some = picture.may_lack_some(&self.filter);
        if may_lack_some {
            let is_news = |it: &Seen| {
                self.shown.get(&it.entity.id).is_some_and(|shown| shown.hops <= it.entity.hops)
            };
            let left = picture.handed_out(&self.filter).filter(is_news);
            left.for_each(|seen| note_handoff(&mut self.left, seen));
        }
        self.uncertain.clear();
        let (mut put, mut gone) = (Vec::new(), Vec::new());
        for (id, leads) in candidates {
            let shown = self.shown.get(&id).copied();
            let regions = leads.iter().map(|it| it.region).chain(shown.map(|it| it.region));
            let newest = self.newest(picture, id, regions.collect(), frozen.remove(&id));
            let newest = newest.map(|seen| self.newer_out_of_sight(picture, seen));
            let in_doubt = || shown.is_some() && !self.has_seen_off(picture, id);
            let mut newest =
                newest.or_else(|| in_doubt().then(|| picture.find(id, &self.filter))?);
            // No view has the entity, but it may be in a stale region. It is kept as it was last known.
            if newest.is_none() && may_lack_some && in_doubt() {
                newest = self.left.remove(&id);
                let stays = newest.as_ref().is_none_or(|seen| self.filter.passes(seen));
                self.uncertain.extend(stays.then_some(id));
                if newest.is_none() {
                    self.unsure.push(id);
                    continue;
                }
            }
            let Some(seen) = newest.filter(|seen| self.filter.passes(seen)) else {
                gone.extend(self.shown.remove(&id).map(|_| id));
                continue;
            };
            self.unsure.extend(seen.crossing_to.map(|_| id));
            self.shown.insert(id, Version::of(&seen));
            let has_changed = leads.contains(&Lead { region: seen.region, has_changed: true });
            if has_changed || shown != Some(Version::of(&seen)) {
                put.push(seen);
            }
        }
        self.left = FxHashMap::default();
        // A crowd that has passed gives its memory back.
        self.shown.shrink_to(4 * self.shown.len());
        self.unsure.shrink_to(4 * self.unsure.len());
        (put, gone)
    }

    /// Whether an entity that no view has is known to be retired, or to have left the filter's regions.
    fn has_seen_off(&self, picture: &Picture, id: EntityId) -> bool {
        let left_for = self.left.get(&id).and_then(|seen| seen.crossing_to);
        left_for.is_some_and(|to| !self.filter.reads(to))
            || picture.views(&self.filter).any(|view| view.has_retired(id))
    }

    /// The copy with the most hops, of a frozen one and those that are live in these regions. If there
    /// are several, the live ones are noted.
    fn newest(
        &mut self,
        picture: &Picture,
        id: EntityId,
        mut regions: SmallVec<[RegionId; 4]>,
        frozen: Option<Seen>,
    ) -> Option<Seen> {
        regions.sort_unstable();
        regions.dedup();
        let views = regions.into_iter().filter_map(|region| picture.view(region));
        let live = SmallVec::<[Seen; 2]>::from_iter(views.filter_map(|view| self.track(view, id)));
        let mut all = live.iter().chain(&frozen);
        if all.next().is_some_and(|first| all.any(|it| it.region != first.region)) {
            self.doubled.extend(live.iter().map(|seen| (id, seen.region)));
        }
        live.into_iter().chain(frozen).max_by_key(|seen| seen.entity.hops)
    }

    /// A region's live copy, which will be looked at again when it may cross the area's edge.
    fn track(&mut self, view: &View, id: EntityId) -> Option<Seen> {
        let (row, area, now) = (view.row(id)?, self.filter.area, view.reckoning());
        if let Some(edges) = self.cut.get_mut(&view.region())
            && row.reach(now).overlaps(&area)
        {
            edges.expect(id, row.carrier(), area, now);
        }
        Some(view.see(row))
    }

    /// The live entities that pass the filter and are not in the table, since another has their id.
    pub fn doubles(&self, picture: &Picture) -> Vec<Seen> {
        let copies = self.doubled.iter().filter_map(|(id, region)| picture.view(*region)?.get(*id));
        let is_shown = |seen: &Seen| self.shown.get(&seen.entity.id) == Some(&Version::of(seen));
        let is_wanted = |seen: &Seen| seen.tick == picture.tick() && self.filter.passes(seen);
        copies.filter(|seen| is_wanted(seen) && !is_shown(seen)).collect()
    }

    /// For a stale or frozen copy, returns any newer copy, which no lead names if it fails the filter.
    fn newer_out_of_sight(&self, picture: &Picture, seen: Seen) -> Seen {
        if seen.tick == picture.tick() && seen.crossing_to.is_none_or(|to| picture.is_current(to)) {
            return seen;
        }
        let may_hide =
            |it: &&View| self.filter.tests_labels() || self.cut.contains_key(&it.region());
        let views = picture.views(&self.filter).filter(may_hide);
        let copies = views.filter_map(|view| view.get(seen.entity.id));
        let newest = copies.max_by_key(|copy| copy.entity.hops);
        newest.filter(|copy| copy.entity.hops > seen.entity.hops).unwrap_or(seen)
    }
}

pub fn map_bytes<K, V>(map: &FxHashMap<K, V>) -> usize {
    map.capacity() * 8 / 7 * (size_of::<(K, V)>() + 1)
}

fn note_handoff(left: &mut FxHashMap<EntityId, Seen>, seen: Seen) {
    let Entity { id, hops, .. } = *seen.entity;
    if left.get(&id).is_none_or(|last| last.entity.hops < hops) {
        left.insert(id, seen);
    }
}
