//! The counts for the next tick that is counted, made a little at a time.
//!
//! To count a region in that tick would make every server late at once. So each of the last ticks before it sweeps
//! a few pages, and counts each entity where its leg will have taken it. A change to a page that has been swept
//! corrects the tally. The result depends only on the entities, however far a replica had swept and when.

use baton_protocol::*;

use super::{Population, Slot};

pub(super) struct Tally {
    layout: Squares,
    tick: Tick,
    /// The pages before this one are counted.
    swept: usize,
    squares: Vec<KindCounts>,
}

impl Tally {
    pub fn new(bounds: Rect) -> Self {
        let layout = Squares::of(bounds);
        let squares = vec![KindCounts::default(); layout.count()];
        Self { layout, tick: Tick::NEVER, swept: 0, squares }
    }

    /// The square of one that is not a rider.
    #[inline]
    fn square_of(&self, Entity { motion, status, .. }: &Entity, tick_hz: u32) -> usize {
        let is_free = *status == Status::Free;
        self.layout
            .at(if is_free { motion.position(self.tick, tick_hz) } else { motion.from })
            .into()
    }

    #[inline]
    fn add(&mut self, square: usize, kind: Kind, by: i32) {
        let count = &mut self.squares[square][kind as usize];
        *count = count.wrapping_add_signed(by);
    }

    /// A vehicle is counted with its riders.
    #[inline]
    fn add_with(&mut self, entity: &Entity, riders: usize, tick_hz: u32, sign: i32) {
        let square = self.square_of(entity, tick_hz);
        self.add(square, entity.kind, sign);
        self.add(square, Kind::Person, sign * riders as i32);
    }
}

fn riders_of(all: &super::Riders, entity: &Entity) -> usize {
    if all.is_empty() || entity.kind == Kind::Person {
        return 0;
    }
    all.range((entity.id, EntityId(0))..=(entity.id, EntityId(u64::MAX))).count()
}

impl Population {
    /// Sweeps this tick's share. In a tick that is counted, that is all the rest.
    pub fn sweep(&mut self, world: &World, now: Tick) {
        let Self { tally, slab, riders, tick_hz, .. } = self;
        // A shorter sweep would make its ticks later, and a longer one would need more corrections.
        let (next, sweep_ticks) = (world.next_counted(now), world.count_ticks() / 4);
        if tally.tick != next {
            (tally.tick, tally.swept) = (next, 0);
            tally.squares.fill(KindCounts::default());
        }
        let goal = slab.pages() * sweep_ticks.saturating_sub(next.since(now)) as usize
            / sweep_ticks as usize;
        for page in tally.swept..goal {
            slab.visit_page(page, |entity| {
                if !matches!(entity.status, Status::Aboard(_)) {
                    tally.add_with(entity, riders_of(riders, entity), *tick_hz, 1);
                }
            });
        }
        tally.swept = tally.swept.max(goal);
    }

    /// The counts of the live entities and of these others, after the sweep of a tick that is counted.
    pub fn squares_with<'a>(&self, others: impl Iterator<Item = &'a Entity>) -> Vec<KindCounts> {
        let mut squares = self.tally.squares.clone();
        for entity in others {
            squares[self.tally.square_of(entity, self.tick_hz)][entity.kind as usize] += 1;
        }
        squares
    }

    /// Counts an entity in or out, unless the sweep has yet to come to it.
    #[inline]
    pub(super) fn correct_tally(&mut self, slot: Slot, sign: i32) {
        if self.tally.swept == 0 {
            return;
        }
        let entity = &self.slab.at(slot).entity;
        let is_swept = |slot: &Slot| slot.page() < self.tally.swept;
        if let Status::Aboard(vehicle) = entity.status {
            let Some(vehicle) = self.find(vehicle).filter(is_swept) else { return };
            let square = self.tally.square_of(self.entity(vehicle), self.tick_hz);
            self.tally.add(square, Kind::Person, sign);
        } else if is_swept(&slot) {
            self.tally.add_with(entity, riders_of(&self.riders, entity), self.tick_hz, sign);
        }
    }
}
