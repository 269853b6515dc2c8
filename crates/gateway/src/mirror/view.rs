//! A view: one region at one tick. It stays as it is while its sheet goes on.

use std::sync::{Arc, OnceLock};

use baton_client::{Frozen, Reckoning, Verdicts};
use baton_protocol::{Entity, EntityId, Kinds, Rect, RegionId, Shapes, Tick, Verdict, prefetch};

use super::{
    index::{Cells, Row},
    pages::{Change, OpenReleases, Page},
    sheet::{Ledger, SharedSheet},
};
use crate::{
    filter::{Class, Filter},
    seen::Seen,
};

/// Its sheet forgets nothing from its tick on while it lasts, so never keep one for a caller's sake.
pub struct View {
    sheet: SharedSheet,
    page: Arc<Page>,
    open: OnceLock<OpenReleases>,
    region: RegionId,
    reckoning: Reckoning,
}

/// A traveller or a rider that a region has released.
pub struct Released {
    pub seen: Seen,
    pub to: RegionId,
    pub number: u64,
    pub at: Tick,
}

impl View {
    /// At `tick`, or at the sheet's newest if that is earlier. `None` if it has forgotten that tick.
    pub fn new(shared: SharedSheet, tick: Tick) -> Option<Self> {
        let sheet = shared.read();
        let (tick, mirror) = (tick.min(*sheet.pages.ticks().end()), &sheet.ledger.mirror);
        let page = sheet.pages.open(tick)?;
        let (region, reckoning) = (mirror.region(), Reckoning { tick, ..mirror.reckoning() });
        drop(sheet);
        Some(Self { sheet: shared, page, open: OnceLock::new(), region, reckoning })
    }

    pub fn region(&self) -> RegionId {
        self.region
    }

    pub fn tick(&self) -> Tick {
        self.reckoning.tick
    }

    /// The newest tick that its sheet has by now.
    pub(super) fn newest(&self) -> Tick {
        *self.sheet.read().pages.ticks().end()
    }

    /// Its sheet at a tick that is no earlier, or at its newest.
    pub(super) fn moved_on(&self, tick: Tick) -> Self {
        Self::new(self.sheet.clone(), tick).expect("we hold an earlier page")
    }

    /// Whether it can tell the changes since that tick.
    pub fn recalls(&self, known: Tick) -> bool {
        (*self.sheet.read().pages.ticks().start()..=self.tick()).contains(&known)
    }

    pub fn reckoning(&self) -> Reckoning {
        self.reckoning
    }

    pub fn verdicts(&self) -> &Verdicts {
        &self.page.verdicts
    }

    /// How many are live.
    pub fn population(&self) -> usize {
        self.page.population
    }

    pub fn closed(&self) -> Kinds {
        self.page.closed
    }

    pub fn shapes(&self) -> &Shapes {
        &self.page.shapes
    }

    /// The live entity with this id.
    pub fn row(&self, id: EntityId) -> Option<Row> {
        let sheet = self.sheet.read();
        sheet.pages.row_at(self.tick(), id, sheet.index.get(id)).cloned()
    }

    pub fn get(&self, id: EntityId) -> Option<Seen> {
        self.row(id).map(|row| self.see(row))
    }

    /// The live entities that pass the filter, those that may come to before they change, and a few more.
    pub fn rows(&self, filter: &Filter) -> Vec<Row> {
        let mut rows = Vec::new();
        self.visit_rows(filter, |row| rows.push(row.clone()));
        rows
    }

    /// The same, without copies. The region's feed waits meanwhile.
    pub fn visit_rows(&self, filter: &Filter, visit: impl FnMut(&Row)) {
        self.select(filter, |_| false, visit);
    }

    /// How many live entities pass the filter.
    pub fn count(&self, filter: &Filter) -> usize {
        let (mut taken, mut visited) = (0, 0);
        let take = |row: &Row| {
            taken += usize::from(row.since <= self.tick());
            true
        };
        self.select(filter, take, |row| {
            visited += usize::from(filter.covers(self.reckoning.position(row.carrier())));
        });
        taken + visited
    }

    /// See [`Index::select`](super::index::Index::select). `take` may be offered rows of later ticks.
    fn select(&self, filter: &Filter, take: impl FnMut(&Row) -> bool, mut visit: impl FnMut(&Row)) {
        let sheet = self.sheet.read();
        let mut offer = |row: &Row| {
            if row.since <= self.tick() && filter.admits(&row.entity) {
                visit(row);
            }
        };
        sheet.index.select(filter, take, &mut offer);
        let later = sheet.pages.between(self.tick(), Tick::NEVER).expect("we hold our page");
        let changes = later.flat_map(|page| page.changes(filter));
        changes.filter_map(|change| change.before.as_ref()).for_each(offer);
    }

    /// The live entities that pass the filter.
    pub fn live(&self, filter: &Filter) -> impl Iterator<Item = Seen> {
        let all = self.rows(filter).into_iter().map(|row| self.see(row));
        all.filter(|seen| filter.covers(seen.position))
    }

    pub fn set_aside(&self) -> impl Iterator<Item = Seen> {
        self.page.set_aside.iter().map(|entity| {
            let row = Row { entity: entity.clone(), vehicle: None, since: self.tick() };
            Seen { is_set_aside: true, ..self.see(row) }
        })
    }

    pub fn see(&self, row: Row) -> Seen {
        Seen {
            region: self.region,
            tick: self.tick(),
            position: self.reckoning.position(row.carrier()),
            velocity: self.reckoning.velocity(row.carrier()),
            altitude: row.carrier().extras.fix.and_then(|fix| fix.altitude),
            crossing_to: None,
            is_set_aside: false,
            entity: row.entity,
        }
    }

    /// Visits the changes to the filter's classes after the tick `known`. Returns false instead if some are forgotten.
    pub fn changes_since(&self, known: Tick, filter: &Filter, visit: impl FnMut(&Change)) -> bool {
        let sheet = self.sheet.read();
        let Some(pages) = sheet.pages.between(known, self.tick()) else { return false };
        pages.flat_map(|page| page.changes(filter)).for_each(visit);
        true
    }

    /// Visits each entity of the filter's classes that has changed after the tick `known`, as it was then and
    /// as it is now. A row that cannot meet either area may be left out, or be another that cannot.
    /// Returns false instead if some changes are forgotten. The region's feed does not wait for it.
    pub fn net_changes(
        &self,
        known: Tick,
        filter: &Filter,
        areas: [Rect; 2],
        mut visit: impl FnMut(Option<&Row>, Option<&Row>),
    ) -> bool {
        let copy = |pages| Vec::from_iter(Iterator::cloned(pages));
        let Some(pages) = self.sheet.read().pages.between(known, self.tick()).map(copy) else {
            return false;
        };
        let areas = areas.map(|area| Cells::of(area, self.reckoning.bounds));
        let changes = pages.iter().flat_map(|page| page.changes(filter));
        let mut near = Vec::from_iter(changes.filter(|it| areas.iter().any(|at| it.is_near(*at))));
        let rows = near.iter().flat_map(|it| it.before.iter().chain(&it.row));
        rows.for_each(|row| prefetch(&*row.entity));
        near.sort_by_key(|change| change.id);
        for its_own in near.chunk_by(|a, b| a.id == b.id) {
            let was = its_own[0].before.as_ref().filter(|row| row.since <= known);
            visit(was, its_own[its_own.len() - 1].row.as_ref());
        }
        true
    }

    /// The open releases that the filter admits, whatever their places and labels. `heard_to` says how
    /// far the reader has heard a neighbour. What has since been settled as accepted there is listed too.
    pub fn released(&self, filter: &Filter, heard_to: impl Fn(RegionId) -> Tick) -> Vec<Released> {
        let (mut released, tick) = (self.open(filter, |_| true), self.tick());
        let sheet = self.sheet.read();
        let since = |to| Some(heard_to(to)).filter(|it| *it < tick).unwrap_or(Tick::NEVER);
        let departed = sheet.ledger.departures.settled(since);
        let departed = departed.filter(|it| it.at <= tick && it.verdict == Verdict::Accept);
        released.extend(departed.flat_map(|it| self.see_members(&it.frozen, filter, false)));
        released
    }

    /// Only the open ones, and only to some neighbours.
    pub fn open(&self, filter: &Filter, is_wanted: impl Fn(RegionId) -> bool) -> Vec<Released> {
        let (sheet, tick) = (self.sheet.read(), self.tick());
        let Ledger { mirror, departures, .. } = &sheet.ledger;
        if !departures.neighbours().iter().any(|to| is_wanted(*to)) {
            return Vec::new();
        }
        let open = self.open.get_or_init(|| sheet.pages.open_releases(tick));
        let open = open.get_or_init(|| {
            let settled_since = departures.settled(|_| tick).map(|it| &it.frozen);
            let open = mirror.frozen().chain(settled_since).filter(|it| it.released_at <= tick);
            open.flat_map(|it| it.members().map(|each| (Class::of(each), (it.to, it.number))))
                .collect()
        });
        let open = open.wanted_by(filter).filter(|(to, _)| is_wanted(*to));
        let open =
            open.filter_map(|(to, n)| mirror.release(to, n).or_else(|| departures.release(to, n)));
        open.flat_map(|frozen| self.see_members(frozen, filter, true)).collect()
    }

    fn see_members(
        &self,
        frozen: &Frozen,
        filter: &Filter,
        is_open: bool,
    ) -> impl Iterator<Item = Released> {
        let members = frozen.members().filter(|entity| filter.admits_but_for_label(entity));
        members.map(move |entity| self.see_released(frozen, entity, is_open))
    }

    /// Once it has departed, this region has no news of it. So it keeps the tick at which it reached the
    /// border, and is stale.
    fn see_released(&self, frozen: &Frozen, entity: &Entity, is_open: bool) -> Released {
        let Frozen { to, number, released_at, stops_at, entity: ref traveller, .. } = *frozen;
        let seen = Seen {
            entity: entity.clone().into(),
            region: self.region,
            tick: if is_open { self.tick() } else { self.tick().min(stops_at) },
            position: self.reckoning.frozen_position(traveller, stops_at),
            velocity: self.reckoning.frozen_velocity(traveller, stops_at),
            altitude: traveller.extras.fix.and_then(|fix| fix.altitude),
            crossing_to: Some(to),
            is_set_aside: false,
        };
        Released { seen, to, number, at: released_at }
    }

    /// Those whose releases were settled as accepted after `known`, as they left.
    pub fn handed_over(&self, known: Tick, is_wanted: impl Fn(&Entity) -> bool) -> Vec<Seen> {
        let sheet = self.sheet.read();
        let settled = sheet.ledger.departures.settled(|_| known);
        let accepted = settled.filter(|it| it.at <= self.tick() && it.verdict == Verdict::Accept);
        let members = accepted.flat_map(|it| it.frozen.members().map(|each| (&it.frozen, each)));
        let wanted = members.filter(|(_, entity)| is_wanted(entity));
        wanted.map(|(frozen, entity)| self.see_released(frozen, entity, false).seen).collect()
    }

    /// Whether [`Self::released`] can list all who have left for a region that is heard up to `heard_to`.
    pub fn recalls_departures(&self, to: RegionId, heard_to: Tick) -> bool {
        heard_to >= self.tick() || self.sheet.read().ledger.departures.has_all(to, heard_to)
    }

    /// Whether the entity has been released or retired here after `tick`.
    pub fn has_left_since(&self, id: EntityId, tick: Tick) -> bool {
        self.sheet.read().ledger.departures.last_exit(id, self.tick()) > Some(tick)
    }

    pub fn has_retired(&self, id: EntityId) -> bool {
        self.sheet.read().ledger.departures.retired_at(id).is_some_and(|at| at <= self.tick())
    }
}
