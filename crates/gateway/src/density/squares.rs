//! What one region owns in each of its certified [`Squares`], and their sums for a map's larger cells.

use std::{collections::BTreeMap, sync::OnceLock};

use baton_client::RegionCounts;
use baton_protocol::{Kind, KindCounts, OpenRelease, Point, Rect, Squares, World};

use super::Owned;

/// Sums are kept for cells of one square across, of two, of four and so on. The last have the whole region.
const LEVELS: usize = 6;

/// What is in the cell with this south-west corner.
type Sum = (Point, KindCounts);

pub struct OwnedSquares {
    pub entities: u64,
    layout: Squares,
    squares: Vec<KindCounts>,
    /// Its releases to regions that have no counts. They are not in `squares`.
    undecided: Vec<OpenRelease>,
    sums: [OnceLock<Vec<Sum>>; LEVELS],
}

impl OwnedSquares {
    pub fn new(bounds: Rect, squares: Vec<KindCounts>) -> Self {
        let entities = squares.as_flattened().iter().map(|count| u64::from(*count)).sum();
        let (undecided, sums) = Default::default();
        Self { entities, layout: Squares::of(bounds), squares, undecided, sums }
    }

    /// For each region that has counts. They must all be of one tick.
    pub fn of_each(world: &World, counts: &RegionCounts) -> Owned {
        let owned = world.region_ids().filter_map(|it| {
            let owned = Self::new(world.region(it).bounds, counts.owned_by(world, it)?.1);
            Some((it, Self { undecided: counts.undecided(world, it), ..owned }))
        });
        owned.collect()
    }

    /// Those whose owners are unknown: their kinds, their squares' corners, and how many they are.
    pub fn undecided(&self) -> impl Iterator<Item = (Kind, Point, u32)> {
        self.undecided.iter().flat_map(|it| {
            let corner = self.layout.area(it.square.into()).min;
            [(it.kind, corner, 1), (Kind::Person, corner, it.riders.into())]
        })
    }

    /// For cells whose side is this multiple of a square's. Each sum lies in one of them.
    pub fn sums(&self, side: i32) -> &[Sum] {
        let level = ((side / self.layout.side()).trailing_zeros() as usize).min(LEVELS - 1);
        self.sums[level].get_or_init(|| {
            let (side, mut sums) = (self.layout.side() << level, BTreeMap::<_, KindCounts>::new());
            for (square, counts) in self.squares.iter().enumerate() {
                let Point { x, y } = self.layout.area(square).min;
                let sum = sums.entry((y - y % side, x - x % side)).or_default();
                sum.iter_mut().zip(counts).for_each(|(sum, more)| *sum = sum.saturating_add(*more));
            }
            sums.into_iter().map(|((y, x), sum)| (Point { x, y }, sum)).collect()
        })
    }
}
