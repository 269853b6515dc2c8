//! The ticks that several regions have in common, and the gaps between them.

use std::{collections::BTreeSet, fmt};

use baton_protocol::{RegionId, Tick};
use serde::Serialize;

use super::catalogue::Catalogue;
use crate::{Entry, Span, Spans, log::region_list};

/// Ticks that some regions all have, without a gap.
#[derive(Clone)]
pub struct Stretch {
    pub ticks: Span,
    /// The run of each region that has them.
    pub runs: Spans,
}

/// Ticks that some regions lack, between others that they have, or after a mark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Gap {
    /// The last tick before it.
    pub after: Tick,
    /// The last tick whose events are missing.
    pub until: Tick,
    pub regions: BTreeSet<RegionId>,
    /// Whether the recorder has noted that the servers no longer had those ticks. If not, parts have
    /// been left out. Nothing proves a mark, so it excuses nothing.
    pub marked: bool,
}

/// In order. There are none if a region has no run.
pub fn stretches(catalogue: &Catalogue, regions: &[RegionId]) -> Vec<Stretch> {
    let mut left = Vec::from_iter(regions.iter().map(|region| catalogue.runs(*region)));
    let mut stretches = Vec::new();
    while !left.is_empty() && left.iter().all(|runs| !runs.is_empty()) {
        let first_runs = || left.iter().map(|runs| runs[0]);
        let ticks = first_runs().fold(Span::ALL, Span::shared_with);
        if !ticks.is_none() {
            stretches
                .push(Stretch { ticks, runs: regions.iter().copied().zip(first_runs()).collect() });
        }
        for runs in left.iter_mut().filter(|runs| runs[0].end == ticks.end) {
            *runs = &runs[1..];
        }
    }
    stretches
}

/// In order, with those that overlap as one. A mark among the notes names a region and its last tick before a gap.
pub fn gaps(catalogue: &Catalogue, regions: &[RegionId], notes: &[Entry]) -> Vec<Gap> {
    let marks = BTreeSet::from_iter(notes.iter().filter_map(|note| match note {
        Entry::Gap { region, after } => Some((*region, *after)),
        _ => None,
    }));
    let mut gaps = Vec::new();
    for &region in regions {
        // Blocks that follow no state cannot be read, but they show that the recording went on.
        let last = catalogue.sources(region).last().map(|(span, _)| span.end);
        let runs = catalogue.runs(region);
        // A recorder may have lost its place before it had written any tick.
        let start = runs.first().map_or(Tick(0), |run| run.start);
        let leading =
            marks.range((region, Tick(0))..(region, start)).last().map(|it| (it.1, start));
        let next_starts = runs.iter().skip(1).map(|run| run.start).chain(last);
        for (after, until) in runs.iter().map(|run| run.end).zip(next_starts).chain(leading) {
            let marked = marks.contains(&(region, after));
            gaps.extend((after < until).then(|| Gap {
                after,
                until,
                regions: [region].into(),
                marked,
            }));
        }
    }
    gaps.sort_by_key(|gap| gap.after);
    gaps.dedup_by(|next, gap| {
        let overlaps = next.after < gap.until;
        if overlaps {
            (gap.until, gap.marked) = (gap.until.max(next.until), gap.marked && next.marked);
            gap.regions.extend(&next.regions);
        }
        overlaps
    });
    gaps
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, regions) = (self.after.next(), region_list(self.regions.iter().copied()));
        let why = match self.marked {
            true => "its recorder says that the servers no longer had them",
            false => "no recorder has marked that, so a part may be missing",
        };
        write!(f, "the recording lacks ticks {first} to {} of {regions}: {why}", self.until)
    }
}
