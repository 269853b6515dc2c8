//! The keys of a region's names after one tick: a trie that is a little behind, and the last ticks' changes.
//!
//! A tick puts into the trie only the changes to one part of it. In a stampede that is as many changes as the tick
//! has made itself, but they fall on few leaves, so each costs little.

use std::{array, sync::Arc};

use baton_protocol::*;
use smallvec::SmallVec;

use super::name_trie::{NameTrie, net};
use crate::{population::KeyChange, state::State};

const PARTS: usize = NAME_PARTS as usize;
const _: () = assert!(NAME_PARTS <= u32::BITS, "each part has a bit");

/// One tick's changes. What a later tick looks at is not behind the pointer.
#[derive(Clone)]
struct Lot {
    tick: Tick,
    /// A bit for each part that it changes.
    parts: u32,
    /// That of its new names, if it has any.
    hash: Option<Hash>,
    /// In order of key.
    changes: Arc<[KeyChange]>,
}

impl Lot {
    fn new(tick: Tick, changes: &[KeyChange]) -> Self {
        let parts = changes.iter().fold(0, |parts, (key, _)| parts | 1 << key.part());
        let mut lot = Self { tick, parts, hash: None, changes: changes.into() };
        let new = SmallVec::<[NameKey; 16]>::from_iter(lot.new_names());
        lot.hash = (!new.is_empty()).then(|| hash_new_names(&new));
        lot
    }

    fn new_names(&self) -> impl Iterator<Item = NameKey> {
        self.changes.iter().filter(|(_, by)| *by > 0).map(|(key, _)| *key)
    }

    fn changes_to(&self, part: u32) -> &[KeyChange] {
        if self.parts & 1 << part == 0 {
            return &[];
        }
        let [start, end] = array::from_fn(|n| {
            self.changes.partition_point(|(key, _)| key.part() < part + n as u32)
        });
        &self.changes[start..end]
    }
}

pub(super) struct Names {
    trie: NameTrie,
    /// Those of the last [`NAME_PARTS`] ticks that had any, the oldest first.
    lots: Vec<Lot>,
    /// A bit for each part at whose turn some lot has changes for it, or is dropped.
    turns: u32,
    hash: Hash,
}

fn part_at(tick: Tick) -> u32 {
    tick.0 % NAME_PARTS
}

impl Names {
    fn new(trie: NameTrie, lots: Vec<Lot>, turns: u32) -> Self {
        let recent = SmallVec::<[Hash; PARTS]>::from_iter(lots.iter().filter_map(|lot| lot.hash));
        Self { hash: hash_names(trie.root(), &recent), trie, lots, turns }
    }

    pub fn of(state: &State) -> Self {
        let mut keys = Vec::new();
        state.visit_held(|entity| keys.extend(NameKey::of_entity(entity).map(|key| (key, 1))));
        Self::new(NameTrie::default().with(keys), Vec::new(), 0)
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// After the next tick, which has made these changes. `None` if that is the same.
    pub fn after(&self, now: Tick, changes: &mut Vec<KeyChange>) -> Option<Self> {
        net(changes);
        let part = part_at(now);
        if changes.is_empty() && self.turns & 1 << part == 0 {
            return None;
        }
        let new = (!changes.is_empty()).then(|| Lot::new(now, changes));
        let turns = match &new {
            Some(lot) => self.turns | lot.parts | 1 << part,
            None => self.turns & !(1 << part),
        };
        let kept = self.lots.iter().filter(|lot| now.since(lot.tick) < NAME_PARTS);
        let mut lots = Vec::with_capacity(self.lots.len() + 1);
        lots.extend(kept.cloned().chain(new));
        let mut due = Vec::new();
        lots.iter().for_each(|lot| due.extend_from_slice(lot.changes_to(part)));
        Some(Self::new(self.trie.with(due), lots, turns))
    }

    /// With every change in the trie, and no lots. `None` if that is the same.
    pub fn up_to_date(&self, now: Tick) -> Option<Self> {
        let mut due = Vec::new();
        for lot in &self.lots {
            let turns = (lot.tick.0..).take(PARTS).map(Tick).filter(|turn| *turn > now);
            turns.for_each(|turn| due.extend_from_slice(lot.changes_to(part_at(turn))));
        }
        (!self.lots.is_empty()).then(|| Self::new(self.trie.with(due), Vec::new(), 0))
    }

    /// `lists` is the hash of the tick's lists.
    pub fn prove(&self, keys: &[NameKey], lists: Hash) -> NameProof {
        let recent = self.lots.iter().filter(|lot| lot.hash.is_some());
        NameProof {
            lists,
            recent: recent.map(|lot| lot.new_names().collect()).collect(),
            paths: keys.iter().map(|key| self.trie.path(*key)).collect(),
        }
    }
}
