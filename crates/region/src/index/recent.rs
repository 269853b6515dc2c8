//! The indexes of a region's last blocks, with their commits, from which a server answers readers.

use std::{collections::VecDeque, sync::Arc};

use baton_protocol::*;

use super::{Index, NameTrie};

/// A reader learns which tick is now, and asks about it a round trip later.
const NAMES_KEPT: usize = 40;
/// A reader wants all regions at one tick, and some groups may be seconds behind others.
const COUNTS_KEPT: usize = 2;

/// Each list has the newest last.
#[derive(Default)]
pub struct Indexes {
    names: VecDeque<(Arc<Commit>, NameTrie)>,
    counts: VecDeque<(Arc<Commit>, Arc<SquareCounts>)>,
}

impl Indexes {
    pub fn keep(&mut self, commit: &Arc<Commit>, index: &Index) {
        fn push<T>(kept: &mut VecDeque<T>, most: usize, new: T) {
            kept.drain(..kept.len().saturating_sub(most - 1));
            kept.push_back(new);
        }
        if commit.header.index.is_some() {
            push(&mut self.names, NAMES_KEPT, (commit.clone(), index.names.clone()));
        }
        if let Some(counts) = &index.counts {
            push(&mut self.counts, COUNTS_KEPT, (commit.clone(), counts.clone()));
        }
    }

    pub fn excerpt(&self, lookup: &IndexLookup) -> Option<Excerpt> {
        let (commit, part) = match lookup {
            IndexLookup::Counts(tick) => {
                let (commit, counts) = self.counts.iter().rfind(|(_, it)| it.tick <= *tick)?;
                (commit, IndexPart::Counts(counts.clone()))
            }
            IndexLookup::Names(tick, keys) => {
                let begun = self.names.iter().rfind(|(it, _)| it.header.first_tick <= *tick);
                let (commit, names) = begun.filter(|(it, _)| *tick <= it.header.last_tick)?;
                let keys = keys.iter().take(LOOKUP_NAMES_MAX);
                (commit, IndexPart::Names(keys.map(|key| names.path(*key)).collect()))
            }
        };
        Some(Excerpt { commit: commit.clone(), part })
    }
}
