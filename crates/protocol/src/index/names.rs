//! What a region commits to about its names, and the proof that it lacks one.
//!
//! To put each name into a trie as its bearer arrives would treble the cost of a crossing. So each tick brings only
//! one part of the trie up to date, and the keys that came in the last ticks are committed beside it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// The trie has so many parts, by the top bits of a key. They are brought up to date in turn, one in each tick.
pub const NAME_PARTS: u32 = 32;

impl NameKey {
    /// The part of the trie that it is in.
    pub fn part(self) -> u32 {
        self.0 >> (u32::BITS - NAME_PARTS.ilog2())
    }
}

/// The keys, in rising order, of which a region holds more after a tick than before.
pub fn hash_new_names(keys: &[NameKey]) -> Hash {
    Hash::of(Domain::NewNames, keys)
}

/// From the trie's root, and the hashes of the [new names](hash_new_names) of those recent ticks that have any.
pub fn hash_names(trie: Hash, recent: &[Hash]) -> Hash {
    Hash::of(Domain::Names, &(trie, recent))
}

/// Who in a region may have a name. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bearers {
    Nobody,
    /// Only entities that are [notable](Entity::is_notable), and so are in its [`ClassLists`].
    Notable,
    Anyone,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NameProof {
    /// The [hash](ClassLists::hash) of the tick's lists.
    pub lists: Hash,
    /// The new names of recent ticks, the oldest first.
    pub recent: Vec<Vec<NameKey>>,
    /// One for each key that was asked for, in order.
    pub paths: Vec<NamePath>,
}

impl NameProof {
    /// The root of a tick for which it is a proof about these keys, and what it then proves.
    pub fn root_and_bearers(&self, keys: &[NameKey]) -> Option<(Hash, Bearers)> {
        if keys.len() != self.paths.len() || self.recent.len() > NAME_PARTS as usize {
            return None;
        }
        let mut roots = keys.iter().zip(&self.paths).map(|(key, path)| path.root(*key));
        let trie = roots.next()?.filter(|first| roots.all(|it| it == Some(*first)))?;
        let recent = Vec::from_iter(self.recent.iter().map(|keys| hash_new_names(keys)));
        let may_hold = |is_notable| {
            keys.iter().zip(&self.paths).any(|(key, path)| {
                let key = key.borne_by(is_notable);
                path.leaf.contains(&key) || self.recent.iter().any(|new| new.contains(&key))
            })
        };
        let bearers = match (may_hold(false), may_hold(true)) {
            (true, _) => Bearers::Anyone,
            (false, true) => Bearers::Notable,
            (false, false) => Bearers::Nobody,
        };
        Some((hash_tick(hash_names(trie, &recent), self.lists), bearers))
    }
}
