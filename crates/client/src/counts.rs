//! H6 for counts: each entity that is crossing is added to the squares of its one owner.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::{Frozen, Mirror, Verdicts};

/// Some regions' certified counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegionCounts(pub BTreeMap<RegionId, Arc<SquareCounts>>);

impl RegionCounts {
    /// What a region would certify, for a reader who has all of its entities.
    pub fn count(world: &World, mirror: &Mirror, verdicts: &Verdicts) -> SquareCounts {
        let layout = Squares::of(mirror.reckoning().bounds);
        let mut squares = vec![KindCounts::default(); layout.count()];
        for entity in mirror.entities().chain(mirror.set_aside()) {
            squares[usize::from(layout.at(mirror.position(entity)))][entity.kind as usize] += 1;
        }
        let release = |it: &&Frozen| OpenRelease {
            square: layout.at(mirror.frozen_position(it)),
            kind: it.entity.kind,
            riders: it.riders.len() as u16,
        };
        let borders = world.neighbours(mirror.region()).iter().map(|neighbour| {
            let mut open = Vec::from_iter(mirror.frozen().filter(|it| it.to == *neighbour));
            open.sort_unstable_by_key(|it| it.number);
            // With none open, the number of those that are settled is neither known nor needed.
            let settled = open.first().map_or(0, |it| it.number);
            let (judged, refused) = verdicts.on(*neighbour);
            BorderCounts { settled, open: open.iter().map(release).collect(), judged, refused }
        });
        SquareCounts { tick: mirror.tick(), squares, borders: borders.collect() }
    }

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
