//! The search for servers that hold the quorums of a share of the regions, in few pieces.
//! It anneals over patches, the sets of regions that have the same group.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{RegionId, ServerId};
use baton_setup::Group;
use rand::{Rng, RngExt};

use crate::scenario::{Map, Setting};

/// Within five points, and not none at all.
pub(super) fn is_near(share: f64, wanted: f64) -> bool {
    share > 0.0 && (share - wanted).abs() <= 0.05 + 1e-9
}

pub(super) struct Cut<'a> {
    servers: usize,
    f: usize,
    wanted: f64,
    patches: Vec<Patch<'a>>,
}

struct Patch<'a> {
    group: &'a [ServerId],
    share: f64,
    neighbours: BTreeSet<usize>,
}

impl<'a> Cut<'a> {
    const ATTEMPTS: usize = 6;
    const STEPS: u32 = 4_000;

    pub fn new(setting: &Setting, map: &Map, groups: &'a [Group], wanted: f64) -> Self {
        let mut patches: Vec<Patch> = Vec::new();
        let mut numbers = BTreeMap::new();
        for group in groups {
            numbers.entry(&group.servers).or_insert_with(|| {
                patches.push(Patch { group: &group.servers, share: 0.0, neighbours: [].into() });
                patches.len() - 1
            });
        }
        let patch_of = |region: RegionId| numbers[&groups[region.index()].servers];
        for region in map.regions() {
            let patch = &mut patches[patch_of(region)];
            patch.share += 1.0 / groups.len() as f64;
            patch
                .neighbours
                .extend(map.regions().filter(|other| map.touch(region, *other)).map(patch_of));
        }
        Self { servers: setting.servers.into(), f: setting.f.into(), wanted, patches }
    }

    /// The best servers that it finds, and the share that they have.
    pub fn search(&self, rng: &mut impl Rng) -> (BTreeSet<ServerId>, f64) {
        let attempts = (0..Self::ATTEMPTS).map(|_| self.anneal(rng));
        let (_, chosen) = attempts.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();
        let servers =
            (0..self.servers as u16).map(ServerId).filter(|server| chosen[server.index()]);
        (servers.collect(), self.share(&self.quorate(&chosen)))
    }

    fn anneal(&self, rng: &mut impl Rng) -> (f64, Vec<bool>) {
        let mut chosen = self.grow(rng.random_range(0..self.patches.len()));
        let mut cost = self.cost(&chosen);
        let mut best = (cost, chosen.clone());
        for step in 0..Self::STEPS {
            let mut next = chosen.clone();
            for _ in 0..rng.random_range(1..=2) {
                next[rng.random_range(0..chosen.len())] ^= true;
            }
            let next_cost = self.cost(&next);
            let heat = 0.3 * f64::from(Self::STEPS - step) / f64::from(Self::STEPS);
            if rng.random::<f64>() < ((cost - next_cost) / heat).exp() {
                (cost, chosen) = (next_cost, next);
            }
            if cost < best.0 {
                best = (cost, chosen.clone());
            }
        }
        best
    }

    /// Takes whole groups, outward from one patch, until the share is reached.
    fn grow(&self, first: usize) -> Vec<bool> {
        let mut chosen = vec![false; self.servers];
        for patch in self.piece(first, &mut vec![true; self.patches.len()]) {
            if self.share(&self.quorate(&chosen)) >= self.wanted {
                break;
            }
            self.patches[patch].group.iter().for_each(|server| chosen[server.index()] = true);
        }
        chosen
    }

    /// The share comes first, then few pieces, and last that few groups are cut in half.
    fn cost(&self, chosen: &[bool]) -> f64 {
        let mut quorate = self.quorate(chosen);
        let share = self.share(&quorate);
        let miss = (share - self.wanted).abs();
        let penalty = if is_near(share, self.wanted) { miss } else { 2.0 + 100.0 * miss };
        let pieces =
            (0..quorate.len()).filter(|n| !self.piece(*n, &mut quorate).is_empty()).count();
        let halved = self
            .patches
            .iter()
            .filter(|patch| (self.f + 1..=2 * self.f).contains(&patch.seats(chosen)));
        penalty + pieces as f64 + 0.9 * halved.map(|patch| patch.share).sum::<f64>()
    }

    fn quorate(&self, chosen: &[bool]) -> Vec<bool> {
        self.patches.iter().map(|patch| patch.seats(chosen) > 2 * self.f).collect()
    }

    fn share(&self, taken: &[bool]) -> f64 {
        self.patches
            .iter()
            .zip(taken)
            .filter(|(_, taken)| **taken)
            .fold(0.0, |sum, (p, _)| sum + p.share)
    }

    /// Takes out of `left` the patches that hang together with `first`, nearest first.
    fn piece(&self, first: usize, left: &mut [bool]) -> Vec<usize> {
        let mut take = |patch: &usize| std::mem::take(&mut left[*patch]);
        let mut piece: Vec<_> = [first].into_iter().filter(&mut take).collect();
        let mut next = 0;
        while let Some(&patch) = piece.get(next) {
            piece.extend(self.patches[patch].neighbours.iter().copied().filter(&mut take));
            next += 1;
        }
        piece
    }
}

impl Patch<'_> {
    fn seats(&self, chosen: &[bool]) -> usize {
        self.group.iter().filter(|server| chosen[server.index()]).count()
    }
}
