//! What the log holds of the clock.

use std::sync::Arc;

use baton_protocol::{CertifiedEntry, Sightings, Tick, World, format8};

use crate::store::log::{Log, entry::Entry};

#[derive(Default)]
pub(crate) struct StoredClock {
    entry: Option<Arc<CertifiedEntry>>,
    sightings: Sightings,
    overrun: Tick,
    /// The last that format 8 logged, from which the council is founded.
    format8_schedule: Option<Arc<format8::SignedSchedule>>,
}

impl StoredClock {
    pub fn newest(&self) -> Option<&Arc<CertifiedEntry>> {
        self.entry.as_ref()
    }

    /// The newest entry, unless its amendment's file is damaged. Peers then send both again.
    pub fn entry(&self, world: &World) -> Option<&Arc<CertifiedEntry>> {
        self.newest().filter(|it| it.entry.next_edition <= world.edition().id())
    }

    pub fn sightings(&self) -> &Sightings {
        &self.sightings
    }

    pub fn overrun(&self) -> Tick {
        self.overrun
    }

    pub fn format8_schedule(&self) -> Option<&Arc<format8::SignedSchedule>> {
        self.format8_schedule.as_ref()
    }

    pub fn keep_entry(&mut self, log: &mut Log, certified: Arc<CertifiedEntry>) {
        self.keep(log, Entry::Clock(certified));
    }

    pub fn keep_sightings(&mut self, log: &mut Log, proof: Sightings) {
        self.keep(log, Entry::Sightings(proof));
    }

    /// Call it before keeping the entry that was overrun, so that no crash leaves that without it.
    pub fn keep_overrun(&mut self, log: &mut Log, tick: Tick) {
        self.keep(log, Entry::Overrun(tick));
    }

    fn keep(&mut self, log: &mut Log, entry: Entry) {
        log.append(&entry);
        self.note(entry);
    }

    /// Takes an entry that is in the log, if it concerns the clock.
    pub fn note(&mut self, entry: Entry) {
        match entry {
            Entry::Clock(certified) => self.entry = Some(certified),
            Entry::Sightings(proof) => self.sightings = proof,
            Entry::Overrun(tick) => self.overrun = tick,
            Entry::Schedule(signed, _) => self.format8_schedule = Some(signed),
            _ => {}
        }
    }

    pub fn restate(&self, log: &mut Log) {
        if let Some(certified) = &self.entry {
            log.append(&Entry::Clock(certified.clone()));
        }
        log.append(&Entry::Sightings(self.sightings.clone()));
        log.append(&Entry::Overrun(self.overrun));
    }
}
