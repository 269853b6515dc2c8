//! Spots the moment from which a neighbour may bet on a batch.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{CrewSlice, RegionId, ServerId, Vote};

#[derive(Default)]
pub struct Notices {
    /// Each chain's last block with a batch, and the servers that have given notice of it.
    last: BTreeMap<RegionId, (Vote, BTreeSet<ServerId>)>,
    /// A border for which the last of the source's honest seats has just sent its notice.
    pub complete: Option<(RegionId, RegionId)>,
}

impl Notices {
    /// A slice from one of so many `honest` seats.
    pub fn on_slice(&mut self, from: ServerId, slice: &CrewSlice, honest: usize) {
        let Some(stretch) = slice.stretches.first().filter(|_| slice.seals.is_empty()) else {
            return;
        };
        let new = (slice.precommit, BTreeSet::new());
        let last = self.last.entry(slice.precommit.region).or_insert(new.clone());
        if last.0 != slice.precommit {
            *last = new;
        }
        if last.1.insert(from) && last.1.len() == honest {
            self.complete = Some(stretch.border());
        }
    }
}
