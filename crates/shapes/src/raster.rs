//! A grid over one shape. Most of its cells are wholly inside or outside, and answer for all their points.

use std::{
    f64::consts::FRAC_1_SQRT_2,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

use baton_protocol::{Point, Rect};
use baton_setup::metres;

use crate::grid::Grid;

/// Cells along each side, at most.
const SIDE: u32 = 128;
/// Far more than rounding can move an edge.
const SLACK_M: f64 = 0.01;

const UNKNOWN: u8 = 0;
const OUTSIDE: u8 = 1;
const INSIDE: u8 = 2;
const MIXED: u8 = 3;

pub(crate) struct Raster {
    grid: Grid<SIDE>,
    /// Each is judged when a point first falls in it. Threads that race come to the same answer.
    cells: Box<[AtomicU8]>,
}

impl Raster {
    pub fn over(bounds: Rect) -> Self {
        let cells = (0..Grid::<SIDE>::CELLS).map(|_| AtomicU8::new(UNKNOWN)).collect();
        Self { grid: Grid::over(bounds), cells }
    }

    /// Whether all of the point's cell is inside the shape, or none is. `None` if an edge is near.
    /// `judge` says the same of the disc with a centre, and a radius in metres.
    pub fn get(
        &self,
        point: Point,
        judge: impl FnOnce(Point, f64) -> Option<bool>,
    ) -> Option<bool> {
        let Some(cell) = self.grid.cell_of(point) else { return Some(false) };
        match self.cells[cell].load(Relaxed) {
            UNKNOWN => {
                let Rect { min, max } = self.grid.area_of(cell);
                let centre = Point { x: min.x.midpoint(max.x), y: min.y.midpoint(max.y) };
                let verdict = judge(centre, metres(max.x - min.x) * FRAC_1_SQRT_2 + SLACK_M);
                let state = verdict.map_or(MIXED, |it| if it { INSIDE } else { OUTSIDE });
                self.cells[cell].store(state, Relaxed);
                verdict
            }
            MIXED => None,
            known => Some(known == INSIDE),
        }
    }
}
