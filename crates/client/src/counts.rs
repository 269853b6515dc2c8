//! H6 for counts: each entity that is crossing is added to the squares of its one owner.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::{Behind, Crossing, Frozen, Mirror, Ownership, Verdicts};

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

    /// How many the region is known to own in each of its [`Squares`], and at which tick. That is all, if its
    /// neighbours' counts are of the same tick.
    pub fn owned_by(&self, world: &World, region: RegionId) -> Option<(Tick, Vec<KindCounts>)> {
        let SquareCounts { tick, squares, .. } = &**self.0.get(&region)?;
        let mut squares = squares.clone();
        for (release, _) in self.released(world, region).filter(|it| it.1 == Ownership::Source) {
            for (kind, more) in [(release.kind, 1), (Kind::Person, release.riders)] {
                let count = &mut squares[usize::from(release.square)][kind as usize];
                *count = count.saturating_add(more.into());
            }
        }
        Some((*tick, squares))
    }

    /// The region's releases whose owners are unknown. Counts have no ids, so one of these may also be in the squares
    /// of a region that it has gone on to.
    pub fn undecided(&self, world: &World, region: RegionId) -> Vec<OpenRelease> {
        let unknown =
            self.released(world, region).filter(|it| matches!(it.1, Ownership::Unknown(_)));
        unknown.map(|(release, _)| release).collect()
    }

    fn released(
        &self,
        world: &World,
        source: RegionId,
    ) -> impl Iterator<Item = (OpenRelease, Ownership)> {
        let here = self.0.get(&source).into_iter();
        let borders = here.flat_map(move |here| {
            world.neighbours(source).iter().zip(&here.borders).map(|it| (here.tick, it))
        });
        borders.filter(|(_, (_, it))| !it.open.is_empty()).flat_map(move |(tick, (&to, border))| {
            let there = self.0.get(&to).filter(|there| there.tick == tick);
            let verdicts = there.map(|there| Verdicts::counted(world, to, there));
            border.open.iter().zip(0..).map(move |(release, n)| {
                let crossing = Crossing { source, to, number: border.settled.saturating_add(n) };
                (*release, crossing.owner(verdicts.as_ref(), Behind::default()))
            })
        })
    }
}
