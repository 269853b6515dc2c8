//! A region's *index*: what a reader can have proven about all its entities without reading them.
//!
//! From format 11, each header commits to the region's names and its [`ClassLists`] after each of the block's
//! ticks, and a few headers to its [`SquareCounts`] too. An [`Excerpt`] is a commit with a part of that, so one
//! replica's word is enough. `lab/spec/region.md` has the exact rules.

mod counts;
mod list_changes;
mod lists;
mod name_key;
mod name_trie;
mod names;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use counts::*;
pub use list_changes::*;
pub use lists::*;
pub use name_key::NameKey;
pub use name_trie::*;
pub use names::*;

use crate::*;

/// The most names in one [`IndexLookup`].
pub const LOOKUP_NAMES_MAX: usize = 16;
/// The most that the parts in one answer take in Borsh. A server leaves out any that would pass this, but for
/// [the first](Excerpts::bytes_max).
pub const EXCERPT_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexRoots {
    /// See [`hash_ticks`].
    pub ticks: Hash,
    /// The hash of the counts, if the block has a tick that is [counted](World::last_counted).
    pub counts: Option<Hash>,
}

/// The root of one tick, from the hashes of its [names](hash_names) and its [lists](ClassLists::hash).
pub fn hash_tick(names: Hash, lists: Hash) -> Hash {
    Hash::of_pair(Domain::IndexTick, &names, &lists)
}

/// The roots of a block's ticks as one hash. If they are all alike it is that root, which a link need not repeat.
pub fn hash_ticks(roots: &[Hash]) -> Hash {
    match roots {
        [first, rest @ ..] if rest.iter().all(|it| it == first) => *first,
        _ => Hash::of(Domain::IndexTicks, roots),
    }
}

/// What a reader wants of each region's index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexLookup {
    /// The newest counts of this tick or an earlier one.
    Counts(Tick),
    /// Whether it may hold any of these names after this tick.
    Names(Tick, Vec<NameKey>),
    /// The newest lists of this tick or an earlier one. The reader has those of the tick `known`.
    Lists { tick: Tick, classes: ClassChoice, known: Option<Tick> },
}

impl IndexLookup {
    pub fn tick(&self) -> Tick {
        let (Self::Counts(tick) | Self::Names(tick, _) | Self::Lists { tick, .. }) = self;
        *tick
    }

    /// Whether it names no more than it can have cause to. A longer one would take a server long to answer.
    pub fn is_short(&self, world: &World) -> bool {
        match self {
            Self::Counts(_) => true,
            Self::Names(_, keys) => keys.len() <= LOOKUP_NAMES_MAX,
            Self::Lists { classes, .. } => {
                classes.agencies.len() <= world.edition().agencies().len()
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexPart {
    Counts(Arc<SquareCounts>),
    Names(NameProof),
    Lists(ListChanges),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    pub commit: Arc<Commit>,
    /// The root of each of the block's ticks, unless they are all alike or the part has counts.
    pub roots: Vec<Hash>,
    pub part: IndexPart,
}

/// What an [`Excerpt`] proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexAnswer {
    Counts(Arc<SquareCounts>),
    Names(Bearers),
    Lists(TickLists),
}

impl Excerpt {
    pub fn region(&self) -> RegionId {
        self.commit.header.region
    }

    /// What it says, if it is an answer to that question and its header commits to all of that.
    pub(crate) fn answer(
        &self,
        (lookup, known): (&IndexLookup, Option<&TickLists>),
        world: &World,
    ) -> Option<IndexAnswer> {
        let Header { region, last_tick, index, .. } = *self.commit.header;
        let roots = index.filter(|_| world.has_region(region))?;
        match (lookup, &self.part) {
            (IndexLookup::Counts(at_most), IndexPart::Counts(counts)) => {
                let is_true = counts.tick <= *at_most && roots.counts == Some(counts.hash());
                (is_true && counts.fits(world, region)).then(|| IndexAnswer::Counts(counts.clone()))
            }
            (IndexLookup::Names(tick, keys), IndexPart::Names(proof)) => {
                let (root, bearers) = proof.root_and_bearers(keys)?;
                (self.root_of(*tick)? == root).then_some(IndexAnswer::Names(bearers))
            }
            (IndexLookup::Lists { tick, classes, .. }, IndexPart::Lists(changes)) => {
                let all = changes.applied_to(known, last_tick.min(*tick))?;
                let is_true = self.root_of(all.tick)? == hash_tick(all.names, all.lists.hash());
                let is_whole = all.lists.has_all_of(classes) && all.lists.fits(world, region);
                (is_true && is_whole).then_some(IndexAnswer::Lists(all))
            }
            _ => None,
        }
    }

    /// The root that the header commits to for this tick, if it is one of the block's.
    fn root_of(&self, tick: Tick) -> Option<Hash> {
        let Header { first_tick, last_tick, index, .. } = *self.commit.header;
        let all = index.filter(|_| (first_tick..=last_tick).contains(&tick))?.ticks;
        if self.roots.is_empty() {
            return Some(all);
        }
        let own = self.roots.get(tick.since(first_tick) as usize)?;
        (hash_ticks(&self.roots) == all).then_some(*own)
    }
}
