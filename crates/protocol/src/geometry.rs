//! Places, in whole millimetres east and north of the world's south-west corner.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Exactly [`u64::isqrt`], and a quarter to a half quicker. The processor's root is only a first guess, so no
/// result depends on how it rounds.
#[inline]
pub fn square_root(square: u64) -> u64 {
    let mut root = ((square as f64).sqrt() as u64).min(u32::MAX.into());
    while root * root > square {
        root -= 1;
    }
    while square - root * root > 2 * root {
        root += 1;
    }
    root
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Point {
    pub x: i32,
    pub y: i32,
}

/// Millimetres a second.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Velocity {
    pub x: i32,
    pub y: i32,
}

/// Half-open: it holds `min` and not `max`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Rect {
    pub min: Point,
    pub max: Point,
}

impl Rect {
    pub fn contains(&self, point: Point) -> bool {
        (self.min.x..self.max.x).contains(&point.x) && (self.min.y..self.max.y).contains(&point.y)
    }

    pub fn is_empty(&self) -> bool {
        self.min.x >= self.max.x || self.min.y >= self.max.y
    }

    /// The nearest point inside.
    pub fn clamp(&self, point: Point) -> Point {
        Point {
            x: point.x.min(self.max.x - 1).max(self.min.x),
            y: point.y.min(self.max.y - 1).max(self.min.y),
        }
    }

    /// One millimetre larger on every side.
    pub fn widened(&self) -> Rect {
        Rect {
            min: Point { x: self.min.x - 1, y: self.min.y - 1 },
            max: Point { x: self.max.x + 1, y: self.max.y + 1 },
        }
    }

    pub fn overlaps(&self, other: &Rect) -> bool {
        self.min.x < other.max.x
            && other.min.x < self.max.x
            && self.min.y < other.max.y
            && other.min.y < self.max.y
    }

    pub fn area(&self) -> i64 {
        (i64::from(self.max.x) - i64::from(self.min.x))
            * (i64::from(self.max.y) - i64::from(self.min.y))
    }
}

/// The indices of each pair of rectangles that touch, even at a corner, or overlap.
pub fn touching_pairs(rects: &[Rect]) -> impl Iterator<Item = (usize, usize)> {
    // A sweep from west to east, so that each rectangle meets only those in its own columns.
    let mut by_west: Vec<usize> = (0..rects.len()).collect();
    by_west.sort_by_key(|n| rects[*n].min.x);
    (0..rects.len()).flat_map(move |rank| {
        let a = by_west[rank];
        let near = by_west[rank + 1..].iter().take_while(|b| rects[**b].min.x <= rects[a].max.x);
        let touching = near.filter(|b| rects[a].widened().overlaps(&rects[**b]));
        touching.map(|b| (a, *b)).collect::<Vec<_>>()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_square_root_is_exact_on_both_sides_of_a_square() {
        let roots = (0..=32).flat_map(|bits| (0..300).map(move |less| (1_u64 << bits, less)));
        let squares = roots.map(|(power, less)| power.saturating_sub(less).saturating_pow(2));
        for square in squares.flat_map(|it| [it.saturating_sub(1), it, it.saturating_add(1)]) {
            assert_eq!(square_root(square), square.isqrt(), "{square}");
        }
    }
}
