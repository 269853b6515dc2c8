//! What both ends of one direction of a connection remember of what it has carried.
//!
//! A sender chooses what goes in, so every part is bounded: under a megabyte in all.

use std::collections::{BTreeMap, VecDeque};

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
    regions: BTreeMap<RegionId, KnownRegion>,
    pub(super) stamps: KnownStamps,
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
    pub(super) fn of(&mut self, region: RegionId) -> &mut KnownRegion {
        if self.regions.len() == REGIONS_MAX && !self.regions.contains_key(&region) {
            self.regions.clear();
        }
        self.regions.entry(region).or_default()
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
}

pub(super) struct KnownStamp {
    pub sequence: u64,
    pub signature: Signature,
    /// The nodes of its tree that have been sent or worked out.
    pub nodes: Vec<Hash>,
}

impl KnownStamps {
    pub fn keep(&mut self, stamp: KnownStamp) {
        self.all.truncate((1 << STAMP_BITS) - 1);
        self.all.push_front(stamp);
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
