//! What the reader of a [wide watch](super::wide) has, and how the next picture differs from that.

use std::mem;

use baton_protocol::{Entity, EntityId, Motion, Point};
use rustc_hash::FxHashMap;

use super::{table::map_bytes, updates::News};
use crate::{filter::Filter, mirror::Picture, seen::Seen};

/// Each place is rounded by itself, so a reader's reckoning may be out by this much.
const ROUNDING_MM: u32 = 2;

pub struct WideTable {
    filter: Filter,
    tick_hz: u32,
    /// As the reader was last told.
    shown: FxHashMap<EntityId, Seen>,
}

impl WideTable {
    pub fn new(filter: Filter, tick_hz: u32) -> Self {
        Self { filter, tick_hz, shown: FxHashMap::default() }
    }

    pub fn bytes(&self) -> usize {
        map_bytes(&self.shown) + self.shown.len() * size_of::<Entity>()
    }

    pub fn news(&mut self, picture: &Picture) -> News {
        let (all, mut before) = (picture.notable(&self.filter), mem::take(&mut self.shown));
        let (mut put, mut set_aside) = (Vec::new(), Vec::new());
        self.shown.reserve(all.len());
        for seen in all {
            let id = seen.entity.id;
            if seen.is_set_aside || self.shown.contains_key(&id) {
                set_aside.push(seen);
                continue;
            }
            let told = before.remove(&id).filter(|told| follows_from(&seen, told, self.tick_hz));
            put.extend(told.is_none().then(|| seen.clone()));
            self.shown.insert(id, told.unwrap_or(seen));
        }
        let gone = before.into_keys().collect();
        News { tick: picture.tick(), put, gone, set_aside, uncertain: Vec::new() }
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
