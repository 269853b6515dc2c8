//! Whose entities and commands count in a run's figures.
//!
//! An agency that lays a siege may harm itself, and nothing is promised about that. So whatever of
//! its own is unfinished when the siege starts, or comes later, is left out of every latency and of
//! the counts of what is open. The audit still checks all of it.

use std::collections::BTreeMap;

use baton_protocol::{AgencyId, Entity, EntityId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Sieges {
    started_us: BTreeMap<AgencyId, i64>,
    /// Events name a crossing entity only by its id. `None` in a run that has no siege.
    agencies: Option<FxHashMap<EntityId, AgencyId>>,
}

impl Sieges {
    /// For a run that has a siege. It must then be shown every entity, from genesis on.
    pub fn expected() -> Self {
        Self { agencies: Some(FxHashMap::default()), ..Self::default() }
    }

    pub fn note_entity(&mut self, entity: &Entity) {
        if let Some(agencies) = &mut self.agencies {
            agencies.insert(entity.id, entity.agency);
        }
    }

    pub fn start(&mut self, agency: AgencyId, at_us: i64) {
        self.started_us.entry(agency).or_insert(at_us);
    }

    /// Whether something of this agency's counts, given when it ended, if it has.
    pub fn counts(&self, agency: AgencyId, ended_us: Option<i64>) -> bool {
        let started_us = self.started_us.get(&agency);
        started_us.is_none_or(|start_us| ended_us.is_some_and(|end_us| end_us <= *start_us))
    }

    pub(super) fn counts_entity(&self, id: EntityId, ended_us: Option<i64>) -> bool {
        let agency = self.agencies.as_ref().and_then(|agencies| agencies.get(&id));
        agency.is_none_or(|agency| self.counts(*agency, ended_us))
    }
}
