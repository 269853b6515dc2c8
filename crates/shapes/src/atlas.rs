//! An atlas: all agencies' shapes at one tick.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_client::folded;
use baton_protocol::{AgencyId, Entity, Name, Rect, Term, Tick, World};

use crate::{
    Path, Shape,
    ledger::{Entry, Key, in_force},
    prepared::Prepared,
};

/// A shape that is in the world.
pub struct Drawn {
    pub agency: AgencyId,
    /// It rises with each revision, whoever makes that.
    pub version: u32,
    /// When it took effect.
    pub tick: Tick,
    pub shape: Shape,
    pub(crate) prepared: Prepared,
    entry: Entry,
}

impl Drawn {
    fn new(world: &World, entry: Entry) -> Option<Self> {
        let (shape, Entity { id, agency, born, .. }) = (entry.shape()?, &*entry.commit);
        let prepared = Prepared::new(world, &shape.geometry);
        Some(Self { agency: *agency, version: id.serial(), tick: *born, shape, prepared, entry })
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

#[derive(Default)]
pub struct Atlas(BTreeMap<Key, Arc<Drawn>>);

/// A shape must pass each part that is not empty. Text matches in any letter case.
#[derive(Clone, Debug, Default)]
pub struct Choice {
    pub names: Vec<Name>,
    pub classes: Vec<Term>,
    pub agencies: Vec<AgencyId>,
}

impl Atlas {
    /// `pieces` are all that the home region has at some tick.
    pub fn new(world: &World, pieces: &[Arc<Entity>]) -> Self {
        Self::default().updated(world, pieces)
    }

    /// The same, but it shares with this one the shapes that have not changed, and their indexes.
    #[must_use]
    pub fn updated(&self, world: &World, pieces: &[Arc<Entity>]) -> Self {
        let drawn = |(key, entry): (Key, Entry)| {
            let is_same = |it: &&Arc<Drawn>| {
                (&it.entry.commit, &it.entry.parts) == (&entry.commit, &entry.parts)
            };
            let known = self.0.get(&key).filter(is_same).cloned();
            Some((key, known.or_else(|| Drawn::new(world, entry).map(Arc::new))?))
        };
        Self(in_force(world, pieces).into_iter().filter_map(drawn).collect())
    }

    pub fn get(&self, agency: AgencyId, name: &str) -> Option<&Arc<Drawn>> {
        self.0.get(&(agency, folded(name)))
    }

    /// In order of agency and name.
    pub fn choose(&self, choice: &Choice) -> Vec<Arc<Drawn>> {
        let names = BTreeSet::from_iter(choice.names.iter().map(|it| folded(it)));
        let classes = BTreeSet::from_iter(choice.classes.iter().map(|it| folded(it)));
        let is_chosen = |((agency, name), drawn): &(&Key, &Arc<Drawn>)| {
            let class = drawn.shape.class.as_ref();
            (choice.agencies.is_empty() || choice.agencies.contains(agency))
                && (names.is_empty() || names.contains(name))
                && (classes.is_empty() || class.is_some_and(|it| classes.contains(&folded(it))))
        };
        self.0.iter().filter(is_chosen).map(|(_, drawn)| drawn.clone()).collect()
    }
}
