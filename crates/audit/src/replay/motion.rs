//! Checks where entities are. The `Rules` may take them anywhere, so long as they do not jump,
//! exceed their speed or leave their region other than by a release.

use baton_protocol::*;

use super::{Replay, population::Slot};
use crate::{
    Breach,
    crossings::keeps_time,
    effect::within_speed,
    log::{Log, Site},
};

impl Replay {
    /// The vehicle that an entity rides in, or else itself.
    pub(super) fn carrier<'a>(&'a self, entity: &'a Entity) -> &'a Entity {
        match entity.status {
            Status::Aboard(vehicle) => self.live.get(vehicle).unwrap_or(entity),
            _ => entity,
        }
    }

    /// Where a live entity is now.
    pub fn place(&self, entity: &Entity) -> Point {
        let carrier = self.carrier(entity);
        match carrier.status {
            Status::Held { .. } | Status::Refused { .. } => self.bounds.clamp(carrier.motion.from),
            Status::Free | Status::Aboard(_) => self.position(&carrier.motion),
        }
    }

    /// Where the motion must start that a command gives to a live entity.
    pub(super) fn starting_point(&self, entity: &Entity) -> Point {
        let place = self.place(entity);
        if self.edition().plays_format10() { self.bounds.clamp(place) } else { place }
    }

    /// Whether it waits at a border that its report does not have it beyond at this tick.
    pub(super) fn has_come_away(&self, entity: &Entity, tick: Tick) -> bool {
        let (Status::Held { to, .. } | Status::Refused { to, .. }) = entity.status else {
            return false;
        };
        let is_beyond = |place| {
            self.world.bounds().contains(place)
                && self.world.region_at(self.bounds.widened().clamp(place)) == Some(to)
        };
        self.format10_from <= tick
            && keeps_time(self.edition(), entity)
            && !is_beyond(entity.motion.position(tick, self.world.tick_hz()))
    }

    pub(super) fn position(&self, motion: &Motion) -> Point {
        motion.position(self.now, self.world.tick_hz())
    }

    /// A `Moved` with no command.
    pub(super) fn woke(&mut self, id: EntityId, motion: Motion) {
        let Some(entity) = self.subject(id) else { return };
        if self.has_come_away(&entity, self.now) && motion == entity.motion {
            self.handoffs.abandoned += u64::from(matches!(entity.status, Status::Held { .. }));
            self.charge(entity.agency, WAKE_COST, WAKE_COST);
            self.put(Entity { status: Status::Free, ..entity });
            return;
        }
        let mut place = self.place(&entity);
        let ran_out = entity.motion.until <= self.now && self.bounds.contains(place);
        if entity.status == Status::Free && !self.world.bounds().contains(place) {
            place = self.bounds.clamp(place);
        } else if !ran_out || entity.status != Status::Free {
            self.report(Breach::Seizure, id, "it was turned with no command, and no cause to wake");
        }
        // Stopping at the world's edge needs no budget. It shows as a motion that has run out
        // already.
        if motion.until > self.now {
            self.check_affords(&entity);
        }
        self.charge(entity.agency, WAKE_COST, WAKE_COST);
        self.set_off(Entity { motion, status: Status::Free, ..entity }, place);
    }

    /// Puts in an entity that has a new motion, and must go on from `place`.
    pub(super) fn set_off(&mut self, entity: Entity, place: Point) {
        let Entity { id, speed, motion: Motion { velocity, .. }, .. } = entity;
        let start = self.place(&entity);
        if start != place {
            self.report(Breach::Teleport, id, format_args!("it jumps from {place:?} to {start:?}"));
        }
        if !within_speed(velocity, speed) {
            let message = format_args!("{velocity:?} is beyond its speed of {speed}");
            self.report(Breach::Teleport, id, message);
        }
        self.put(entity);
    }

    /// Checks a state that has just been replaced: the entity must have stayed in its region, and
    /// missed no wake, through the previous tick.
    pub(super) fn check_stayed(&mut self, slot: &Slot) {
        if slot.written < self.now
            && let Some(lapse) = self.lapse(slot, self.now.minus(1))
        {
            lapse.report(self.region, &mut self.log);
        }
    }

    /// The first tick, up to `last`, at which a free entity was due to wake and did not. A leg is
    /// straight and a region is convex, so if both ends are inside, so is every tick between. No
    /// entity therefore needs checking between its events.
    pub(super) fn lapse(&self, slot: &Slot, last: Tick) -> Option<Lapse> {
        let Entity { id, agency, motion, status, .. } = slot.entity;
        let outside = |tick| !self.bounds.contains(motion.position(tick, self.world.tick_hz()));
        let (mut inside, mut beyond) = (slot.written, last);
        if status != Status::Free {
            return self.has_come_away(&slot.entity, last).then_some(Lapse::Kept(id, last));
        } else if outside(inside) {
            return Some(Lapse::Astray(id, inside));
        } else if !outside(beyond) {
            let due = motion.until.max(slot.written.next());
            return (due <= last && !self.throttled_since(agency, due))
                .then_some(Lapse::RanOut(id, due));
        }
        while inside.next() < beyond {
            let middle = Tick(inside.0.midpoint(beyond.0));
            *(if outside(middle) { &mut beyond } else { &mut inside }) = middle;
        }
        Some(Lapse::Astray(id, beyond))
    }
}

pub enum Lapse {
    Astray(EntityId, Tick),
    RanOut(EntityId, Tick),
    Kept(EntityId, Tick),
}

impl Lapse {
    pub fn report(self, region: RegionId, log: &mut Log) {
        let (Self::Astray(id, tick) | Self::RanOut(id, tick) | Self::Kept(id, tick)) = self;
        let (kind, message) = match self {
            Self::Astray(..) => (Breach::Astray, "it left its region, neither released nor held"),
            Self::RanOut(..) => (Breach::MissedWake, "its motion ran out, and it got no new one"),
            Self::Kept(..) => (Breach::MissedWake, "it waits at a border that its report has left"),
        };
        log.report(kind, Site::at(region, tick).of(id), message);
    }
}
