//! History beyond `keep_ticks`, which a server keeps for as long as it fits a budget of disk.
//!
//! It lets a recorder that has no name go on, or a new one begin earlier. It is not backfilled.

use std::collections::BTreeMap;

use crate::store::{blocks::Blocks, checkpoints::Checkpoints, log::Log};

/// The segment that is being prepared, and the one that is kept for reuse.
const IDLE_SEGMENTS: u64 = 2;

/// How far back the budget reaches. A number beyond the log's end means that no segment fits.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    bytes: u64,
    /// The oldest segment that fits, or that a named recorder needs.
    pub kept_from: u64,
}

impl Budget {
    pub const NONE: Self = Self { bytes: 0, kept_from: u64::MAX };

    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// How far back so many bytes reach.
    pub fn of(bytes: u64, log: &Log, blocks: &Blocks, checkpoints: &Checkpoints) -> Self {
        let sizes = segment_sizes(log, blocks, checkpoints);
        let mut total = IDLE_SEGMENTS * log.segment_bytes();
        let fitting = sizes.iter().rev().take_while(|(_, size)| {
            total += **size;
            total <= bytes
        });
        Self { bytes, kept_from: fitting.last().map_or(u64::MAX, |(segment, _)| *segment) }
    }

    /// What lies before the budget and is still needed gets copied to the end of the log. An hour of
    /// ticks would be copied over and over.
    pub fn reaching_back_to(self, segment: Option<u64>) -> Self {
        Self { kept_from: self.kept_from.min(segment.unwrap_or(u64::MAX)), ..self }
    }
}

/// What each segment takes, with its events and the checkpoints that its blocks go on from.
fn segment_sizes(log: &Log, blocks: &Blocks, checkpoints: &Checkpoints) -> BTreeMap<u64, u64> {
    let segments = log.segments.range(..);
    let mut sizes = BTreeMap::from_iter(
        segments.map(|(number, it)| (number, log.segment_bytes() + it.events_end)),
    );
    for (region, chain) in blocks.chains() {
        for (height, bytes) in checkpoints.of(*region).into_iter().flat_map(|it| it.written()) {
            let segment = chain.segment_after(*height).unwrap_or(log.end().segment);
            *sizes.entry(segment).or_default() += bytes;
        }
    }
    sizes
}
