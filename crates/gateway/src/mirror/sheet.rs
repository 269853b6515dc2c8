//! A sheet: one region as it is now, indexed, with [`Pages`] for its last ticks.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use baton_client::{Error, Frozen, Mirror, Verdicts, VerifiedBlock, VerifiedCheckpoint};
use baton_protocol::{EntityId, Event, Rect, RegionId, Status, Tick, World, prefetch};
use rustc_hash::FxHashSet;

use super::{
    departures::Departures,
    index::{Index, Row},
    pages::{Change, Pages},
    touches::Touches,
};

/// The most exits that are kept in case a stale region turns out to have an earlier release.
const SPARE_EXITS_MAX: usize = 1 << 18;
/// And so many more for each sheet, whose own pages need some.
const EXITS_EACH: usize = 4_096;

/// What a region's checkpoint and blocks say, as of the last tick that was applied.
pub struct Ledger {
    pub mirror: Mirror,
    pub departures: Departures,
    pub verdicts: Verdicts,
}

impl Ledger {
    pub fn new(world: &World, checkpoint: VerifiedCheckpoint) -> Self {
        let (verdicts, retired) = (Verdicts::at(world, &checkpoint), checkpoint.retired.clone());
        let mirror = Mirror::new(world, checkpoint);
        Self { departures: Departures::new(world, &mirror, retired), mirror, verdicts }
    }

    pub fn tick(&self) -> Tick {
        self.mirror.tick()
    }

    /// Applies the block's new ticks up to `last`.
    pub fn apply_until(&mut self, block: &VerifiedBlock, last: Tick) -> Result<(), Error> {
        let new = self.tick().next()..=last;
        for (tick, events) in block.ticks.iter().filter(|(tick, _)| new.contains(tick)) {
            self.departures.note_settled(&self.mirror, *tick, events);
            self.mirror.apply_until(block, *tick)?;
            self.departures.note_exits(&self.mirror, events);
            events.iter().for_each(|event| self.verdicts.note(event));
        }
        Ok(())
    }

    fn row(&self, id: EntityId) -> Option<(Row, Rect)> {
        let entity = self.mirror.shared(id)?.clone();
        let vehicle = match entity.status {
            Status::Aboard(vehicle) => self.mirror.shared(vehicle).cloned(),
            _ => None,
        };
        let row = Row { entity, vehicle, since: self.tick() };
        let reach = row.reach(self.mirror.reckoning());
        Some((row, reach))
    }
}

pub struct Sheet {
    pub ledger: Ledger,
    pub index: Index,
    touches: Touches,
    pub pages: Pages,
}

impl Sheet {
    fn new(ledger: Ledger) -> Self {
        let mirror = &ledger.mirror;
        let mut index = Index::new(mirror.reckoning().bounds, mirror.unsorted().len());
        for (row, reach) in mirror.entities().filter_map(|entity| ledger.row(entity.id)) {
            index.put(row, reach);
        }
        let (touches, pages) = (Touches::new(mirror), Pages::new(mirror, &ledger.verdicts));
        Self { ledger, index, touches, pages }
    }

    /// Applies the block's new ticks. After an error, only the ticks before it can be read.
    pub fn apply(&mut self, block: &VerifiedBlock) -> Result<(), Error> {
        let known = self.ledger.tick();
        for (tick, events) in block.ticks.iter().filter(|(tick, _)| known < *tick) {
            self.warm(events);
            let returning = Touches::returning(&self.ledger.mirror, events);
            let mut ids = Vec::from_iter(returning.keys().copied());
            self.ledger.apply_until(block, *tick)?;
            self.touches.list(&self.ledger.mirror, events, &mut ids);
            let changes = ids.into_iter().map(|id| self.refile(id)).collect();
            self.pages.add(&self.ledger.mirror, &self.ledger.verdicts, changes, &returning);
        }
        Ok(())
    }

    /// Entities are scattered in memory. Asked for side by side, they come in about the time of one.
    fn warm(&self, events: &[Event]) {
        let ids = events.iter().filter_map(|event| match event {
            Event::Moved { id, .. } | Event::Released { id, .. } => Some(*id),
            Event::Reported(reported) => Some(reported.id),
            _ => None,
        });
        ids.clone().filter_map(|id| self.ledger.mirror.get(id)).for_each(prefetch);
        self.index.warm(ids);
    }

    fn refile(&mut self, id: EntityId) -> Change {
        let after = self.ledger.row(id);
        let before = match after.clone() {
            Some((row, reach)) => self.index.put(row, reach),
            None => self.index.remove(id),
        };
        self.pages.change(id, before, after, self.ledger.mirror.reckoning())
    }

    /// See [`Pages::forget`].
    pub fn forget(&mut self, optional: Range<Tick>, allowance: usize) {
        self.pages.forget(optional, allowance, self.index.len());
    }

    /// Whether it has an entity with this id now, live or set aside.
    pub fn keeps(&self, id: EntityId) -> bool {
        self.index.get(id).is_some() || self.ledger.mirror.set_aside().any(|entity| entity.id == id)
    }

    /// The destination and the number of each open release of this id.
    pub fn releases_of(&self, id: EntityId) -> Vec<(RegionId, u64)> {
        let Ledger { mirror, departures, .. } = &self.ledger;
        let open =
            departures.last_exit(id, mirror.tick()).into_iter().flat_map(|_| mirror.frozen());
        let its_own = open.filter(|frozen| frozen.members().any(|it| it.id == id));
        its_own.map(|frozen| (frozen.to, frozen.number)).collect()
    }
}

/// A sheet that one task writes, and any number read. Nobody holds its lock while waiting for anything.
#[derive(Clone)]
pub struct SharedSheet(Arc<RwLock<Sheet>>);

impl SharedSheet {
    pub(super) fn new(ledger: Ledger) -> Self {
        Self(Arc::new(RwLock::new(Sheet::new(ledger))))
    }

    pub(super) fn read(&self) -> RwLockReadGuard<'_, Sheet> {
        self.0.read().expect("the feed has not panicked")
    }

    pub(super) fn write(&self) -> RwLockWriteGuard<'_, Sheet> {
        self.0.write().expect("the feed has not panicked")
    }
}

/// Forgets the [departures](Departures) that no picture of these sheets can need. Each comes with the
/// oldest tick at which it may be read, and is `None` while it is loading.
pub fn forget_departures(sheets: impl Iterator<Item = (RegionId, Tick, Option<SharedSheet>)>) {
    let (mut oldest_of, mut loaded) = (BTreeMap::<RegionId, Tick>::new(), Vec::new());
    for (region, oldest, sheet) in sheets {
        oldest_of.entry(region).and_modify(|it| *it = oldest.min(*it)).or_insert(oldest);
        loaded.extend(sheet.map(|sheet| (oldest, sheet)));
    }
    let exits: usize = loaded.iter().map(|(_, it)| it.read().ledger.departures.exits()).sum();
    let is_full = exits > SPARE_EXITS_MAX + EXITS_EACH * loaded.len();
    // Every release before this tick is known. So an exit before it matters only if one of them has its id.
    let known_until = if is_full { oldest_of.values().max() } else { oldest_of.values().min() };
    let (known_until, mut ids) = (known_until.copied().unwrap_or_default(), FxHashSet::default());
    for (oldest, sheet) in &loaded {
        let Ledger { mirror, departures, .. } = &mut sheet.write().ledger;
        departures.forget_settled(*oldest, |to| oldest_of.get(&to).copied().unwrap_or(Tick::NEVER));
        let settled = departures.settled(|_| Tick(0)).map(|settled| &settled.frozen);
        let old = settled.chain(mirror.frozen()).filter(|it| it.released_at < known_until);
        ids.extend(old.flat_map(Frozen::members).map(|entity| entity.id));
    }
    for (oldest, sheet) in &loaded {
        let is_needed = |id, tick| tick >= known_until.min(*oldest) || ids.contains(&id);
        sheet.write().ledger.departures.keep_exits(is_needed);
    }
}
