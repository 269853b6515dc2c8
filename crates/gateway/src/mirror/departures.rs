//! What has left a region, which its own state soon forgets and a picture may still need.
//!
//! A release is still shown while its destination is not heard from, even once it is settled. The entity
//! may meanwhile go on to a region that is heard, and leave that one too. No sheet then has a newer copy,
//! and only that later **exit** shows that the release is out of date.

use std::collections::{BTreeMap, VecDeque};

use baton_client::{Frozen, Mirror};
use baton_protocol::{COMMAND_LIFETIME_TICKS_MAX, EntityId, Event, RegionId, Tick, Verdict, World};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The most settled releases that are kept for a neighbour that has not been heard from.
const DEPARTED_MAX: usize = 1 << 18;

pub struct Departures {
    neighbours: Vec<RegionId>,
    /// By destination, oldest first.
    settled: BTreeMap<RegionId, VecDeque<Settled>>,
    /// The checkpoint's tick. What was settled by then is not known.
    loaded_at: Tick,
    /// By destination, when the last release that has been forgotten was settled.
    forgotten_to: BTreeMap<RegionId, Tick>,
    /// Who was released, and when.
    released: FxHashMap<EntityId, SmallVec<[Tick; 4]>>,
    /// Who was retired lately, and when.
    retired: FxHashMap<EntityId, Tick>,
}

pub struct Settled {
    pub frozen: Frozen,
    pub at: Tick,
    pub verdict: Verdict,
}

impl Departures {
    /// `retired` is from the mirror's checkpoint, and has the ticks at which they are forgotten.
    pub fn new(world: &World, mirror: &Mirror, retired: Vec<(EntityId, Tick)>) -> Self {
        let at = |(id, until): (_, Tick)| (id, until.minus(COMMAND_LIFETIME_TICKS_MAX));
        let (settled, forgotten_to, released) = Default::default();
        let (loaded_at, retired) = (mirror.tick(), retired.into_iter().map(at).collect());
        let neighbours = world.neighbours(mirror.region()).to_vec();
        let mut all = Self { neighbours, settled, loaded_at, forgotten_to, released, retired };
        mirror.frozen().for_each(|frozen| all.note_release(frozen));
        all
    }

    pub fn neighbours(&self) -> &[RegionId] {
        &self.neighbours
    }

    fn note_release(&mut self, frozen: &Frozen) {
        for entity in frozen.members() {
            self.released.entry(entity.id).or_default().push(frozen.released_at);
        }
    }

    /// Call it before the mirror has the tick's events.
    pub fn note_settled(&mut self, mirror: &Mirror, at: Tick, events: &[Event]) {
        for event in events {
            if let Event::Settled { to, number, verdict, .. } = *event
                && let Some(frozen) = mirror.release(to, number).cloned()
            {
                self.settled.entry(to).or_default().push_back(Settled { frozen, at, verdict });
            }
        }
    }

    /// Call it once the mirror has them.
    pub fn note_exits(&mut self, mirror: &Mirror, events: &[Event]) {
        let tick = mirror.tick();
        for event in events {
            match *event {
                Event::Released { to, number, .. } => {
                    mirror.release(to, number).into_iter().for_each(|it| self.note_release(it));
                }
                Event::Retired(id) => _ = self.retired.insert(id, tick),
                _ => {}
            }
        }
        if tick.0.is_multiple_of(COMMAND_LIFETIME_TICKS_MAX) {
            self.retired.retain(|_, at| at.plus(COMMAND_LIFETIME_TICKS_MAX) >= tick);
        }
    }

    /// The releases that were settled after the tick which `since` gives for their destination.
    pub fn settled(&self, since: impl Fn(RegionId) -> Tick) -> impl Iterator<Item = &Settled> {
        let borders = self.settled.iter().map(move |(to, settled)| (since(*to), settled));
        let borders = borders.filter(|(since, _)| *since != Tick::NEVER);
        borders
            .flat_map(|(since, settled)| settled.iter().rev().take_while(move |it| it.at > since))
    }

    /// Whether it has every release to this destination that was settled after `since`.
    pub fn has_all(&self, to: RegionId, since: Tick) -> bool {
        !self.neighbours.contains(&to)
            || *self.forgotten_to.get(&to).unwrap_or(&self.loaded_at) <= since
    }

    /// A release that has been settled. They are settled in the order of their numbers.
    pub fn release(&self, to: RegionId, number: u64) -> Option<&Frozen> {
        let settled = self.settled.get(&to)?;
        Some(&settled[settled.binary_search_by_key(&number, |it| it.frozen.number).ok()?].frozen)
    }

    pub fn retired_at(&self, id: EntityId) -> Option<Tick> {
        self.retired.get(&id).copied()
    }

    /// The entity's last exit, by a release or by its retirement, at or before `tick`.
    pub fn last_exit(&self, id: EntityId, tick: Tick) -> Option<Tick> {
        let released = self.released.get(&id).into_iter().flatten().copied();
        released.chain(self.retired_at(id)).filter(|at| *at <= tick).max()
    }

    pub fn exits(&self) -> usize {
        self.released.values().map(SmallVec::len).sum()
    }

    /// Forgets the releases that were settled by the tick `oldest`, but for those that a reader of their
    /// destination may yet lack. `oldest_of` gives the earliest tick at which a region may be read.
    pub fn forget_settled(&mut self, oldest: Tick, oldest_of: impl Fn(RegionId) -> Tick) {
        for (to, settled) in &mut self.settled {
            let by = |tick: Tick| settled.partition_point(|it| it.at <= tick);
            let spare = by(oldest_of(*to)).max(settled.len().saturating_sub(DEPARTED_MAX));
            let last = settled.drain(..spare.min(by(oldest))).next_back();
            self.forgotten_to.extend(last.map(|it| (*to, it.at)));
        }
    }

    pub fn keep_exits(&mut self, is_needed: impl Fn(EntityId, Tick) -> bool) {
        self.released.retain(|id, ticks| {
            ticks.retain(|tick| is_needed(*id, *tick));
            !ticks.is_empty()
        });
    }
}
