//! Where an entity is, when its motion and its region's borders disagree.

use baton_protocol::{Action, Entity, Motion, Point, Status};

use super::Execution;
use crate::{motion::follows_report, population::Slot};

impl Execution<'_> {
    /// Where an entity is in this tick. A free entity may be outside the region until this tick's
    /// wakes have run.
    pub(super) fn position(&self, entity: &Entity) -> Point {
        match entity.status {
            Status::Free => entity.motion.position(self.now, self.world.tick_hz()),
            Status::Held { .. } | Status::Refused { .. } => self.bounds.clamp(entity.motion.from),
            Status::Aboard(vehicle) => {
                self.position(self.entity(self.state.population.slot_of(vehicle)))
            }
        }
    }

    /// Where a command's motion starts. From outside, it would have to cross before it could turn back.
    pub(super) fn starting_point(&self, entity: &Entity) -> Point {
        let at = self.position(entity);
        if self.edition.plays_format10() { self.bounds.clamp(at) } else { at }
    }

    /// Whether its motion runs on while it waits at a border. A plan pauses there, but a report says
    /// where its entity is at each tick.
    pub(super) fn keeps_time(&self, entity: &Entity) -> bool {
        self.edition.plays_format10() && follows_report(entity)
    }

    /// Its motion after it has stood at a border for so many ticks.
    pub(super) fn resumed(&self, entity: &Entity, ticks: u32) -> Motion {
        if self.keeps_time(entity) { entity.motion } else { entity.motion.delayed(ticks) }
    }

    /// Whether the action needs a place that is not known yet, since handoffs are still taking the entity
    /// to where it was reported, and any border on the way may stop it.
    pub(super) fn awaits_place(&self, slot: Slot, action: &Action) -> bool {
        let (population, entity) = (&self.state.population, self.entity(slot));
        let carrier = match (action, entity.status) {
            (Action::Steer(_) | Action::Drive { .. } | Action::Board { .. }, _) => entity,
            (Action::Alight, Status::Aboard(vehicle)) => self.entity(population.slot_of(vehicle)),
            (Action::SetDown | Action::Retire | Action::RetireSeen { .. }, _)
                if population.riders(entity.id).next().is_some() =>
            {
                entity
            }
            _ => return false,
        };
        self.keeps_time(carrier) && !self.bounds.contains(self.position(carrier))
    }
}
