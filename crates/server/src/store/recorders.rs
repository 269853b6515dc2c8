//! How far each agency's recorders have got, so that it can be warned before the ticks that one of
//! them lacks are trimmed. A recorder that is down cannot give that warning itself.
//!
//! The places are logged, since a recorder is most easily forgotten when all is switched on again.
//! A disk or a seat that is newer than a recorder's last word learns of it from its mates.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use baton_protocol::{AgencyId, RecorderPlace, RecorderRisk, RegionId, StoppedRecorders, Tick};

use super::{Store, entry::Entry, log::Log};
use crate::{
    hearsay::Attested,
    tuning::{RECORDER_STOPPED_AFTER, STOPPED_RECORDERS_MAX},
};

/// An agency's places have room for so many recorders, and for so many of each region.
const RECORDERS_MAX: usize = 256;
const RECORDERS_PER_REGION: usize = 8;

#[derive(Default)]
pub(super) struct Recorders {
    /// Each agency's, with the one that is furthest behind in our regions first.
    places: BTreeMap<AgencyId, Vec<RecorderPlace>>,
    /// Those wait for a heartbeat, so that no agency can fill the log with them.
    unlogged: BTreeSet<AgencyId>,
    /// The agencies that we have said to have too many.
    crowded: BTreeSet<AgencyId>,
    /// The last recordings that each agency itself has moved or ended in this run, each with the uptime
    /// then. No mate's word counts against that, since it may be older.
    first_hand: BTreeMap<AgencyId, VecDeque<(u64, Duration)>>,
}

impl Recorders {
    /// Takes an [`Entry::Recorders`] that a start has found.
    pub fn recall(&mut self, agency: AgencyId, places: Vec<RecorderPlace>) {
        self.places.insert(agency, places);
    }

    /// A recorder that is down cannot say where it is in a region that we are given. So each is taken
    /// to be where it is elsewhere, until it says otherwise.
    pub fn extend_to(&mut self, region: RegionId) {
        for place in self.places.values_mut().flatten() {
            let elsewhere = place.ticks.get(&RecorderPlace::ELSEWHERE);
            place.ticks.extend(elsewhere.map(|tick| (region, *tick)));
        }
        self.unlogged.extend(self.places.keys());
    }

    fn keep(&mut self, agency: AgencyId, mut places: Vec<RecorderPlace>, regions: usize) {
        places.sort_by_cached_key(|place| {
            let here = place.ticks.range(..RecorderPlace::ELSEWHERE).map(|(_, tick)| *tick);
            (here.min().unwrap_or(Tick::NEVER), place.recording)
        });
        let (room, mut ticks) = (RECORDERS_MAX + RECORDERS_PER_REGION * regions, 0);
        places.retain(|place| {
            ticks += place.ticks.len();
            !place.ticks.is_empty() && ticks <= room
        });
        if ticks > room && self.crowded.insert(agency) {
            tracing::warn!(%agency, "too many recorders: those furthest ahead will not be warned of");
        }
        if self.places.get(&agency) != Some(&places) {
            self.places.insert(agency, places);
            self.unlogged.insert(agency);
        }
    }

    fn note_word(&mut self, agency: AgencyId, recording: u64, uptime: Duration) {
        let words = self.first_hand.entry(agency).or_default();
        words.retain(|(other, _)| *other != recording);
        words.push_front((recording, uptime));
        words.truncate(RECORDERS_MAX);
    }

    fn last_word(&self, agency: AgencyId, recording: u64) -> Option<Duration> {
        Some(self.first_hand.get(&agency)?.iter().find(|(it, _)| *it == recording)?.1)
    }

    /// The last tick that every recorder of the region has.
    pub fn furthest_behind(&self, region: RegionId) -> Option<Tick> {
        self.places.values().flatten().filter_map(|place| place.ticks.get(&region).copied()).min()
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
        let regions = &self.index.regions;
        place.ticks.retain(|it, _| regions.contains_key(it) || *it == RecorderPlace::ELSEWHERE);
        let mut places = self.index.recorders.places.get(&agency).cloned().unwrap_or_default();
        places.retain(|other| other.recording != place.recording);
        // An agency that records a region again has no more need to be told that it was lost.
        // What the backfill may yet bring is not lost.
        let is_lost = |region, tick| {
            self.risk(agency, region, tick).is_some_and(|it| it.is_lost)
                && !self.lacks_history(region)
        };
        let mut concerned = vec![place.recording];
        for other in &mut places {
            let before = other.ticks.len();
            other.ticks.retain(|region, tick| {
                let again = place.ticks.get(region).filter(|_| is_lost(*region, *tick));
                again.is_none_or(|again| is_lost(*region, *again))
            });
            if other.ticks.len() < before {
                other.ticks.remove(&RecorderPlace::ELSEWHERE);
                concerned.push(other.recording);
            }
        }
        places.push(place);
        self.index.recorders.keep(agency, places, regions.len());
        for recording in concerned {
            self.index.recorders.note_word(agency, recording, self.index.horizons.uptime());
        }
    }

    /// What to tell each region's mates: those of each agency's stopped recorders that are furthest behind.
    pub fn stopped_recorders(&self) -> BTreeMap<RegionId, StoppedRecorders> {
        let (recorders, uptime) = (&self.index.recorders, self.index.horizons.uptime());
        let mut all = BTreeMap::<_, StoppedRecorders>::new();
        for (&agency, places) in &recorders.places {
            let has_stopped = |place: &&RecorderPlace| {
                let spoke = recorders.last_word(agency, place.recording);
                spoke.is_none_or(|at| at + RECORDER_STOPPED_AFTER <= uptime)
            };
            for place in places.iter().filter(has_stopped) {
                for (region, tick) in place.ticks.range(..RecorderPlace::ELSEWHERE) {
                    let told = all.entry(*region).or_default();
                    if told.range((agency, 0)..).count() < RECORDERS_PER_REGION
                        && told.len() < STOPPED_RECORDERS_MAX
                    {
                        told.insert((agency, place.recording), *tick);
                    }
                }
            }
        }
        all
    }

    /// Moves our places on as far as the region's mates bear out.
    pub fn learn_of_recorders(&mut self, region: RegionId, attested: &[Attested]) {
        let recorders = &mut self.index.recorders;
        for &Attested { agency, recording, at_least } in attested {
            let places = recorders.places.get(&agency).map_or(&[][..], Vec::as_slice);
            let place = places.iter().find(|it| it.recording == recording);
            let ours = place.and_then(|it| it.ticks.get(&region).copied());
            if ours < Some(at_least) && recorders.last_word(agency, recording).is_none() {
                let mut ticks = place.map(|it| it.ticks.clone()).unwrap_or_default();
                ticks.insert(region, at_least);
                let others = places.iter().filter(|it| it.recording != recording).cloned();
                let places = others.chain([RecorderPlace { recording, ticks }]).collect();
                recorders.keep(agency, places, self.index.regions.len());
            }
        }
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
