//! What both ends of one direction of a connection remember of what it has carried.
//!
//! A sender chooses what goes in, so every part is bounded: under a megabyte in all.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::crews::KnownCertificates;
use crate::*;

/// When more regions than this have been named, all are forgotten.
const REGIONS_MAX: usize = 512;
/// The stream heads of a region with more neighbours than this are not remembered.
const NEIGHBOURS_MAX: usize = 12;
/// A stamp is of use for about a tick, and a connection's certificates come from a few signers.
pub(super) const STAMP_BITS: u32 = 4;
const NODES_MAX: usize = 128;

#[derive(Default)]
pub struct Memory {
    /// Where each region is in `regions`, in order of region.
    places: SmallVec<[(RegionId, u16); 32]>,
    regions: Vec<KnownRegion>,
    pub(super) stamps: KnownStamps,
    pub(super) certificates: KnownCertificates,
    /// That of the last vote.
    pub(super) edition: EditionId,
}

/// In each pair the newer comes first.
#[derive(Default)]
pub(super) struct KnownRegion {
    pub header: Option<Hashed<Header>>,
    /// Headers' hashes, whether from headers or from votes. Votes for two heights may be mingled.
    pub values: [Option<(Height, Hash)>; 2],
    pub heads: [Option<Hashed<StreamHeads>>; 2],
}

impl Memory {
    /// A new memory, for packing one thing that is to stand alone.
    pub fn for_one_use() -> Self {
        let stamps = KnownStamps { is_unused: true, ..KnownStamps::default() };
        Self { stamps, ..Self::default() }
    }

    pub(super) fn of(&mut self, region: RegionId) -> &mut KnownRegion {
        match self.places.binary_search_by_key(&region, |(region, _)| *region) {
            Ok(at) => &mut self.regions[usize::from(self.places[at].1)],
            Err(_) if self.regions.len() == REGIONS_MAX => {
                (self.places, self.regions) = Default::default();
                self.of(region)
            }
            Err(at) => {
                self.places.insert(at, (region, self.regions.len() as u16));
                self.regions.push_mut(KnownRegion::default())
            }
        }
    }
}

impl KnownRegion {
    pub fn value_at(&self, height: Height) -> Option<Hash> {
        self.values.iter().flatten().find(|(at, _)| *at == height).map(|(_, value)| *value)
    }

    pub fn note_value(&mut self, height: Height, value: Hash) {
        if !self.values.contains(&Some((height, value))) {
            self.values = [Some((height, value)), self.values[0]];
        }
    }

    pub fn note_heads(&mut self, heads: &Hashed<StreamHeads>) {
        if heads.0.len() <= NEIGHBOURS_MAX && self.heads[0].as_ref() != Some(heads) {
            self.heads = [Some(heads.clone()), self.heads[0].take()];
        }
    }
}

/// The newest stamps that certificates have used, the newest first.
#[derive(Default)]
pub(super) struct KnownStamps {
    pub all: VecDeque<KnownStamp>,
    pub last_sequence: u64,
    /// Whether nothing more will be packed with this memory, so that keeping a stamp is wasted work.
    pub is_unused: bool,
}

pub(super) struct KnownStamp {
    pub sequence: u64,
    pub signature: Signature,
    /// The nodes of its tree that have been sent or worked out.
    pub nodes: Vec<Hash>,
}

impl KnownStamps {
    /// Begins to remember a stamp, in the place of the oldest if there are too many.
    pub fn keep(&mut self, sequence: u64, signature: Signature) -> &mut KnownStamp {
        let oldest = (self.all.len() == 1 << STAMP_BITS).then(|| self.all.pop_back()).flatten();
        let mut nodes = oldest.map(|oldest| oldest.nodes).unwrap_or_default();
        nodes.clear();
        self.all.push_front_mut(KnownStamp { sequence, signature, nodes })
    }
}

impl KnownStamp {
    pub fn note(&mut self, node: Hash) {
        if self.nodes.len() < NODES_MAX && !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
    }

    /// How many bits name one of its nodes.
    pub fn node_bits(&self) -> u32 {
        usize::BITS - self.nodes.len().leading_zeros()
    }
}
