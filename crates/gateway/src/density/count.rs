//! Where one region's entities were at one tick, in eight bytes each, and eight more for one that has travelled.

use std::sync::OnceLock;

use baton_client::{Behind, Crossing, Ownership, Verdicts};
use baton_protocol::{Entity, EntityId, Kind, Kinds, Point, Rect, RegionId, Tick};
use rustc_hash::FxHashMap;

use super::{Counts, Grid};
use crate::{
    filter::Filter,
    mirror::{Ledger, Picture},
};

/// A map's cells are 1 m wide, or 2, or 4, and so on. A count keeps its sums for so many such sides.
const LEVELS: usize = 16;
/// It keeps none for a side that leaves fewer entities than this to each cell, since they would save little.
const CELL_ENTITIES_MIN: usize = 8;

/// How many of one kind are in the square with this south-west corner.
type Sum = (Kind, Point, u32);
/// An entity's kind and exact place. No place is negative.
type Dot = u64;
const PLACE_BITS: u32 = 31;
const _: () = assert!(Kind::ALL.len() <= 1 << (Dot::BITS - 2 * PLACE_BITS));

pub struct Count {
    pub tick: Tick,
    pub live: usize,
    pub closed: Kinds,
    bounds: Rect,
    pub dots: Vec<Dot>,
    /// Those of the dots that are released.
    released: Vec<Release>,
    /// The live ones that may have come through a region from another, which still has them as released.
    travelled: Vec<EntityId>,
    verdicts: Verdicts,
    sums: [OnceLock<Vec<Sum>>; LEVELS],
}

struct Release {
    to: RegionId,
    number: u64,
    id: EntityId,
    hops: u32,
    dot: Dot,
}

impl Release {
    fn new((to, number): (RegionId, u64), entity: &Entity, dot: Dot) -> Self {
        Self { to, number, id: entity.id, hops: entity.hops, dot }
    }
}

fn id_if_travelled(entity: &Entity) -> Option<EntityId> {
    (entity.hops >= 2).then_some(entity.id)
}

fn dot(bounds: Rect, kind: Kind, point: Point) -> Dot {
    let Point { x, y } = bounds.clamp(point);
    (kind as u64) << (2 * PLACE_BITS) | (y as u64) << PLACE_BITS | x as u64
}

fn place_of(dot: Dot) -> (Kind, Point) {
    let at = |shift: u32| (dot >> shift) as i32 & i32::MAX;
    (Kind::ALL[(dot >> (2 * PLACE_BITS)) as usize], Point { x: at(0), y: at(PLACE_BITS) })
}

impl Count {
    /// All that the region holds by its own account: live, set aside, or released with no verdict yet.
    pub fn new(Ledger { mirror, verdicts, .. }: &Ledger) -> Self {
        let bounds = mirror.reckoning().bounds;
        let here = mirror.entities().chain(mirror.set_aside());
        let here = here.map(|entity| (entity.kind, mirror.position(entity)));
        let released = Vec::from_iter(mirror.frozen().flat_map(|frozen| {
            let (at, release) = (mirror.frozen_position(frozen), (frozen.to, frozen.number));
            frozen.members().map(move |it| Release::new(release, it, dot(bounds, it.kind, at)))
        }));
        let here = here.map(|(kind, point)| dot(bounds, kind, point));
        let dots = here.chain(released.iter().map(|it| it.dot)).collect();
        let travelled = mirror.unsorted().filter_map(id_if_travelled).collect();
        let (verdicts, sums) = (verdicts.clone(), Default::default());
        let (tick, live, closed) = (mirror.tick(), mirror.unsorted().len(), mirror.closed());
        Self { tick, live, closed, bounds, dots, released, travelled, verdicts, sums }
    }

    /// For each region that the picture has, the entities that it owns. The filter must pass them all.
    pub fn of_each(picture: &Picture, everything: &Filter) -> Counts {
        let counts = picture.views(everything).map(|view| {
            let (region, bounds, live) =
                (view.region(), view.reckoning().bounds, view.population());
            let mut dots = Vec::with_capacity(live + live / 64);
            picture.visit_owned(region, everything, |it, at| dots.push(dot(bounds, it.kind, at)));
            let (tick, closed) = (view.tick(), view.closed());
            let mut crossing = picture.crossing(view, everything);
            crossing.retain(|it| everything.passes(&it.seen));
            let released = Vec::from_iter(crossing.iter().map(|it| {
                let entity = &it.seen.entity;
                Release::new((it.to, it.number), entity, dot(bounds, entity.kind, it.seen.position))
            }));
            let mut travelled = Vec::new();
            view.visit_rows(everything, |row| travelled.extend(id_if_travelled(&row.entity)));
            let (verdicts, sums) = (view.verdicts().clone(), Default::default());
            let count =
                Self { tick, live, closed, bounds, dots, released, travelled, verdicts, sums };
            (region, count.into())
        });
        counts.collect()
    }

    /// Visits kinds and places, each with how many are there. If the caller counts by
    /// [squares](Grid::of_squares) of some side, a place may stand for its whole square.
    pub fn visit(&self, side: Option<i32>, mut visit: impl FnMut(Kind, Point, u32)) {
        match side.and_then(|side| self.sums_by(side)) {
            Some(sums) => sums.iter().for_each(|(kind, at, count)| visit(*kind, *at, *count)),
            None => self.places().for_each(|(kind, at)| visit(kind, at, 1)),
        }
    }

    /// H6: those that it visits although another of these counts, which are of its tick, has accepted them.
    pub fn taken(&self, region: RegionId, all: &Counts) -> impl Iterator<Item = (Kind, Point)> {
        let taken = self.released.iter().filter(move |it| {
            let crossing = Crossing { source: region, to: it.to, number: it.number };
            let there = all.get(&it.to).map(|there| &there.verdicts);
            crossing.owner(there, Behind::default()) == Ownership::Destination
        });
        taken.map(|it| place_of(it.dot))
    }

    /// Those that these regions' counts visit although they have passed through a region with no count, and so one
    /// of the counts has a later copy.
    pub fn passed_on(regions: &[RegionId], all: &Counts) -> Vec<(Kind, Point)> {
        let released = regions.iter().filter_map(|it| all.get(it)).flat_map(|it| &it.released);
        let undecided = Vec::from_iter(released.filter(|it| !all.contains_key(&it.to)));
        let mut most_hops = FxHashMap::from_iter(undecided.iter().map(|it| (it.id, 0)));
        for count in all.values().filter(|_| !undecided.is_empty()) {
            let live = count.travelled.iter().map(|id| (*id, u32::MAX));
            for (id, hops) in live.chain(count.released.iter().map(|it| (it.id, it.hops))) {
                if let Some(most) = most_hops.get_mut(&id) {
                    *most = hops.max(*most);
                }
            }
        }
        let passed = undecided.iter().filter(|it| it.hops < most_hops[&it.id]);
        passed.map(|it| place_of(it.dot)).collect()
    }

    fn places(&self) -> impl Iterator<Item = (Kind, Point)> {
        self.dots.iter().map(|dot| place_of(*dot))
    }

    fn sums_by(&self, side: i32) -> Option<&[Sum]> {
        let level = (0..LEVELS).find(|level| side == 1_000 << level)?;
        let grid = Grid::of_squares(self.bounds, side);
        let (columns, cells) = (grid.columns as usize, grid.columns as usize * grid.rows as usize);
        let sum = || {
            let mut counts = vec![[0; Kind::ALL.len()]; cells];
            for (kind, at) in self.places() {
                grid.cell_at(at).into_iter().for_each(|cell| counts[cell][kind as usize] += 1);
            }
            let sums = counts.into_iter().enumerate().flat_map(|(cell, counts)| {
                let [x, y] = [cell % columns, cell / columns].map(|cells| cells as i32 * side);
                let corner = Point { x: grid.area.min.x + x, y: grid.area.min.y + y };
                Kind::ALL.map(|kind| (kind, corner, counts[kind as usize]))
            });
            sums.filter(|(.., count)| *count > 0).collect()
        };
        (cells <= self.dots.len() / CELL_ENTITIES_MIN)
            .then(|| &self.sums[level].get_or_init(sum)[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_stands_on_the_line_between_two_cells_is_not_moved_over_it() {
        for side in [1_000_000, i32::MAX] {
            let bounds = Rect { min: Point::default(), max: Point { x: side, y: side } };
            let point = Point { x: 256_000, y: side - 1 };
            for kind in Kind::ALL {
                assert_eq!(place_of(dot(bounds, kind, point)), (kind, point));
            }
        }
    }
}
