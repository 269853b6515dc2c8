//! What is worked out once for each shape, and for the most part only when it is first needed.

use std::sync::OnceLock;

use baton_protocol::{Point, Rect, World};
use baton_setup::{Projection, metres};
use geo::{LineString, SimplifyVw};
use rstar::{AABB, RTree, primitives::Line};

use crate::{Geometry, Path, interior::Interior, raster::Raster};

/// A world may lie across the date line, and a shape on either side of that.
const TURNS: [f64; 3] = [-360.0, 0.0, 360.0];
const SKETCH_POINTS_MAX: usize = 250;
/// In square degrees: about a square metre.
const FINEST_DETAIL: f64 = 1e-10;

/// A box in degrees.
pub(crate) struct Extent(AABB<[f64; 2]>);

impl Extent {
    pub fn of(geometry: &Geometry) -> Self {
        Self(AABB::from_points(geometry.paths().flatten()))
    }

    pub fn bounds(&self, world: &World, within_m: f64) -> Option<Rect> {
        let ([lon, lat], far) = (world.origin(), world.bounds().max);
        let [east, north] = Projection::new(world.origin()).metres_per_degree();
        let turned = |turn: f64| {
            let corner = |[x, y]: [f64; 2], beyond_mm: f64| Point {
                x: (((x + turn - lon) * east * 1e3 + beyond_mm) as i32).clamp(0, far.x),
                y: (((y - lat) * north * 1e3 + beyond_mm) as i32).clamp(0, far.y),
            };
            let margin = within_m * 1e3 + 2.0;
            Rect { min: corner(self.0.lower(), -margin), max: corner(self.0.upper(), margin) }
        };
        TURNS.map(turned).into_iter().filter(|it| !it.is_empty()).reduce(union)
    }
}

pub(crate) fn union(a: Rect, b: Rect) -> Rect {
    Rect {
        min: Point { x: a.min.x.min(b.min.x), y: a.min.y.min(b.min.y) },
        max: Point { x: a.max.x.max(b.max.x), y: a.max.y.max(b.max.y) },
    }
}

pub(crate) struct Prepared {
    pub extent: Extent,
    bounds: Option<Rect>,
    /// In degrees.
    inside: OnceLock<Interior>,
    /// In the world's metres.
    edges: OnceLock<RTree<Line<[f64; 2]>>>,
    raster: OnceLock<Option<Raster>>,
    sketch: OnceLock<Vec<Path>>,
}

impl Prepared {
    pub fn new(world: &World, geometry: &Geometry) -> Self {
        let (extent, (inside, edges, raster, sketch)) = (Extent::of(geometry), Default::default());
        Self { bounds: extent.bounds(world, 0.0), extent, inside, edges, raster, sketch }
    }

    /// Whether a polygon holds a point of the world, or has it on its edge. That goes by the very longitude and
    /// latitude that a reader is given for the point.
    pub fn covers(&self, geometry: &Geometry, projection: &Projection, point: Point) -> bool {
        let Some(raster) = self.raster.get_or_init(|| self.bounds.map(Raster::over)) else {
            return false;
        };
        let exactly = |point| self.covers_exactly(geometry, projection, point);
        let judge = |centre, radius_m| {
            (!self.has_edge_within(geometry, projection, (centre, radius_m)))
                .then(|| exactly(centre))
        };
        raster.get(point, judge).unwrap_or_else(|| exactly(point))
    }

    fn covers_exactly(&self, geometry: &Geometry, projection: &Projection, point: Point) -> bool {
        let inside = self.inside.get_or_init(|| Interior::of(geometry.polygons()));
        inside.covers(projection.lon_lat(point))
    }

    pub fn has_edge_within(
        &self,
        geometry: &Geometry,
        projection: &Projection,
        (point, within_m): (Point, f64),
    ) -> bool {
        let edges = self.edges.get_or_init(|| {
            let edges = geometry.paths().flat_map(|path| path.array_windows());
            RTree::bulk_load(edges.flat_map(|ends| in_metres(projection, ends)).collect())
        });
        let at = [point.x, point.y].map(metres);
        edges.locate_within_distance(at, within_m * within_m).next().is_some()
    }

    pub fn sketch(&self, geometry: &Geometry) -> &[Path] {
        self.sketch.get_or_init(|| geometry.paths().map(simplified).collect())
    }
}

/// A world lies within 180 degrees east of its origin. An edge that is very long may come to it twice.
fn in_metres(
    projection: &Projection,
    ends: &[[f64; 2]; 2],
) -> impl Iterator<Item = Line<[f64; 2]>> {
    let ([lon, lat], [east, north]) =
        (projection.lon_lat(Point::default()), projection.metres_per_degree());
    let turned = TURNS.map(|turn| ends.map(|[x, y]| [x + turn - lon, y - lat]));
    let near =
        turned.into_iter().filter(|[[a, _], [b, _]]| a.max(*b) >= -90.0 && a.min(*b) < 270.0);
    near.map(move |ends| ends.map(|[x, y]| [x * east, y * north]))
        .map(|[from, to]| Line::new(from, to))
}

/// By Visvalingam's method. Douglas and Peucker's recurses, as deeply as another agency cares to make it.
fn simplified(path: &Path) -> Path {
    let (mut simple, mut detail) = (LineString::from(path.clone()), FINEST_DETAIL);
    while simple.0.len() > SKETCH_POINTS_MAX {
        (simple, detail) = (simple.simplify_vw(detail), detail * 2.0);
    }
    simple.into_iter().map(Into::into).collect()
}
