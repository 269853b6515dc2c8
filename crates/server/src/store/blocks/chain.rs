//! Where in the log one region's blocks are.
//!
//! Only a replay needs the blocks without ticks. They are in no run, and the backfill never fetches them.

use std::{cell::RefCell, collections::BTreeMap, ops::RangeInclusive};

use baton_protocol::*;

use super::series::Series;
use crate::store::log::segment_files::Extent;

pub(crate) struct Chain {
    blocks: Series<Height, Extent>,
    /// The edition of the highest of those.
    edition: EditionId,
    /// By each block's last tick: its first tick and its height.
    ticks: Series<Tick, (Tick, Height)>,
    /// The first height of each unbroken run of blocks, with the hash of the parent that it lacks.
    runs: BTreeMap<Height, Hash>,
    /// The blocks whose events are lost, with their hashes. Any read may find another.
    eventless: RefCell<BTreeMap<Height, Hash>>,
}

impl Chain {
    pub(super) fn new() -> Self {
        let (blocks, ticks, (runs, eventless)) = (Series::new(), Series::new(), Default::default());
        Self { blocks, edition: EditionId::FIRST, ticks, runs, eventless }
    }

    pub fn extents(&self) -> &Series<Height, Extent> {
        &self.blocks
    }

    /// The height and the edition of the newest block.
    pub fn last(&self) -> Option<(Height, EditionId)> {
        self.blocks.last().map(|(height, _)| (*height, self.edition))
    }

    /// The height of the block that holds a tick. If we lack that block, the error has the oldest
    /// later tick that we hold.
    pub fn height_at(&self, tick: Tick) -> Result<Height, Option<Tick>> {
        match self.ticks.first_from(tick) {
            Some(&(_, (first, height))) if first <= tick => Ok(height),
            later => Err(later.map(|(_, (first, _))| *first)),
        }
    }

    /// The height of the last block with ticks below this height, unless we may lack that one.
    pub fn played_below(&self, below: Height) -> Option<Height> {
        let [before, after] = self.ticks.around(|(_, height)| *height < below);
        let &(last, (_, height)) = before?;
        let is_joined = after.is_some_and(|(_, (first, _))| *first == last.next());
        (height.next() == below || is_joined).then_some(height)
    }

    /// The tick after the last of the block that holds this one.
    pub fn after_block_at(&self, tick: Tick) -> Option<Tick> {
        self.ticks.first_from(tick).map(|(last, _)| last.next())
    }

    pub fn newest(&self) -> Tick {
        self.ticks.last().map_or(Tick(0), |(tick, _)| *tick)
    }

    /// The first of the last `keep_ticks`, which clients may still ask for.
    pub fn first_owed(&self, keep_ticks: u32) -> Tick {
        self.newest().minus(keep_ticks).next()
    }

    /// The segment that holds the first of our blocks above this height.
    pub fn segment_after(&self, height: Height) -> Option<u64> {
        self.blocks.first_from(height.next()).map(|(_, extent)| extent.place.segment)
    }

    /// The first height of the newest unbroken run of blocks with events, and the hash of its parent.
    pub fn newest_run(&self) -> Option<(Height, Hash)> {
        let absent = self.runs.last_key_value().map(|(first, parent)| (*first, *parent));
        let eventless =
            self.eventless.borrow().last_key_value().map(|(at, hash)| (at.next(), *hash));
        absent.into_iter().chain(eventless).max_by_key(|(first, _)| *first)
    }

    pub fn eventless_above(&self, height: Height) -> usize {
        self.eventless.borrow().range(height.next()..).count()
    }

    pub(super) fn is_eventless(&self, height: Height) -> bool {
        self.eventless.borrow().contains_key(&height)
    }

    /// Returns whether that is news.
    pub(super) fn note_eventless(&self, height: Height, hash: Hash) -> bool {
        self.eventless.borrow_mut().insert(height, hash).is_none()
    }

    pub(super) fn note_mended(&self, height: Height) {
        self.eventless.borrow_mut().remove(&height);
    }

    pub(super) fn add_block(&mut self, header: &Header, extent: Extent) {
        if self.blocks.last().is_none_or(|(highest, _)| *highest < header.height) {
            self.edition = header.edition;
        }
        self.blocks.insert(header.height, extent);
        if !header.has_ticks() {
            return;
        }
        self.ticks.insert(header.last_tick, (header.first_tick, header.height));
        if let Ok(child) = self.height_at(header.last_tick.next()) {
            self.runs.remove(&child);
        }
        let parent = self.ticks.get(&header.first_tick.minus(1));
        if parent.and_then(|(_, height)| self.blocks.get(height)).is_none() {
            self.runs.insert(header.height, header.parent);
        }
        self.note_mended(header.height);
    }

    pub(super) fn drop_blocks(&mut self, heights: RangeInclusive<Height>) {
        self.blocks.remove(heights);
    }

    pub(super) fn clear(&mut self) {
        *self = Self { edition: self.edition, ..Self::new() };
    }

    pub(super) fn raise_floor(&mut self, floor: CheckpointId) {
        self.blocks.remove(Height(0)..=floor.height);
        self.runs = self.runs.split_off(&floor.height.next());
        self.eventless.get_mut().retain(|height, _| *height > floor.height);
        self.ticks.remove(Tick(0)..=floor.tick);
    }
}
