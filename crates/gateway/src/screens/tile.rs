//! A tile: one region's live entities on a screen.
//!
//! A page holds exactly those whose legs, from its tick on, may meet the tile's area. So an entity is
//! there before it comes into sight. The page drops by itself those that can meet the area no more.

use std::{borrow::Cow, sync::Arc};

use baton_client::Reckoning;
use baton_protocol::{Entity, EntityId, Motion, Name, Point, Rect, RegionId, Status, Tick};

use crate::{
    api,
    filter::Filter,
    mirror::{Row, Thinning, View},
    seen::Seen,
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

/// All that a page is told of an entity. It is a copy, since entities are scattered in memory and a table is
/// written a column at a time.
pub struct Entry {
    pub id: EntityId,
    pub state: api::State,
    pub leg: Motion,
    /// The leg is given from here.
    pub origin: Point,
    /// Kind, agency, commander, priority and hops.
    pub looks: [u32; 5],
    pub name: Option<Name>,
}

impl Entry {
    pub fn new(entity: &Entity, state: api::State, leg: Motion, origin: Point) -> Self {
        let (kind, priority) = (api::Kind::from(entity.kind), entity.extras.label.priority);
        let [agency, keeper] = [entity.agency, entity.keeper()].map(|it| it.0.into());
        let looks = [kind as u32, agency, keeper, priority as u32, entity.hops];
        Self { id: entity.id, state, leg, origin, looks, name: entity.name().map(Cow::into_owned) }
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
    /// Those of which only the state and the leg are news.
    pub moved: Vec<Entry>,
    pub new: Vec<Entry>,
}

impl Tile {
    /// Takes the page from the row that it holds, if any, to the one that it should.
    fn tell(&mut self, was: Option<&Row>, row: Option<&Row>) {
        let Self { reckoning, area, .. } = *self;
        let entry = |row: &Row| {
            let state = Seen::state_of(&row.entity, None).0;
            Entry::new(&row.entity, state, leg(row, reckoning), area.min)
        };
        match (was.map(entry), row.map(entry)) {
            (Some(was), Some(now)) if was.looks == now.looks && was.name == now.name => {
                let origin = was.leg.position(now.leg.since, reckoning.tick_hz);
                self.moved.push(Entry { origin, ..now });
            }
            (_, Some(now)) => self.new.push(now),
            (Some(was), None) => self.gone.push(was.id),
            (None, None) => {}
        }
    }
}

/// What takes a page from `held` to `now`, which is at the view's tick.
pub fn changes(view: &View, filter: &Filter, now: &Cut, held: Option<&Cut>) -> Tile {
    let (region, reckoning, area) = (view.region(), view.reckoning(), now.area);
    let (gone, moved, new) = Default::default();
    let mut tile = Tile { region, reckoning, area, is_whole: true, gone, moved, new };
    let is_wanted = |row: &&Row| now.holds(row, view, filter);
    let held = held.filter(|held| {
        let tell = |was: Option<&Row>, row: Option<&Row>| {
            tile.tell(was.filter(|was| held.holds(was, view, filter)), row.filter(is_wanted));
        };
        held.tick <= now.tick && view.net_changes(held.tick, filter, [held.area, area], tell)
    });
    tile.is_whole = held.is_none();

    if !held.is_some_and(|held| held.is_like(now)) {
        let mut nearby = filter.clone();
        nearby.area = area;
        view.visit_rows(&nearby, |row| {
            if held.is_none_or(|held| row.since <= held.tick) && now.meets(row, view) {
                let was = held.is_some_and(|held| held.holds(row, view, filter));
                if was != is_wanted(&row) {
                    tile.tell(was.then_some(row), (!was).then_some(row));
                }
            }
        });
    }
    tile
}

/// The leg that gives the entity's place and velocity at every tick until it changes.
fn leg(row: &Row, reckoning: Reckoning) -> Motion {
    match row.carrier() {
        carrier if carrier.status == Status::Free => carrier.motion,
        carrier => Motion::still(reckoning.position(carrier), Tick(0)),
    }
}
