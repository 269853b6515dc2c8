//! A region's last ticks. Each has a page with what it replaced, so a reader can look back, and one copy of
//! the region serves readers at many ticks.

use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_client::{Mirror, Reckoning, Verdicts};
use baton_protocol::{Entity, EntityId, Holding, Kinds, Rect, RegionId, Shapes, Tick, prefetch};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{
    index::{Cells, Row},
    touches::Returning,
};
use crate::filter::{Class, Filter};

/// A page is kept for at least this long. It covers a reader's wait for a region that is late.
const PAGE_TIME: Duration = Duration::from_secs(2);
/// After that, pages are kept while they take less than this, or than `BYTES_EACH` for each of the region's entities.
const BYTES_KEPT: usize = 1 << 20;
const BYTES_EACH: usize = 64;
/// The open releases are listed for so many of the ticks that were last read. A crowd makes each list large.
const OPEN_LISTS: usize = 4;
/// So many times more are kept for a reader that is behind and still reading. To load the region again
/// would only put a busy gateway further behind.
const LEEWAY: usize = 4;

/// A live entity that has changed, come or gone.
pub struct Change {
    pub id: EntityId,
    pub before: Option<Row>,
    /// Its class and its [reach](Row::reach), unless it has gone.
    pub after: Option<(Class, Rect)>,
    /// What it has become.
    pub row: Option<Row>,
    /// The reaches of `before` and of `row`. With them a reader of a part of the region passes most changes by.
    reaches: [Option<Cells>; 2],
    /// The tick of its last change before this one, or zero if that is forgotten.
    previous: Tick,
}

impl Change {
    pub fn is_near(&self, area: Cells) -> bool {
        self.reaches.iter().flatten().any(|reach| reach.meets(area))
    }

    /// With the entity as it was, and whatever that does not share with what it has become.
    fn bytes(&self) -> usize {
        let [was, is] = [&self.before, &self.row].map(|row| row.as_ref().map(|it| &*it.entity));
        let own = was.map_or(0, |was| {
            let shares =
                is.is_some_and(|is| is.plan == was.plan && is.attributes == was.attributes);
            if shares { was.extras.held_bytes() } else { Holding::of(was).bytes }
        });
        size_of::<Self>() + size_of::<Entity>() + own as usize
    }
}

/// Things, each under every class that it concerns. Every watch of a region runs through these, so they are
/// small and side by side.
pub struct ByClass<T>(Vec<(Class, T)>);

impl<T: Copy + PartialEq> ByClass<T> {
    pub fn wanted_by(&self, filter: &Filter) -> impl Iterator<Item = T> {
        let (wanted, mut last) = (self.0.iter().filter(|(class, _)| filter.wants(*class)), None);
        wanted.map(|(_, thing)| *thing).filter(move |it| last.replace(*it) != Some(*it))
    }
}

/// A thing's classes must come together.
impl<T: PartialEq> FromIterator<(Class, T)> for ByClass<T> {
    fn from_iter<I: IntoIterator<Item = (Class, T)>>(all: I) -> Self {
        let mut all = Vec::from_iter(all);
        all.dedup();
        all.shrink_to_fit();
        Self(all)
    }
}

/// One tick of a region. While a reader holds it, neither it nor a later one is forgotten. A weak hold is a
/// [`Bookmark`].
pub struct Page {
    tick: Tick,
    applied: Instant,
    /// How many milliseconds after that it was last opened.
    read_ms: AtomicU64,
    /// In order of id.
    changes: Vec<Change>,
    places: ByClass<u32>,
    pub verdicts: Verdicts,
    pub set_aside: Vec<Arc<Entity>>,
    pub population: usize,
    pub closed: Kinds,
    pub shapes: Shapes,
    /// What it takes to keep it as well as the page before.
    bytes: usize,
}

impl Page {
    /// The changes to entities of the classes that the filter wants.
    pub fn changes(&self, filter: &Filter) -> impl Iterator<Item = &Change> {
        self.places.wanted_by(filter).map(|place| &self.changes[place as usize])
    }
}

/// A layer that has changed is a copy, and the old one keeps the shapes that have been replaced.
fn bytes_replaced(before: &Shapes, after: &Shapes) -> usize {
    let changed = before
        .layers()
        .filter(|(owner, it)| !after.of(*owner).is_some_and(|now| Arc::ptr_eq(it, now)));
    let records = changed.flat_map(|(owner, it)| it.records().iter().map(move |it| (owner, it)));
    let bytes = records.map(|(owner, (key, record))| {
        let stays = after.get(owner, key).is_some_and(|now| now.tick == record.tick);
        size_of_val(key) + size_of_val(record) + if stays { 0 } else { record.bytes.len() }
    });
    bytes.sum()
}

/// The releases that are open at one tick, once a reader has listed them.
pub type OpenReleases = Arc<OnceLock<ByClass<(RegionId, u64)>>>;

/// Keeps a tick and all later ones for a reader that is waiting its turn, as far as the [`LEEWAY`] goes. So
/// however a caller renews one, it cannot have them kept for ever.
pub struct Bookmark {
    _page: Weak<Page>,
}

pub struct Pages {
    /// One for each tick, oldest first. There is always one.
    pages: VecDeque<Arc<Page>>,
    oldest: Tick,
    bytes: usize,
    /// The newest is last.
    open: Mutex<VecDeque<(Tick, OpenReleases)>>,
    /// When each went, of those that the pages mention and that are not live now.
    gone: FxHashMap<EntityId, Tick>,
}

impl Pages {
    pub fn new(mirror: &Mirror, verdicts: &Verdicts) -> Self {
        let (pages, bytes, open, gone) = Default::default();
        let mut all = Self { pages, oldest: mirror.tick(), bytes, open, gone };
        all.add(mirror, verdicts, Vec::new(), &Returning::default());
        all
    }

    pub fn ticks(&self) -> RangeInclusive<Tick> {
        self.oldest..=self.oldest.plus(self.pages.len() as u32 - 1)
    }

    /// Makes a change for the next page.
    pub fn change(
        &mut self,
        id: EntityId,
        before: Option<Row>,
        after: Option<(Row, Rect)>,
        now: Reckoning,
    ) -> Change {
        let reach_before = before.as_ref().map(|it| it.reach(Reckoning { tick: it.since, ..now }));
        let reaches = [reach_before, after.as_ref().map(|(_, reach)| *reach)];
        let reaches = reaches.map(|reach| Some(Cells::of(reach?, now.bounds)));
        let previous = before.as_ref().map(|row| row.since).or_else(|| self.gone.remove(&id));
        if after.is_none() {
            self.gone.insert(id, self.ticks().end().next());
        }
        let class_and_reach = after.as_ref().map(|(row, reach)| (Class::of(&row.entity), *reach));
        let (row, after) = (after.map(|(row, _)| row), class_and_reach);
        Change { id, before, after, row, reaches, previous: previous.unwrap_or_default() }
    }

    /// Adds the page of the mirror's tick.
    pub fn add(
        &mut self,
        mirror: &Mirror,
        verdicts: &Verdicts,
        changes: Vec<Change>,
        returning: &Returning,
    ) {
        let places =
            changes.iter().zip(0..).flat_map(|(Change { id, before, after, .. }, place)| {
                let before = before.iter().map(|row| Class::of(&row.entity));
                let before = before.chain(returning.get(id).copied());
                before.chain(after.map(|(class, _)| class)).map(move |class| (class, place))
            });
        let set_aside = Vec::from_iter(mirror.set_aside().cloned().map(Arc::new));
        let replaced = self.pages.back().map_or(0, |last| {
            bytes_replaced(&last.shapes, mirror.shapes()) + verdicts.bytes_beside(&last.verdicts)
        });
        let changed: usize = changes.iter().map(Change::bytes).sum();
        let page = Page {
            bytes: size_of::<Page>() + replaced + changed + set_aside.len() * size_of::<Entity>(),
            tick: mirror.tick(),
            applied: Instant::now(),
            read_ms: AtomicU64::new(0),
            places: places.collect(),
            changes,
            verdicts: verdicts.clone(),
            population: mirror.unsorted().len(),
            closed: mirror.closed(),
            shapes: mirror.shapes().clone(),
            set_aside,
        };
        self.bytes += page.bytes;
        self.pages.push_back(page.into());
    }

    fn get(&self, tick: Tick) -> Option<&Arc<Page>> {
        self.pages.get(tick.0.checked_sub(self.oldest.0)? as usize)
    }

    /// The page of this tick, for a reader to hold.
    pub fn open(&self, tick: Tick) -> Option<Arc<Page>> {
        let page = self.get(tick)?;
        page.read_ms.store(page.applied.elapsed().as_millis() as u64, Relaxed);
        Some(page.clone())
    }

    /// Readers of one tick share them, as long as they come at about the same time.
    pub fn open_releases(&self, tick: Tick) -> OpenReleases {
        let mut open = self.open.lock().expect("listing does not panic");
        if let Some((_, list)) = open.iter().find(|(at, _)| *at == tick) {
            return list.clone();
        } else if open.len() == OPEN_LISTS {
            open.pop_front();
        }
        let list = OpenReleases::default();
        open.push_back((tick, list.clone()));
        list
    }

    /// At this tick, or else at the newest.
    pub fn bookmark(&self, tick: Option<Tick>) -> Bookmark {
        let page = tick.and_then(|tick| self.get(tick)).or(self.pages.back());
        Bookmark { _page: page.map(Arc::downgrade).unwrap_or_default() }
    }

    /// The pages after the tick `known`, up to `last`. `None` if that of `known` is forgotten.
    pub fn between(&self, known: Tick, last: Tick) -> Option<impl Iterator<Item = &Arc<Page>>> {
        let skipped = known.0.checked_sub(self.oldest.0)? as usize + 1;
        Some(self.pages.range(skipped.min(self.pages.len())..).take(last.since(known) as usize))
    }

    /// The entity as it was live at a tick that is not forgotten, given how it is `now`.
    pub fn row_at<'a>(&'a self, tick: Tick, id: EntityId, now: Option<&'a Row>) -> Option<&'a Row> {
        let mut since = now.map(|row| row.since).or_else(|| self.gone.get(&id).copied())?;
        let mut row = now;
        while since > tick {
            let changes = &self.get(since)?.changes;
            let change = &changes[changes.binary_search_by_key(&id, |it| it.id).ok()?];
            (row, since) = (change.before.as_ref(), change.previous);
        }
        row
    }

    /// Forgets the pages before `optional`, and up to `allowance` of those in it if they are old, and too large
    /// for a region with so many `entities`.
    pub fn forget(&mut self, optional: Range<Tick>, mut allowance: usize, entities: usize) {
        let most = BYTES_KEPT.max(entities * BYTES_EACH);
        while self.pages.len() > 1 && Arc::strong_count(&self.pages[0]) == 1 {
            let page = &self.pages[0];
            let is_excess = self.bytes > LEEWAY * most;
            let read_ms = if is_excess { 0 } else { page.read_ms.load(Relaxed) };
            let is_old = || page.applied.elapsed() > PAGE_TIME + Duration::from_millis(read_ms);
            let is_marked = Arc::weak_count(page) > 0;
            let may_go = is_excess || (allowance > 0 && self.bytes > most && !is_marked);
            if optional.contains(&page.tick) && may_go && is_old() {
                allowance = allowance.saturating_sub(1);
            } else if page.tick >= optional.start {
                break;
            }
            // Their rows are about to be dropped, and have long left the processor's caches.
            let rows = page.changes.iter().flat_map(|it| it.before.iter().chain(&it.row));
            rows.for_each(|row| prefetch(&*row.entity));
            for Change { id, .. } in page.changes.iter().filter(|it| it.after.is_none()) {
                if self.gone.get(id) == Some(&page.tick) {
                    self.gone.remove(id);
                }
            }
            (self.oldest, self.bytes) = (page.tick.next(), self.bytes - page.bytes);
            self.pages.pop_front();
        }
    }
}
