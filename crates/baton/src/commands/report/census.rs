//! The people and vehicles in each polygon, at some ticks.

use std::collections::BTreeMap;

use baton_audit::Scene;
use baton_client::folded;
use baton_protocol::{AgencyId, Kind, RegionId, Tick, World};
use baton_shapes::{Atlas, Choice, Shape, ShapeSet};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use serde::Serialize;

use crate::view::agency_name;

#[derive(Clone, Copy, Serialize)]
pub struct Count {
    pub tick: Tick,
    /// Riders are among them.
    pub people: u64,
    pub vehicles: u64,
}

/// A shape's name and class are its last.
#[derive(Default, Serialize)]
pub struct Area {
    pub name: String,
    pub agency: String,
    pub class: Option<String>,
    /// In runs, none of which is empty. One ends at a gap, and when the shape is erased.
    pub counts: Vec<Vec<Count>>,
    /// The number of the last count that had it.
    #[serde(skip)]
    last_turn: Option<u32>,
}

pub struct Census<'a> {
    world: &'a World,
    atlas: Atlas,
    areas: BTreeMap<(String, AgencyId), Area>,
    turn: u32,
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

    /// The first count since which it has had no people, if it had some before.
    pub fn empty_by(&self) -> Option<Tick> {
        let occupied = self.all_counts().rfind(|it| it.people > 0)?.tick;
        self.all_counts().map(|it| it.tick).find(|tick| *tick > occupied)
    }
}

impl<'a> Census<'a> {
    pub fn new(world: &'a World) -> Self {
        Self { world, atlas: Atlas::default(), areas: BTreeMap::new(), turn: 0 }
    }

    pub fn begin_stretch(&mut self) {
        self.turn += 1;
    }

    pub fn count(&mut self, tick: Tick, scene: Scene) {
        self.atlas = self.atlas.updated(self.world, &scene.shapes());
        let mut shapes = self.atlas.choose(&Choice::default());
        shapes.retain(|it| !it.shape.geometry.polygons().is_empty());
        let set = ShapeSet::new(self.world, shapes, 0.0);
        for (drawn, [people, vehicles]) in set.shapes().iter().zip(self.inside(&set, scene)) {
            let Shape { name, class, .. } = &drawn.shape;
            let area = self.areas.entry((folded(name), drawn.agency)).or_default();
            (area.name, area.agency) = (name.to_string(), agency_name(self.world, drawn.agency));
            area.class = class.as_deref().map(folded);
            let count = Count { tick, people, vehicles };
            match area.counts.last_mut().filter(|_| area.last_turn == Some(self.turn - 1)) {
                Some(run) => run.push(count),
                None => area.counts.push(vec![count]),
            }
            area.last_turn = Some(self.turn);
        }
        self.turn += 1;
    }

    /// In order of name.
    pub fn into_areas(self) -> Vec<Area> {
        self.areas.into_values().collect()
    }

    /// Each shape's people and vehicles.
    fn inside(&self, set: &ShapeSet, scene: Scene) -> Vec<[u64; 2]> {
        let blank = || vec![[0; 2]; set.shapes().len()];
        let has_shapes = |it: &&RegionId| set.near(self.world.region(**it).bounds).next().is_some();
        let add_region = |mut counts: Vec<[u64; 2]>, region: &RegionId| {
            for owned in scene.owned_by(*region, None) {
                let column = match owned.entity.kind {
                    Kind::Person => 0,
                    Kind::Vehicle => 1,
                    Kind::Aircraft | Kind::Fire => continue,
                };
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
