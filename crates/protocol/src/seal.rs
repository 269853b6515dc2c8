//! One signature for many statements: the signer signs the root of a Merkle tree over them, and
//! each statement travels with its own path, so it can be checked and passed on alone.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, SecretKey, Signature};

/// A signed Merkle root. A server numbers its stamps, so that a peer can use one to show the server
/// that its disk is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub sequence: u64,
    pub root: Hash,
    pub signature: Signature,
}

/// Proof that one statement is under a [`Stamp`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub sequence: u64,
    pub signature: Signature,
    /// Siblings from the leaf upward.
    pub path: Vec<Hash>,
}

impl Seal {
    /// Room for a million statements under one signature.
    pub const PATH_MAX: usize = 20;

    /// Seals every leaf with one signature. The seals come back in the leaves' order.
    pub fn all(key: &SecretKey, world: Hash, sequence: u64, leaves: &[Hash]) -> Vec<Seal> {
        let mut levels = vec![leaves.to_vec()];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let above =
                level.chunks(2).map(|pair| pair.get(1).map_or(pair[0], |b| parent(&pair[0], b)));
            levels.push(above.collect());
        }
        let Some(root) = levels.last().and_then(|top| top.first()) else { return Vec::new() };
        let signature = key.sign(&signed_bytes(world, sequence, root).0);
        let path = |leaf: usize| {
            let siblings = levels.iter().enumerate();
            siblings.filter_map(|(depth, level)| level.get((leaf >> depth) ^ 1).copied()).collect()
        };
        (0..leaves.len()).map(|leaf| Seal { sequence, signature, path: path(leaf) }).collect()
    }

    /// The stamp that this seal claims for `leaf`. Its signature is still to be checked.
    pub fn stamp(&self, leaf: Hash) -> Stamp {
        let root = self.path.iter().fold(leaf, |node, sibling| parent(&node, sibling));
        Stamp { sequence: self.sequence, root, signature: self.signature }
    }
}

/// A cache of the last Merkle node computed at each depth. Statements that were sealed together
/// tend to arrive together and in order, and then each shares nearly all its path with the one
/// before.
#[derive(Clone, Default)]
pub(crate) struct LastPath(Vec<[Hash; 3]>);

impl LastPath {
    /// The same as [`Seal::stamp`], for a path of bounded length.
    pub fn stamp(&mut self, seal: &Seal, leaf: Hash) -> Stamp {
        let mut node = leaf;
        for (depth, sibling) in seal.path.iter().enumerate() {
            let (low, high) = (node.min(*sibling), node.max(*sibling));
            node = match self.0.get_mut(depth) {
                Some([a, b, above]) if (*a, *b) == (low, high) => *above,
                held => {
                    let above = parent(&low, &high);
                    match held {
                        Some(held) => *held = [low, high, above],
                        None => self.0.push([low, high, above]),
                    }
                    above
                }
            };
        }
        Stamp { sequence: seal.sequence, root: node, signature: seal.signature }
    }
}

/// Only membership matters, so children are sorted and a path needs no left-or-right bits.
/// Leaves are hashed in other domains, so an inner node cannot pass for one.
fn parent(a: &Hash, b: &Hash) -> Hash {
    Hash::of_pair(Domain::TreeNode, a.min(b), a.max(b))
}

/// What a stamp's signature covers. It includes the world's id, which is the hash of the charter,
/// so a signature is valid in only one world and configuration.
pub(crate) fn signed_bytes(world: Hash, sequence: u64, root: &Hash) -> Hash {
    Hash::of(Domain::Root, &(world, sequence, root))
}
