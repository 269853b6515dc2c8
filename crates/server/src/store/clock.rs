//! What the log holds of the clock: its newest entry, and this server's votes in the council.

use std::sync::Arc;

use baton_group::{CouncilVotes, Fence, LogRecord};
use baton_protocol::{COUNCIL, CertifiedEntry, Height, Sightings, Tick, format8};

use super::{Store, entry::Entry, log::Log};

pub(super) struct StoredClock {
    pub entry: Option<Arc<CertifiedEntry>>,
    /// Every server has one, since any may be given a seat.
    pub fence: Fence,
    pub votes: CouncilVotes,
    pub sightings: Sightings,
    pub overrun: Tick,
    /// The last that format 8 logged, from which the council is founded.
    pub format8_schedule: Option<Arc<format8::SignedSchedule>>,
}

impl Default for StoredClock {
    fn default() -> Self {
        let (entry, votes, sightings, overrun, format8_schedule) = Default::default();
        Self { entry, fence: Fence::Forgotten, votes, sightings, overrun, format8_schedule }
    }
}

impl StoredClock {
    pub fn restate(&self, log: &mut Log) {
        log.append(&Entry::Replica(COUNCIL, LogRecord::Fence(self.fence)));
        if let Some(certified) = &self.entry {
            log.append(&Entry::Clock(certified.clone()));
        }
        log.append(&Entry::CouncilVotes(self.votes.clone()));
        log.append(&Entry::Sightings(self.sightings.clone()));
        log.append(&Entry::Overrun(self.overrun));
    }
}

impl Store {
    pub fn clock_entry(&self) -> Option<&Arc<CertifiedEntry>> {
        // Its amendment's file may be damaged. Peers send both again.
        let is_known =
            |it: &&Arc<CertifiedEntry>| it.entry.next_edition <= self.world.edition().id();
        self.index.clock.entry.as_ref().filter(is_known)
    }

    /// Returns the sequence number that the log must pass before the entry is durable.
    pub fn keep_clock(&mut self, certified: Arc<CertifiedEntry>) -> u64 {
        self.log.append(&Entry::Clock(certified.clone()));
        self.index.clock.entry = Some(certified);
        self.log.sequence
    }

    pub fn council_votes(&self) -> &CouncilVotes {
        &self.index.clock.votes
    }

    pub fn keep_council_votes(&mut self, votes: CouncilVotes) {
        self.log.append(&Entry::CouncilVotes(votes.clone()));
        self.index.clock.votes = votes;
    }

    pub fn sightings(&self) -> &Sightings {
        &self.index.clock.sightings
    }

    pub fn keep_sightings(&mut self, proof: Sightings) {
        self.log.append(&Entry::Sightings(proof.clone()));
        self.index.clock.sightings = proof;
    }

    pub fn overrun(&self) -> Tick {
        self.index.clock.overrun
    }

    /// Call it before keeping the entry that was overrun, so that no crash leaves that without it.
    pub fn keep_overrun(&mut self, tick: Tick) {
        self.log.append(&Entry::Overrun(tick));
        self.index.clock.overrun = tick;
    }

    /// Takes it that the server has cast no vote in the council that this disk lacks.
    pub(super) fn trust_council(&mut self) {
        self.append(COUNCIL, &LogRecord::Fence(Fence::Above(Height(0))));
    }
}
