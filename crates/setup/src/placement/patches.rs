//! Dividing regions into compact patches of equal load, by recursive bisection.

use baton_protocol::Rect;

use super::Site;

/// The penalty for a cut along a piece's longer side. It is this share of the heavier side's load
/// for each unit by which the ratio of the sides exceeds 1. So thin patches are made only for a
/// much better balance.
const THINNESS_COST: f64 = 0.1;

/// Each site's patch. There must be at least as many sites as patches, and none is left empty.
pub fn divide(sites: &[Site], patches: usize) -> Vec<usize> {
    let mut patch_of = vec![0; sites.len()];
    let mut pieces = vec![(Vec::from_iter(0..sites.len()), 0..patches)];
    while let Some((members, patches)) = pieces.pop() {
        if patches.len() <= 1 {
            members.into_iter().for_each(|site| patch_of[site] = patches.start);
            continue;
        }
        let cuts =
            [Axis::East, Axis::North].map(|axis| Cut::best(sites, &members, patches.len(), axis));
        let [east, north] = cuts;
        let Cut { mut order, sites_before, patches_before, .. } =
            if east.cost <= north.cost { east } else { north };
        let middle = patches.start + patches_before;
        pieces.push((order.split_off(sites_before), middle..patches.end));
        pieces.push((order, patches.start..middle));
    }
    patch_of
}

#[derive(Clone, Copy)]
enum Axis {
    East,
    North,
}

impl Axis {
    /// The rectangle's ends along the axis, and across it.
    fn ends(self, Rect { min, max }: Rect) -> [[i64; 2]; 2] {
        let (x, y) = ([min.x.into(), max.x.into()], [min.y.into(), max.y.into()]);
        match self {
            Self::East => [x, y],
            Self::North => [y, x],
        }
    }
}

/// A division of some sites in two. It need not be straight: it may fall part of the way up a
/// column, as a step.
struct Cut {
    order: Vec<usize>,
    sites_before: usize,
    patches_before: usize,
    cost: f64,
}

impl Cut {
    fn best(sites: &[Site], members: &[usize], patches: usize, axis: Axis) -> Self {
        let ends = |site: &usize| axis.ends(sites[*site].bounds);
        let mut order = members.to_vec();
        order.sort_by_key(|site| ends(site).map(|[start, end]| start + end));
        let total: u64 = order.iter().map(|site| sites[*site].load()).sum();

        let (mut load_before, mut best) = (0, (f64::INFINITY, 0, 0));
        for sites_before in 1..order.len() {
            load_before += sites[order[sites_before - 1]].load();
            for patches_before in [patches / 2, patches.div_ceil(2)] {
                let patches_after = patches - patches_before;
                let heavier = (load_before as f64 / patches_before as f64)
                    .max((total - load_before) as f64 / patches_after as f64);
                let enough =
                    sites_before >= patches_before && order.len() - sites_before >= patches_after;
                if enough && heavier < best.0 {
                    best = (heavier, sites_before, patches_before);
                }
            }
        }

        let [along, across] = [0, 1].map(|way| {
            let all = order.iter().flat_map(|site| ends(site)[way]);
            (all.clone().max().unwrap_or(0) - all.min().unwrap_or(0)) as f64
        });
        let (heavier, sites_before, patches_before) = best;
        let cost = heavier * (1.0 + THINNESS_COST * (across / along - 1.0).max(0.0));
        Self { order, sites_before, patches_before, cost }
    }
}
