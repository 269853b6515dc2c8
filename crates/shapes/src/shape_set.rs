//! Which of some shapes hold a point.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use baton_protocol::{Point, Rect, World};
use baton_setup::Projection;
use rstar::{
    AABB, RTree,
    primitives::{GeomWithData, Rectangle},
};

use crate::{Drawn, grid::Grid, prepared::union};

/// Cells along each side of a set's bounds, at most.
const SIDE: u32 = 64;

/// A shape *holds* what is inside it or on its edge, and what is within the set's distance of it.
/// So with no distance, a line holds nothing.
pub struct ShapeSet {
    shapes: Vec<Arc<Drawn>>,
    within_m: f64,
    projection: Projection,
    /// Each shape's bounds, with its place in `shapes`.
    boxes: RTree<GeomWithData<Rectangle<[f64; 2]>, usize>>,
    bounds: Option<Rect>,
    grid: Option<Grid<SIDE>>,
    /// By cell, the shapes that are near it, once a point has fallen in it.
    candidates: Vec<OnceLock<Box<[u32]>>>,
}

impl ShapeSet {
    pub fn new(world: &World, shapes: Vec<Arc<Drawn>>, within_m: f64) -> Self {
        let each =
            shapes.iter().zip(0..).filter_map(|(it, n)| Some((it.bounds(world, within_m)?, n)));
        let each = Vec::from_iter(each);
        let bounds = each.iter().map(|(bounds, _)| *bounds).reduce(union);
        let boxes = each.into_iter().map(|(it, n)| GeomWithData::new(envelope(it).into(), n));
        let (boxes, projection) =
            (RTree::bulk_load(boxes.collect()), Projection::new(world.origin()));
        let (grid, candidates) =
            (bounds.map(Grid::over), vec![OnceLock::new(); Grid::<SIDE>::CELLS]);
        Self { shapes, within_m, projection, boxes, bounds, grid, candidates }
    }

    pub fn shapes(&self) -> &[Arc<Drawn>] {
        &self.shapes
    }

    /// A box round all of the world that they hold, if they may hold any.
    pub fn bounds(&self) -> Option<Rect> {
        self.bounds
    }

    /// The places in [`Self::shapes`] of those that may hold some of this area.
    pub fn near(&self, area: Rect) -> impl Iterator<Item = usize> {
        self.boxes.locate_in_envelope_intersecting(envelope(area)).map(|it| it.data)
    }

    /// The places of those that hold this point of the world.
    pub fn holders(&self, point: Point) -> impl Iterator<Item = usize> {
        let near = self.grid.and_then(|grid| {
            let cell = grid.cell_of(point)?;
            Some(
                self.candidates[cell]
                    .get_or_init(|| self.near(grid.area_of(cell)).map(|it| it as u32).collect()),
            )
        });
        let places = near.map_or(&[][..], |it| it).iter().map(|place| *place as usize);
        places.filter(move |place| self.holds(*place, point))
    }

    pub fn holds(&self, place: usize, point: Point) -> bool {
        let (Drawn { shape, prepared, .. }, projection) = (&*self.shapes[place], &self.projection);
        let is_near =
            || prepared.has_edge_within(&shape.geometry, projection, (point, self.within_m));
        prepared.covers(&shape.geometry, projection, point) || self.within_m > 0.0 && is_near()
    }
}

fn envelope(Rect { min, max }: Rect) -> AABB<[f64; 2]> {
    AABB::from_corners([min.x, min.y].map(f64::from), [max.x, max.y].map(f64::from))
}

impl fmt::Debug for ShapeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.shapes.iter().map(|it| &*it.shape.name)).finish()
    }
}
