//! Where a filter's entities must be, if a box cannot say it.

use std::sync::Arc;

use baton_protocol::{Point, Rect};
use baton_setup::metres;
use baton_shapes::ShapeSet;

#[derive(Clone, Debug)]
pub enum Vicinity {
    Circle {
        centre_m: [f64; 2],
        radius_m: f64,
    },
    /// In any of them.
    Shapes(Arc<ShapeSet>),
}

impl Vicinity {
    /// A box round it, which may be empty, or reach beyond the world.
    pub fn bounds(&self) -> Rect {
        match self {
            Self::Circle { centre_m, radius_m } => {
                let corner = |beyond_m: f64| {
                    let [x, y] = centre_m.map(|at| ((at + beyond_m) * 1e3) as i32);
                    Point { x, y }
                };
                let margin_m = radius_m + 0.002;
                Rect { min: corner(-margin_m), max: corner(margin_m) }
            }
            Self::Shapes(set) => {
                set.bounds().unwrap_or(Rect { min: Point::default(), max: Point::default() })
            }
        }
    }

    pub fn may_meet(&self, area: Rect) -> bool {
        match self {
            Self::Circle { .. } => self.bounds().overlaps(&area),
            Self::Shapes(set) => set.near(area).next().is_some(),
        }
    }

    pub fn contains(&self, point: Point) -> bool {
        match self {
            Self::Circle { centre_m: [x, y], radius_m } => {
                (metres(point.x) - x).hypot(metres(point.y) - y) <= *radius_m
            }
            Self::Shapes(set) => set.holders(point).next().is_some(),
        }
    }
}
