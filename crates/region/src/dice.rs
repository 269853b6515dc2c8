//! Randomness that every replica draws alike: SplitMix64, seeded by an entity's id, place and tick.

use baton_protocol::{EntityId, Point, Tick};

use crate::motion::Offset;

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Scatters a number: each bit of it sways every bit of the result.
pub(crate) fn scatter(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

pub(crate) struct Dice(u64);

impl Dice {
    pub fn new(id: EntityId, at: Point, now: Tick) -> Self {
        let place = u64::from(at.x as u32) << 32 | u64::from(at.y as u32);
        Self(scatter(scatter(scatter(id.0) ^ place) ^ u64::from(now.0)))
    }

    fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN);
        scatter(self.0)
    }

    /// A direction that is uniform over the circle. It draws points of a square until one lies in a
    /// ring.
    pub fn heading(&mut self) -> Offset {
        loop {
            let bits = self.roll();
            let point = Offset { x: (bits as i32 >> 1).into(), y: bits as i64 >> 33 };
            if (1 << 40..1 << 60).contains(&(point.x * point.x + point.y * point.y)) {
                return point;
            }
        }
    }

    /// A wait in ticks that is at least 1, and `mean` on average. It is exponential, so a crowd
    /// that all starts at once turns at a steady rate from the first tick.
    pub fn wait(&mut self, mean: u32) -> u32 {
        let scaled = u128::from(self.exponential()) * u128::from(mean.saturating_sub(1));
        // Rounding at random keeps the mean exact.
        let rounded = (scaled + u128::from(self.roll() >> 32)) >> 32;
        u32::try_from(rounded + 1).unwrap_or(u32::MAX)
    }

    /// An exponential variable with mean 1, in units of 2^-32. This is von Neumann's method, which
    /// needs no logarithm: a draw is kept if the falling run that it starts has odd length.
    fn exponential(&mut self) -> u64 {
        let mut whole = 0;
        loop {
            let first = self.roll();
            let (mut last, mut odd) = (first, true);
            while let Some(lower) = Some(self.roll()).filter(|next| *next < last) {
                (last, odd) = (lower, !odd);
            }
            if odd {
                return whole << 32 | first >> 32;
            }
            whole += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replicas that were built at different times must draw alike, or they would disagree.
    #[test]
    fn the_rolls_are_those_of_splitmix64() {
        let mut dice = Dice(0);
        let known = [0xe220_a839_7b1d_cdaf, 0x6e78_9e6a_a1b9_65f4, 0x06c4_5d18_8009_454f];
        assert_eq!(known.map(|_| dice.roll()), known);
    }
}
