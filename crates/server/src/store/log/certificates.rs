//! The certificates of one flush, kept together.
//!
//! Siblings' certificates have the same seals, and their paths are in one tree, so each seal and each
//! node is stored once. Regions with chains of their own still share signatures, since a mate seals all
//! its votes at once. Stored as one multiproof, those take a tenth of the room.

use std::collections::VecDeque;

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

use super::segment_files::Place;

/// Reading one certificate means unpacking all that it was packed with, so there are never many.
const SHARED_MAX: usize = 64;

/// How an entry holds a certificate.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Held {
    /// Its place among the flush's [`Certificates`].
    Shared(u8),
    Whole(Certificate),
    /// The place of its [`Tree`], and those of its path's nodes in that.
    Sibling {
        tree: u8,
        path: [u8; CrewPath::NODES_MAX],
    },
}

/// Fills a path that is shorter than the longest.
const NO_NODE: u8 = u8::MAX;
/// Begins a trailer that has trees. Packed bytes begin with the number of their bytes of flags, which
/// is never zero here.
const HAS_TREES: u8 = 0;

#[derive(Default)]
pub(crate) struct Certificates {
    trees: Vec<Tree>,
    shared: Vec<Certified>,
}

/// What siblings' certificates have in common.
#[derive(BorshSerialize, BorshDeserialize)]
struct Tree {
    anchor: RegionId,
    height: Height,
    round: Round,
    seals: Vec<(Seat, Seal)>,
    nodes: Vec<Hash>,
}

impl Tree {
    fn has_room_for(&self, certificate: &Certificate, crew: &CrewPath) -> bool {
        (self.anchor, self.height, self.round) == (crew.anchor, crew.height, certificate.round)
            && self.seals == certificate.seals
            && self.nodes.len() + CrewPath::NODES_MAX < NO_NODE.into()
    }

    fn place_of(&mut self, node: &Hash) -> u8 {
        let place = self.nodes.iter().rposition(|it| it == node).unwrap_or_else(|| {
            self.nodes.push(*node);
            self.nodes.len() - 1
        });
        place as u8
    }

    fn certificate(&self, places: &[u8]) -> Option<Certificate> {
        let Self { anchor, height, round, .. } = *self;
        let places = places.iter().take_while(|place| **place != NO_NODE);
        let path = places.map(|it| self.nodes.get(usize::from(*it)).copied());
        let crew = Some(CrewPath { anchor, height, path: path.collect::<Option<_>>()? });
        Some(Certificate { round, seals: self.seals.clone(), crew })
    }
}

/// A certificate with its region's own vote, from which the paths are worked out again.
struct Certified(Vote, Certificate);

impl Certificates {
    pub fn hold(&mut self, vote: Vote, certificate: &Certificate) -> Held {
        let held = match &certificate.crew {
            Some(crew) => self.hold_siblings(certificate, crew),
            None => (self.shared.len() < SHARED_MAX).then(|| {
                self.shared.push(Certified(vote, certificate.clone()));
                Held::Shared(self.shared.len() as u8 - 1)
            }),
        };
        held.unwrap_or_else(|| Held::Whole(certificate.clone()))
    }

    fn hold_siblings(&mut self, certificate: &Certificate, crew: &CrewPath) -> Option<Held> {
        let mut path = [NO_NODE; CrewPath::NODES_MAX];
        let places = path.get_mut(..crew.path.len())?;
        let tree = match self.trees.iter().rposition(|it| it.has_room_for(certificate, crew)) {
            Some(tree) => tree,
            None if self.trees.len() == SHARED_MAX => return None,
            None => {
                let (CrewPath { anchor, height, .. }, round) = (crew, certificate.round);
                let (seals, nodes) =
                    (certificate.seals.clone(), Vec::with_capacity(2 * SIBLINGS_MAX));
                self.trees.push(Tree { anchor: *anchor, height: *height, round, seals, nodes });
                self.trees.len() - 1
            }
        };
        for (place, node) in places.iter_mut().zip(&crew.path) {
            *place = self.trees[tree].place_of(node);
        }
        Some(Held::Sibling { tree: tree as u8, path })
    }

    pub fn get(&self, held: Held) -> Option<Certificate> {
        match held {
            Held::Shared(place) => Some(self.shared.get(usize::from(place))?.1.clone()),
            Held::Whole(certificate) => Some(certificate),
            Held::Sibling { tree, path } => self.trees.get(usize::from(tree))?.certificate(&path),
        }
    }

    /// If so, unpacking them took no hashing.
    pub fn are_all_siblings(&self) -> bool {
        self.shared.is_empty()
    }

    /// Packs them, and leaves none.
    pub fn take_packed(&mut self, world: &World) -> Vec<u8> {
        let mut bytes = Vec::new();
        if !self.trees.is_empty() || self.shared.is_empty() {
            bytes.reserve_exact(encoded_len(&self.trees) + 1);
            encode_into(&(HAS_TREES, &self.trees), &mut bytes);
        }
        if !self.shared.is_empty() {
            pack(world, &mut Memory::for_one_use(), &self.shared, &mut bytes);
        }
        self.trees.clear();
        self.shared.clear();
        bytes
    }

    pub fn unpack(world: &World, bytes: &[u8]) -> Option<Self> {
        let (trees, rest) = match bytes.split_first()? {
            (&HAS_TREES, mut rest) => (Vec::deserialize(&mut rest).ok()?, rest),
            _ => (Vec::new(), bytes),
        };
        let shared = if rest.is_empty() { Vec::new() } else { unpack_alone(world, rest)? };
        Some(Self { trees, shared })
    }
}

/// The certificates of the flushes that were read lately. A mate that catches up asks for the same
/// heights of all the siblings, and each height's certificates are in one flush.
#[derive(Default)]
pub(crate) struct RecentlyRead(VecDeque<(Place, Certificates)>);

impl RecentlyRead {
    const FLUSHES_MAX: usize = 64;

    pub fn of(&self, flush: Place) -> Option<&Certificates> {
        self.0.iter().find(|(place, _)| *place == flush).map(|(_, certificates)| certificates)
    }

    pub fn keep(&mut self, flush: Place, certificates: Certificates) {
        let Certificates { trees, shared } = &certificates;
        if !trees.is_empty() || shared.iter().any(|Certified(_, it)| it.crew.is_some()) {
            self.0.truncate(Self::FLUSHES_MAX - 1);
            self.0.push_front((flush, certificates));
        }
    }
}

impl Pack for Certified {
    fn pack(&self, to: &mut Packer) {
        self.0.pack(to);
        to.certificate(&self.1, |_| self.0);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let vote = Vote::unpack(from)?;
        Ok(Self(vote, from.certificate(|_| vote)?))
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.1.each_seal(visit);
    }
}

/// Packs a value so that it can be read without anything that was logged before it.
pub(crate) fn pack_alone<T: Pack>(world: &World, value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    pack(world, &mut Memory::for_one_use(), value, &mut bytes);
    bytes
}

/// The bytes must have passed a checksum, since there is next to no limit on what they unpack to.
pub(crate) fn unpack_alone<T: Pack>(world: &World, bytes: &[u8]) -> Option<T> {
    unpack(world, &mut Memory::default(), bytes, u32::MAX as usize).0.ok()
}
