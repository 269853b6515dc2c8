//! A persistent Merkle trie of name keys. A change copies and hashes only the nodes above it.

use std::{array, sync::Arc};

use baton_protocol::*;

use crate::population::KeyChange;

/// A clone is cheap.
#[derive(Clone)]
pub struct NameTrie(Arc<Node>);

struct Node {
    hash: Hash,
    /// How many different keys are below it.
    keys: usize,
    below: Below,
}

enum Below {
    /// In order, each with how many entities have it. Those numbers are not hashed.
    Leaf(Box<[KeyChange]>),
    Fork([NameTrie; FORK_BRANCHES]),
}

impl Default for NameTrie {
    fn default() -> Self {
        Self::holding(&[], 0)
    }
}

impl NameTrie {
    pub fn root(&self) -> Hash {
        self.0.hash
    }

    pub fn path(&self, key: NameKey) -> NamePath {
        let (mut node, mut beside) = (self, Vec::new());
        loop {
            let branches = match &node.0.below {
                Below::Fork(branches) => branches,
                Below::Leaf(held) => {
                    return NamePath { beside, leaf: held.iter().map(|(key, _)| *key).collect() };
                }
            };
            let taken = key.digit(beside.len());
            beside.push(array::from_fn(|n| branches[n + usize::from(n >= taken)].root()));
            node = &branches[taken];
        }
    }

    pub(super) fn with(&self, mut changes: Vec<KeyChange>) -> Self {
        net(&mut changes);
        self.changed(&changes, 0)
    }

    fn changed(&self, changes: &[KeyChange], depth: usize) -> Self {
        match &self.0.below {
            _ if changes.is_empty() => self.clone(),
            Below::Leaf(held) => Self::holding(&merged(held, changes), depth),
            Below::Fork(branches) => {
                let change = |n: usize| branches[n].changed(share(changes, depth, n), depth + 1);
                let fork = Self::fork(array::from_fn(change));
                if fork.0.keys > LEAF_KEYS_MAX {
                    return fork;
                }
                let mut held = Vec::with_capacity(fork.0.keys);
                fork.gather(&mut held);
                Self::holding(&held, depth)
            }
        }
    }

    fn holding(held: &[KeyChange], depth: usize) -> Self {
        if held.len() > LEAF_KEYS_MAX {
            return Self::fork(array::from_fn(|n| Self::holding(share(held, depth, n), depth + 1)));
        }
        let mut keys = [NameKey(0); LEAF_KEYS_MAX];
        keys.iter_mut().zip(held).for_each(|(place, (key, _))| *place = *key);
        let hash = hash_name_leaf(&keys[..held.len()]);
        Self(Arc::new(Node { hash, keys: held.len(), below: Below::Leaf(held.into()) }))
    }

    fn fork(branches: [Self; FORK_BRANCHES]) -> Self {
        let hash = hash_name_fork(branches.each_ref().map(Self::root));
        let keys = branches.iter().map(|branch| branch.0.keys).sum();
        Self(Arc::new(Node { hash, keys, below: Below::Fork(branches) }))
    }

    fn gather(&self, all: &mut Vec<KeyChange>) {
        match &self.0.below {
            Below::Leaf(held) => all.extend(held),
            Below::Fork(branches) => branches.iter().for_each(|branch| branch.gather(all)),
        }
    }
}

/// Leaves one change for each key, in order, and none that is zero.
pub(super) fn net(changes: &mut Vec<KeyChange>) {
    changes.sort_unstable_by_key(|(key, _)| *key);
    changes.dedup_by(|(key, by), (kept, sum)| {
        *sum += if key == kept { *by } else { 0 };
        key == kept
    });
    changes.retain(|(_, by)| *by != 0);
}

/// Those of one branch, among keys that are in order and have the same digits above it.
fn share(all: &[KeyChange], depth: usize, branch: usize) -> &[KeyChange] {
    let start = |branch| all.partition_point(|(key, _)| key.digit(depth) < branch);
    &all[start(branch)..start(branch + 1)]
}

fn merged(mut held: &[KeyChange], changes: &[KeyChange]) -> Vec<KeyChange> {
    let mut all = Vec::with_capacity(held.len() + changes.len());
    for &(key, by) in changes {
        let (before, rest) = held.split_at(held.partition_point(|(other, _)| *other < key));
        let had = rest.first().filter(|(other, _)| *other == key);
        let count = by + had.map_or(0, |(_, count)| *count);
        assert!(count >= 0, "only a name that is held can leave");
        all.extend_from_slice(before);
        all.extend((count > 0).then_some((key, count)));
        held = &rest[usize::from(had.is_some())..];
    }
    all.extend_from_slice(held);
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(numbers: std::ops::Range<u32>, by: i32) -> Vec<KeyChange> {
        numbers.map(|n| (NameKey::of(&n.to_string()), by)).collect()
    }

    #[test]
    fn a_trie_depends_only_on_its_keys_as_it_grows_and_shrinks() {
        let (empty, mut trie) = (NameTrie::default(), NameTrie::default());
        for n in 0..400 {
            trie = trie.with(keys(n..n + 1, 2));
            assert_eq!(trie.root(), empty.with(keys(0..n + 1, 1)).root());
        }
        let full = trie.clone();
        trie = trie.with(keys(0..400, -1));
        for n in 0..400 {
            assert_eq!(trie.root(), empty.with(keys(n..400, 1)).root());
            trie = trie.with(keys(n..n + 1, -1));
        }
        assert_eq!([trie.root(), full.root()], [empty.root(), empty.with(keys(0..400, 1)).root()]);
    }

    #[test]
    fn a_path_proves_a_key_present_or_absent_even_among_keys_chosen_to_be_alike() {
        let alike = (0..300).map(|n| (NameKey(n), 1));
        let held = Vec::from_iter(keys(0..2_000, 1).into_iter().chain(alike));
        let trie = NameTrie::default().with(held.clone());
        let others = keys(2_000..2_200, 0).into_iter().chain([(NameKey(300), 0)]);
        for (key, count) in held.into_iter().chain(others) {
            let path = trie.path(key);
            assert_eq!((path.root(key), path.leaf.contains(&key)), (Some(trie.root()), count > 0));
            let elsewhere = trie.path(NameKey(!key.0));
            assert_ne!(elsewhere.root(key), Some(trie.root()));
        }
    }
}
