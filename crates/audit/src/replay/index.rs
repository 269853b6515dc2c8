//! A region's index, worked out from its events and compared with what each header says.
//!
//! The servers change their counts and their lists a little in each tick. Here the counts are made afresh, and so
//! is each list that a tick has touched.

use std::{mem, sync::Arc};

use baton_protocol::*;

use super::{Replay, borders::Border};
use crate::Breach;

fn is_checkpoint_due(world: &World, header: &Header) -> bool {
    let period = u64::from(world.limits().checkpoint_ticks);
    let stagger = (u64::from(header.region.0) * 0x9e37_79b9 % (1 << 32) * period) >> 32;
    let mut ticks = header.first_tick.0..=header.last_tick.0;
    ticks.any(|tick| (u64::from(tick) + stagger).is_multiple_of(period))
}

impl Replay {
    /// Checks what the header says of the tick that has just been replayed. Once the events have broken a rule,
    /// nothing can be expected of it.
    pub fn check_index(&mut self, header: &Header) {
        let Some(roots) = header.index else { return self.begin_index() };
        self.relist();
        let root = self.live.index.root();
        self.index_roots.push(root);
        let ticks = (self.now == header.last_tick).then(|| mem::take(&mut self.index_roots));
        if ticks.is_some() && is_checkpoint_due(&self.world, header) {
            self.begin_index();
        }
        let has_counted_tick = self.world.next_counted(header.first_tick) <= header.last_tick;
        let fault = if !self.log.is_empty() {
            return;
        } else if ticks.is_some_and(|all| hash_ticks(&all) != roots.ticks) {
            "names or lists"
        } else if roots.counts.is_some() != has_counted_tick
            || (self.world.is_counted(self.now) && roots.counts != Some(self.counts().hash()))
        {
            "counts"
        } else {
            return;
        };
        let message = format_args!("its header's index has other {fault} than it holds");
        self.report(Breach::FalseIndex, None, message);
    }

    /// From here on, the index depends on nothing that happened before.
    pub(super) fn begin_index(&mut self) {
        self.live.index.forget_the_past();
        for (source, judged) in self.borders.iter().map(Border::judged) {
            self.live.index.mark_arrivals(source, judged);
        }
        self.relist();
    }

    fn relist(&mut self) {
        for class in self.live.index.take_touched() {
            let list = self.live.index.few_of(class).and_then(|ids| self.members(class, ids));
            self.live.index.set_list(class, list);
        }
    }

    /// In order, unless they take too many bytes.
    fn members(&self, class: EntityClass, ids: Vec<EntityId>) -> Option<Vec<Hashed<ClassMember>>> {
        let live = ids.into_iter().filter_map(|id| self.live.get(id)).map(|entity| {
            let is_rider = matches!(entity.status, Status::Aboard(_));
            (entity, is_rider.then(|| self.carrier(entity)), HeldAs::Live)
        });
        let frozen = self.borders.iter().flat_map(|border| border.open()).flat_map(|release| {
            let held_as =
                HeldAs::Released { to: release.to, tick: release.tick, number: release.number };
            let party = release.party.iter().enumerate();
            party.map(move |(n, entity)| (entity, (n > 0).then(|| &release.party[0]), held_as))
        });
        let aside = self.set_aside.iter().map(|entity| (entity, None, HeldAs::SetAside));
        let all = live.chain(frozen).chain(aside);
        let own = all.filter(|(entity, ..)| entity.class() == class && entity.is_notable());
        let mut members = Vec::from_iter(own.map(|(entity, vehicle, held_as)| {
            let (entity, vehicle) = (Arc::new(entity.clone()), vehicle.cloned().map(Arc::new));
            Hashed::new(ClassMember { entity, vehicle, held_as })
        }));
        members.sort_by_key(|it| (it.entity.id, it.hash()));
        (members.iter().map(Hashed::size).sum::<usize>() <= LIST_BYTES_MAX).then_some(members)
    }

    fn counts(&self) -> SquareCounts {
        let layout = Squares::of(self.bounds);
        let mut squares = vec![KindCounts::default(); layout.count()];
        for entity in self.live().chain(&self.set_aside) {
            squares[usize::from(layout.at(self.place(entity)))][entity.kind as usize] += 1;
        }
        let borders =
            self.borders.iter().map(|it| it.counts(layout, self.now, self.world.tick_hz()));
        SquareCounts { tick: self.now, squares, borders: borders.collect() }
    }
}
