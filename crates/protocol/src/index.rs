//! A region's *index*: what a reader can have proven about all its entities without reading them.
//!
//! From format 11, each header commits to the keys of the region's names, and one in every [`COUNT_TICKS`]
//! ticks to its [`SquareCounts`] too. An [`Excerpt`] is a commit with a part of that, so one replica's word is enough.

mod counts;
mod name_key;
mod name_trie;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use counts::*;
pub use name_key::NameKey;
pub use name_trie::*;

use crate::*;

/// The most names in one [`IndexLookup`].
pub const LOOKUP_NAMES_MAX: usize = 16;
/// The most that the parts in one answer take in Borsh. A server leaves out any that would pass this.
pub const EXCERPT_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexRoots {
    /// The root of the trie of the keys of all that the region holds before the block, or after any tick
    /// of it. It *holds* the entities that are live, set aside, or in an open release.
    pub names: Hash,
    /// The hash of the counts, if the block has a tick that is [counted](Tick::last_counted).
    pub counts: Option<Hash>,
}

/// What a reader wants of each region's index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexLookup {
    /// The newest counts of this tick or an earlier one.
    Counts(Tick),
    /// Whether the block that holds this tick lists these keys.
    Names(Tick, Vec<NameKey>),
}

impl IndexLookup {
    pub fn tick(&self) -> Tick {
        let (Self::Counts(tick) | Self::Names(tick, _)) = self;
        *tick
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexPart {
    Counts(Arc<SquareCounts>),
    /// One for each key that was asked for, in order.
    Names(Vec<NamePath>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    pub commit: Arc<Commit>,
    pub part: IndexPart,
}

impl Excerpt {
    pub fn region(&self) -> RegionId {
        self.commit.header.region
    }

    /// Whether it is an answer to that question, and its header commits to all that it says.
    pub(crate) fn answers(&self, lookup: &IndexLookup, world: &World) -> bool {
        let Header { region, first_tick, last_tick, index, .. } = *self.commit.header;
        let Some(roots) = index.filter(|_| world.has_region(region)) else { return false };
        match (lookup, &self.part) {
            (IndexLookup::Counts(at_most), IndexPart::Counts(counts)) => {
                counts.tick <= *at_most
                    && roots.counts == Some(counts.hash())
                    && counts.fits(world, region)
            }
            (IndexLookup::Names(tick, keys), IndexPart::Names(paths)) => {
                let is_true = |(key, path): (_, &NamePath)| path.root(key) == Some(roots.names);
                (first_tick..=last_tick).contains(tick)
                    && keys.len() == paths.len()
                    && keys.iter().copied().zip(paths).all(is_true)
            }
            _ => false,
        }
    }
}
