//! How a copy of a command finds the one stay of its entity that it is for.
//!
//! A *stay* lasts from the tick in which an entity becomes live in a region until it is released or
//! retired. A copy that is pinned to a stay cannot follow the entity, nor meet another with its id.

use baton_protocol::{
    Action, Command, CommandId, EntityId, Event, Obstacle, Outcome, RegionId, Rejection,
};

use super::{
    Execution,
    commands::{Attempt, defer_if, reject_if},
};
use crate::{population::Slot, ranges};

impl Execution<'_> {
    pub(super) fn find_stay(&self, target: EntityId, command: &Command) -> Attempt<Slot> {
        let slot = self.state.population.find(target).ok_or_else(|| self.absence(target))?;
        let began_later = self.state.population.live_since(slot) >= command.valid_from;
        defer_if(began_later, Obstacle::Missed).map(|()| slot)
    }

    /// A command also waits behind its client's others.
    pub(super) fn find_stay_or_wait(
        &mut self,
        (target, action): (EntityId, &Action),
        id: CommandId,
        command: &Command,
    ) -> Attempt<Slot> {
        let any_stay = self.state.population.find(target).filter(|_| self.edition.plays_format10());
        let found = any_stay.map_or_else(|| self.find_stay(target, command), Ok);
        let is_behind = self.state.registry.waiting.has_of_client(target, id);
        if matches!(found, Err(Outcome::Rejected(_))) || (found.is_ok() && !is_behind) {
            return found;
        }
        reject_if(!ranges::action(self.world, self.edition, action), Rejection::Malformed)?;
        defer_if(!self.state.registry.waiting.add(target, id, command.clone()), Obstacle::Busy)?;
        Err(Outcome::TryAgain(Obstacle::Awaited))
    }

    /// The entity has arrived from this neighbour, or is back from its refusal.
    pub(super) fn wake_waiting(&mut self, entity: EntityId, neighbour: RegionId) {
        let way_in = (!self.edition.plays_format10()).then_some(neighbour);
        self.state.registry.waiting.on_entry(entity, way_in);
    }

    /// Answers the commands whose entities have just come in.
    pub(super) fn serve_waiting(&mut self) {
        for (id, command) in self.state.registry.waiting.take_due() {
            let (target, action) = command.order.on_entity().expect("it waited for an entity");
            let found = self.state.population.find(target).ok_or_else(|| self.absence(target));
            if let Err(outcome) = found.and_then(|slot| self.obey(id, &command, slot, action)) {
                self.events.push(&Event::Answered { command: id, outcome });
            }
        }
    }

    pub(super) fn end_waits(&mut self) {
        let ended = self.state.registry.waiting.take_ended(self.now);
        self.answer_missed(ended);
    }

    pub(super) fn stop_waiting(&mut self, target: EntityId, id: CommandId) {
        let stopped = self.state.registry.waiting.take_of_client(target, id);
        self.answer_missed(stopped);
    }

    pub(super) fn answer_missed(&mut self, commands: Vec<CommandId>) {
        let outcome = Outcome::TryAgain(Obstacle::Missed);
        commands
            .into_iter()
            .for_each(|command| self.events.push(&Event::Answered { command, outcome }));
    }
}
