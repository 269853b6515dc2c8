//! Where entities are at a tick, and how they move. An entity holds only the leg that it is on.

use baton_protocol::{ClassMember, Entity, HeldAs, Point, Rect, Status, Tick, Velocity};

/// One tick of one region. A **carrier** is the vehicle that an entity is aboard, or else itself.
#[derive(Clone, Copy, Debug)]
pub struct Reckoning {
    pub bounds: Rect,
    pub tick_hz: u32,
    pub tick: Tick,
}

impl Reckoning {
    pub fn position(&self, carrier: &Entity) -> Point {
        match carrier.status {
            Status::Free => carrier.motion.position(self.tick, self.tick_hz),
            _ => self.bounds.clamp(carrier.motion.from),
        }
    }

    pub fn velocity(&self, carrier: &Entity) -> Velocity {
        let Entity { motion, status, .. } = carrier;
        let moves = *status == Status::Free && (motion.since..motion.until).contains(&self.tick);
        if moves { motion.velocity } else { Velocity::default() }
    }

    /// Where one of the region's listed entities is, and how it moves.
    pub fn of_member(&self, member: &ClassMember) -> (Point, Velocity) {
        let carrier = member.vehicle.as_ref().unwrap_or(&member.entity);
        let HeldAs::Released { tick, .. } = member.held_as else {
            return (self.position(carrier), self.velocity(carrier));
        };
        let stops_at = carrier.motion.reached(tick, self.bounds, self.tick_hz);
        (self.frozen_position(carrier, stops_at), self.frozen_velocity(carrier, stops_at))
    }

    /// One that is released keeps to its path as far as the border, where it [stops](crate::Frozen::stops_at).
    pub fn frozen_position(&self, traveller: &Entity, stops_at: Tick) -> Point {
        self.bounds.clamp(traveller.motion.position(self.tick.min(stops_at), self.tick_hz))
    }

    pub fn frozen_velocity(&self, traveller: &Entity, stops_at: Tick) -> Velocity {
        if self.tick < stops_at { traveller.motion.velocity } else { Velocity::default() }
    }
}
