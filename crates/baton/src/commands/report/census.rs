//! The people and vehicles in each polygon, at some ticks.

use std::{collections::BTreeMap, sync::Arc};

use baton_audit::Scene;
use baton_client::folded;
use baton_protocol::{AgencyId, Kind, Point, RegionId, Tick, World};
use baton_shapes::{Atlas, Choice, Drawn, Shape, ShapeSet};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use serde::Serialize;

use crate::view::agency_name;

#[derive(Clone, Copy, Serialize)]
pub struct Count {
    pub tick: Tick,
    /// Riders are among them.
    pub people: u64,
    pub vehicles: u64,
    /// Those that have been removed inside it so far, as a simulator does when they arrive.
    pub people_removed: u64,
    pub vehicles_removed: u64,
}

/// A shape's name and class are its last.
#[derive(Default, Serialize)]
pub struct Area {
    pub name: String,
    pub agency: String,
    pub class: Option<String>,
    /// In runs, none of which is empty. One ends at a gap, and when the shape is erased.
    pub counts: Vec<Vec<Count>>,
    /// The counts that were the first with a new outline.
    pub redrawn_by: Vec<Tick>,
    #[serde(skip)]
    last_drawn: Option<Arc<Drawn>>,
    #[serde(skip)]
    removed: [u64; 2],
    /// The number of the last count that had it.
    #[serde(skip)]
    last_turn: Option<u32>,
}

pub struct Census<'a> {
    world: &'a World,
    atlas: Atlas,
    polygons: ShapeSet,
    areas: BTreeMap<(String, AgencyId), Area>,
    turn: u32,
}

impl Count {
    pub fn people_arrived(&self) -> u64 {
        self.people + self.people_removed
    }

    pub fn vehicles_arrived(&self) -> u64 {
        self.vehicles + self.vehicles_removed
    }
}

impl Area {
    pub fn all_counts(&self) -> impl DoubleEndedIterator<Item = &Count> {
        self.counts.iter().flatten()
    }

    pub fn is_zone(&self) -> bool {
        self.class.as_deref() == Some("zone")
    }

    pub fn is_shelter(&self) -> bool {
        self.class.as_deref() == Some("shelter")
    }

    /// The first count since which it has had no people, if it had some before, and they were not
    /// just left outside by a new outline.
    pub fn empty_by(&self) -> Option<Tick> {
        let occupied = self.all_counts().rfind(|it| it.people > 0)?.tick;
        let empty = self.all_counts().map(|it| it.tick).find(|tick| *tick > occupied);
        empty.filter(|tick| !self.redrawn_by.contains(tick))
    }
}

impl<'a> Census<'a> {
    pub fn new(world: &'a World) -> Self {
        let polygons = ShapeSet::new(world, Vec::new(), 0.0);
        Self { world, atlas: Atlas::default(), polygons, areas: BTreeMap::new(), turn: 0 }
    }

    pub fn begin_stretch(&mut self) {
        self.turn += 1;
    }

    pub fn count(&mut self, tick: Tick, scene: Scene) {
        self.learn_shapes(scene);
        for (drawn, [people, vehicles]) in self.polygons.shapes().iter().zip(self.inside(scene)) {
            let Shape { name, class, .. } = &drawn.shape;
            let area = self.areas.entry((folded(name), drawn.agency)).or_default();
            (area.name, area.agency) = (name.to_string(), agency_name(self.world, drawn.agency));
            area.class = class.as_deref().map(folded);
            let is_other = |it: Arc<Drawn>| {
                !Arc::ptr_eq(&it, drawn) && it.shape.geometry != drawn.shape.geometry
            };
            if area.last_drawn.replace(drawn.clone()).is_some_and(is_other) {
                area.redrawn_by.push(tick);
            }
            let [people_removed, vehicles_removed] = area.removed;
            let count = Count { tick, people, vehicles, people_removed, vehicles_removed };
            match area.counts.last_mut().filter(|_| area.last_turn == Some(self.turn - 1)) {
                Some(run) => run.push(count),
                None => area.counts.push(vec![count]),
            }
            area.last_turn = Some(self.turn);
        }
        self.turn += 1;
    }

    /// Those of the few ticks up to this scene, by its shapes.
    pub fn note_removals(&mut self, removals: &[(Kind, Point)], scene: Scene) {
        if removals.is_empty() {
            return;
        }
        self.learn_shapes(scene);
        for &(kind, position) in removals {
            let Some(column) = column_of(kind) else { continue };
            for drawn in self.polygons.holders(position).map(|it| &self.polygons.shapes()[it]) {
                let area = self.areas.entry((folded(&drawn.shape.name), drawn.agency));
                area.or_default().removed[column] += 1;
            }
        }
    }

    /// In order of name.
    pub fn into_areas(self) -> Vec<Area> {
        self.areas.into_values().filter(|it| !it.counts.is_empty()).collect()
    }

    fn learn_shapes(&mut self, scene: Scene) {
        self.atlas = self.atlas.updated(self.world, &scene.shapes());
        let mut shapes = self.atlas.choose(&Choice::default());
        shapes.retain(|it| !it.shape.geometry.polygons().is_empty());
        if !shapes.iter().map(Arc::as_ptr).eq(self.polygons.shapes().iter().map(Arc::as_ptr)) {
            self.polygons = ShapeSet::new(self.world, shapes, 0.0);
        }
    }

    /// Each shape's people and vehicles.
    fn inside(&self, scene: Scene) -> Vec<[u64; 2]> {
        let set = &self.polygons;
        let blank = || vec![[0; 2]; set.shapes().len()];
        let has_shapes = |it: &&RegionId| set.near(self.world.region(**it).bounds).next().is_some();
        let add_region = |mut counts: Vec<[u64; 2]>, region: &RegionId| {
            for owned in scene.owned_by(*region, None) {
                let Some(column) = column_of(owned.entity.kind) else { continue };
                set.holders(owned.position).for_each(|place| counts[place][column] += 1);
            }
            counts
        };
        let sum = |one: Vec<[u64; 2]>, other: Vec<[u64; 2]>| {
            one.iter().zip(other).map(|(a, b)| [a[0] + b[0], a[1] + b[1]]).collect()
        };
        scene.regions().par_iter().filter(has_shapes).fold(blank, add_region).reduce(blank, sum)
    }
}

fn column_of(kind: Kind) -> Option<usize> {
    match kind {
        Kind::Person => Some(0),
        Kind::Vehicle => Some(1),
        Kind::Aircraft | Kind::Fire => None,
    }
}
