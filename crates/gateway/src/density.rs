//! How many entities are where, over an area too large to show them one by one.
//!
//! A grid is made from a [`Headcount`], which is of one tick. A running world's comes from the mirror or its
//! [`Census`], and a recording's from a survey. A wide grid needs only the squares that are [`Certified`].

mod census;
mod certified;
mod count;
mod headcount;
mod playing;
mod round;
mod squares;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::*;
use baton_setup::{Projection, metres};
pub use census::Census;
pub use certified::{Certified, Owned};
pub use count::Count;
pub use headcount::Headcount;
use serde::Serialize;
pub use squares::OwnedSquares;

use crate::filter::Filter;

/// For the sake of a region that is behind, a grid may be this old.
pub const AGE_MAX: Duration = Duration::from_secs(60);

/// A region that is lacking is being counted.
pub type Counts = BTreeMap<RegionId, Arc<Count>>;

/// An area, cut into equal cells.
#[derive(Clone, Copy)]
pub struct Grid {
    pub area: Rect,
    pub columns: u32,
    pub rows: u32,
}

impl Grid {
    /// The least that covers the area with squares of this side, counted from the world's corner.
    pub fn of_squares(Rect { min, max }: Rect, side: i32) -> Self {
        let first = Point { x: min.x / side, y: min.y / side };
        let cells = |first: i32, end: i32| ((end - 1) / side + 1 - first).max(1);
        let (columns, rows) = (cells(first.x, max.x), cells(first.y, max.y));
        let at = |x: i32, y: i32| Point { x: x.saturating_mul(side), y: y.saturating_mul(side) };
        let area = Rect { min: at(first.x, first.y), max: at(first.x + columns, first.y + rows) };
        Self { area, columns: columns as u32, rows: rows as u32 }
    }

    /// The side of its cells, if they are such squares.
    fn square_side(&self) -> Option<i32> {
        let Rect { min, max } = self.area;
        let side = Some((max.x - min.x) / self.columns as i32).filter(|side| *side > 0)?;
        let like = Self::of_squares(self.area, side);
        ((like.area, like.columns, like.rows) == (self.area, self.columns, self.rows))
            .then_some(side)
    }

    /// Whether each of these regions' [`Squares`] lies in one cell, or outside them all.
    pub fn is_made_of_squares(&self, world: &World, regions: &[RegionId]) -> bool {
        let divides =
            |side: i32, it: &RegionId| side % Squares::of(world.region(*it).bounds).side() == 0;
        self.square_side().is_some_and(|side| regions.iter().all(|it| divides(side, it)))
    }

    fn cell_at(&self, point: Point) -> Option<usize> {
        let Rect { min, max } = self.area;
        let cell = |at: i32, min: i32, max: i32, cells: u32| {
            (at - min) as usize * cells as usize / (max - min) as usize
        };
        self.area.contains(point).then(|| {
            cell(point.y, min.y, max.y, self.rows) * self.columns as usize
                + cell(point.x, min.x, max.x, self.columns)
        })
    }
}

#[derive(Serialize)]
pub struct Density {
    bbox_m: [f64; 4],
    bbox: [f64; 4],
    columns: u32,
    rows: u32,
    counts: Vec<u32>,
    fire: Vec<u32>,
    /// By cell, those that are at the border of a region in `loading`, unless they have come out of it again.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    uncertain: Vec<u32>,
    regions: Vec<Source>,
    loading: Vec<RegionId>,
}

#[derive(Serialize)]
struct Source {
    region: RegionId,
    tick: Tick,
    live: bool,
}

impl Density {
    /// Of the filter's regions and kinds.
    pub fn of(world: &World, filter: &Filter, grid: Grid, headcount: Headcount) -> Self {
        let Headcount { tick, is_live, picture, mut counts, squares } = headcount;
        counts.extend(picture.iter().flat_map(|it| Count::of_each(it, &Filter::all(world))));
        let mut density = Self::new(world, filter, grid, &counts);
        for source in &mut density.regions {
            source.live =
                is_live && picture.as_ref().is_some_and(|it| it.is_current(source.region));
        }
        density.filled(filter.kinds, grid, (tick, &squares))
    }

    /// The counts must all be of one tick.
    pub fn new(world: &World, filter: &Filter, grid: Grid, all: &Counts) -> Self {
        let Grid { area: Rect { min, max }, columns, rows } = grid;
        let [[west, south], [east, north]] =
            [min, max].map(|corner| Projection::new(world.origin()).lon_lat(corner));
        let cells = || vec![0; (columns * rows) as usize];
        let (mut counts, mut fire, mut regions, mut loading) = (cells(), cells(), vec![], vec![]);
        let side = grid.square_side();
        let mut add = |kind, point, entities: i32| {
            if let Some(cell) = grid.cell_at(point).filter(|_| filter.kinds.contains(kind)) {
                let sum: &mut u32 =
                    &mut (if kind == Kind::Fire { &mut fire } else { &mut counts })[cell];
                *sum = sum.saturating_add_signed(entities);
            }
        };
        for region in filter.regions.iter().copied() {
            let Some(count) = all.get(&region) else {
                loading.push(region);
                continue;
            };
            count.visit(side, |kind, point, entities| add(kind, point, entities as i32));
            count.taken(region, all).for_each(|(kind, point)| add(kind, point, -1));
            regions.push(Source { region, tick: count.tick, live: false });
        }
        Count::passed_on(&filter.regions, all).into_iter().for_each(|(kind, at)| add(kind, at, -1));
        let (bbox_m, bbox) = ([min.x, min.y, max.x, max.y].map(metres), [west, south, east, north]);
        Self { bbox_m, bbox, columns, rows, counts, fire, uncertain: Vec::new(), regions, loading }
    }

    /// Adds the squares of the regions that had no count. The grid must be [made of them](Grid::is_made_of_squares).
    pub fn filled(mut self, kinds: Kinds, grid: Grid, (tick, all): (Tick, &Owned)) -> Self {
        let Some(side) = grid.square_side() else { return self };
        let Self { counts, fire, uncertain, regions, loading, .. } = &mut self;
        for region in loading.extract_if(.., |region| all.contains_key(region)) {
            for (corner, by_kind) in all[&region].sums(side) {
                let Some(cell) = grid.cell_at(*corner) else { continue };
                for kind in kinds.iter() {
                    let count =
                        &mut (if kind == Kind::Fire { &mut *fire } else { &mut *counts })[cell];
                    *count = count.saturating_add(by_kind[kind as usize]);
                }
            }
            for (_, corner, more) in all[&region].undecided().filter(|it| kinds.contains(it.0)) {
                let Some(cell) = grid.cell_at(corner) else { continue };
                uncertain.resize(counts.len(), 0);
                uncertain[cell] = uncertain[cell].saturating_add(more);
            }
            regions.push(Source { region, tick, live: false });
        }
        regions.sort_unstable_by_key(|source| source.region);
        self
    }
}
