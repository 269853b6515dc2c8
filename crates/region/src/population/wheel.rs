//! A timing wheel that says which entities to look at in each tick.
//!
//! Its entries are only hints, since each entity's record says when it is really due. A hint is
//! never removed early: one that has gone stale is dropped when its tick comes. That also makes
//! undoing a block easy.
//!
//! It has two levels. With a list for each tick of a revolution, every hint would cost two cache misses.

use std::mem;

use baton_protocol::Tick;

use super::Slot;

/// The ticks in one sector, and the sectors in one revolution.
const SECTOR: u32 = 32;
/// A hint for a later tick is looked at, and put back, once a revolution. So stale ones cannot pile up.
const REVOLUTION: u32 = SECTOR * SECTOR;
const UNFILED_MAX: usize = 512;
/// The room that a spoke keeps from one sector to the next.
const SPOKE_HINTS_KEPT: usize = 64;

type Hint = (Tick, Slot);

pub(super) struct Wheel {
    /// Where the sectors that have been opened end. An undo does not turn it back.
    opened: Tick,
    /// The hints before that, by their place in a sector.
    spokes: [Vec<Hint>; SECTOR as usize],
    /// Those of the revolution that begins there.
    sectors: [Vec<Hint>; SECTOR as usize],
    /// Hints not yet in their sectors. Many are filed at once, so that they share the cache misses.
    unfiled: Vec<Hint>,
}

fn spoke(tick: Tick) -> usize {
    (tick.0 % SECTOR) as usize
}

fn sector(tick: Tick) -> usize {
    (tick.0 / SECTOR % SECTOR) as usize
}

impl Wheel {
    /// One whose first tick is this.
    pub fn new(first: Tick) -> Self {
        let (spokes, sectors, unfiled) = Default::default();
        // Its sector is open already, or a hint for a later revolution could be filed in the past.
        let opened = first.plus(SECTOR - first.0 % SECTOR);
        Self { opened, spokes, sectors, unfiled }
    }

    pub fn add(&mut self, due: Tick, slot: Slot) {
        if due == Tick::NEVER {
            return;
        }
        if due < self.opened {
            return self.spokes[spoke(due)].push((due, slot));
        }
        self.unfiled.push((self.opened.plus(due.since(self.opened) % REVOLUTION), slot));
        if self.unfiled.len() == UNFILED_MAX {
            self.file();
        }
    }

    fn file(&mut self) {
        self.unfiled.drain(..).for_each(|hint| self.sectors[sector(hint.0)].push(hint));
    }

    /// The hints for this tick, each once. No tick may be left out.
    pub fn take(&mut self, now: Tick) -> Vec<Slot> {
        if now >= self.opened {
            self.file();
            let hints = mem::take(&mut self.sectors[sector(self.opened)]);
            hints.into_iter().for_each(|hint| self.spokes[spoke(hint.0)].push(hint));
            self.opened = self.opened.plus(SECTOR);
        }
        let hints = &mut self.spokes[spoke(now)];
        let mut slots = Vec::with_capacity(hints.len());
        slots.extend(hints.extract_if(.., |(due, _)| *due <= now).map(|(_, slot)| slot));
        hints.shrink_to(SPOKE_HINTS_KEPT);
        slots.sort_unstable();
        slots.dedup();
        slots
    }

    /// Puts back a hint taken at `now` if it is for a later revolution. Otherwise it was stale.
    pub fn put_back(&mut self, now: Tick, due: Tick, slot: Slot) {
        if due.0 % REVOLUTION == now.0 % REVOLUTION {
            self.add(due, slot);
        }
    }
}
