//! A sheet: one region's mirror, with the verdicts and departures that are needed to combine it
//! with its neighbours'.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_client::{Error, Frozen, Mirror, VerifiedBlock, VerifiedCheckpoint};
use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::exits::Exit;
use crate::seen::Seen;

/// The most accepted releases that are kept for a neighbour that has not been heard from.
const DEPARTED_MAX: usize = 1 << 18;

pub struct Sheet {
    mirror: Mirror,
    open_releases: u64,
    /// By source.
    verdicts: BTreeMap<RegionId, Verdicts>,
    /// Releases that were settled as accepted, oldest first. They are gone from the mirror, and are
    /// kept here until the destination's sheet has them.
    departed: VecDeque<Frozen>,
    /// Those retired here lately, each with the tick at which it can be forgotten.
    retired: FxHashMap<EntityId, Tick>,
    /// The exits in the block that was applied last.
    new_exits: Vec<Exit>,
    /// Those that wait to set off, by the tick at which they will. Some may have had other orders since.
    starts: BTreeSet<(Tick, EntityId)>,
}

/// The region's verdicts on those of a neighbour's releases that may still be open.
#[derive(Default)]
struct Verdicts {
    judged: u64,
    refused: BTreeSet<u64>,
}

impl Sheet {
    pub fn new(world: &World, checkpoint: VerifiedCheckpoint) -> Self {
        let verdicts = checkpoint.borders.iter().map(|border| {
            // A verdict stays in the outbox until the source has settled it and said so.
            let newest_first = border.outbox.iter().flat_map(|batch| &batch.verdicts).rev();
            let numbered = (0..border.judged).rev().zip(newest_first);
            let refused = numbered.filter(|(_, verdict)| **verdict != Verdict::Accept);
            let refused = refused.map(|(number, _)| number).collect();
            (border.neighbour, Verdicts { judged: border.judged, refused })
        });
        let starts = checkpoint.residents.iter().map(|it| (it.entity.motion.since, it.entity.id));
        Self {
            starts: starts.filter(|(since, _)| *since > checkpoint.id().tick).collect(),
            verdicts: verdicts.collect(),
            open_releases: world.limits().open_releases.into(),
            departed: VecDeque::new(),
            retired: checkpoint.retired.iter().copied().collect(),
            new_exits: Vec::new(),
            mirror: Mirror::new(world, checkpoint),
        }
    }

    pub fn tick(&self) -> Tick {
        self.mirror.tick()
    }

    /// Applies the block's new ticks up to `last`, and names each entity that they change.
    pub fn apply(
        &mut self,
        block: &VerifiedBlock,
        last: Tick,
        touch: &mut impl FnMut(EntityId),
    ) -> Result<(), Error> {
        let known = self.tick();
        self.new_exits.clear();
        for (tick, events) in block.ticks.iter().filter(|(tick, _)| known < *tick && *tick <= last)
        {
            events.iter().for_each(|event| self.note(event));
            self.mirror.apply_until(block, *tick)?;
            events.iter().for_each(|event| self.note_exit(event));
            events.iter().for_each(|event| self.note_start(event));
            events.iter().for_each(|event| self.name_changed(event, touch));
            self.name_started(touch);
            self.name_halted(events, touch);
            if tick.0.is_multiple_of(COMMAND_LIFETIME_TICKS_MAX) {
                self.retired.retain(|_, until| *until >= *tick);
                self.starts.retain(|start| still_holds(&self.mirror, *start));
            }
        }
        Ok(())
    }

    fn note(&mut self, event: &Event) {
        match *event {
            Event::Arrived { from, number, .. } | Event::Refused { from, number, .. } => {
                let Verdicts { judged, refused } = self.verdicts.entry(from).or_default();
                *judged = number.saturating_add(1);
                refused.extend(matches!(event, Event::Refused { .. }).then_some(number));
                // Forget the refusals of releases that must be settled by now, since the source
                // cannot have more than `open_releases` open (H5).
                let oldest_open = number.saturating_sub(self.open_releases);
                while refused.first().is_some_and(|old| *old < oldest_open) {
                    refused.pop_first();
                }
            }
            Event::Settled { to, number, verdict: Verdict::Accept, .. } => {
                self.departed.extend(self.mirror.release(to, number).cloned());
                self.departed.drain(..self.departed.len().saturating_sub(DEPARTED_MAX));
            }
            _ => {}
        }
    }

    fn note_exit(&mut self, event: &Event) {
        match *event {
            Event::Released { to, number, .. } => {
                self.new_exits.extend(self.mirror.release(to, number).into_iter().flat_map(exits));
            }
            Event::Retired(id) => {
                self.retired.insert(id, self.tick().plus(COMMAND_LIFETIME_TICKS_MAX));
                self.new_exits.push((id, self.tick()));
            }
            _ => {}
        }
    }

    fn note_start(&mut self, event: &Event) {
        let (since, id) = match event {
            Event::Moved { id, motion } => (motion.since, *id),
            Event::Changed(entity)
            | Event::Spawned(entity)
            | Event::Restored(entity)
            | Event::Arrived { entity, .. } => (entity.motion.since, entity.id),
            _ => return,
        };
        self.starts.extend((since > self.tick()).then_some((since, id)));
    }

    /// Calls `touch` for each entity that the event changes, which includes a vehicle's riders.
    fn name_changed(&self, event: &Event, touch: &mut impl FnMut(EntityId)) {
        let id = match event {
            Event::Moved { id, .. } | Event::Waiting { id, .. } | Event::Retired(id) => *id,
            Event::Reported(reported) => reported.id,
            Event::Changed(entity)
            | Event::Spawned(entity)
            | Event::Restored(entity)
            | Event::Arrived { entity, .. } => entity.id,
            Event::Released { to, number, id, .. } => {
                let riders = self.mirror.release(*to, *number).into_iter().flat_map(|f| &f.riders);
                riders.for_each(|rider| touch(rider.id));
                *id
            }
            _ => return,
        };
        self.mirror.riders(id).chain([id]).for_each(touch);
    }

    /// A leg may begin with a wait, as a load's `depart_s` does, and no event marks the end of that.
    /// A watcher must be told, or it would go on showing the entity parked.
    fn name_started(&mut self, touch: &mut impl FnMut(EntityId)) {
        while let Some(&start @ (since, id)) = self.starts.first()
            && since <= self.tick()
        {
            self.starts.pop_first();
            if still_holds(&self.mirror, start) {
                self.mirror.riders(id).chain([id]).for_each(&mut *touch);
            }
        }
    }

    /// An entity whose agency has no motion budget stops at the end of its leg, and no event names
    /// it. A watcher must be told, or it would go on moving the entity at its old velocity.
    fn name_halted(&self, events: &[Event], touch: &mut impl FnMut(EntityId)) {
        let is_throttled =
            |event: &Event| matches!(event, Event::Throttled { budget: Budget::Motion, .. });
        if !events.iter().any(is_throttled) {
            return;
        }
        let has_halted = |it: &&Entity| it.status == Status::Free && it.motion.until == self.tick();
        for Entity { id, .. } in self.mirror.entities().filter(has_halted) {
            self.mirror.riders(*id).chain([*id]).for_each(&mut *touch);
        }
    }

    /// H6: whether this region had accepted a neighbour's release by its tick.
    pub fn has_accepted(&self, from: RegionId, number: u64) -> bool {
        self.verdicts.get(&from).is_some_and(|v| number < v.judged && !v.refused.contains(&number))
    }

    pub fn has_retired(&self, id: EntityId) -> bool {
        self.retired.contains_key(&id)
    }

    pub fn departed(&mut self) -> &mut VecDeque<Frozen> {
        &mut self.departed
    }

    /// The releases that are open, and those that have departed for a region that `is_wanted`.
    pub fn releases(&self, is_wanted: impl Fn(RegionId) -> bool) -> impl Iterator<Item = &Frozen> {
        self.departed.iter().filter(move |frozen| is_wanted(frozen.to)).chain(self.mirror.frozen())
    }

    pub fn new_exits(&self) -> impl Iterator<Item = Exit> {
        self.new_exits.iter().copied()
    }

    /// The exits of all its releases, open or departed.
    pub fn released(&self) -> impl Iterator<Item = Exit> {
        self.releases(|_| true).flat_map(exits)
    }

    /// The exits of those that were retired here lately.
    pub fn retired(&self) -> impl Iterator<Item = Exit> {
        self.retired.iter().map(|(id, until)| (*id, until.minus(COMMAND_LIFETIME_TICKS_MAX)))
    }

    pub fn live(&self) -> impl Iterator<Item = Seen<'_>> {
        self.mirror.entities().map(|entity| self.see(entity))
    }

    pub fn set_aside(&self) -> impl Iterator<Item = Seen<'_>> {
        self.mirror.set_aside().map(|entity| Seen { is_set_aside: true, ..self.see(entity) })
    }

    /// All that the region holds by its own account: live, set aside, or released with no verdict yet.
    pub fn all(&self) -> impl Iterator<Item = Seen<'_>> {
        let crossing = self.mirror.frozen().flat_map(|frozen| self.see_release(frozen));
        self.live().chain(self.set_aside()).chain(crossing)
    }

    pub fn get(&self, id: EntityId) -> Option<Seen<'_>> {
        self.mirror.get(id).map(|entity| self.see(entity))
    }

    fn see<'a>(&self, entity: &'a Entity) -> Seen<'a> {
        Seen {
            entity,
            region: self.mirror.region(),
            tick: self.tick(),
            position: self.mirror.position(entity),
            velocity: self.mirror.velocity(entity),
            crossing_to: None,
            is_set_aside: false,
        }
    }

    /// The traveller and its riders. Once they have departed, this region has no news of them, so
    /// they keep the tick at which they reached the border, and are stale.
    pub fn see_release<'a>(&self, frozen: &'a Frozen) -> impl Iterator<Item = Seen<'a>> + use<'a> {
        let is_open = self.mirror.release(frozen.to, frozen.number).is_some();
        let tick = if is_open { self.tick() } else { self.tick().min(frozen.stops_at) };
        let region = self.mirror.region();
        let position = self.mirror.frozen_position(frozen);
        let velocity = self.mirror.frozen_velocity(frozen);
        frozen.riders.iter().chain([&frozen.entity]).map(move |entity| Seen {
            entity,
            region,
            tick,
            position,
            velocity,
            crossing_to: Some(frozen.to),
            is_set_aside: false,
        })
    }
}

/// Whether the entity is still here, and still to set off at that tick.
fn still_holds(mirror: &Mirror, (since, id): (Tick, EntityId)) -> bool {
    mirror.get(id).is_some_and(|entity| entity.motion.since == since)
}

fn exits(frozen: &Frozen) -> impl Iterator<Item = Exit> {
    frozen.riders.iter().chain([&frozen.entity]).map(|entity| (entity.id, frozen.released_at))
}
