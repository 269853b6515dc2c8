//! What mates say of recorders that have stopped, and so cannot tell a new disk or seat of themselves.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::tuning::{HEARSAY_KEPT, STOPPED_RECORDERS_MAX};

/// What f+1 mates bear out of one recorder's last tick. To err on the early side loses nothing.
#[derive(Clone, Copy)]
pub(crate) struct Attested {
    pub agency: AgencyId,
    pub recording: u64,
    pub at_least: Tick,
}

/// For each region, each mate's last word and when it came.
#[derive(Default)]
pub(crate) struct Hearsay(BTreeMap<RegionId, BTreeMap<ServerId, (Moment, StoppedRecorders)>>);

impl Hearsay {
    /// Takes a mate's word, and returns those of its recorders that f others name too.
    pub fn hear(
        &mut self,
        now: Moment,
        (region, mate): (RegionId, ServerId),
        said: StoppedRecorders,
        f: usize,
    ) -> Vec<Attested> {
        let words = self.0.entry(region).or_default();
        words.insert(mate, (now, said.into_iter().take(STOPPED_RECORDERS_MAX).collect()));
        let attested = |key @ &(agency, recording): &(AgencyId, u64)| {
            let mut ticks = Vec::from_iter(words.values().filter_map(|it| it.1.get(key).copied()));
            ticks.sort();
            Some(Attested { agency, recording, at_least: *ticks.iter().nth_back(f)? })
        };
        words[&mate].1.keys().filter_map(attested).collect()
    }

    pub fn age(&mut self, now: Moment) {
        self.0.values_mut().for_each(|words| words.retain(|_, it| now < it.0 + HEARSAY_KEPT));
    }
}
