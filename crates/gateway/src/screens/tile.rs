//! A tile: one region's live entities on a screen.
//!
//! A page holds exactly those whose legs, from its tick on, may meet the tile's area. So an entity is
//! there before it comes into sight. The page drops by itself those that can meet the area no more.

use std::sync::Arc;

use baton_client::Reckoning;
use baton_protocol::{EntityId, Motion, Rect, RegionId, Status, Tick, prefetch};
use rustc_hash::FxHashMap;

use crate::{
    filter::Filter,
    mirror::{Change, Row, Thinning, View},
};

/// Which of the entities that a filter admits are in a tile.
pub struct Cut {
    pub tick: Tick,
    pub area: Rect,
    pub thinning: Option<Arc<Thinning>>,
}

impl Cut {
    fn meets(&self, row: &Row, view: &View) -> bool {
        row.reach(Reckoning { tick: self.tick, ..view.reckoning() }).overlaps(&self.area)
    }

    fn holds(&self, row: &Row, view: &View, filter: &Filter) -> bool {
        self.meets(row, view)
            && filter.admits(&row.entity)
            && self.thinning.as_ref().is_none_or(|it| it.keeps(&row.entity))
    }

    fn is_like(&self, other: &Self) -> bool {
        let rule = |cut: &Self| cut.thinning.as_ref().map(Arc::as_ptr);
        self.area == other.area && rule(self) == rule(other)
    }
}

/// What a page must do to a tile. The lists are in no order.
pub struct Tile {
    pub region: RegionId,
    pub reckoning: Reckoning,
    pub area: Rect,
    /// The page must begin with nothing.
    pub is_whole: bool,
    pub gone: Vec<EntityId>,
    /// Each with the row that the page holds for it.
    pub changed: Vec<(Row, Row)>,
    pub new: Vec<Row>,
}

/// What takes a page from `held` to `now`, which is at the view's tick.
pub fn changes(view: &View, filter: &Filter, now: &Cut, held: Option<&Cut>) -> Tile {
    // Each entity that has changed, as the page holds it and as it should.
    let mut changed = FxHashMap::<EntityId, [Option<Row>; 2]>::default();
    let held = held.filter(|held| {
        let warm = |Change { before, row, .. }: &Change| {
            before.iter().chain(row).for_each(|row| prefetch(&*row.entity));
        };
        let note = |Change { id, before, row, .. }: &Change| {
            let kept = |row: &Option<Row>, cut: &Cut| {
                row.as_ref().filter(|row| cut.holds(row, view, filter)).cloned()
            };
            changed.entry(*id).or_insert_with(|| [kept(before, held), None])[1] = kept(row, now);
        };
        held.tick <= now.tick
            && view.changes_since(held.tick, filter, warm)
            && view.changes_since(held.tick, filter, note)
    });
    let (region, reckoning, area) = (view.region(), view.reckoning(), now.area);
    let (gone, new, is_whole) = (Vec::new(), Vec::new(), held.is_none());
    let mut tile = Tile { region, reckoning, area, is_whole, gone, changed: Vec::new(), new };

    if !held.is_some_and(|held| held.is_like(now)) {
        let mut nearby = filter.clone();
        nearby.area = area;
        view.visit_rows(&nearby, |row| {
            if now.meets(row, view) && !changed.contains_key(&row.entity.id) {
                let was = held.is_some_and(|held| held.holds(row, view, filter));
                match (was, now.holds(row, view, filter)) {
                    (false, true) => tile.new.push(row.clone()),
                    (true, false) => tile.gone.push(row.entity.id),
                    _ => {}
                }
            }
        });
    }
    for (id, [was, row]) in changed {
        match (was, row) {
            (Some(was), Some(row)) => tile.changed.push((row, was)),
            (None, Some(row)) => tile.new.push(row),
            (Some(_), None) => tile.gone.push(id),
            (None, None) => {}
        }
    }
    tile
}

/// The leg that gives the entity's place and velocity at every tick until it changes.
pub fn leg(row: &Row, reckoning: Reckoning) -> Motion {
    match row.carrier() {
        carrier if carrier.status == Status::Free => carrier.motion,
        carrier => Motion::still(reckoning.position(carrier), Tick(0)),
    }
}
