//! How many entities of each kind are in each square of a region.
//!
//! All regions are counted at the same ticks. Each also lists its open releases and its verdicts, so a reader
//! can give every entity that is crossing to its one owner (H6).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// A count reads every entity from memory. One in every 40 ticks takes a tenth of a server, and so one in so many
/// takes a hundredth (journal/less-than-a-region.md).
const COUNT_TICKS_MAX: u32 = 400;
/// A region is at most so many squares long. It may touch one more.
const SQUARES_ACROSS: i64 = 16;
const MM_PER_M: i32 = 1_000;

impl World {
    /// The world's first block is counted, and then one tick in so many. So counts are newer than checkpoints,
    /// and no block has two.
    pub fn count_ticks(&self) -> u32 {
        (self.limits().checkpoint_ticks / 3).clamp(BLOCK_TICKS_MAX, COUNT_TICKS_MAX)
    }

    /// The last tick that is counted, up to and including this one.
    pub fn last_counted(&self, tick: Tick) -> Option<Tick> {
        let first = self.first_tick().next();
        (tick >= first).then(|| tick.minus(tick.since(first) % self.count_ticks()))
    }

    /// The first tick that is counted, from this one on.
    pub fn next_counted(&self, tick: Tick) -> Tick {
        let last = self.last_counted(tick.minus(1));
        last.map_or(self.first_tick().next(), |last| last.plus(self.count_ticks()))
    }

    pub fn is_counted(&self, tick: Tick) -> bool {
        self.last_counted(tick) == Some(tick)
    }
}

/// By [`Kind`].
pub type KindCounts = [u32; Kind::ALL.len()];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SquareCounts {
    pub tick: Tick,
    /// Those that are live or set aside, in each of the region's [`Squares`]. A rider is where its vehicle is.
    pub squares: Vec<KindCounts>,
    /// One for each neighbour, in order.
    pub borders: Vec<BorderCounts>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BorderCounts {
    /// How many of our releases are settled. Those in `open` have the next numbers.
    pub settled: u64,
    pub open: Vec<OpenRelease>,
    /// How many of the neighbour's releases have had their verdict.
    pub judged: u64,
    /// Which of them were refused, in order, of those whose verdicts it has [yet to acknowledge](Event::Unacknowledged).
    pub refused: Vec<u64>,
}

/// An open release, as it stands at the border.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenRelease {
    pub square: u16,
    pub kind: Kind,
    /// All are people.
    pub riders: u16,
}

impl Hashable for SquareCounts {
    const DOMAIN: Domain = Domain::Counts;
}

impl SquareCounts {
    /// Whether it has the shape of that region's. Colluders can certify anything.
    pub(crate) fn fits(&self, world: &World, region: RegionId) -> bool {
        let squares = Squares::of(world.region(region).bounds).count();
        let mut open = self.borders.iter().flat_map(|border| &border.open);
        (self.squares.len(), self.borders.len()) == (squares, world.neighbours(region).len())
            && open.all(|it| usize::from(it.square) < squares)
    }
}

/// The squares that a region touches, by rows from the south-west. Their side is 1 m, or 2, or 4, and so on,
/// and they are laid from the world's corner. So a map's larger squares are exact sums of them.
#[derive(Clone, Copy, Debug)]
pub struct Squares {
    bounds: Rect,
    /// The side is two to the power of this, in metres.
    level: u32,
    /// The first column and row, among all the world's.
    first: [i32; 2],
    columns: usize,
}

impl Squares {
    pub fn of(bounds @ Rect { min, max }: Rect) -> Self {
        let longest = i64::from((max.x - min.x).max(max.y - min.y));
        let spans = |level: &u32| (SQUARES_ACROSS * i64::from(MM_PER_M)) << level >= longest;
        let level = (0..u32::BITS).find(spans).expect("a length has 31 bits");
        let line = |at: i32| (at / MM_PER_M) >> level;
        let columns = (line(max.x - 1) - line(min.x) + 1) as usize;
        Self { bounds, level, first: [line(min.x), line(min.y)], columns }
    }

    /// In millimetres.
    pub fn side(&self) -> i32 {
        MM_PER_M << self.level
    }

    pub fn columns(&self) -> usize {
        self.columns
    }

    pub fn count(&self) -> usize {
        usize::from(self.at(self.bounds.max)) + 1
    }

    /// The square of the region's nearest point.
    #[inline]
    pub fn at(&self, point: Point) -> u16 {
        let Point { x, y } = self.bounds.clamp(point);
        let line = |at: i32, first: i32| (((at / MM_PER_M) >> self.level) - first) as usize;
        (line(y, self.first[1]) * self.columns + line(x, self.first[0])) as u16
    }

    /// The part of a square that is in the region.
    pub fn area(&self, square: usize) -> Rect {
        let Rect { min, max } = self.bounds;
        let corner = |further: usize| {
            let edge = |first: i32, line: usize| {
                (first + (line + further) as i32).saturating_mul(self.side())
            };
            let x = edge(self.first[0], square % self.columns).clamp(min.x, max.x);
            Point { x, y: edge(self.first[1], square / self.columns).clamp(min.y, max.y) }
        };
        Rect { min: corner(0), max: corner(1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_squares_of_any_region_cover_it_exactly() {
        let rect =
            |[a, b, c, d]: [i32; 4]| Rect { min: Point { x: a, y: b }, max: Point { x: c, y: d } };
        for (bounds, side_m) in [
            ([0, 0, 1_000_000, 1_000_000], 64),
            ([1_000_000, 7_000_000, 2_000_000, 8_000_000], 64),
            ([999, 999, 16_999, 1_001], 1),
            ([0, 5, 16_001, 6], 2),
            ([0, 0, 2_000_000_000, 2_000_000_000], 131_072),
        ] {
            let (bounds, mut covered) = (rect(bounds), 0);
            let squares = Squares::of(bounds);
            let size = |it: Rect| i64::from(it.max.x - it.min.x) * i64::from(it.max.y - it.min.y);
            assert_eq!(squares.side(), side_m * 1_000);
            assert!(squares.count() <= 17 * 17);
            for square in 0..squares.count() {
                let area = squares.area(square);
                let corners = [area.min, area.clamp(area.max)];
                assert_eq!(corners.map(|it| usize::from(squares.at(it))), [square; 2]);
                covered += size(area);
            }
            assert_eq!(covered, size(bounds));
        }
    }
}
