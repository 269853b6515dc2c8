//! Square cells over a box, with at most `SIDE` along each of its sides.

use baton_protocol::{Point, Rect};

#[derive(Clone, Copy)]
pub(crate) struct Grid<const SIDE: u32> {
    bounds: Rect,
    /// A cell's side is 2 to this power, in millimetres.
    scale: u32,
}

impl<const SIDE: u32> Grid<SIDE> {
    pub const CELLS: usize = (SIDE * SIDE) as usize;

    pub fn over(bounds: Rect) -> Self {
        let longest = bounds.max.x.abs_diff(bounds.min.x).max(bounds.max.y.abs_diff(bounds.min.y));
        Self { bounds, scale: longest.div_ceil(SIDE).next_power_of_two().ilog2() }
    }

    /// `None` outside the box.
    pub fn cell_of(&self, point: Point) -> Option<usize> {
        let along = |at: i32, min| at.abs_diff(min) >> self.scale;
        let Point { x, y } = self.bounds.min;
        self.bounds.contains(point).then(|| (along(point.y, y) * SIDE + along(point.x, x)) as usize)
    }

    pub fn area_of(&self, cell: usize) -> Rect {
        let (column, row) = ((cell as u32 % SIDE) as i32, (cell as u32 / SIDE) as i32);
        let corner = |next| Point {
            x: self.bounds.min.x + ((column + next) << self.scale),
            y: self.bounds.min.y + ((row + next) << self.scale),
        };
        Rect { min: corner(0), max: corner(1) }
    }
}
