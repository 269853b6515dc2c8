//! What one region owns in each of its certified [`Squares`], and their sums for a map's larger cells.

use std::{collections::BTreeMap, sync::OnceLock};

use baton_protocol::{KindCounts, Point, Rect, Squares};

/// Sums are kept for cells of one square across, of two, of four and so on. The last have the whole region.
const LEVELS: usize = 6;

/// What is in the cell with this south-west corner.
type Sum = (Point, KindCounts);

pub struct OwnedSquares {
    pub entities: u64,
    layout: Squares,
    squares: Vec<KindCounts>,
    sums: [OnceLock<Vec<Sum>>; LEVELS],
}

impl OwnedSquares {
    pub fn new(bounds: Rect, squares: Vec<KindCounts>) -> Self {
        let entities = squares.as_flattened().iter().map(|count| u64::from(*count)).sum();
        Self { entities, layout: Squares::of(bounds), squares, sums: Default::default() }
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
