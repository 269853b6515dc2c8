//! The Merkle trie of a set of [`NameKey`]s, and the path that proves whether a key is in it.
//!
//! A node has the keys that begin with its digits. It is a leaf unless those are over [`LEAF_KEYS_MAX`].
//! So the trie depends only on the set, and a key has one place in it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, NameKey};

pub const LEAF_KEYS_MAX: usize = 64;
pub const FORK_BRANCHES: usize = 1 << DIGIT_BITS;
const DIGIT_BITS: usize = 2;
/// How many digits a key has.
pub const KEY_DIGITS: usize = u32::BITS as usize / DIGIT_BITS;

impl NameKey {
    /// The branch that it takes at a fork with so many others above it.
    pub fn digit(self, depth: usize) -> usize {
        (self.0 >> ((KEY_DIGITS - 1 - depth) * DIGIT_BITS)) as usize % FORK_BRANCHES
    }
}

/// The keys are in rising order.
pub fn hash_name_leaf(keys: &[NameKey]) -> Hash {
    Hash::of(Domain::NameLeaf, keys)
}

pub fn hash_name_fork(branches: [Hash; FORK_BRANCHES]) -> Hash {
    Hash::of_bytes(Domain::NameFork, branches.map(|hash| hash.0).as_flattened())
}

/// The way from the root to the leaf in which a key would be.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamePath {
    /// At each fork from the root down, the branches that the key does not take.
    pub beside: Vec<[Hash; FORK_BRANCHES - 1]>,
    pub leaf: Vec<NameKey>,
}

impl NamePath {
    /// The root of the trie in which it is this key's path. The key's own digits say where each hash goes,
    /// so no other leaf can stand in.
    pub fn root(&self, key: NameKey) -> Option<Hash> {
        let above = |node: Hash, (depth, beside): (usize, &[Hash; FORK_BRANCHES - 1])| {
            let mut branches = [node; FORK_BRANCHES];
            branches[1..].copy_from_slice(beside);
            branches[..=key.digit(depth)].rotate_left(1);
            hash_name_fork(branches)
        };
        let forks = self.beside.iter().enumerate();
        (forks.len() <= KEY_DIGITS).then(|| forks.rev().fold(hash_name_leaf(&self.leaf), above))
    }
}
