//! H3: what becomes of a release that was refused.

use baton_protocol::*;

use super::{Events, Replay};
use crate::{Breach, crossings::Frozen, effect::alighted};

impl Replay {
    pub(super) fn thaw(&mut self, release: &Frozen, rest: &mut Events) {
        let Some((traveller, riders)) = release.party.split_first() else {
            return self.report(Breach::WrongSettlement, release.id, "refused, it does not wait");
        };
        let stopped = traveller.motion.position(release.stops, self.world.tick_hz());
        let due = Status::Refused { to: release.to, retry: self.now.plus(self.world.tick_hz()) };
        let paused = Motion { from: stopped, since: release.stops, ..traveller.motion };
        let waiting = Entity { motion: paused, status: due, ..traveller.clone() };
        let is_back = self.take_back(traveller, waiting);
        match rest.peek() {
            Some(&Event::Waiting { id, motion, status }) if (id, status) == (traveller.id, due) => {
                rest.next();
                self.pause(traveller.clone(), release.stops, motion, status);
            }
            _ if !is_back => {}
            _ => self.report(Breach::WrongSettlement, release.id, "refused, it does not wait"),
        }
        let at_border = Motion::still(self.bounds.clamp(stopped), self.now);
        for rider in riders {
            let due = alighted(rider.clone(), at_border);
            if self.take_back(rider, due.clone()) && !is_back {
                match rest.next_if(|next| matches!(next, Event::Changed(it) if **it == due)) {
                    Some(_) => _ = self.put(due),
                    None => self.report(Breach::WrongSettlement, rider.id, "it was not set down"),
                }
            }
        }
    }

    /// Makes an entity live again, and says whether it has. If its id is taken, it is set aside as it
    /// would stand at the border.
    fn take_back(&mut self, entity: &Entity, at_border: Entity) -> bool {
        let is_free = self.live.get(entity.id).is_none();
        if is_free {
            self.put(entity.clone());
        } else {
            self.report(Breach::Duplicate, entity.id, "it was live in that region already");
            self.live.index.count(&at_border, 1);
            self.set_aside.push(at_border);
        }
        is_free
    }

    pub(super) fn restored(&mut self, entity: Entity) {
        match self.set_aside.iter().position(|kept| *kept == entity) {
            Some(place) => self.live.index.count(&self.set_aside.swap_remove(place), -1),
            None => self.report(Breach::Seizure, entity.id, "it was restored, and never set aside"),
        }
        self.admit(entity);
    }

    /// What each agency's quotas count at the borders.
    pub(super) fn holdings(&self) -> Vec<Holding> {
        let mut holdings = self.live_holdings();
        for entity in &self.set_aside {
            if let Some(holding) = holdings.get_mut(entity.agency.index()) {
                *holding = holding.plus(Holding::of(entity));
            }
        }
        holdings
    }
}
