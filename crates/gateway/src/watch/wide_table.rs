//! What the reader of a [wide watch](super::wide) has, and what it must be told so that it matches the regions' lists.
//!
//! An entity's copy with the most hops is its owner's, since an arrival adds one.

use std::{
    cell::LazyCell,
    collections::{VecDeque, hash_map::Entry},
    sync::Arc,
};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::{copies::Copies, updates::News};
use crate::{filter::Filter, seen::Seen};

/// Each place is rounded by itself, so a reader's reckoning may be out by this much.
const ROUNDING_MM: u32 = 2;

struct Shown {
    /// As the reader was last told.
    told: Seen,
    /// Its region still had it so at this tick.
    until: Tick,
}

pub struct WideTable {
    world: Arc<World>,
    filter: Filter,
    shown: FxHashMap<EntityId, Shown>,
    /// The most hops that each has been seen with, for as long as it is shown or any region has a copy of it.
    hops: FxHashMap<EntityId, u32>,
}

impl WideTable {
    pub fn new(world: Arc<World>, filter: Filter) -> Self {
        Self { world, filter, shown: FxHashMap::default(), hops: FxHashMap::default() }
    }

    pub fn len(&self) -> usize {
        self.shown.len()
    }

    pub fn news(&mut self, copies: &Copies) -> News {
        let tick = copies.picture.tick();
        let (newest, set_aside) = self.newest(copies);
        let Self { world, filter, shown, .. } = self;
        let borders_to_stale = LazyCell::new(|| borders_to_stale(world, filter, copies));
        let (mut put, mut gone) = (Vec::new(), Vec::new());
        shown.retain(|id, Shown { told, until }| {
            // It may have gone into a stale region, at a border a tick. It is then kept as it was last known.
            let is_in_doubt = || {
                let borders = borders_to_stale.get(&told.region);
                borders.is_some_and(|borders| *borders <= tick.since(*until) + 1)
            };
            let stays = newest.get(id).map_or_else(is_in_doubt, |seen| filter.passes(seen));
            gone.extend((!stays).then_some(*id));
            stays
        });
        for (id, seen) in newest.into_iter().filter(|(_, seen)| filter.passes(seen)) {
            match shown.get_mut(&id).filter(|it| follows_from(&seen, &it.told, world.tick_hz())) {
                Some(known) => known.until = seen.tick,
                None => {
                    shown.insert(id, Shown { told: seen.clone(), until: seen.tick });
                    put.push(seen);
                }
            }
        }
        News { tick, put, gone, set_aside }
    }

    /// Each entity's newest copy, unless one with more hops has been seen since. Those that pass the filter and share
    /// an id with another are apart.
    fn newest(&mut self, copies: &Copies) -> (FxHashMap<EntityId, Seen>, Vec<Seen>) {
        let is_sure = |it: &Seen| it.tick == copies.picture.tick() && it.crossing_to.is_none();
        let mut newest = FxHashMap::with_capacity_and_hasher(self.hops.len(), Default::default());
        let mut apart = Vec::new();
        copies.visit(&self.world, &self.filter, |mut seen, is_taken| {
            match newest.entry(seen.entity.id) {
                // Its arrival has added a hop, which puts any earlier release out of date too.
                _ if is_taken => {
                    let most = self.hops.entry(seen.entity.id).or_default();
                    *most = seen.entity.hops.saturating_add(1).max(*most);
                }
                _ if seen.is_set_aside => apart.push(seen),
                Entry::Vacant(place) => _ = place.insert(seen),
                Entry::Occupied(mut best) => {
                    let rank = |it: &Seen| (it.entity.hops, is_sure(it), it.tick);
                    if rank(&seen) > rank(best.get()) {
                        seen = best.insert(seen);
                    }
                    apart.extend(is_sure(&seen).then_some(seen));
                }
            }
        });
        self.hops.retain(|id, _| newest.contains_key(id) || self.shown.contains_key(id));
        newest.retain(|id, seen| {
            let most = self.hops.entry(*id).or_default();
            let is_newest = is_sure(seen) || seen.entity.hops >= *most;
            *most = if is_newest { seen.entity.hops } else { *most };
            is_newest
        });
        apart.retain(|seen| self.filter.passes(seen));
        (newest, apart)
    }
}

/// Whether a reader who was told of the entity, and has kept it moving, has it as it is now.
fn follows_from(now: &Seen, told: &Seen, tick_hz: u32) -> bool {
    let reckoned = Motion { velocity: told.velocity, ..Motion::still(told.position, told.tick) };
    let (Point { x, y }, at) = (reckoned.position(now.tick, tick_hz), now.position);
    let state = |it: &Seen| (it.region, it.velocity, it.altitude, it.crossing_to);
    now.entity == told.entity
        && state(now) == state(told)
        && x.abs_diff(at.x).max(y.abs_diff(at.y)) <= ROUNDING_MM
}

/// How many borders lie between each region and the nearest of the filter's that is stale, if any is.
fn borders_to_stale(world: &World, filter: &Filter, copies: &Copies) -> FxHashMap<RegionId, u32> {
    let is_stale = |it: &&RegionId| copies.heard_to(**it) != Some(copies.picture.tick());
    let mut next = VecDeque::from_iter(filter.regions.iter().filter(is_stale).map(|it| (*it, 0)));
    let mut all = FxHashMap::from_iter(next.iter().copied());
    while let Some((region, borders)) = next.pop_front() {
        for neighbour in world.neighbours(region) {
            if let Entry::Vacant(place) = all.entry(*neighbour) {
                next.push_back((*neighbour, *place.insert(borders + 1)));
            }
        }
    }
    all
}
