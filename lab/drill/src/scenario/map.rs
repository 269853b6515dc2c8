//! From a scenario's columns and rows to regions and their rectangles.

use baton_protocol::{Point, Rect, RegionId};

use super::{Setting, millimetres};

/// A region's column and row, from `[0, 0]` at the south-west.
pub type Cell = [u16; 2];

/// Regions are numbered by rows.
#[derive(Clone, Debug)]
pub struct Map {
    columns: u16,
    rects: Vec<Rect>,
}

impl Map {
    /// The setting's lengths must have been checked.
    pub fn of(setting: &Setting) -> Self {
        let [columns, rows] = setting.regions;
        let edges = |given: Option<&Vec<f64>>, count: u16| {
            let equal = vec![setting.region_size_m.unwrap_or_default(); count.into()];
            let mut edges = vec![0];
            for length in given.unwrap_or(&equal) {
                edges.push(edges[edges.len() - 1] + millimetres(*length));
            }
            edges
        };
        let mut rects = Vec::new();
        for (row, y) in edges(setting.row_heights_m.as_ref(), rows).windows(2).enumerate() {
            let own = setting.widths_by_row_m.as_ref().map(|by_row| &by_row[row]);
            let xs = edges(own.or(setting.column_widths_m.as_ref()), columns);
            rects.extend(xs.windows(2).map(|x| Rect {
                min: Point { x: x[0], y: y[0] },
                max: Point { x: x[1], y: y[1] },
            }));
        }
        Self { columns, rects }
    }

    /// A map that was cut elsewhere has no columns and rows, so its region n is `[n, 0]`.
    pub fn in_one_row(rects: Vec<Rect>) -> Self {
        Self { columns: rects.len() as u16, rects }
    }

    pub fn rects(&self) -> &[Rect] {
        &self.rects
    }

    pub fn rect(&self, region: RegionId) -> Rect {
        self.rects[region.index()]
    }

    pub fn bounds(&self) -> Rect {
        Rect { min: Point::default(), max: self.rects[self.rects.len() - 1].max }
    }

    pub fn regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.rects.len() as u16).map(RegionId)
    }

    pub fn region(&self, [column, row]: Cell) -> RegionId {
        RegionId(row * self.columns + column)
    }

    pub fn cell(&self, region: RegionId) -> Cell {
        [region.0 % self.columns, region.0 / self.columns]
    }

    pub fn touch(&self, a: RegionId, b: RegionId) -> bool {
        a != b && self.rect(a).widened().overlaps(&self.rect(b))
    }
}
