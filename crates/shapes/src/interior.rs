//! Whether a point is in some polygons, exactly.
//!
//! Each ring goes by the even-odd rule, as in GEOS and so in most GIS programs. geo's index sums the
//! windings of all rings, which gives another answer where a ring crosses or touches itself.

use std::ops::ControlFlow;

use geo::{
    Coord, Orientation,
    kernels::{Kernel, RobustKernel},
};
use ordered_float::OrderedFloat;
use sif_itree::ITree;
use smallvec::SmallVec;

use crate::Path;

/// A polygon's number, and that of one of its rings. Ring 0 is the outer one.
type Ring = (u32, u32);

struct Edge {
    /// In order of latitude.
    ends: [Coord; 2],
    ring: Ring,
}

/// The edges, by their latitudes.
pub(crate) struct Interior(ITree<OrderedFloat<f64>, Edge>);

impl Interior {
    pub fn of(polygons: &[Vec<Path>]) -> Self {
        let rings = polygons.iter().zip(0..).flat_map(|(rings, polygon)| {
            rings.iter().zip(0..).map(move |(path, ring)| (path, (polygon, ring)))
        });
        let edges = rings.flat_map(|(path, ring)| {
            path.array_windows().map(move |[a, b]| {
                let ends = if a[1] <= b[1] { [*a, *b] } else { [*b, *a] }.map(Coord::from);
                (ends[0].y.into()..ends[1].y.into(), Edge { ends, ring })
            })
        });
        Self(ITree::new(edges))
    }

    /// Whether the point is on an edge, or in some polygon's outer ring and none of its holes. It is in a
    /// ring if a ray due east crosses that an odd number of times.
    pub fn covers(&self, lon_lat: [f64; 2]) -> bool {
        let (at, mut crossed) = (Coord::from(lon_lat), SmallVec::<[Ring; 16]>::new());
        let lat = OrderedFloat(at.y);
        let on_edge = self.0.query(lat..=lat, |(_, Edge { ends: [low, high], ring })| {
            if at.x <= low.x.max(high.x) {
                match RobustKernel::orient2d(*low, *high, at) {
                    Orientation::Collinear if low.x.min(high.x) <= at.x => {
                        return ControlFlow::Break(());
                    }
                    // A corner on the ray belongs to the edges that rise from it.
                    Orientation::CounterClockwise if at.y < high.y => crossed.push(*ring),
                    _ => {}
                }
            }
            ControlFlow::Continue(())
        });
        crossed.sort_unstable();
        let holds = |polygon: &[Ring]| {
            let around = polygon.chunk_by(PartialEq::eq).filter(|it| it.len() % 2 == 1);
            around.map(|it| it[0].1).eq([0])
        };
        on_edge.is_break() || crossed.chunk_by(|a, b| a.0 == b.0).any(holds)
    }
}
