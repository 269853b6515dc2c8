//! H6: a released entity is the destination's once that has accepted it, and until then the source's.
//!
//! Every reader that works out who owns a frozen entity asks [`Verdicts::has_accepted`].

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_protocol::{Checkpoint, Event, RegionId, SquareCounts, Verdict, World};

/// One region's verdicts, as of some tick, on those of its neighbours' releases that may still be open.
/// A clone is cheap.
#[derive(Clone, Debug)]
pub struct Verdicts {
    open_releases: usize,
    /// By source.
    borders: BTreeMap<RegionId, Border>,
}

/// Releases are judged in the order of their numbers.
#[derive(Clone, Debug, Default)]
struct Border {
    judged: u64,
    refused: Arc<VecDeque<u64>>,
}

impl Verdicts {
    /// For one who begins to read blocks with no checkpoint. It must ask only about later releases.
    pub(crate) fn none(world: &World) -> Self {
        Self { open_releases: world.limits().open_releases as usize, borders: BTreeMap::new() }
    }

    /// A verdict stays in the outbox until the source has settled it and said so. So every release
    /// that is still open has its verdict there, or in a later block.
    pub fn at(world: &World, checkpoint: &Checkpoint) -> Self {
        let borders = checkpoint.borders.iter().map(|border| {
            let newest_first = border.outbox.iter().flat_map(|batch| &batch.verdicts).rev();
            let mut refused = VecDeque::new();
            for (number, verdict) in (0..border.judged).rev().zip(newest_first) {
                if *verdict != Verdict::Accept {
                    refused.push_front(number);
                }
            }
            (border.neighbour, Border { judged: border.judged, refused: refused.into() })
        });
        Self { borders: borders.collect(), ..Self::none(world) }
    }

    /// As of the tick of that region's counts.
    pub(crate) fn counted(world: &World, region: RegionId, counts: &SquareCounts) -> Self {
        let borders = world.neighbours(region).iter().zip(&counts.borders).map(|(source, it)| {
            (*source, Border { judged: it.judged, refused: Arc::new(it.refused.clone().into()) })
        });
        Self { borders: borders.collect(), ..Self::none(world) }
    }

    /// Takes in the region's next event.
    pub fn note(&mut self, event: &Event) {
        let (Event::Arrived { from, number, .. } | Event::Refused { from, number, .. }) = *event
        else {
            return;
        };
        let border = self.borders.entry(from).or_default();
        border.judged = number.saturating_add(1);
        if matches!(event, Event::Refused { .. }) {
            let refused = Arc::make_mut(&mut border.refused);
            refused.push_back(number);
            // H5: the source has no more than this many open, so it has settled any before them.
            refused.drain(..refused.len().saturating_sub(self.open_releases));
        }
    }

    /// How many of the source's releases have been judged, and the numbers of the last that were refused.
    pub(crate) fn on(&self, source: RegionId) -> (u64, Vec<u64>) {
        let Border { judged, refused } = self.borders.get(&source).cloned().unwrap_or_default();
        (judged, refused.iter().copied().collect())
    }

    pub fn has_judged(&self, source: RegionId, number: u64) -> bool {
        self.borders.get(&source).is_some_and(|border| number < border.judged)
    }

    pub fn has_accepted(&self, source: RegionId, number: u64) -> bool {
        self.has_judged(source, number)
            && self.borders[&source].refused.binary_search(&number).is_err()
    }
}
