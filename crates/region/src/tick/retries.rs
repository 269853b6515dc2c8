//! When entities that a neighbour has refused ask again.
//!
//! They do not all keep asking, since a closure would then cost their agency a crossing for each of
//! them every second. They wait in one queue for each border, agency and kind, which is what a
//! refusal usually depends on. The first in the queue asks a few times a second. Whenever the
//! neighbour accepts one of that agency and kind, several more ask, so a long queue is gone a few
//! round trips after the border opens.

use std::collections::BTreeMap;

use baton_protocol::*;

use super::Execution;
use crate::population::{RefusedQueue, Slot};

const PROBES_PER_S: u32 = 4;
const RETRIES_PER_ACCEPTANCE: usize = 16;

/// How many of each queue may ask again in this tick, because others like them were accepted.
#[derive(Default)]
pub(super) struct Retries(BTreeMap<RefusedQueue, usize>);

impl Execution<'_> {
    pub(super) fn note_acceptance(&self, to: RegionId, entity: &Entity, retries: &mut Retries) {
        let queue = RefusedQueue::of(entity, to);
        if self.state.population.refused().first(queue).is_some() {
            *retries.0.entry(queue).or_default() += RETRIES_PER_ACCEPTANCE;
        }
    }

    /// This comes last in a tick, and all but the probes use only the room and the budget that
    /// their agency can spare. So a queue does not delay the agency's other entities. A probe that
    /// cannot go is held like any other entity, so that a busy agency's queues still move.
    pub(super) fn retry_refused(&mut self, retries: &Retries) {
        if self.now.0.is_multiple_of(self.world.tick_hz().div_ceil(PROBES_PER_S)) {
            let mut firsts: Vec<_> = self.state.population.refused().firsts().collect();
            firsts.sort_unstable();
            for (_, queue) in firsts {
                if let Some(slot) = self.next_to_retry(queue) {
                    self.reach_border(slot, queue.to);
                }
            }
        }
        for (&queue @ RefusedQueue { to, agency, .. }, &count) in &retries.0 {
            for _ in 0..count {
                let has_spare = self.state.accounts.has_spare_motion(agency, self.quotas(agency))
                    && self.may_release(agency, to);
                let Some(slot) = self.next_to_retry(queue).filter(|_| has_spare) else { break };
                self.reach_border(slot, to);
            }
        }
    }

    fn next_to_retry(&self, queue: RefusedQueue) -> Option<Slot> {
        let (retry, id) = self.state.population.refused().first(queue)?;
        (retry <= self.now).then(|| self.state.population.slot_of(id))
    }
}
