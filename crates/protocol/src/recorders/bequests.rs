//! R6: what has been recorded is a fact of the world, which outlives the recorder that signed for it.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ListedRecorder, RecorderProgress, Recorders, RegionSet};
use crate::{Edition, RegionId, Tick};

/// How far some regions were recorded when their best recorder left the list. It is shorter than that
/// recorder's listing, and lasts until another has signed for as much.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Bequest {
    regions: RegionSet,
    progress: RecorderProgress,
}

impl Recorders {
    /// Some recording has each of the region's ticks up to this one, since it has had named recorders.
    /// `None` if it has none now.
    pub fn recorded(&self, region: RegionId) -> Option<Tick> {
        let named_at = self.of(region).filter_map(|it| it.named_at).min()?;
        let bequests = self.bequests.iter().filter(|it| it.regions.contains(region));
        let bequeathed = bequests.map(|it| it.progress.of(region)).max();
        Some(self.signed_for(region).max(bequeathed).unwrap_or(named_at))
    }

    /// The last tick that a recorder may sign for, if it has the region's ticks after `start` up to `end`.
    /// They count only if they join on, since servers take a receipt to cover all before it.
    ///
    /// `seen` is the furthest that it has ever known the region to be recorded, or to have had no recorder.
    /// What is recorded falls when a first receipt is for a tick before the naming, but nobody owes those.
    pub fn joined(&self, region: RegionId, (start, end): (Tick, Tick), seen: Tick) -> Tick {
        let short = self.recorded(region).filter(|it| seen.max(*it) < start);
        short.map_or(end, |recorded| recorded.min(end))
    }

    fn signed_for(&self, region: RegionId) -> Option<Tick> {
        self.of(region).filter_map(|it| Some(it.progress.as_ref()?.of(region))).max()
    }

    /// Takes a recorder off the list, and keeps what only its listing showed.
    pub(super) fn strike(&mut self, edition: &Edition, index: usize) -> ListedRecorder {
        let regions = self.listed[index].terms.regions.iter();
        let before = Vec::from_iter(regions.map(|region| (region, self.recorded(region))));
        let struck = self.listed.remove(index);
        let is_changed = |(region, was): &(RegionId, Option<Tick>)| {
            self.recorded(*region).is_some_and(|now| Some(now) != *was)
        };
        let regions = before.into_iter().filter(is_changed).map(|(region, _)| region).collect();
        let unsigned = || RecorderProgress { tick: struck.tick(), ..RecorderProgress::default() };
        let progress = struck.progress.clone().unwrap_or_else(unsigned);
        self.bequests.extend(edition.plays_format12().then_some(Bequest { regions, progress }));
        self.drop_spent_bequests();
        struck
    }

    pub(super) fn drop_spent_bequests(&mut self) {
        let mut bequests = std::mem::take(&mut self.bequests);
        bequests.retain_mut(|Bequest { regions, progress }| {
            let is_needed = |it: &RegionId| {
                self.of(*it).next().is_some() && self.signed_for(*it) < Some(progress.of(*it))
            };
            *regions = regions.iter().filter(is_needed).collect();
            progress.halted.retain(|region, _| regions.contains(*region));
            regions.iter().next().is_some()
        });
        self.bequests = bequests;
    }
}

/// It stands in place of the count of recorders, which never comes near it. The bequests and that count
/// follow. So a list that has none keeps the bytes and the hash that it had in format 11.
const HAS_BEQUESTS: [u8; 4] = [u8::MAX; 4];

impl BorshSerialize for Recorders {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { bequests, listed, dropped_at, unrecorded, eased } = self;
        if !bequests.is_empty() {
            (HAS_BEQUESTS, bequests).serialize(writer)?;
        }
        (listed, dropped_at, unrecorded, eased).serialize(writer)
    }
}

impl BorshDeserialize for Recorders {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (bequests, count): (Vec<Bequest>, [u8; 4]) = match <_>::deserialize_reader(reader)? {
            HAS_BEQUESTS => match <(Vec<_>, _)>::deserialize_reader(reader)? {
                // An entry has one encoding, and so one hash.
                (bequests, _) if bequests.is_empty() => Err(io::ErrorKind::InvalidData)?,
                read => read,
            },
            count => (Vec::new(), count),
        };
        let (listed, dropped_at, unrecorded, eased) =
            <_>::deserialize_reader(&mut count.chain(reader))?;
        Ok(Self { bequests, listed, dropped_at, unrecorded, eased })
    }
}
