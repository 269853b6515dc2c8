//! Dating a command after its entity's birth, when the client has not seen that entity.
//!
//! A region rejects a command that is valid from before its entity was born. The clock alone does not
//! rule that out, because a region that missed a pause has issued ids at ticks that are still to come,
//! and because our time may be slow by the way to the servers.
//! So such a command stays unsigned until the entity's birth region has said how far it has got. If
//! that region is silent or ahead, a search for the entity may settle it sooner.
//!
//! Only the start of its validity moves, and only before any copy exists. So it still takes effect at
//! most once, and no later than it could have.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::{Commander, Key, Target};
use crate::{
    Issued, News,
    present::{Query, RollCall},
    servers::Servers,
    update::Updates,
};

/// A command that is held back.
struct Held {
    id: CommandId,
    target: Target,
    /// The region that has played the entity's birth, or a later tick of its life.
    witness: RegionId,
    /// A question that was drawn after the command was issued, and the lowest ceiling in answer.
    query: Option<Query>,
    ceiling: Option<Tick>,
    /// By this tick it has expired, so that its date no longer matters.
    lapses: Tick,
}

#[derive(Default)]
pub(super) struct Births {
    held: Vec<Held>,
    /// What searches have found since the last send.
    sightings: FxHashMap<EntityId, Sighting>,
    /// How slow our time may be.
    doubt_us: i64,
}

impl Births {
    pub fn on_sighting(&mut self, id: EntityId, sighting: Sighting) {
        if !self.held.is_empty() {
            self.sightings.insert(id, sighting);
        }
    }
}

impl Commander {
    pub fn note_doubt(&mut self, doubt_us: i64) {
        self.births.doubt_us = doubt_us;
    }

    /// Holds back a command that has just been queued, if it may be dated too early.
    pub(super) fn hold_for_birth(&mut self, now: Now, id: CommandId, key: Key, is_running: bool) {
        let witness = match key.target {
            Target::Entity(entity) => entity.birth().filter(|it| self.world.has_region(*it)),
            Target::Seen(_, region) => Some(region),
            Target::Region(_) => None,
        };
        // Until the clock is known to run, the schedule is not known either.
        let born_by = self.born_by(now, key.target).filter(|_| is_running);
        let queue = self.queues.get_mut(&key).expect("a queued command has its queue");
        let is_safe = born_by.is_some_and(|tick| tick < queue.command_mut(id.number).valid_from);
        let Some(witness) = witness.filter(|_| !is_safe) else { return };
        // Nothing is sent during a pause, and the commands that it refuses would pile up here.
        if self.births.held.len() > 2 * self.queued.len() {
            self.births.held.retain(|it| self.queued.contains_key(&it.id));
        }
        let (target, query, ceiling, lapses) = (key.target, None, None, Tick::NEVER);
        self.births.held.push(Held { id, target, witness, query, ceiling, lapses });
        queue.hold(id.number);
    }

    /// A tick by which the entity was born, if that is known without asking.
    fn born_by(&self, now: Now, target: Target) -> Option<Tick> {
        let seen = || {
            let Target::Entity(entity) = target else { return None };
            let place = self.places.get(entity).filter(|place| place.tick > Tick(0))?;
            self.believe(now, entity, (place.region, place.tick))
        };
        // Only a change of the clock lets a region run ahead of it.
        let schedule = &self.cadence.schedule;
        let is_unchanged = schedule.number() == self.world.first_schedule().number();
        let latest_us = now.unix_us.saturating_add(self.births.doubt_us);
        seen().or_else(|| is_unchanged.then(|| schedule.tick_at(latest_us)))
    }

    /// Lets go of the held commands that can now be dated, and asks about the rest.
    pub(super) fn date_after_births(
        &mut self,
        now: Now,
        roll_call: &mut RollCall,
        servers: &mut Servers,
        updates: &mut Updates,
    ) {
        let Births { held, sightings, .. } = &mut self.births;
        let (mut held, sightings) = (mem::take(held), mem::take(sightings));
        let (present, mut newest) = (self.cadence.present(now, Tick(0)), None);
        let (mut ceilings, mut witnesses) = (BTreeMap::new(), BTreeSet::new());
        held.retain_mut(|it| {
            let sighted = || {
                let Target::Entity(entity) = it.target else { return None };
                let sighting = sightings.get(&entity)?;
                self.believe(now, entity, (sighting.region, sighting.tick))
            };
            let mut born_by = self.born_by(now, it.target).or_else(sighted);
            if born_by.is_none() {
                let query = *it.query.get_or_insert_with(|| {
                    it.lapses = present.plus(COMMAND_LIFETIME_TICKS_MAX);
                    *newest.get_or_insert_with(|| roll_call.begin())
                });
                let said = *ceilings
                    .entry((it.witness, query))
                    .or_insert_with(|| roll_call.ceiling(it.witness, query, servers.verifier()));
                it.ceiling = it.ceiling.into_iter().chain(said).min();
                // One that is not due yet may be a lie, or the entity may be older and elsewhere.
                let due = it.ceiling.filter(|ceiling| *ceiling <= present);
                born_by = due.or((it.lapses <= present).then_some(Tick(0)));
            }
            match born_by {
                Some(tick) => self.let_go(now, it.id, tick, updates),
                None => _ = witnesses.insert(it.witness),
            }
            born_by.is_none()
        });
        if let Some(query) = held.last().and_then(|it| it.query) {
            let mut asked = BTreeSet::new();
            for region in witnesses {
                asked.extend(self.world.edition().group(region));
                asked.extend(servers.verifier().open_servers(region));
            }
            asked.into_iter().for_each(|to| _ = roll_call.ask(now, to, query, servers));
        }
        self.births.held = held;
    }

    fn let_go(&mut self, now: Now, id: CommandId, born_by: Tick, updates: &mut Updates) {
        let Some(queue) = self.queued.get(&id).and_then(|key| self.queues.get_mut(key)) else {
            return;
        };
        queue.let_go(id.number);
        let command = queue.command_mut(id.number);
        let valid_from = born_by.next().min(command.valid_until);
        if valid_from > command.valid_from {
            command.valid_from = valid_from;
            updates.push(now, News::Redated(Issued { id, command: command.clone() }));
        }
    }
}
