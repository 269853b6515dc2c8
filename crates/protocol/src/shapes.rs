//! Shapes, as a region keeps them: each is some bytes under a key of its agency's. Only readers know
//! that those bytes are a name and a polygon. `lab/spec/region.md` has the rules.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{AgencyId, Domain, Hash, RegionId, Tick, World};

/// An agency's quota of shapes, and of their bytes. A point takes 16.
pub const SHAPES_MAX: usize = 10_000;
pub const SHAPE_BYTES_MAX: usize = 32 << 20;
/// The length of every upload. A command has room for a little under twice that.
pub const UPLOAD_BYTES: usize = 128 << 10;
/// The most uploads that one command may name.
pub const DRAWN_UPLOADS_MAX: usize = 128;
/// The most that a region keeps for one agency. A further one pushes out the oldest.
pub const KEPT_UPLOADS_MAX: usize = 2 * DRAWN_UPLOADS_MAX;
/// So many regions keep shapes, at most. A reader of all shapes follows those and no others.
const HOMES_MAX: usize = 8;

impl World {
    /// The region that keeps an agency's shapes, wherever they lie. No amendment or branch changes it.
    pub fn home_of_shapes(&self, owner: AgencyId) -> RegionId {
        let regions = self.regions().len();
        let homes = regions.min(HOMES_MAX);
        RegionId((owner.index() % homes * regions / homes) as u16)
    }
}

/// Tells one agency's shapes apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ShapeKey([u8; 16]);

impl ShapeKey {
    /// The client folds the name's letter case, since replicas must not depend on Unicode's tables.
    pub fn of(folded_name: &str) -> Self {
        let Hash(hash) = Hash::of_bytes(Domain::Shape, folded_name.as_bytes());
        Self(*hash.first_chunk().expect("a hash is longer"))
    }
}

/// Each shape's bytes.
pub type Drawings = BTreeMap<ShapeKey, Bytes>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ShapeOrder {
    /// Part of a `Draw` that is too long for one command. It changes no shape.
    Upload(Bytes),
    /// Those uploads and then `rest` are encoded [`Drawings`]. It uses the uploads up.
    Draw {
        uploads: Vec<Hash>,
        rest: Bytes,
    },
    Erase(BTreeSet<ShapeKey>),
}

/// What one command has done to an agency's shapes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ShapeChange {
    Drawn(Drawings),
    Erased(BTreeSet<ShapeKey>),
}

impl ShapeChange {
    /// How many shapes it concerns.
    pub fn count(&self) -> usize {
        match self {
            Self::Drawn(drawings) => drawings.len(),
            Self::Erased(keys) => keys.len(),
        }
    }
}

/// An upload that waits for its `Draw`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub hash: Hash,
    pub last_tick: Tick,
    pub bytes: Bytes,
}

impl Upload {
    pub fn hash_of(bytes: &[u8]) -> Hash {
        Hash::of_bytes(Domain::Upload, bytes)
    }
}

/// Each owner's, the oldest first. An owner with none is left out.
pub type Uploads = BTreeMap<AgencyId, Arc<Vec<Upload>>>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShapeRecord {
    /// When it was drawn.
    pub tick: Tick,
    pub bytes: Bytes,
}

/// One agency's shapes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = add_up)]
pub struct Layer {
    records: BTreeMap<ShapeKey, ShapeRecord>,
    #[borsh(skip)]
    bytes: usize,
}

impl Layer {
    fn add_up(&mut self) {
        self.bytes = self.records.values().map(|record| record.bytes.len()).sum();
    }

    pub fn records(&self) -> &BTreeMap<ShapeKey, ShapeRecord> {
        &self.records
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn set(&mut self, key: ShapeKey, record: Option<ShapeRecord>) {
        self.bytes += record.as_ref().map_or(0, |it| it.bytes.len());
        let before = match record {
            Some(record) => self.records.insert(key, record),
            None => self.records.remove(&key),
        };
        self.bytes -= before.map_or(0, |it| it.bytes.len());
    }
}

/// The shapes that one region keeps. Copies share each layer until it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shapes(BTreeMap<AgencyId, Arc<Layer>>);

impl Shapes {
    /// `None` if that agency has no shapes here.
    pub fn of(&self, owner: AgencyId) -> Option<&Arc<Layer>> {
        self.0.get(&owner)
    }

    pub fn layers(&self) -> impl Iterator<Item = (AgencyId, &Arc<Layer>)> {
        self.0.iter().map(|(owner, layer)| (*owner, layer))
    }

    pub fn get(&self, owner: AgencyId, key: &ShapeKey) -> Option<&ShapeRecord> {
        self.of(owner)?.records.get(key)
    }

    pub fn apply(&mut self, owner: AgencyId, change: &ShapeChange, tick: Tick) {
        let layer = Arc::make_mut(self.0.entry(owner).or_default());
        match change {
            ShapeChange::Drawn(drawings) => drawings.iter().for_each(|(key, bytes)| {
                layer.set(*key, Some(ShapeRecord { tick, bytes: bytes.clone() }));
            }),
            ShapeChange::Erased(keys) => keys.iter().for_each(|key| layer.set(*key, None)),
        }
        if layer.records.is_empty() {
            self.0.remove(&owner);
        }
    }
}
