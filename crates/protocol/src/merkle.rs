//! Merkle trees, by which one signature or one vote covers many things.

use std::{cell::RefCell, iter, ops::Range};

use crate::{Domain, Hash, Work};

/// A tree of one leaf has that leaf as its root.
#[derive(Debug, PartialEq, Eq)]
pub struct MerkleTree {
    leaves: usize,
    /// Level after level, from the leaves to the root.
    nodes: Vec<Hash>,
}

impl MerkleTree {
    pub fn new(leaves: impl IntoIterator<Item = Hash>) -> Self {
        let leaves = leaves.into_iter();
        let mut nodes =
            Vec::with_capacity(levels(leaves.size_hint().0).last().map_or(1, |it| it.end + 1));
        nodes.extend(leaves);
        let leaves = nodes.len();
        for level in levels(leaves) {
            for left in level.clone().step_by(2) {
                let right = nodes[..level.end].get(left + 1);
                nodes.push(right.map_or(nodes[left], |right| parent(&nodes[left], right)));
            }
        }
        Self { leaves, nodes }
    }

    /// It is zero if there are no leaves.
    pub fn root(&self) -> Hash {
        self.nodes.last().copied().unwrap_or_default()
    }

    /// The nodes beside those from this leaf up to the root.
    pub fn path(&self, leaf: usize) -> Vec<Hash> {
        let mut path = Vec::with_capacity(self.leaves.next_power_of_two().ilog2() as usize);
        let levels = levels(self.leaves).map(|level| &self.nodes[level]).enumerate();
        path.extend(levels.filter_map(|(depth, level)| level.get((leaf >> depth) ^ 1)));
        path
    }
}

/// Where each level below the root lies among the nodes of a tree with so many leaves.
fn levels(leaves: usize) -> impl Iterator<Item = Range<usize>> {
    let above = |level: &Range<usize>| Some(level.end..level.end + level.len().div_ceil(2));
    iter::successors(Some(0..leaves), above).take_while(|level| level.len() > 1)
}

/// The root that a path leads to.
pub(crate) fn root_above(leaf: Hash, path: &[Hash]) -> Hash {
    path.iter().fold(leaf, |node, beside| parent(&node, beside))
}

/// Only membership matters, so children are sorted and a path needs no left-or-right bits.
/// Leaves are hashed in other domains, so an inner node cannot pass for one.
///
/// The same node is wanted many times in a row: for each leaf below it, for each connection that
/// its stamp goes to, and again by the verifier. So the latest are kept, each in a slot that its
/// children choose. Whoever makes slots collide only makes us hash as we otherwise would.
pub(crate) fn parent(a: &Hash, b: &Hash) -> Hash {
    const SLOTS: usize = 256;
    thread_local! {
        static LATEST: RefCell<[Option<[Hash; 3]>; SLOTS]> = const { RefCell::new([None; SLOTS]) };
    }
    LATEST.with_borrow_mut(|latest| match &mut latest[usize::from(a.0[31] ^ b.0[31])] {
        Some([left, right, above]) if (left == a && right == b) || (left == b && right == a) => {
            // It counts all the same, or a simulated run would depend on what its thread had run before.
            Work::count_hash(2 * size_of::<Hash>());
            *above
        }
        slot => slot.insert([*a, *b, Hash::of_pair(Domain::TreeNode, a.min(b), a.max(b))])[2],
    })
}
