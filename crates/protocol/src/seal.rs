//! One signature for many statements: the signer signs the root of a Merkle tree over them, and
//! each statement travels with its own path, so it can be checked and passed on alone.

use std::cell::RefCell;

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

/// The sibling of every leaf that its signer [doubts](crate::Quorum). It is under the signature like
/// any other, so nobody else can add or remove it.
const DOUBT: Hash = Hash(*b"baton: this disk may be too old.");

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
            let mut path = Vec::with_capacity(levels.len() - 1);
            path.extend(siblings.filter_map(|(depth, level)| level.get((leaf >> depth) ^ 1)));
            path
        };
        (0..leaves.len()).map(|leaf| Seal { sequence, signature, path: path(leaf) }).collect()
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
        let root = self.path.iter().fold(leaf, |node, sibling| parent(&node, sibling));
        Stamp { sequence: self.sequence, root, signature: self.signature }
    }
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
            *above
        }
        slot => slot.insert([*a, *b, Hash::of_pair(Domain::TreeNode, a.min(b), a.max(b))])[2],
    })
}

/// What a stamp's signature covers. It includes the world's id, which is the hash of the charter,
/// so a signature is valid in only one world and configuration.
pub(crate) fn signed_bytes(world: Hash, sequence: u64, root: &Hash) -> Hash {
    Hash::of(Domain::Root, &(world, sequence, root))
}
