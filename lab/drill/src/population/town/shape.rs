//! The little geometry that the town is drawn with.

use std::f64::consts::TAU;

use rand::{Rng, RngExt};

/// East and north of the world's corner.
pub(super) type Metres = [f64; 2];

pub(super) fn distance(a: Metres, b: Metres) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1])
}

pub(super) fn between(a: Metres, b: Metres, share: f64) -> Metres {
    [0, 1].map(|n| a[n] + (b[n] - a[n]) * share)
}

pub(super) fn near(at: Metres, reach: f64, rng: &mut impl Rng) -> Metres {
    at.map(|along| along + rng.random_range(-reach..=reach))
}

/// What is left of a way after this far along it. Its end is always left.
pub(super) fn remainder(way: &[Metres], mut gone_m: f64) -> Vec<Metres> {
    for (n, leg) in way.windows(2).enumerate() {
        let length = distance(leg[0], leg[1]);
        if gone_m < length {
            return [&[between(leg[0], leg[1], gone_m / length)], &way[n + 1..]].concat();
        }
        gone_m -= length;
    }
    Vec::from_iter(way.last().copied())
}

/// An ellipse with a ragged edge.
#[derive(Clone, Copy)]
pub(super) struct Blob {
    pub centre: Metres,
    pub radii: Metres,
    /// How far the edge strays, as a share of the radius.
    pub rough: f64,
}

impl Blob {
    pub fn edge(&self, angle: f64) -> Metres {
        let lobes = [(3.0, 0.5), (5.0, 0.35), (11.0, 0.18), (23.0, 0.08)];
        let stray: f64 = lobes.iter().map(|(n, size)| size * (n * (angle + 1.0)).sin()).sum();
        let way = [angle.cos(), angle.sin()];
        [0, 1].map(|n| self.centre[n] + way[n] * self.radii[n] * (1.0 + self.rough * stray))
    }

    pub fn contains(&self, at: Metres) -> bool {
        let [x, y] = [0, 1].map(|n| (at[n] - self.centre[n]) / self.radii[n]);
        distance(self.centre, at) < distance(self.centre, self.edge(y.atan2(x)))
    }

    pub fn somewhere(&self, rng: &mut impl Rng) -> Metres {
        between(self.centre, self.edge(rng.random_range(0.0..TAU)), rng.random::<f64>().sqrt())
    }

    /// It ends where it began.
    pub fn outline(self) -> impl Iterator<Item = Metres> {
        const SIDES: u32 = 180;
        (0..=SIDES).map(move |n| self.edge(TAU * f64::from(n % SIDES) / f64::from(SIDES)))
    }
}
