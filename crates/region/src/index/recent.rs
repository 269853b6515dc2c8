//! The indexes of a region's last blocks, with their commits, from which a server answers readers.

use std::{collections::VecDeque, sync::Arc};

use baton_protocol::*;

use super::{Index, TickIndex, Ticks};

/// A reader learns which tick is now, and asks about it a round trip later. The newest block is always kept.
const TICKS_KEPT: u32 = 40;
/// A reader wants all regions at one tick, and some groups may be seconds behind others.
const COUNTS_KEPT: usize = 2;

struct Kept {
    /// The header's, which has left the cache by the time that it is dropped.
    first_tick: Tick,
    commit: Arc<Commit>,
    ticks: Ticks,
}

/// Each list has the newest last.
#[derive(Default)]
pub struct Indexes {
    blocks: VecDeque<Kept>,
    counts: VecDeque<(Arc<Commit>, Arc<SquareCounts>)>,
}

impl Indexes {
    pub fn keep(&mut self, commit: &Arc<Commit>, index: Option<&Index>) {
        let Some(Index { ticks, counts, .. }) = index.filter(|it| !it.ticks.is_empty()) else {
            return;
        };
        let Header { first_tick, last_tick, .. } = *commit.header;
        self.blocks.push_back(Kept { first_tick, commit: commit.clone(), ticks: ticks.clone() });
        while self.blocks.get(1).is_some_and(|it| last_tick.since(it.first_tick) >= TICKS_KEPT) {
            self.blocks.pop_front();
        }
        if let Some(counts) = counts {
            self.counts.drain(..self.counts.len().saturating_sub(COUNTS_KEPT - 1));
            self.counts.push_back((commit.clone(), counts.clone()));
        }
    }

    /// The newest tick up to this one, if that is kept.
    fn newest(&self, at_most: Tick) -> Option<(Tick, &Kept, &TickIndex)> {
        let block = self.blocks.iter().rfind(|it| it.first_tick <= at_most)?;
        let place = at_most.since(block.first_tick).min(block.ticks.len() as u32 - 1);
        Some((block.first_tick.plus(place), block, &block.ticks[place as usize]))
    }

    fn at(&self, tick: Tick) -> Option<(Tick, &Kept, &TickIndex)> {
        self.newest(tick).filter(|(found, ..)| *found == tick)
    }

    pub fn excerpt(&self, lookup: &IndexLookup) -> Option<Excerpt> {
        let (block, part) = match lookup {
            IndexLookup::Counts(tick) => {
                let (commit, counts) = self.counts.iter().rfind(|(_, it)| it.tick <= *tick)?;
                let (commit, part) = (commit.clone(), IndexPart::Counts(counts.clone()));
                return Some(Excerpt { commit, roots: Vec::new(), part });
            }
            IndexLookup::Names(tick, keys) => {
                let (_, block, index) = self.at(*tick)?;
                (block, IndexPart::Names(index.names.prove(keys, index.lists.hash())))
            }
            IndexLookup::Lists { tick, classes, known } => {
                let (_, block, index) = self.newest(*tick).filter(|it| Some(it.0) > *known)?;
                let known = known.and_then(|tick| self.at(tick));
                let known = known.map(|(.., it)| (it.names.hash(), &it.lists.all));
                let new = (index.names.hash(), &index.lists.all);
                (block, IndexPart::Lists(ListChanges::between(known, new, classes)))
            }
        };
        let differ = block.ticks.iter().any(|it| it.root != block.ticks[0].root);
        let roots = block.ticks.iter().filter(|_| differ).map(|it| it.root).collect();
        Some(Excerpt { commit: block.commit.clone(), roots, part })
    }
}
