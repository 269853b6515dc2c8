//! Dividing a world into regions: evenly, or by where people live.

use std::collections::BinaryHeap;

use baton_protocol::{Point, Rect};

use crate::Site;

/// No cut makes a region narrower than this, or a car would do little but cross borders.
pub const CUT_SIDE_MM_MIN: i32 = 100_000;

/// Some people at one place: a house, a census block, a cell of a raster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settlement {
    pub at: Point,
    pub people: u32,
}

/// Equal regions, numbered by rows from the south-west. `size` is the north-east corner.
pub fn grid(size: Point, columns: u16, rows: u16, population: &[Settlement]) -> Vec<Site> {
    let edges = |length: i32, count: u16| {
        let edge = move |n: u16| (i64::from(length) * i64::from(n) / i64::from(count)) as i32;
        Vec::from_iter((0..=count).map(edge))
    };
    let (xs, ys) = (edges(size.x, columns), edges(size.y, rows));
    let mut sites = Vec::new();
    for y in ys.windows(2) {
        sites.extend(xs.windows(2).map(|x| Site {
            bounds: Rect { min: Point { x: x[0], y: y[0] }, max: Point { x: x[1], y: y[1] } },
            entities: 0,
        }));
    }
    let world = Rect { min: Point::default(), max: size };
    for Settlement { at, people } in population.iter().filter(|s| world.contains(s.at)) {
        let place = |edges: &[i32], at: i32| edges.partition_point(|edge| *edge <= at) - 1;
        sites[place(&ys, at.y) * usize::from(columns) + place(&xs, at.x)].entities +=
            u64::from(*people);
    }
    sites
}

/// Up to `count` regions, by halving the most populous again and again, so that towns get small
/// ones. There are fewer only when none is left that is wide enough to halve.
pub fn cut(size: Point, count: u16, population: &[Settlement]) -> Vec<Site> {
    let bounds = Rect { min: Point::default(), max: size };
    let inside = population.iter().copied().filter(|s| bounds.contains(s.at));
    let mut pieces = vec![Piece { bounds, population: inside.collect() }];
    let mut queue = BinaryHeap::from([pieces[0].rank(0)]);
    while pieces.len() < count.into()
        && let Some((.., n)) = queue.pop()
    {
        if let Some(other) = pieces[n].split_off() {
            queue.extend([pieces[n].rank(n), other.rank(pieces.len())]);
            pieces.push(other);
        }
    }
    pieces.sort_by_key(|piece| (piece.bounds.min.y, piece.bounds.min.x));
    pieces.iter().map(|piece| Site { bounds: piece.bounds, entities: piece.people() }).collect()
}

struct Piece {
    bounds: Rect,
    population: Vec<Settlement>,
}

impl Piece {
    fn people(&self) -> u64 {
        self.population.iter().map(|settlement| u64::from(settlement.people)).sum()
    }

    fn rank(&self, n: usize) -> (u64, i64, usize) {
        (self.people(), self.bounds.area(), n)
    }

    /// Cuts across the longer side, as near the median person as avoids a sliver, and keeps the
    /// western or southern part.
    fn split_off(&mut self) -> Option<Piece> {
        let Rect { min, max } = self.bounds;
        let wide = max.x - min.x >= max.y - min.y;
        let along = |point: Point| if wide { point.x } else { point.y };
        let (start, end) = (along(min), along(max));
        let margin = CUT_SIDE_MM_MIN.max((end - start) / 4);
        if end - start < 2 * margin {
            return None;
        }
        self.population.sort_by_key(|settlement| along(settlement.at));
        let (total, mut passed) = (self.people(), 0);
        let median = self.population.iter().find(|settlement| {
            passed += u64::from(settlement.people);
            2 * passed > total
        });
        let wanted = median.map_or(start.midpoint(end), |settlement| along(settlement.at));
        let line = wanted.clamp(start + margin, end - margin) / 1_000 * 1_000;

        let on_line = |corner: Point| {
            if wide { Point { x: line, ..corner } } else { Point { y: line, ..corner } }
        };
        self.bounds.max = on_line(max);
        let kept = self.population.partition_point(|settlement| along(settlement.at) < line);
        let population = self.population.split_off(kept);
        Some(Piece { bounds: Rect { min: on_line(min), max }, population })
    }
}
