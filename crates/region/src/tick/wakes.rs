//! What an entity does when it is due: turn, bounce off the world's edge, or reach a border.

use baton_protocol::*;

use super::Execution;
use crate::{motion::bounced, population::Slot};

impl Execution<'_> {
    pub(super) fn wake_due(&mut self) {
        let due = self.state.population.take_due(self.now);
        for (n, slot) in due.iter().enumerate() {
            self.state.population.warm(&due, n);
            self.wake(*slot);
        }
    }

    fn wake(&mut self, slot: Slot) {
        let entity = self.entity(slot);
        if let Status::Refused { to, .. } = entity.status {
            return self.reach_border(slot, to);
        }
        let at = self.position(entity);
        if self.bounds.contains(at) {
            self.set_moving(slot, self.next_motion(entity, at));
        } else if self.world.bounds().contains(at) {
            self.reach_border(slot, self.neighbour_towards(at));
        } else {
            self.set_moving(slot, self.turned_back(entity.motion, at));
        }
    }

    /// An entity that has gone further than the neighbour is handed on from there.
    fn neighbour_towards(&self, outside: Point) -> RegionId {
        let step = self.bounds.widened().clamp(outside);
        let mut neighbours = self.world.neighbours(self.region).iter().copied();
        neighbours
            .find(|neighbour| self.world.region(*neighbour).bounds.contains(step))
            .expect("the regions tile the world")
    }

    fn turned_back(&self, motion: Motion, outside: Point) -> Motion {
        Motion {
            from: self.bounds.clamp(outside),
            velocity: bounced(motion.velocity, outside, self.world.bounds()),
            since: self.now,
            until: motion.until.max(self.now.next()),
            leg: motion.leg,
        }
    }
}
