//! A sheet: one region as it is now, indexed, with a page for each of its last ticks. A page has what its
//! tick replaced, so a reader can look back, and one copy of the region serves readers at many ticks.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
    sync::{Arc, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard},
    time::Duration,
};

use baton_client::{Error, Frozen, Mirror, Verdicts, VerifiedBlock, VerifiedCheckpoint};
use baton_protocol::{Entity, EntityId, Rect, RegionId, Status, Tick, World};
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use super::{
    departures::Departures,
    index::{Index, Row},
    touches::Touches,
};
use crate::filter::{Class, Filter};

/// A page is kept for at least this long. It covers a reader's wait for a region that is late.
const PAGE_TIME: Duration = Duration::from_secs(2);
/// After that, pages are kept while they have fewer changes than this, or than a quarter of the region's
/// entities. A page counts as `PAGE_WEIGHT` changes itself.
const CHANGES_KEPT: usize = 4_096;
const PAGE_WEIGHT: usize = 2;
/// The most exits that are kept in case a stale region turns out to have an earlier release.
const SPARE_EXITS_MAX: usize = 1 << 18;

/// What a region's checkpoint and blocks say, as of the last tick that was applied.
pub struct Ledger {
    pub mirror: Mirror,
    pub departures: Departures,
    verdicts: Verdicts,
}

impl Ledger {
    pub fn new(world: &World, checkpoint: VerifiedCheckpoint) -> Self {
        let (verdicts, retired) = (Verdicts::at(world, &checkpoint), checkpoint.retired.clone());
        let mirror = Mirror::new(world, checkpoint);
        Self { departures: Departures::new(&mirror, retired), mirror, verdicts }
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

    fn page(&self, changes: Vec<Change>) -> Arc<Page> {
        let set_aside = self.mirror.set_aside().cloned().map(Arc::new).collect();
        let (tick, verdicts) = (self.tick(), self.verdicts.clone());
        let mut classes = Vec::with_capacity(changes.len());
        for (change, place) in changes.iter().zip(0..) {
            let before = change.before.as_ref().map(|row| Class::of(&row.entity));
            let after = change.after.map(|(class, _)| class).filter(|it| Some(*it) != before);
            classes.extend(before.into_iter().chain(after).map(|class| (class, place)));
        }
        let (applied, crossing) = (Instant::now(), OnceLock::new());
        Arc::new(Page { tick, applied, changes, classes, crossing, verdicts, set_aside })
    }
}

/// One tick of a region. While a reader holds it, neither it nor a later one is forgotten.
pub struct Page {
    pub tick: Tick,
    applied: Instant,
    /// In order of id.
    changes: Vec<Change>,
    /// Each change's class and place. Every watch of the region runs through these, and reads few changes.
    classes: Vec<(Class, u32)>,
    /// The classes of those whose releases are open, once a reader has asked.
    pub crossing: OnceLock<FxHashSet<Class>>,
    pub verdicts: Verdicts,
    pub set_aside: Vec<Arc<Entity>>,
}

impl Page {
    pub fn change_of(&self, id: EntityId) -> Option<&Change> {
        self.changes.get(self.changes.binary_search_by_key(&id, |change| change.id).ok()?)
    }

    /// The changes to entities of the classes that the filter wants.
    pub fn changes(&self, filter: &Filter) -> impl Iterator<Item = &Change> {
        let wanted = self.classes.iter().filter(|(class, _)| filter.wants(*class));
        // One has two classes if a forgery and the real entity have changed places.
        let mut last = None;
        let places =
            wanted.map(|(_, place)| *place).filter(move |it| last.replace(*it) != Some(*it));
        places.map(|place| &self.changes[place as usize])
    }

    fn weight(&self) -> usize {
        PAGE_WEIGHT + self.changes.len() + self.set_aside.len()
    }
}

/// A live entity that has changed, come or gone.
pub struct Change {
    pub id: EntityId,
    pub before: Option<Row>,
    /// Its class and its [reach](Row::reach), unless it has gone.
    pub after: Option<(Class, Rect)>,
}

pub struct Sheet {
    pub ledger: Ledger,
    pub index: Index,
    touches: Touches,
    /// One for each tick, oldest first. There is always one.
    pages: VecDeque<Arc<Page>>,
    weight: usize,
}

impl Sheet {
    fn new(ledger: Ledger) -> Self {
        let (mirror, page) = (&ledger.mirror, ledger.page(Vec::new()));
        let mut index = Index::new(mirror.reckoning().bounds, mirror.entities().len());
        for (row, reach) in mirror.entities().filter_map(|entity| ledger.row(entity.id)) {
            index.put(row, reach);
        }
        let touches = Touches::new(mirror);
        Self { ledger, index, touches, weight: page.weight(), pages: [page].into() }
    }

    /// The ticks at which it can be read.
    pub fn ticks(&self) -> RangeInclusive<Tick> {
        self.pages[0].tick..=self.pages[self.pages.len() - 1].tick
    }

    /// The pages from that of `tick` on. `None` if that one is forgotten.
    pub fn pages_from(&self, tick: Tick) -> Option<impl Iterator<Item = &Arc<Page>>> {
        let skipped = tick.0.checked_sub(self.ticks().start().0)? as usize;
        Some(self.pages.range(skipped.min(self.pages.len())..))
    }

    /// Applies the block's new ticks. After an error, only the ticks before it can be read.
    pub fn apply(&mut self, block: &VerifiedBlock) -> Result<(), Error> {
        let known = self.ledger.tick();
        for (tick, events) in block.ticks.iter().filter(|(tick, _)| known < *tick) {
            let mut ids = Touches::returning(&self.ledger.mirror, events);
            self.ledger.apply_until(block, *tick)?;
            self.touches.list(&self.ledger.mirror, events, &mut ids);
            let changes = ids.into_iter().map(|id| self.refile(id)).collect();
            let page = self.ledger.page(changes);
            self.weight += page.weight();
            self.pages.push_back(page);
        }
        Ok(())
    }

    fn refile(&mut self, id: EntityId) -> Change {
        let row = self.ledger.row(id);
        let after = row.as_ref().map(|(row, reach)| (Class::of(&row.entity), *reach));
        let before = match row {
            Some((row, reach)) => self.index.put(row, reach),
            None => self.index.remove(id),
        };
        Change { id, before, after }
    }

    /// Forgets the pages before `optional`, and up to `allowance` of those in it if they are old and too many.
    pub fn forget(&mut self, optional: Range<Tick>, mut allowance: usize) {
        let most = CHANGES_KEPT.max(self.index.len() / 4);
        while self.pages.len() > 1 && Arc::strong_count(&self.pages[0]) == 1 {
            let page = &self.pages[0];
            let is_spare = || self.weight > most && page.applied.elapsed() > PAGE_TIME;
            if optional.contains(&page.tick) && allowance > 0 && is_spare() {
                allowance -= 1;
            } else if page.tick >= optional.start {
                break;
            }
            self.weight -= page.weight();
            self.pages.pop_front();
        }
    }

    /// Whether it has an entity with this id now: live, frozen or set aside.
    pub fn holds(&self, id: EntityId) -> bool {
        let Ledger { mirror, departures, .. } = &self.ledger;
        let is_frozen = || mirror.frozen().flat_map(Frozen::members).any(|it| it.id == id);
        self.index.get(id).is_some()
            || (departures.last_exit(id, mirror.tick()).is_some() && is_frozen())
            || mirror.set_aside().any(|entity| entity.id == id)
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
    let is_full = exits > SPARE_EXITS_MAX + CHANGES_KEPT * loaded.len();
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
    for (_, sheet) in &loaded {
        let is_needed = |id, tick| tick >= known_until || ids.contains(&id);
        sheet.write().ledger.departures.keep_exits(is_needed);
    }
}
