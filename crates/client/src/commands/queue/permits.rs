//! Commands that go only where their sender has permitted.
//!
//! A sender that writes each region down before it permits it knows, after a crash, where copies may
//! be. A recall then need not wait for the other regions, one of which may be halted.

use baton_protocol::*;

use super::{Pending, Queue};
use crate::commands::watch::RegionWatches;

impl Pending {
    pub(super) fn lacks_permit(&self, region: RegionId) -> bool {
        self.permits.as_ref().is_some_and(|permits| !permits.contains(&region))
    }
}

impl Queue {
    pub fn require_permits(&mut self, number: u64) {
        let index = self.index_of(number);
        self.pending[index].permits = Some(Vec::new());
    }

    pub fn permit(&mut self, number: u64, region: RegionId) {
        let index = self.index_of(number);
        if let Some(permits) = &mut self.pending[index].permits {
            permits.push(region);
        }
    }

    /// A region that this command may go to next, if it is the next to leave and lacks that permit.
    pub fn awaited_permit(&self, number: u64, watches: &RegionWatches) -> Option<RegionId> {
        let next = self.pending.get(self.in_flight).filter(|it| it.command.number == number)?;
        let mut regions = [self.place.region].into_iter().chain(self.earlier_owners());
        regions.find(|it| next.lacks_permit(*it)).filter(|_| !self.awaits_sign_of_life(watches))
    }
}
