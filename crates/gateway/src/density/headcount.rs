//! What one grid is made from. All of it is of one tick, so that whoever crosses a border counts once.

use std::{cmp::Reverse, sync::Arc};

use baton_protocol::{RegionId, Tick};

use super::{Counts, Owned};
use crate::mirror::Picture;

#[derive(Default)]
pub struct Headcount {
    pub(super) tick: Tick,
    /// The picture is of the present, and was taken for this reader.
    pub(super) is_live: bool,
    pub(super) picture: Option<Picture>,
    pub(super) counts: Counts,
    pub(super) squares: Arc<Owned>,
}

impl Headcount {
    /// Of those that were counted at this tick.
    pub fn of_counts(tick: Tick, mut counts: Counts) -> Self {
        counts.retain(|_, count| count.tick == tick);
        Self { tick, counts, ..Self::default() }
    }

    pub(super) fn of_squares(tick: Tick, squares: Arc<Owned>) -> Self {
        Self { tick, squares, ..Self::default() }
    }

    /// Of the picture's regions that are not behind, and of others that were counted at its tick.
    pub fn of_picture(picture: Picture, others: Counts, is_live: bool) -> Self {
        let others = Self::of_counts(picture.tick(), others);
        Self { is_live, picture: Some(picture.without_stale()), ..others }
    }

    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// How many of these regions it does not have.
    pub fn lacks(&self, regions: &[RegionId]) -> usize {
        let is_pictured = |region| self.picture.as_ref().is_some_and(|it| it.is_current(region));
        let has = |it: &RegionId| {
            self.counts.contains_key(it) || self.squares.contains_key(it) || is_pictured(*it)
        };
        regions.iter().filter(|it| !has(it)).count()
    }

    /// The newest of those that lack the fewest regions, and of equals the first.
    pub fn best(all: impl IntoIterator<Item = Self>, regions: &[RegionId]) -> Self {
        all.into_iter().min_by_key(|it| (it.lacks(regions), Reverse(it.tick))).unwrap_or_default()
    }
}
