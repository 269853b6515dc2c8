//! One signature for many statements: the signer signs the root of a Merkle tree over them, and
//! each statement travels with its own path, so it can be checked and passed on alone.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Hash, MerkleTree, SecretKey, Signature,
    merkle::{parent, root_above},
};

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

/// The sibling of every leaf that its signer [doubts](crate::Quorum). It is under the signature like
/// any other, so nobody else can add or remove it.
const DOUBT: Hash = Hash(*b"baton: this disk may be too old.");

impl Seal {
    /// Room for a million statements under one signature.
    pub const PATH_MAX: usize = 20;

    /// Seals every leaf with one signature. The seals come back in the leaves' order.
    pub fn all(key: &SecretKey, world: Hash, sequence: u64, leaves: &[Hash]) -> Vec<Seal> {
        if leaves.is_empty() {
            return Vec::new();
        }
        let tree = MerkleTree::new(leaves.iter().copied());
        let signature = key.sign(&signed_bytes(world, sequence, &tree.root()).0);
        (0..leaves.len()).map(|leaf| Seal { sequence, signature, path: tree.path(leaf) }).collect()
    }

    /// The same for leaves that each come with whether it is doubtful.
    pub fn all_marked(
        key: &SecretKey,
        world: Hash,
        sequence: u64,
        leaves: &[(Hash, bool)],
    ) -> Vec<Seal> {
        let marked = |(leaf, is_doubtful): &(Hash, bool)| match is_doubtful {
            true => parent(leaf, &DOUBT),
            false => *leaf,
        };
        let mut seals = Self::all(key, world, sequence, &Vec::from_iter(leaves.iter().map(marked)));
        for (seal, _) in seals.iter_mut().zip(leaves).filter(|(_, (_, is_doubtful))| *is_doubtful) {
            seal.path.insert(0, DOUBT);
        }
        seals
    }

    /// Whether the signer says that its disk may lack earlier votes at this height.
    pub fn is_doubtful(&self) -> bool {
        self.path.first() == Some(&DOUBT)
    }

    /// The stamp that this seal claims for `leaf`. Its signature is still to be checked.
    pub fn stamp(&self, leaf: Hash) -> Stamp {
        let root = root_above(leaf, &self.path);
        Stamp { sequence: self.sequence, root, signature: self.signature }
    }
}

/// What a stamp's signature covers. It includes the world's id, which is the hash of the charter,
/// so a signature is valid in only one world and configuration.
pub(crate) fn signed_bytes(world: Hash, sequence: u64, root: &Hash) -> Hash {
    Hash::of(Domain::Root, &(world, sequence, root))
}
