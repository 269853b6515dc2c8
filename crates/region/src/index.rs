//! The region's side of its [index](baton_protocol::IndexRoots): the roots for each header, and what proves them.
//!
//! Each tick has a [`TickIndex`] of its own, which shares nearly all of the last one's, or is the same. So there
//! is nothing to undo, and a server can answer for a tick that is no longer the newest.

mod lists;
mod name_trie;
mod names;
mod recent;

use std::{mem, sync::Arc};

use baton_protocol::*;
use lists::Lists;
use names::Names;
pub use recent::Indexes;
use smallvec::SmallVec;

use crate::state::State;

struct TickIndex {
    names: Arc<Names>,
    lists: Arc<Lists>,
    root: Hash,
}

impl TickIndex {
    fn new(names: Arc<Names>, lists: Arc<Lists>) -> Arc<Self> {
        Arc::new(Self { root: hash_tick(names.hash(), lists.hash()), names, lists })
    }

    /// The same with whichever of its parts have changed, if any has.
    fn with(&self, names: Option<Names>, lists: Option<Lists>) -> Option<Arc<Self>> {
        (names.is_some() || lists.is_some()).then(|| {
            let names = names.map_or_else(|| self.names.clone(), Arc::new);
            Self::new(names, lists.map_or_else(|| self.lists.clone(), Arc::new))
        })
    }
}

/// One for each of a block's ticks.
type Ticks = SmallVec<[Arc<TickIndex>; 1]>;

/// One block's.
pub struct Index {
    ticks: Ticks,
    /// What the next tick builds on.
    last: Arc<TickIndex>,
    pub(crate) counts: Option<Arc<SquareCounts>>,
}

impl Index {
    /// That of a block with no ticks yet, after a checkpoint or after the last block of an older format.
    pub(crate) fn of(state: &State) -> Self {
        let last = TickIndex::new(Names::of(state).into(), Lists::of(state).into());
        Self { ticks: Ticks::new(), last, counts: None }
    }

    /// That of the block after this one, with no ticks yet.
    pub(crate) fn next(&self) -> Self {
        Self { ticks: Ticks::new(), last: self.last.clone(), counts: None }
    }

    /// Takes the population's notes. The tick's releases must be in their streams.
    pub(crate) fn end_tick(&mut self, state: &mut State, now: Tick) {
        let names = self.last.names.after(now, &mut state.population.notes.names);
        let mut notable = mem::take(&mut state.population.notes.notable);
        let lists = self.last.lists.after(state, &mut notable);
        state.population.notes.notable = notable;
        state.population.notes.clear();
        if let Some(new) = self.last.with(names, lists) {
            self.last = new;
        }
        self.ticks.push(self.last.clone());
    }

    /// Has the next block build on what [`Index::of`] would give, as one that follows a checkpoint must. So a
    /// checkpoint need hold nothing of the index.
    pub(crate) fn forget_the_past(&mut self, state: &State, now: Tick) {
        let TickIndex { names, lists, .. } = &*self.last;
        if let Some(new) = self.last.with(names.up_to_date(now), Some(lists.afresh(state))) {
            self.last = new;
        }
    }

    pub(crate) fn roots(&self) -> IndexRoots {
        let roots = SmallVec::<[Hash; 1]>::from_iter(self.ticks.iter().map(|it| it.root));
        IndexRoots { ticks: hash_ticks(&roots), counts: self.counts.as_ref().map(|it| it.hash()) }
    }
}
