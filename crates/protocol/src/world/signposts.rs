//! Finding the region that has a point, in about the same time however many regions there are.
//!
//! A grid with about one cell for each region names a region near the point. From there it is a short walk.

use crate::{MapRegion, Point, Rect, RegionId};

/// Regions that tile a rectangle whose corner is (0, 0), and their neighbours.
type Map<'a> = (&'a [MapRegion], &'a [Vec<RegionId>]);

#[derive(Clone, Debug)]
pub(super) struct Signposts {
    /// The size of a cell.
    cell: Point,
    columns: usize,
    /// Row by row, the region at each cell's south-west corner.
    regions: Vec<RegionId>,
}

impl Signposts {
    pub fn new(bounds: Rect, map: Map) -> Self {
        let columns = map.0.len().isqrt();
        let share = |length: i32| (length as u32).div_ceil(columns as u32) as i32;
        let cell = Point { x: share(bounds.max.x), y: share(bounds.max.y) };
        let mut near = RegionId(0);
        let regions = (0..columns * columns).map(|n| {
            let (x, y) = ((n % columns) as i32 * cell.x, (n / columns) as i32 * cell.y);
            near = walk(near, bounds.clamp(Point { x, y }), map);
            near
        });
        Self { cell, columns, regions: regions.collect() }
    }

    /// The point must be on the map.
    pub fn find(&self, point: Point, map: Map) -> RegionId {
        let (column, row) = ((point.x / self.cell.x) as usize, (point.y / self.cell.y) as usize);
        walk(self.regions[row * self.columns + column], point, map)
    }
}

/// Each step is to a region that is nearer to the point, so the walk ends.
fn walk(mut region: RegionId, to: Point, (regions, neighbours): Map) -> RegionId {
    let bounds = |region: RegionId| regions[region.index()].bounds;
    while !bounds(region).contains(to) {
        let beyond = bounds(region).widened().clamp(to);
        let next = neighbours[region.index()].iter().find(|it| bounds(**it).contains(beyond));
        region = *next.expect("the regions tile the world");
    }
    region
}

#[cfg(test)]
mod tests {
    use crate::{testing::Fixture, *};

    /// Cuts each piece in two, unevenly and by turns across and along.
    fn cut(piece: Rect, depth: u32) -> Vec<Rect> {
        if depth == 0 {
            return vec![piece];
        }
        let (Rect { min, max }, mut first, mut second) = (piece, piece, piece);
        if depth.is_multiple_of(2) {
            let x = min.x + (max.x - min.x) / (3 + min.y % 2);
            (first.max.x, second.min.x) = (x, x);
        } else {
            let y = max.y - (max.y - min.y) / (3 + min.x % 2);
            (first.max.y, second.min.y) = (y, y);
        }
        [cut(second, depth - 1), cut(first, depth - 1)].concat()
    }

    #[test]
    fn every_point_of_an_uneven_map_is_in_the_region_that_contains_it_and_no_other_point_is() {
        let mut charter = Fixture::grid(8, 8, 1).world.to_charter();
        let whole = Rect { min: Point::default(), max: Point { x: 131, y: 257 } };
        charter.regions.iter_mut().zip(cut(whole, 6)).for_each(|(it, cut)| it.bounds = cut);
        let world = World::new(charter).unwrap();
        for point in (-2..134).flat_map(|x| (-2..260).map(move |y| Point { x, y })) {
            let contains = |it: &RegionId| world.region(*it).bounds.contains(point);
            assert_eq!(world.region_at(point), world.region_ids().find(contains), "{point:?}");
        }
    }
}
