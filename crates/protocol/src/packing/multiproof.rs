//! All the seals of what is packed together, as one proof for each stamp.
//!
//! A stamp's signature is written once, with the part of its Merkle tree that joins the leaves at
//! hand, from the root down. The leaves are the hashes of statements that have been unpacked
//! already, and the nodes above them follow, so only the branches with no such leaf are spelt out.
//! The other end gives each seal its own path again, so that it can be passed on alone.

use std::ops::Range;

use smallvec::SmallVec;

use super::{
    Field,
    UnpackError::Malformed,
    Unpacked,
    bits::{Reader, Writer},
    emptied,
    memory::{KnownStamp, KnownStamps, STAMP_BITS},
};
use crate::{merkle::parent, *};

/// A seal without its path, in Borsh.
pub(super) const SEAL_BYTES: usize = 76;
/// How far back a seal looks for another of its stamp. Further back, the stamp is written again.
const TREES_SEARCHED_MAX: usize = 64;

/// The seals so far, numbered in the order in which they were added.
#[derive(Default)]
pub(super) struct Forest {
    trees: Vec<Tree>,
    nodes: Vec<Node>,
    /// For each seal, another seal of the same leaf in the same tree.
    twins: Vec<Option<usize>>,
    /// The seals whose paths are too long for any tree, with their numbers.
    overlong: Vec<(usize, Seal)>,
}

struct Tree {
    stamp: Stamp,
    root: usize,
    /// Whether the memory is to keep it, because later certificates are likely to use it too.
    is_kept: bool,
}

struct Node {
    hash: Hash,
    /// The first of its two children, which are adjacent.
    children: Option<usize>,
    /// The last seal whose leaf this is.
    seal: Option<usize>,
}

impl Forest {
    pub fn add(&mut self, leaf: Hash, seal: &Seal, is_kept: bool) {
        let Seal { sequence, signature, ref path } = *seal;
        let number = self.twins.len();
        if path.len() > Seal::PATH_MAX {
            self.overlong.push((number, seal.clone()));
            return self.twins.push(None);
        }
        // The root is worked out and not taken on trust: a weak key's one signature may be good
        // for many roots, and seals of two trees must never be mixed.
        let mut line = [leaf; Seal::PATH_MAX + 1];
        for (depth, sibling) in path.iter().enumerate() {
            line[depth + 1] = parent(&line[depth], sibling);
        }
        let mut at = self.root_of(Stamp { sequence, root: line[path.len()], signature }, is_kept);
        for (own, sibling) in line.iter().zip(path).rev() {
            let first = self.nodes[at].children.unwrap_or_else(|| {
                let first = self.new_node(*own);
                self.new_node(*sibling);
                first
            });
            self.nodes[at].children = Some(first);
            at = first + usize::from(self.nodes[first].hash != *own);
        }
        self.twins.push(self.nodes[at].seal.replace(number));
    }

    pub fn emptied(mut self) -> Self {
        let (trees, nodes) = (emptied(&mut self.trees), emptied(&mut self.nodes));
        Self { trees, nodes, twins: emptied(&mut self.twins), overlong: Vec::new() }
    }

    fn new_node(&mut self, hash: Hash) -> usize {
        self.nodes.push(Node { hash, children: None, seal: None });
        self.nodes.len() - 1
    }

    fn root_of(&mut self, stamp: Stamp, is_kept: bool) -> usize {
        let mut recent = self.trees.iter_mut().rev().take(TREES_SEARCHED_MAX);
        if let Some(tree) = recent.find(|tree| tree.stamp == stamp) {
            tree.is_kept |= is_kept;
            return tree.root;
        }
        let root = self.new_node(stamp.root);
        self.trees.push(Tree { stamp, root, is_kept });
        root
    }

    pub fn write(&self, out: &mut Writer, stamps: &mut KnownStamps) {
        out.number(Field::Small, self.overlong.len());
        for (number, Seal { sequence, signature, path }) in &self.overlong {
            out.number(Field::Small, *number);
            out.bytes(&sequence.to_le_bytes());
            out.bytes(&signature.0);
            out.number(Field::Small, path.len());
            path.iter().for_each(|node| out.bytes(&node.0));
        }
        out.number(Field::Small, self.trees.len());
        let mut order = LeafOrder::default();
        for Tree { stamp: Stamp { sequence, signature, .. }, root, is_kept } in &self.trees {
            let is_same = |it: &KnownStamp| (it.sequence, it.signature) == (*sequence, *signature);
            let place = stamps.all.iter().position(is_same);
            out.flag(place.is_some());
            if let Some(place) = place {
                out.bits(place as u64, STAMP_BITS);
                self.write_node(out, *root, &mut Some(&mut stamps.all[place]), &mut order);
                continue;
            }
            out.offset(Field::Sequence, *sequence, stamps.last_sequence);
            out.bytes(&signature.0);
            stamps.last_sequence = *sequence;
            let is_kept = out.flag(*is_kept && !stamps.is_unused);
            let kept = &mut is_kept.then(|| stamps.keep(*sequence, *signature));
            self.write_node(out, *root, kept, &mut order);
        }
    }

    fn write_node(
        &self,
        out: &mut Writer,
        node: usize,
        kept: &mut Option<&mut KnownStamp>,
        order: &mut LeafOrder,
    ) {
        let Node { hash, children, mut seal } = self.nodes[node];
        out.flag(children.is_some());
        if let Some(first) = children {
            debug_assert!(seal.is_none(), "leaves and inner nodes are hashed in different domains");
            self.write_node(out, first, kept, order);
            self.write_node(out, first + 1, kept, order);
        } else if out.flag(seal.is_some()) {
            while let Some(number) = seal {
                out.near(Field::Leaf, number, order.guess());
                order.note(number);
                seal = self.twins[number];
                out.flag(seal.is_some());
            }
        } else {
            let known = kept.as_ref().and_then(|stamp| {
                Some((stamp.nodes.iter().position(|it| *it == hash)?, stamp.node_bits()))
            });
            out.flag(known.is_some());
            match known {
                Some((place, width)) => out.bits(place as u64, width),
                None => out.bytes(&hash.0),
            }
        }
        kept.iter_mut().for_each(|stamp| stamp.note(hash));
    }
}

/// The numbers of a tree's seals tend to rise in even steps: by one for votes, and by the size of a
/// quorum for certificates.
#[derive(Default)]
struct LeafOrder {
    last: usize,
    step: usize,
}

impl LeafOrder {
    fn guess(&self) -> usize {
        self.last.wrapping_add(self.step)
    }

    fn note(&mut self, number: usize) {
        (self.last, self.step) = (number, number.wrapping_sub(self.last));
    }
}

/// The seal of each leaf. Any that the bytes leave out is `None`.
pub(super) fn read(
    input: &mut Reader,
    stamps: &mut KnownStamps,
    leaves: &[Hash],
) -> Unpacked<Vec<Option<Seal>>> {
    let (seals, order, found) = (vec![None; leaves.len()], LeafOrder::default(), SmallVec::new());
    let mut climber = Climber { input, leaves, seals, order, found };
    for _ in 0..climber.input.number::<u64>(Field::Small)? {
        climber.overlong()?;
    }
    for _ in 0..climber.input.number::<u64>(Field::Small)? {
        climber.tree(stamps)?;
    }
    Ok(climber.seals)
}

/// Reads trees. Every tree and every inner node must lead to a seal that had none, and each seal is
/// charged for its path, so the allowance bounds the hashing too.
struct Climber<'a, 'b> {
    input: &'a mut Reader<'b>,
    leaves: &'a [Hash],
    seals: Vec<Option<Seal>>,
    order: LeafOrder,
    /// The numbers of this tree's seals, with their paths so far.
    found: SmallVec<[(usize, Vec<Hash>); 32]>,
}

impl Climber<'_, '_> {
    fn assign(&mut self, number: usize, seal: Seal) -> Unpacked<()> {
        let place = self.seals.get_mut(number).filter(|place| place.is_none());
        *place.ok_or(Malformed)? = Some(seal);
        Ok(())
    }

    fn overlong(&mut self) -> Unpacked<()> {
        let number = self.input.number(Field::Small)?;
        let sequence = u64::from_le_bytes(self.input.array()?);
        let signature = Signature(self.input.array()?);
        let bytes = self.input.number::<usize>(Field::Small)?.saturating_mul(size_of::<Hash>());
        self.input.charge(bytes)?;
        let path = self.input.bytes(bytes)?.as_chunks().0.iter().copied().map(Hash).collect();
        self.assign(number, Seal { sequence, signature, path })
    }

    fn tree(&mut self, stamps: &mut KnownStamps) -> Unpacked<()> {
        let (sequence, signature) = if self.input.flag()? {
            let place = self.input.bits(STAMP_BITS)? as usize;
            let known = stamps.all.get_mut(place).ok_or(Malformed)?;
            self.node(0, &mut Some(known))?;
            (known.sequence, known.signature)
        } else {
            let sequence = self.input.offset(Field::Sequence, stamps.last_sequence)?;
            let signature = Signature(self.input.array()?);
            stamps.last_sequence = sequence;
            let kept = &mut self.input.flag()?.then(|| stamps.keep(sequence, signature));
            self.node(0, kept)?;
            (sequence, signature)
        };
        if self.found.is_empty() {
            return Err(Malformed);
        }
        while let Some((number, path)) = self.found.pop() {
            self.assign(number, Seal { sequence, signature, path })?;
        }
        Ok(())
    }

    /// Returns the node's hash, and which of `found` are below it.
    fn node(
        &mut self,
        depth: usize,
        kept: &mut Option<&mut KnownStamp>,
    ) -> Unpacked<(Hash, Range<usize>)> {
        let start = self.found.len();
        let hash = if self.input.flag()? {
            if depth == Seal::PATH_MAX {
                return Err(Malformed);
            }
            let (left, on_left) = self.node(depth + 1, kept)?;
            let (right, on_right) = self.node(depth + 1, kept)?;
            if self.found.len() == start {
                return Err(Malformed);
            }
            self.found[on_left].iter_mut().for_each(|(_, path)| path.push(right));
            self.found[on_right].iter_mut().for_each(|(_, path)| path.push(left));
            parent(&left, &right)
        } else if self.input.flag()? {
            self.leaf(depth)?
        } else if self.input.flag()? {
            let stamp = kept.as_ref().ok_or(Malformed)?;
            *stamp.nodes.get(self.input.bits(stamp.node_bits())? as usize).ok_or(Malformed)?
        } else {
            Hash(self.input.array()?)
        };
        kept.iter_mut().for_each(|stamp| stamp.note(hash));
        Ok((hash, start..self.found.len()))
    }

    fn leaf(&mut self, depth: usize) -> Unpacked<Hash> {
        loop {
            let number = self.input.near(Field::Leaf, self.order.guess())?;
            self.order.note(number);
            let leaf = self.leaves.get(number).filter(|_| self.found.len() < self.leaves.len());
            let leaf = *leaf.ok_or(Malformed)?;
            self.input.charge(depth * size_of::<Hash>())?;
            self.found.push((number, Vec::with_capacity(depth)));
            if !self.input.flag()? {
                return Ok(leaf);
            }
        }
    }
}
