//! An atlas: agencies' shapes at one tick, decoded.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_client::{folded, is_same_text};
use baton_protocol::{
    AgencyId, Layer, Name, Rect, RegionId, ShapeKey, ShapeRecord, Shapes, Term, Tick, World,
};

use crate::{Path, Shape, prepared::Prepared};

/// A shape that is in the world.
pub struct Drawn {
    pub agency: AgencyId,
    /// When it took effect.
    pub tick: Tick,
    pub shape: Shape,
    pub(crate) prepared: Prepared,
    folded_name: String,
}

impl Drawn {
    fn new(world: &World, agency: AgencyId, key: ShapeKey, record: &ShapeRecord) -> Option<Self> {
        let shape = Shape::kept(key, &record.bytes)?;
        let (prepared, folded_name) = (Prepared::new(world, &shape.geometry), folded(&shape.name));
        Some(Self { agency, tick: record.tick, shape, prepared, folded_name })
    }

    /// A box that holds all of the world that is in it, or that near it. `None` if there is no such place.
    pub fn bounds(&self, world: &World, within_m: f64) -> Option<Rect> {
        self.prepared.extent.bounds(world, within_m)
    }

    /// Its lines or rings, each with few enough points for a phone.
    pub fn sketch(&self) -> &[Path] {
        self.prepared.sketch(&self.shape.geometry)
    }
}

/// One agency's shapes.
struct Decoded {
    layer: Arc<Layer>,
    by_key: BTreeMap<ShapeKey, Option<Arc<Drawn>>>,
}

impl Decoded {
    /// What was made of this very record, if it has it.
    fn made_of(&self, key: &ShapeKey, record: &ShapeRecord) -> Option<Option<Arc<Drawn>>> {
        let own = self.layer.records().get(key).filter(|own| own.tick == record.tick)?;
        let is_same = std::ptr::eq(&own.bytes[..], &record.bytes[..]) || own == record;
        is_same.then(|| self.by_key[key].clone())
    }
}

#[derive(Clone, Default)]
pub struct Atlas(BTreeMap<AgencyId, Arc<Decoded>>);

/// A shape must pass each part that is not empty. Text matches in any letter case.
#[derive(Clone, Debug, Default)]
pub struct Choice {
    pub names: Vec<Name>,
    pub classes: Vec<Term>,
    pub agencies: Vec<AgencyId>,
}

impl Choice {
    /// The regions that may keep such a shape, in order.
    pub fn homes(&self, world: &World) -> Vec<RegionId> {
        let owners = world.edition().agency_ids().filter(|agency| self.takes(*agency));
        Vec::from_iter(BTreeSet::from_iter(owners.map(|agency| world.home_of_shapes(agency))))
    }

    fn takes(&self, agency: AgencyId) -> bool {
        self.agencies.is_empty() || self.agencies.contains(&agency)
    }
}

impl Atlas {
    /// The shapes that these regions keep.
    pub fn new(world: &World, kept: &[(RegionId, Shapes)]) -> Self {
        Self::default().updated(world, kept)
    }

    /// The same, but it shares with this one the shapes that have not changed, and their indexes.
    #[must_use]
    pub fn updated(&self, world: &World, kept: &[(RegionId, Shapes)]) -> Self {
        // A region's colluders must not speak for an agency whose shapes are kept elsewhere.
        let layers = kept.iter().flat_map(|(region, shapes)| {
            shapes.layers().filter(|(owner, _)| world.home_of_shapes(*owner) == *region)
        });
        Self(layers.map(|(owner, layer)| (owner, self.decode(world, owner, layer))).collect())
    }

    fn decode(&self, world: &World, owner: AgencyId, layer: &Arc<Layer>) -> Arc<Decoded> {
        let known = self.0.get(&owner);
        if let Some(known) = known.filter(|it| Arc::ptr_eq(&it.layer, layer)) {
            return known.clone();
        }
        let drawn = |(key, record): (&ShapeKey, &ShapeRecord)| {
            let made = known.and_then(|it| it.made_of(key, record));
            (*key, made.unwrap_or_else(|| Drawn::new(world, owner, *key, record).map(Arc::new)))
        };
        Decoded { layer: layer.clone(), by_key: layer.records().iter().map(drawn).collect() }.into()
    }

    /// Takes the other's shapes for each agency that has some there.
    pub fn absorb(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }

    /// In order of agency and name.
    pub fn choose(&self, choice: &Choice) -> Vec<Arc<Drawn>> {
        let Choice { names, classes, .. } = choice;
        let is_chosen = |drawn: &&Arc<Drawn>| {
            let class = drawn.shape.class.as_ref();
            (names.is_empty() || names.iter().any(|it| is_same_text(it, &drawn.shape.name)))
                && (classes.is_empty()
                    || class.is_some_and(|class| classes.iter().any(|it| is_same_text(it, class))))
        };
        let layers = self.0.iter().filter(|(agency, _)| choice.takes(**agency));
        let all = layers.flat_map(|(_, layer)| layer.by_key.values().flatten());
        let mut chosen = Vec::from_iter(all.filter(is_chosen).cloned());
        chosen.sort_unstable_by(|a, b| (a.agency, &a.folded_name).cmp(&(b.agency, &b.folded_name)));
        chosen
    }
}
