//! How far each agency's recorders have got, so that it can be warned before the ticks that one of
//! them lacks are trimmed. A recorder that is down cannot give that warning itself.
//!
//! The places are logged, since a recorder is most easily forgotten when all is switched on again.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use baton_protocol::{AgencyId, RecorderPlace, RecorderRisk, RegionId, Tick};

use super::{Store, entry::Entry, log::Log};

/// An agency that has more recorders is warned of those that were heard from last.
const RECORDERS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Recorders {
    /// Each agency's, in the order in which they last moved.
    places: BTreeMap<AgencyId, Vec<RecorderPlace>>,
    /// Those wait for a heartbeat, so that no agency can fill the log with them.
    unlogged: BTreeSet<AgencyId>,
}

impl Recorders {
    /// Takes an [`Entry::Recorders`] that a start has found.
    pub fn recall(&mut self, agency: AgencyId, places: Vec<RecorderPlace>) {
        self.places.insert(agency, places);
    }

    pub fn log_changes(&mut self, log: &mut Log) {
        for agency in mem::take(&mut self.unlogged) {
            log.append(&Entry::Recorders(agency, self.places[&agency].clone()));
        }
    }

    pub fn restate(&mut self, log: &mut Log) {
        self.unlogged.extend(self.places.keys());
        self.log_changes(log);
    }
}

impl Store {
    pub fn note_recorder(&mut self, agency: AgencyId, mut place: RecorderPlace) {
        place.ticks.retain(|region, _| self.index.regions.contains_key(region));
        let mut places = self.index.recorders.places.get(&agency).cloned().unwrap_or_default();
        if places.contains(&place) {
            return;
        }
        // An agency that records a region again has no more need to be told of a recording that is over.
        let is_over = |other: &RecorderPlace| {
            let mut ticks = other.ticks.iter();
            ticks.any(|(region, tick)| {
                place.ticks.contains_key(region)
                    && self.risk(agency, *region, *tick).is_some_and(|it| it.is_lost)
            })
        };
        places.retain(|other| other.recording != place.recording && !is_over(other));
        places.extend((!place.ticks.is_empty()).then_some(place));
        places.drain(..places.len().saturating_sub(RECORDERS_MAX));
        self.index.recorders.places.insert(agency, places);
        self.index.recorders.unlogged.insert(agency);
    }

    /// For each agency that has a recorder at risk in this region, the one that is furthest behind.
    pub fn recorders_at_risk(&self, region: RegionId) -> Vec<RecorderRisk> {
        let furthest_behind = |(agency, places): (&AgencyId, &Vec<RecorderPlace>)| {
            let tick = places.iter().filter_map(|place| place.ticks.get(&region)).min()?;
            self.risk(*agency, region, *tick)
        };
        self.index.recorders.places.iter().filter_map(furthest_behind).collect()
    }

    /// A recorder is at risk once it has used up half of `keep_ticks` and half of the budget.
    fn risk(&self, agency: AgencyId, region: RegionId, tick: Tick) -> Option<RecorderRisk> {
        let (stored, keep_ticks) =
            (self.index.regions.get(&region)?, self.world.limits().keep_ticks);
        if tick >= stored.first_owed(keep_ticks / 2) {
            return None;
        }
        let is_lost = match stored.height_at(tick.next()) {
            Ok(height) if stored.segment_after(height.minus(1))? >= self.budget.newer_half_from => {
                return None;
            }
            Ok(_) => false,
            Err(_) => tick.next() < stored.first_owed(keep_ticks),
        };
        Some(RecorderRisk { agency, tick, is_lost })
    }
}
