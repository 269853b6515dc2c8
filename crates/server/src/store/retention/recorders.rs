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

use baton_protocol::{AgencyId, RecorderPlace, RegionId, StoppedRecorders, Tick};

use crate::{
    hearsay::Attested,
    store::log::{Log, entry::Entry},
    tuning::{RECORDER_STOPPED_AFTER, STOPPED_RECORDERS_MAX},
};

/// An agency's places have room for so many recorders, and for so many of each region.
const RECORDERS_MAX: usize = 256;

const RECORDERS_PER_REGION: usize = 8;

#[derive(Default)]
pub(crate) struct Recorders {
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

/// An agency's places after its own word, and the recordings that this has moved or ended.
pub(crate) struct Word {
    agency: AgencyId,
    places: Vec<RecorderPlace>,
    concerned: Vec<u64>,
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

    /// For each agency, the last tick that all its recorders of the region have.
    pub fn ticks_in(&self, region: RegionId) -> impl Iterator<Item = (AgencyId, Tick)> {
        self.places.iter().filter_map(move |(agency, places)| {
            Some((*agency, *places.iter().filter_map(|place| place.ticks.get(&region)).min()?))
        })
    }

    /// An agency that records a region again has no more need to be told that it was lost.
    pub fn weigh(
        &self,
        agency: AgencyId,
        place: RecorderPlace,
        is_lost: impl Fn(RegionId, Tick) -> bool,
    ) -> Word {
        let mut places = self.places.get(&agency).cloned().unwrap_or_default();
        places.retain(|other| other.recording != place.recording);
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
        Word { agency, places, concerned }
    }

    pub fn note(
        &mut self,
        Word { agency, places, concerned }: Word,
        regions: usize,
        uptime: Duration,
    ) {
        self.keep(agency, places, regions);
        concerned.into_iter().for_each(|recording| self.note_word(agency, recording, uptime));
    }

    /// What to tell each region's mates: those of each agency's stopped recorders that are furthest behind.
    pub fn stopped(&self, uptime: Duration) -> BTreeMap<RegionId, StoppedRecorders> {
        let mut all = BTreeMap::<_, StoppedRecorders>::new();
        for (&agency, places) in &self.places {
            let has_stopped = |place: &&RecorderPlace| {
                let spoke = self.last_word(agency, place.recording);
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
    pub fn learn(&mut self, region: RegionId, attested: &[Attested], regions: usize) {
        for &Attested { agency, recording, at_least } in attested {
            let places = self.places.get(&agency).map_or(&[][..], Vec::as_slice);
            let place = places.iter().find(|it| it.recording == recording);
            let ours = place.and_then(|it| it.ticks.get(&region).copied());
            if ours < Some(at_least) && self.last_word(agency, recording).is_none() {
                let mut ticks = place.map(|it| it.ticks.clone()).unwrap_or_default();
                ticks.insert(region, at_least);
                let others = places.iter().filter(|it| it.recording != recording).cloned();
                let places = others.chain([RecorderPlace { recording, ticks }]).collect();
                self.keep(agency, places, regions);
            }
        }
    }
}
