//! Which ticks of each region some parts have, and from which part each is read.
//!
//! It goes by what the parts say of themselves. That only steers a reader, who verifies all that it is
//! given, so a part that lies can at worst hide ticks.

use std::{cmp::Reverse, collections::BTreeMap};

use baton_protocol::{BLOCK_TICKS_MAX, RegionId, Tick};
use rayon::iter::{IndexedParallelIterator, IntoParallelRefIterator, ParallelIterator};

use super::{
    chunk::{Chunk, Subject},
    error::RecordingError,
    part::Part,
};
use crate::{Coverage, Span, Spans};

/// A part's place in its catalogue.
pub type PartId = usize;

/// Where a genesis or a checkpoint is.
#[derive(Clone, Copy)]
pub struct State {
    pub region: RegionId,
    pub tick: Tick,
    pub part: PartId,
    pub chunk: Chunk,
}

pub struct Catalogue {
    parts: Vec<Part>,
    /// For each region, in order and with no tick twice.
    sources: BTreeMap<RegionId, Vec<(Span, PartId)>>,
    runs: BTreeMap<RegionId, Vec<Span>>,
}

impl Catalogue {
    /// A tick that is in several folders is read from the first of them.
    pub fn of(folders: Vec<Vec<Part>>) -> Result<Self, RecordingError> {
        let (mut parts, mut offers) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (folder, part) in
            (0..).zip(folders).flat_map(|(n, it)| it.into_iter().map(move |it| (n, it)))
        {
            for (region, span) in &part.contents.blocks {
                offers.entry(*region).or_default().push((folder, *span, parts.len()));
            }
            parts.push(part);
        }
        let sources = offers.into_iter().map(|(region, offers)| (region, choose(offers))).collect();
        let mut catalogue = Self { parts, sources, runs: BTreeMap::new() };
        catalogue.runs = catalogue.find_runs()?;
        Ok(catalogue)
    }

    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    pub fn coverage(&self) -> Coverage {
        let is_complete = self.parts.iter().all(|part| part.coverage == Coverage::Complete);
        if is_complete { Coverage::Complete } else { Coverage::Passive }
    }

    /// Fails if a part has more than could be catalogued.
    pub fn require_undamaged(&self) -> Result<(), RecordingError> {
        self.parts.iter().try_for_each(Part::require_undamaged)
    }

    /// A **run** is a state of a region, and the blocks that follow it without a gap. They are in order.
    pub fn runs(&self, region: RegionId) -> &[Span] {
        self.runs.get(&region).map_or(&[], Vec::as_slice)
    }

    /// The region's blocks in order, whether or not they are in a run.
    pub fn sources(&self, region: RegionId) -> &[(Span, PartId)] {
        self.sources.get(&region).map_or(&[], Vec::as_slice)
    }

    /// Where the block that ends with this tick is read from.
    pub fn source(&self, region: RegionId, tick: Tick) -> Option<(Span, PartId)> {
        let sources = self.sources(region);
        let source = sources.get(sources.partition_point(|(span, _)| span.end < tick));
        source.copied().filter(|(span, _)| span.start < tick)
    }

    /// The parts with a region's tick that another has too, each from the first such tick to the last.
    /// Of those before `wanted` only the last counts, and none of the blocks after it.
    pub fn overlaps(&self, wanted: Span) -> BTreeMap<PartId, Span> {
        let mut overlaps = BTreeMap::new();
        for (id, part) in self.parts.iter().enumerate() {
            for (region, held) in &part.contents.blocks {
                for (source, chosen) in self.sources(*region).iter().filter(|(_, it)| *it != id) {
                    let shared = held.shared_with(*source);
                    let start = wanted.start.min(shared.end).minus(1);
                    let shared =
                        shared.shared_with(Span { start, end: wanted.end.plus(BLOCK_TICKS_MAX) });
                    for part in [id, *chosen].into_iter().filter(|_| shared.ticks() > 0) {
                        let ticks = overlaps.entry(part).or_insert(Span::NONE);
                        *ticks = ticks.joined_with(shared);
                    }
                }
            }
        }
        overlaps
    }

    /// The states of these regions at any of these ticks, in order of part.
    pub fn states(&self, wanted: &Spans) -> Result<Vec<State>, RecordingError> {
        let meets = |region: &RegionId, span: Span| {
            wanted.get(region).is_some_and(|it| !it.shared_with(span).is_none())
        };
        let state = |part, chunk: Chunk| match chunk.subject {
            Subject::State(region, tick) if meets(&region, Span::at(tick)) => {
                Some(State { region, tick, part, chunk })
            }
            _ => None,
        };
        let parts = (self.parts.par_iter().enumerate())
            .filter(|(_, part)| part.contents.states.iter().any(|(it, span)| meets(it, *span)))
            .map(|(id, part)| Ok(part.chunks()?.iter().filter_map(|it| state(id, *it)).collect()));
        Ok(parts.collect::<Result<Vec<Vec<_>>, _>>()?.concat())
    }

    /// Each region's last state among these ticks.
    pub fn last_states(&self, mut wanted: Spans) -> Result<Vec<State>, RecordingError> {
        // Only the indexes of the last parts need be read.
        for (region, held) in self.parts.iter().flat_map(|part| &part.contents.states) {
            let Some(span) = wanted.get_mut(region) else { continue };
            span.start =
                [held.end, held.start].into_iter().find(|it| span.has(*it)).unwrap_or(span.start);
        }
        let mut states = self.states(&wanted)?;
        states.sort_by_key(|state| (state.region, Reverse(state.tick)));
        states.dedup_by_key(|state| state.region);
        Ok(states)
    }

    fn find_runs(&self) -> Result<BTreeMap<RegionId, Vec<Span>>, RecordingError> {
        let mut known = BTreeMap::<_, Vec<Span>>::new();
        for (region, held) in self.parts.iter().flat_map(|part| &part.contents.states) {
            known.entry(*region).or_default().push(*held);
        }
        let runs_of = |(region, held): (RegionId, Vec<Span>)| {
            let mut runs = Vec::new();
            for chain in self.sources(region).chunk_by(|(a, _), (b, _)| a.end == b.start) {
                let blocks =
                    chain.iter().map(|(span, _)| *span).fold(Span::NONE, Span::joined_with);
                let start = match held.iter().any(|it| it.start == blocks.start) {
                    true => Some(blocks.start),
                    false => {
                        self.states(&[(region, blocks)].into())?.iter().map(|it| it.tick).min()
                    }
                };
                runs.extend(start.map(|start| Span { start, ..blocks }));
            }
            if runs.is_empty() {
                runs.extend(held.iter().map(|it| it.start).min().map(Span::at));
            }
            Ok((region, runs))
        };
        known.into_iter().map(runs_of).collect()
    }
}

/// Gives each offer, which names its folder, the ticks that no better one has.
fn choose(mut offers: Vec<(usize, Span, PartId)>) -> Vec<(Span, PartId)> {
    offers.sort_by_key(|(folder, span, _)| (*folder, span.start, Reverse(span.end)));
    let mut by_end = BTreeMap::<Tick, (Span, PartId)>::new();
    for (_, offer, part) in offers {
        let (mut start, mut free) = (offer.start, Vec::new());
        let later = by_end.range(offer.start..).map(|(_, (taken, _))| *taken);
        for taken in later.take_while(|it| it.start < offer.end).chain([Span::at(offer.end)]) {
            free.extend((start < taken.start).then_some(Span { start, end: taken.start }));
            start = taken.end;
        }
        by_end.extend(free.into_iter().map(|span| (span.end, (span, part))));
    }
    by_end.into_values().collect()
}
