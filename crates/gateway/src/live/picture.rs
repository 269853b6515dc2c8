//! Several regions side by side, with each entity in one of them.
//!
//! While they all keep up they are at one tick, and ownership follows H6 exactly. The exception is
//! a release to a region outside the picture, which stays until it is settled.
//!
//! A region that falls behind is *stale*. An entity can then be in two sheets, and the copy with
//! more hops is shown. It can also be in none, and the source goes on showing it until the
//! destination's sheet has it, or it has [since left](super::exits) one of the reader's regions. It does so only
//! for a reader of both regions, who is told that the destination is stale.

use std::{collections::BTreeMap, mem, sync::Arc};

use baton_client::{Error, Present, VerifiedBlock};
use baton_protocol::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{exits::Exits, sample::Sample, sheet::Sheet};
use crate::{api, filter::Filter, seen::Seen};

/// What has come for one region. While it is loading, that is nothing.
pub struct Delivery {
    pub region: RegionId,
    /// The region's sheet, if it has just loaded and now joins the picture.
    pub sheet: Option<Sheet>,
    pub blocks: Result<Vec<Arc<VerifiedBlock>>, Error>,
}

#[derive(Default)]
pub struct Picture {
    tick: Tick,
    sheets: BTreeMap<RegionId, Sheet>,
    /// The entities that a region outside the picture accepted, as settled in the last advance.
    left: FxHashSet<EntityId>,
    exits: Exits,
}

impl Picture {
    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// Moves on to `tick`, naming each entity that changes or joins. Returns the regions that have
    /// had to be dropped, because their blocks are gone or make no sense.
    pub(super) fn advance(
        &mut self,
        tick: Tick,
        deliveries: Vec<Delivery>,
        mut touch: impl FnMut(RegionId, EntityId),
    ) -> Vec<RegionId> {
        self.tick = tick;
        let mut broken = Vec::new();
        let expected = Vec::from_iter(deliveries.iter().map(|delivery| delivery.region));
        let is_joined = deliveries.iter().any(|delivery| delivery.sheet.is_some());
        for Delivery { region, sheet, blocks } in deliveries {
            let mut touch = |id| touch(region, id);
            if let Some(sheet) = sheet {
                sheet.live().for_each(|seen| touch(seen.entity.id));
                self.sheets.insert(region, sheet);
            }
            let Some(sheet) = self.sheets.get_mut(&region) else { continue };
            let apply = |block: &Arc<_>| {
                sheet
                    .apply(block, tick, &mut touch)
                    .map(|()| self.exits.note(region, sheet.new_exits()))
            };
            if let Err(error) = blocks.and_then(|blocks| blocks.iter().try_for_each(apply)) {
                tracing::warn!(%region, %error, "a mirror must start again");
                self.remove(region);
                broken.push(region);
            }
        }
        // A sheet that joins has exits that we have not seen, and may have a release that is older than
        // those that we have forgotten.
        for (region, sheet) in self.sheets.iter().filter(|_| is_joined) {
            self.exits.note(*region, sheet.released().chain(sheet.retired()));
        }
        self.forget_departed(&expected);
        if self.exits.is_full() || expected.iter().all(|region| self.is_current(*region)) {
            self.exits.keep_for(self.sheets.values().flat_map(Sheet::released));
        }
        broken
    }

    /// Forgets each departed entity once its destination's sheet has it, or if the destination is
    /// outside the picture. `expected` includes the regions that are still loading, whose entities
    /// are kept.
    fn forget_departed(&mut self, expected: &[RegionId]) {
        self.left.clear();
        for region in Vec::from_iter(self.sheets.keys().copied()) {
            let mut departed = mem::take(self.sheet_mut(region).departed());
            let leaving = departed.iter().filter(|frozen| !expected.contains(&frozen.to));
            self.left
                .extend(leaving.flat_map(|f| f.riders.iter().chain([&f.entity])).map(|e| e.id));
            departed.retain(|frozen| match self.sheet(frozen.to) {
                Some(there) => !there.has_accepted(region, frozen.number),
                None => expected.contains(&frozen.to),
            });
            *self.sheet_mut(region).departed() = departed;
        }
    }

    /// Whether an entity that no sheet has is known to be retired, or to have left the picture.
    pub(super) fn has_seen_off(&self, id: EntityId) -> bool {
        self.left.contains(&id) || self.sheets.values().any(|sheet| sheet.has_retired(id))
    }

    /// The entity's newest live copy in any sheet.
    pub(super) fn find(&self, id: EntityId) -> Option<Seen<'_>> {
        self.sheets.values().filter_map(|sheet| sheet.get(id)).max_by_key(|seen| seen.entity.hops)
    }

    /// The entity's live copies in these regions' sheets.
    pub(super) fn copies(
        &self,
        id: EntityId,
        regions: impl Iterator<Item = RegionId>,
    ) -> impl Iterator<Item = Seen<'_>> {
        regions.filter_map(move |region| self.sheet(region)?.get(id))
    }

    pub(super) fn remove(&mut self, region: RegionId) {
        self.sheets.remove(&region);
    }

    pub(super) fn sheet(&self, region: RegionId) -> Option<&Sheet> {
        self.sheets.get(&region)
    }

    pub(super) fn is_current(&self, region: RegionId) -> bool {
        self.sheet(region).is_some_and(|sheet| sheet.tick() == self.tick)
    }

    fn sheet_mut(&mut self, region: RegionId) -> &mut Sheet {
        self.sheets.get_mut(&region).expect("the region is in the picture")
    }

    /// Those of the regions that are behind, or are not in the picture at all.
    pub fn stale(&self, regions: &[RegionId]) -> Vec<api::Stale> {
        self.stale_at(regions, &Present { tick: self.tick, unheard: Vec::new() })
    }

    /// The same, and those that may lack a command that was acknowledged before a read began.
    pub fn stale_at(&self, regions: &[RegionId], present: &Present) -> Vec<api::Stale> {
        let ticks = regions.iter().map(|region| (region, self.sheet(*region).map(Sheet::tick)));
        let behind = ticks.filter(|(region, tick)| {
            *tick < Some(self.tick.max(present.tick)) || present.unheard.contains(region)
        });
        let stale = |(region, tick): (&RegionId, Option<Tick>)| api::Stale {
            region: region.0.into(),
            tick: tick.map(|tick| tick.0),
        };
        behind.map(stale).collect()
    }

    /// The frozen entities that are still this region's, as far as the picture knows.
    fn crossing(&self, region: RegionId, filter: &Filter) -> impl Iterator<Item = Seen<'_>> {
        self.sheet(region).into_iter().flat_map(move |sheet| {
            let is_taken = move |to, number| {
                self.sheet(to).is_some_and(|there| there.has_accepted(region, number))
            };
            let releases = sheet.releases(|to| filter.regions.contains(&to));
            releases.filter(move |it| !is_taken(it.to, it.number)).flat_map(move |frozen| {
                // If the destination is current it has not taken them, so a later exit is a forgery's.
                let is_last_word = move |seen: &Seen| {
                    !self.exits.has_later((seen.entity.id, frozen.released_at), &filter.regions)
                        || self.is_current(frozen.to)
                };
                sheet.see_release(frozen).filter(is_last_word)
            })
        })
    }

    /// A [`Sample`] of what passes the filter, each entity once, and how many passed.
    pub fn entities(&self, filter: &Filter, limit: usize) -> (Vec<Seen<'_>>, usize) {
        let mut sample = Sample::new(limit);
        self.visit(filter, |seen| sample.offer(seen));
        sample.finish()
    }

    /// Visits the live and the crossing entities that pass the filter. One that a stale region has
    /// may come twice.
    pub(super) fn visit<'a>(&'a self, filter: &Filter, mut visit: impl FnMut(Seen<'a>)) {
        let mut frozen = self.frozen(filter);
        for sheet in filter.regions.iter().filter_map(|region| self.sheet(*region)) {
            for seen in sheet.live() {
                // Drop a frozen copy that is older than the live one. The entity has left through a
                // region outside the picture, and is back.
                let Entity { id, hops, .. } = seen.entity;
                if frozen.get(id).is_some_and(|older| older.entity.hops < *hops) {
                    frozen.remove(id);
                }
                if filter.passes(&seen) {
                    visit(seen);
                }
            }
        }
        frozen.into_values().filter(|seen| filter.passes(seen)).for_each(visit);
    }

    /// [`Self::entities`], with those that are set aside. Those come last, and in a sample they may take half.
    pub fn all(&self, filter: &Filter, limit: usize) -> (Vec<Seen<'_>>, usize) {
        let ((mut all, passed), mut aside) = (self.entities(filter, limit), self.set_aside(filter));
        let passed = passed + aside.len();
        aside.truncate((limit - all.len()).max(limit / 2));
        all.truncate(limit - aside.len());
        all.extend(aside);
        (all, passed)
    }

    /// Those that pass the filter and are set aside. They are apart from the others, since each
    /// shares its id with another entity.
    pub fn set_aside(&self, filter: &Filter) -> Vec<Seen<'_>> {
        let sheets = filter.regions.iter().filter_map(|region| self.sheet(*region));
        sheets.flat_map(Sheet::set_aside).filter(|seen| filter.passes(seen)).collect()
    }

    /// The newest frozen copy of each entity that is crossing out of the filter's regions.
    pub(super) fn frozen(&self, filter: &Filter) -> FxHashMap<EntityId, Seen<'_>> {
        let mut newest = FxHashMap::default();
        for seen in filter.regions.iter().flat_map(|region| self.crossing(*region, filter)) {
            let best = newest.entry(seen.entity.id).or_insert(seen);
            if best.entity.hops < seen.entity.hops {
                *best = seen;
            }
        }
        newest
    }
}
