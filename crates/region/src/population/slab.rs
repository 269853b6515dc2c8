//! Records in pages, which a checkpoint can share without copying them.
//!
//! Changes are scattered, so copying a page on its first write would copy nearly every page
//! within a few ticks of a checkpoint. Instead a shared page takes writes as patches, a record at
//! a time, and folds them in once the checkpoint has let go of it.

use std::{iter, mem, sync::Arc};

use baton_protocol::{Entity, Tick, prefetch};

use super::EntityRecord;

const PAGE_RECORDS: usize = u128::BITS as usize;
const RECORDS_AHEAD: usize = 16;

type Records = Box<[Option<EntityRecord>]>;

/// Where a record is kept. Replicas may use different slots, so a slot must never affect an event
/// or a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot(u32);

impl Slot {
    pub(super) fn page(self) -> usize {
        self.0 as usize / PAGE_RECORDS
    }

    fn line(self) -> usize {
        self.0 as usize % PAGE_RECORDS
    }
}

#[derive(Clone)]
struct SharedPage {
    base: Arc<Records>,
    patches: Vec<(usize, Option<EntityRecord>)>,
}

impl SharedPage {
    fn get(&self, line: usize) -> Option<&EntityRecord> {
        let patch = self.patches.iter().find(|patch| patch.0 == line);
        patch.map_or_else(|| self.base[line].as_ref(), |patch| patch.1.as_ref())
    }

    fn patch(&mut self, line: usize) -> &mut Option<EntityRecord> {
        let found = self.patches.iter().position(|patch| patch.0 == line);
        let index = found.unwrap_or_else(|| {
            self.patches.push((line, self.base[line].clone()));
            self.patches.len() - 1
        });
        &mut self.patches[index].1
    }
}

/// A page as a checkpoint has it.
pub(crate) struct CapturedPage(SharedPage, [Tick; PAGE_RECORDS]);

impl CapturedPage {
    /// Each record, with the tick since which it has been live.
    pub fn records(&self) -> impl Iterator<Item = (&EntityRecord, Tick)> {
        (0..PAGE_RECORDS).filter_map(|line| Some((self.0.get(line)?, self.1[line])))
    }
}

enum Page {
    /// A page with no records, whose memory has been freed.
    Empty,
    Own(Records),
    Shared(Box<SharedPage>),
}

impl Page {
    fn reclaim(&mut self) {
        let Page::Shared(shared) = self else { return };
        let Some(base) = Arc::get_mut(&mut shared.base) else { return };
        let mut records = mem::take(base);
        for (line, record) in shared.patches.drain(..) {
            records[line] = record;
        }
        *self = Page::Own(records);
    }

    fn line_mut(&mut self, line: usize) -> &mut Option<EntityRecord> {
        self.reclaim();
        match self {
            Page::Own(records) => &mut records[line],
            Page::Shared(shared) => shared.patch(line),
            Page::Empty => {
                *self = Page::Own(vec![None; PAGE_RECORDS].into());
                self.line_mut(line)
            }
        }
    }

    fn share(&mut self) -> Option<SharedPage> {
        self.reclaim();
        let shared = match self {
            Page::Empty => return None,
            Page::Shared(shared) => return Some(SharedPage::clone(shared)),
            Page::Own(records) => {
                SharedPage { base: Arc::new(mem::take(records)), patches: Vec::new() }
            }
        };
        *self = Page::Shared(Box::new(shared.clone()));
        Some(shared)
    }
}

#[derive(Default)]
pub(super) struct Slab {
    pages: Vec<Page>,
    /// For each line, the tick since which its entity has been live. A record has no room for it.
    live_since: Vec<[Tick; PAGE_RECORDS]>,
    /// For each page, a bit for each line in use.
    used: Vec<u128>,
    /// The pages that are not full.
    roomy: Vec<usize>,
}

impl Slab {
    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&EntityRecord> {
        match &self.pages[slot.page()] {
            Page::Empty => None,
            Page::Own(records) => records[slot.line()].as_ref(),
            Page::Shared(shared) => shared.get(slot.line()),
        }
    }

    pub fn pages(&self) -> usize {
        self.pages.len()
    }

    #[inline]
    pub fn visit_page<'a>(&'a self, page: usize, mut visit: impl FnMut(&'a Entity)) {
        match &self.pages[page] {
            Page::Empty => {}
            Page::Own(records) => {
                // The processor would fetch too few ahead by itself.
                prefetch(&records[..RECORDS_AHEAD]);
                for (line, record) in records.iter().enumerate() {
                    records.get(line + RECORDS_AHEAD).into_iter().for_each(prefetch);
                    record.iter().for_each(|it| visit(&it.entity));
                }
            }
            Page::Shared(shared) => (0..PAGE_RECORDS)
                .filter_map(|line| shared.get(line))
                .for_each(|it| visit(&it.entity)),
        }
    }

    pub fn prefetch(&self, slot: Slot) {
        match &self.pages[slot.page()] {
            Page::Empty => {}
            Page::Own(records) => prefetch(&records[slot.line()]),
            Page::Shared(shared) => prefetch(&shared.base[slot.line()]),
        }
    }

    /// Prefetches what tells where the record is, and the tick since which it has been live.
    pub fn prefetch_entry(&self, slot: Slot) {
        prefetch(&self.pages[slot.page()]);
        prefetch(&self.live_since[slot.page()][slot.line()]);
    }

    /// The slots that the next records will take.
    pub fn vacancies(&self) -> impl Iterator<Item = Slot> {
        self.roomy.iter().rev().flat_map(|&page| {
            let fuller = |used: &u128| Some(used | (used + 1)).filter(|used| *used != u128::MAX);
            iter::successors(Some(self.used[page]), fuller)
                .map(move |used| Slot((page * PAGE_RECORDS) as u32 + used.trailing_ones()))
        })
    }

    pub fn at(&self, slot: Slot) -> &EntityRecord {
        self.get(slot).expect("the slot is in use")
    }

    pub fn at_mut(&mut self, slot: Slot) -> &mut EntityRecord {
        self.pages[slot.page()].line_mut(slot.line()).as_mut().expect("the slot is in use")
    }

    pub fn live_since(&self, slot: Slot) -> Tick {
        self.live_since[slot.page()][slot.line()]
    }

    pub fn insert(&mut self, record: EntityRecord, live_since: Tick) -> Slot {
        let page = self.roomy.pop().unwrap_or_else(|| {
            self.pages.push(Page::Empty);
            self.live_since.push([Tick(0); PAGE_RECORDS]);
            self.used.push(0);
            self.pages.len() - 1
        });
        let line = self.used[page].trailing_ones() as usize;
        self.used[page] |= 1 << line;
        if self.used[page] != u128::MAX {
            self.roomy.push(page);
        }
        *self.pages[page].line_mut(line) = Some(record);
        self.live_since[page][line] = live_since;
        Slot((page * PAGE_RECORDS + line).try_into().expect("fewer than 2^32 records"))
    }

    pub fn remove(&mut self, slot: Slot) -> EntityRecord {
        let page = slot.page();
        let record = self.pages[page].line_mut(slot.line()).take().expect("the slot is in use");
        if self.used[page] == u128::MAX {
            self.roomy.push(page);
        }
        self.used[page] &= !(1 << slot.line());
        if self.used[page] == 0 {
            self.pages[page] = Page::Empty;
        }
        record
    }

    /// All the records as they are now, whatever happens to them later.
    pub fn share(&mut self) -> Vec<CapturedPage> {
        let pages = self.pages.iter_mut().zip(&self.live_since);
        pages.filter_map(|(page, since)| Some(CapturedPage(page.share()?, *since))).collect()
    }
}
