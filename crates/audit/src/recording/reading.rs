//! Reads some regions of a recording in order of time, a window at once, on every core.

use std::{cmp::Reverse, collections::BTreeMap, mem, sync::Arc};

use baton_protocol::{BLOCK_TICKS_MAX, Header, RegionId, Tick};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};

use super::{
    RecordingError,
    cache::ChunkCache,
    catalogue::{Catalogue, PartId, State},
    chunk::{Chunk, Subject, Window},
};
use crate::{Entry, Span, Spans};

/// What is to be read: a state of each of some regions, and the blocks after it.
#[derive(Clone)]
pub struct Selection {
    pub(super) states: Vec<State>,
    /// From each of those states to the end of its run.
    pub(super) runs: Spans,
    /// No block is read that begins after this.
    pub(super) until: Tick,
    /// The `until` of the selection before this one, which has what clients did up to then.
    pub(super) after: Option<Tick>,
    /// If this is set, all else in those ticks is read too: later checkpoints, what clients did, and the
    /// blocks of regions from this number on, which the world does not have.
    pub(super) strangers_from: Option<usize>,
    /// If this is set, it is every part's copy of the blocks that several parts have.
    pub(super) overlaps: Option<Span>,
}

impl Selection {
    pub(super) fn new(states: Vec<State>, runs: Spans) -> Self {
        let (until, after, strangers_from) = (Tick::NEVER, None, None);
        Self { states, runs, until, after, strangers_from, overlaps: None }
    }

    /// Every part's copy of the blocks that several parts have, and the others in the same chunks. It
    /// keeps to these ticks, and to the last tick of an overlap that ends before them.
    pub fn overlaps(ticks: Span) -> Self {
        Self { overlaps: Some(ticks), ..Self::new(Vec::new(), Spans::new()) }
    }

    pub fn regions(&self) -> impl Iterator<Item = RegionId> {
        self.runs.keys().copied()
    }

    /// Each region's ticks, from its state to the end of its run.
    pub fn runs(&self) -> impl Iterator<Item = (RegionId, Span)> {
        self.runs.iter().map(|(region, run)| (*region, *run))
    }

    /// From the first state to the last block.
    pub fn ticks(&self) -> Span {
        let all = self.runs.values().copied().fold(Span::NONE, Span::joined_with);
        Span { end: all.end.min(self.until), ..all }
    }

    /// Only the states and blocks of some of its regions, to the ends of their runs.
    pub fn whole_runs_of(&self, is_wanted: impl Fn(RegionId) -> bool) -> Self {
        let mut narrowed = Self { until: Tick::NEVER, strangers_from: None, ..self.clone() };
        narrowed.states.retain(|state| is_wanted(state.region));
        narrowed.runs.retain(|region, _| is_wanted(*region));
        narrowed
    }

    /// Only those of one region's blocks that hold any of these ticks.
    pub fn blocks_of(&self, region: RegionId, ticks: Span) -> Self {
        let runs = self.runs.get(&region).map(|run| (region, run.shared_with(ticks)));
        Self { until: self.until, ..Self::new(Vec::new(), runs.into_iter().collect()) }
    }

    fn is_stranger(&self, region: RegionId) -> bool {
        self.strangers_from.is_some_and(|first| region.index() >= first)
    }

    fn has_block(&self, header: &Header) -> bool {
        let (block, run) = (Span::of(header), self.runs.get(&header.region));
        let is_in_run = run.is_some_and(|run| run.start < block.end && block.start < run.end);
        (is_in_run && block.start < self.until) || self.is_stranger(header.region)
    }

    fn has_clients(&self, window: Window) -> bool {
        let is_ours = self.after.map(Window::of) < Some(window) && window <= Window::of(self.until);
        is_ours && self.strangers_from.is_some()
    }

    /// One that lies beyond the last block cannot be compared, but its certificate can be checked.
    fn has_later_state(&self, region: RegionId, tick: Tick) -> bool {
        let is_later =
            self.runs.get(&region).is_some_and(|run| (run.start..=self.until).contains(&tick));
        (is_later && self.strangers_from.is_some()) || self.is_stranger(region)
    }
}

/// The first holds the states. Each of the others holds a window, with each region's blocks in order.
pub struct Round {
    /// The window's last tick, or for the states, the earliest of theirs.
    pub tick: Tick,
    pub entries: Vec<Entry>,
}

type Chunks = Vec<(PartId, Chunk)>;

/// It ends after the first error.
pub struct Reading {
    catalogue: Arc<Catalogue>,
    selection: Selection,
    cache: Option<Arc<ChunkCache>>,
    has_begun: bool,
    windows_at_once: usize,
    /// The parts whose indexes have yet to be read, with the windows that are wanted of each. The
    /// earliest is last.
    unopened: Vec<(PartId, [Window; 2])>,
    due: BTreeMap<Window, Chunks>,
}

impl Reading {
    pub fn new(catalogue: Arc<Catalogue>, selection: Selection) -> Self {
        let mut wanted = selection.overlaps.map(|it| catalogue.overlaps(it)).unwrap_or_default();
        if selection.strangers_from.is_some() {
            let start = selection.after.unwrap_or(Tick(0)).min(selection.ticks().start);
            let ticks = Span { start, end: selection.until };
            wanted.extend((0..catalogue.parts().len()).map(|part| (part, ticks)));
        }
        for (region, run) in &selection.runs {
            let run = Span { end: run.end.min(selection.until), ..*run };
            for (held, part) in catalogue.sources(*region) {
                // The last block that is wanted may end later, and is filed under its end.
                let shared = run.shared_with(*held);
                if shared.ticks() > 0 {
                    let ticks = wanted.entry(*part).or_insert(Span::NONE);
                    let end = shared.end.plus(BLOCK_TICKS_MAX);
                    *ticks = ticks.joined_with(Span { end, ..shared });
                }
            }
        }
        let windows = |(part, ticks): (PartId, Span)| {
            let [first, last] = catalogue.parts()[part].contents.windows?;
            let windows = [first.max(Window::of(ticks.start)), last.min(Window::of(ticks.end))];
            windows.is_sorted().then_some((part, windows))
        };
        let mut unopened = Vec::from_iter(wanted.into_iter().filter_map(windows));
        unopened.sort_by_key(|(part, [first, _])| Reverse((*first, *part)));
        Self {
            catalogue,
            selection,
            cache: None,
            has_begun: false,
            windows_at_once: 1,
            unopened,
            due: BTreeMap::new(),
        }
    }

    /// It shares the chunks of blocks with the cache's other readers.
    pub fn through(self, cache: Arc<ChunkCache>) -> Self {
        Self { cache: Some(cache), ..self }
    }

    /// Each round then has so many windows. One region's window is one chunk, which only one core can unpack.
    pub fn windows_at_once(self, windows_at_once: usize) -> Self {
        Self { windows_at_once, ..self }
    }

    fn next_round(&mut self) -> Result<Option<Round>, RecordingError> {
        if !mem::replace(&mut self.has_begun, true) {
            let states = Vec::from_iter(self.selection.states.iter().map(|it| (it.part, it.chunk)));
            let entries = self.read(&states)?;
            return Ok(Some(Round { tick: self.selection.ticks().start, entries }));
        }
        let (mut last, mut chunks) = (None, Vec::new());
        for _ in 0..self.windows_at_once {
            let Some((window, more)) = self.next_window()? else { break };
            last = Some(window);
            chunks.extend(more);
        }
        last.map(|it| Ok(Round { tick: it.last_tick(), entries: self.read(&chunks)? })).transpose()
    }

    fn next_window(&mut self) -> Result<Option<(Window, Chunks)>, RecordingError> {
        loop {
            let next = self.due.first_key_value().map(|(window, _)| *window);
            let is_due =
                |(_, [first, _]): &mut (_, [Window; 2])| next.is_none_or(|it| *first <= it);
            let Some((part, windows)) = self.unopened.pop_if(is_due) else { break };
            self.open(part, windows)?;
        }
        Ok(self.due.pop_first())
    }

    fn open(&mut self, part: PartId, [first, last]: [Window; 2]) -> Result<(), RecordingError> {
        let states = self.selection.states.iter().filter(|state| state.part == part);
        let read = Vec::from_iter(states.map(|state| state.chunk));
        for chunk in self.catalogue.parts()[part].chunks()?.iter() {
            let is_wanted = match chunk.subject {
                Subject::Blocks(_) => true,
                Subject::State(region, tick) => {
                    self.selection.has_later_state(region, tick) && !read.contains(chunk)
                }
                Subject::Clients(window) => self.selection.has_clients(window),
                Subject::Notes => false,
            };
            let window = chunk.subject.window().filter(|it| (first..=last).contains(it));
            if let Some(window) = window.filter(|_| is_wanted) {
                self.due.entry(window).or_default().push((part, *chunk));
            }
        }
        Ok(())
    }

    fn read(&self, chunks: &[(PartId, Chunk)]) -> Result<Vec<Entry>, RecordingError> {
        let read = |&(part, chunk): &(PartId, Chunk)| {
            let unpack = || self.catalogue.parts()[part].read(chunk);
            let place = |entry: &Entry| self.place(entry, part, chunk.subject);
            let Some(cache) = &self.cache else {
                return Ok(unpack()?
                    .into_iter()
                    .filter_map(|it| Some((place(&it)?, it)))
                    .collect());
            };
            let entries = cache.get_or_unpack((part, chunk), unpack)?;
            Ok(Vec::from_iter(entries.iter().filter_map(|it| Some((place(it)?, it.clone())))))
        };
        let mut placed = Vec::new();
        for entries in chunks.par_iter().map(read).collect::<Vec<Result<_, RecordingError>>>() {
            placed.append(&mut entries?);
        }
        placed.sort_by_key(|(place, _)| *place);
        Ok(placed.into_iter().map(|(_, entry)| entry).collect())
    }

    /// What an entry is sorted by within its round, or `None` if it is to be left out. A region's blocks
    /// may come from several parts in one window.
    ///
    /// A state or a block is left out unless it is where the index says. So a region's entries are the
    /// same whatever else is selected, and a forger cannot show one reader what another does not see.
    fn place(&self, entry: &Entry, part: PartId, subject: Subject) -> Option<Tick> {
        let header = match entry {
            Entry::Genesis { region, .. } => {
                return matches!(subject, Subject::State(it, _) if it == *region)
                    .then_some(Tick(0));
            }
            Entry::Checkpoint { proof, .. } => {
                let Header { region, checkpoint, .. } = *proof.header;
                return (subject == Subject::State(region, checkpoint.tick)).then_some(Tick(0));
            }
            Entry::Block(block) if self.selection.overlaps.is_none() => block.header(),
            _ => return Some(Tick(0)),
        };
        let end = Span::of(header).end;
        let (source, chosen) = self.catalogue.source(header.region, end)?;
        let [first, last] = [end, source.end].map(|tick| Subject::Blocks(Window::of(tick)));
        let is_in_place = chosen == part && (first..=last).contains(&subject);
        (is_in_place && self.selection.has_block(header)).then_some(source.start)
    }
}

impl Iterator for Reading {
    type Item = Result<Round, RecordingError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_round()
            .inspect_err(|_| (self.unopened, self.due) = Default::default())
            .transpose()
    }
}
