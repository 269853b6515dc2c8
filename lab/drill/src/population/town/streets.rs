//! The town's streets: a bent lattice, whole inside the town and with a few lines running out of it.

use std::{collections::BTreeMap, f64::consts::TAU};

use pathfinding::prelude::{build_path, dijkstra_all};
use rand::{Rng, RngExt};

use super::{Blob, Metres, distance};

/// A column and a row of the lattice.
pub(super) type Corner = [i32; 2];

const BLOCK_M: Metres = [75.0, 62.0];
pub(super) const LAST: Corner = [40, 31];
pub(super) const HIGHWAY_ROW: i32 = 13;
pub(super) const HIGHWAY_COLUMN: i32 = 14;
/// Lanes into the forest, as a corner at each end.
const LANES: [[Corner; 2]; 4] =
    [[[23, 13], [23, 27]], [[14, 20], [31, 20]], [[31, 5], [31, 20]], [[14, 7], [31, 7]]];
/// Of the town's streets, so that its blocks are not all alike.
const BUILT_SHARE: f64 = 0.84;

pub(super) const TOWN: Blob = Blob { centre: [1_430.0, 850.0], radii: [930.0, 540.0], rough: 0.16 };

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Highway,
    Road,
}

pub(super) struct Streets {
    /// Each is one block long, and is here in both directions.
    pub links: BTreeMap<Corner, Vec<(Corner, Class)>>,
}

pub(super) fn place([column, row]: Corner) -> Metres {
    let [x, y] = [f64::from(column) * BLOCK_M[0], f64::from(row) * BLOCK_M[1]];
    let wave = |along: f64, length: f64| (TAU * along / length).sin();
    [
        x + 55.0 * wave(y + 0.3 * x, 1_500.0) + 12.0 * wave(x, 410.0),
        y + 85.0 * wave(x + 500.0, 2_300.0) + 20.0 * wave(x - y, 800.0),
    ]
}

impl Streets {
    /// No street of the town's own goes through what is `open`.
    pub fn new(open: &[Blob], rng: &mut impl Rng) -> Self {
        let is_built = |corner| {
            TOWN.contains(place(corner)) && !open.iter().any(|blob| blob.contains(place(corner)))
        };
        let mut links = BTreeMap::<Corner, Vec<_>>::new();
        for a in (0..=LAST[0]).flat_map(|column| (0..=LAST[1]).map(move |row| [column, row])) {
            for b in [[a[0] + 1, a[1]], [a[0], a[1] + 1]] {
                let within =
                    |[from, to]: &[Corner; 2]| (0..2).all(|n| from[n] <= a[n] && b[n] <= to[n]);
                let highways = [
                    [[0, HIGHWAY_ROW], [LAST[0], HIGHWAY_ROW]],
                    [[HIGHWAY_COLUMN, 0], [HIGHWAY_COLUMN, LAST[1]]],
                ];
                let class = if highways.iter().any(within) {
                    Class::Highway
                } else if LANES.iter().any(within)
                    || is_built(a) && is_built(b) && rng.random_bool(BUILT_SHARE)
                {
                    Class::Road
                } else {
                    continue;
                };
                links.entry(a).or_default().push((b, class));
                links.entry(b).or_default().push((a, class));
            }
        }
        Self { links }
    }

    /// The quickest way to `goal` from each corner that has one.
    pub fn ways_to(&self, goal: Corner) -> BTreeMap<Corner, Vec<Metres>> {
        let onward = |from: &Corner| {
            let from = *from;
            self.links[&from].iter().map(move |&(to, class)| {
                let slowness = if class == Class::Highway { 6.0 } else { 10.0 };
                (to, (distance(place(from), place(to)) * slowness) as u32)
            })
        };
        let parents = dijkstra_all(&goal, onward);
        let way =
            |start: &Corner| build_path(start, &parents).into_iter().rev().map(place).collect();
        parents.keys().map(|start| (*start, way(start))).collect()
    }
}
