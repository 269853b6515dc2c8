//! H6 for counts: each entity that is crossing is added to the squares of its one owner.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::Verdicts;

/// Some regions' certified counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegionCounts(pub BTreeMap<RegionId, Arc<SquareCounts>>);

impl RegionCounts {
    /// How many the region owns in each of its [`Squares`], and at which tick. That is exact if its neighbours'
    /// counts are of the same tick.
    pub fn owned_by(&self, world: &World, region: RegionId) -> Option<(Tick, Vec<KindCounts>)> {
        let SquareCounts { tick, squares, borders } = &**self.0.get(&region)?;
        let mut squares = squares.clone();
        let borders = world.neighbours(region).iter().zip(borders);
        for (to, border) in borders.filter(|(_, border)| !border.open.is_empty()) {
            let verdicts = self.0.get(to).map(|there| Verdicts::counted(world, *to, there));
            for (release, n) in border.open.iter().zip(0..) {
                let number = border.settled.saturating_add(n);
                if verdicts.as_ref().is_some_and(|it| it.has_accepted(region, number)) {
                    continue;
                }
                for (kind, more) in [(release.kind, 1), (Kind::Person, release.riders)] {
                    let count = &mut squares[usize::from(release.square)][kind as usize];
                    *count = count.saturating_add(more.into());
                }
            }
        }
        Some((*tick, squares))
    }
}
