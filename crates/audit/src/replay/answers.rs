//! An `Answered`, with the events that its command caused.

use baton_protocol::*;

use super::{Events, Replay};
use crate::{
    Breach,
    crossings::verdict_due,
    effect::{Answer, Effect, Guests, alighted},
    keys::{KeyEvent, Milestone},
    log::name,
};

const BOARDING_REACH_MM: i128 = 100_000;

impl Replay {
    pub(super) fn answered(&mut self, id: CommandId, outcome: Outcome, rest: &mut Events) {
        if !self.edition().is_member(id.agency) {
            let message = format_args!("{} was answered, and its agency is no member", name(id));
            self.report(Breach::WrongAgency, None, message);
        }
        let result = match outcome {
            Outcome::TryAgain(_) => return,
            Outcome::Rejected(why) => Err(why),
            // A client makes bulletins by itself, so no user has offered them or is told of them.
            Outcome::Applied(None) if self.bulletin(id, rest) => return,
            Outcome::Applied(target) => {
                let effect = match target {
                    Some(target) => self.commanded(id, target, rest),
                    None => self.closure(id, rest).or_else(|| self.revision(id, rest)),
                };
                if effect.is_none() {
                    let message = format_args!("{} was applied, and did nothing", name(id));
                    self.report(Breach::WrongEffect, target, message);
                }
                Ok(effect.unwrap_or(Effect::Nothing))
            }
        };
        self.facts.answers.push(Answer { id, region: self.region, tick: self.now, result });
    }

    fn closure(&mut self, command: CommandId, rest: &mut Events) -> Option<Effect> {
        let &Event::Closed(kinds) = rest.peek()? else { return None };
        rest.next();
        self.check_agency(command, self.edition().steward(self.region), None);
        self.closed = kinds;
        Some(Effect::Closed(kinds))
    }

    pub(super) fn check_agency(
        &mut self,
        command: CommandId,
        agency: AgencyId,
        target: Option<EntityId>,
    ) {
        if command.agency != agency {
            let message = format_args!("{} did what only agency {agency} may", name(command));
            self.report(Breach::WrongAgency, target, message);
        }
    }

    pub(super) fn commanded(
        &mut self,
        command: CommandId,
        id: EntityId,
        rest: &mut Events,
    ) -> Option<Effect> {
        let is_birth = |event: &Event| matches!(event, Event::Spawned(new) if new.id == id);
        if let Some(Event::Spawned(entity)) = rest.next_if(is_birth) {
            self.check_agency(command, entity.agency, Some(id));
            self.spawn((*entity).clone());
            return Some(Effect::Spawned(entity));
        }
        let before = self.subject(id)?;
        let was_held = matches!(before.status, Status::Held { .. });
        let guests = self.unload(&before, rest);
        self.check_agency(command, self.entitled(command.agency, &before, rest.peek()), Some(id));
        let caused = rest.next_if(|event| match event {
            Event::Moved { id: it, .. } | Event::Waiting { id: it, .. } | Event::Retired(it) => {
                *it == id
            }
            Event::Changed(after) => after.id == id,
            _ => false,
        });
        let effect = match caused? {
            Event::Moved { motion, .. } => self.steered(before, motion, Status::Free),
            Event::Waiting { motion, status, .. } => self.steered(before, motion, status),
            Event::Changed(after) => self.changed(before, *after, guests),
            _ => {
                if let Some(key) = &before.extras.key {
                    rest.next_if_eq(&Event::HadKey { id, key: key.digest() });
                }
                self.retired(&before)
            }
        };
        let is_held = |entity: &Entity| matches!(entity.status, Status::Held { .. });
        self.handoffs.abandoned += u64::from(was_held && !self.live.get(id).is_some_and(is_held));
        Some(effect)
    }

    /// Who may cause this event. If two may, and the sender is one of them, it is the sender.
    fn entitled(&self, sender: AgencyId, before: &Entity, event: Option<&Event>) -> AgencyId {
        let commander = |agency| self.edition().commander_of(agency);
        let (own, loan) = (commander(before.agency), before.extras.loan);
        match event {
            Some(Event::Retired(_)) => own,
            Some(Event::Changed(after)) if after.extras.loan != loan => match after.extras.loan {
                Some(Loan::Accepted(by)) => commander(by),
                None if loan.is_some_and(|it| commander(it.to()) == sender) => sender,
                _ => own,
            },
            _ => commander(before.keeper()),
        }
    }

    pub(super) fn spawn(&mut self, entity: Entity) {
        self.issue(entity.id);
        self.bear(entity);
    }

    pub(super) fn issue(&mut self, id: EntityId) {
        let due = EntityId::new(self.region, self.next_serial);
        if id == due {
            self.next_serial = self.next_serial.saturating_add(1);
        } else {
            self.report(Breach::WrongId, id, format_args!("the region's next id is {due}"));
        }
    }

    /// Puts in a new entity, whose id has been issued.
    pub(super) fn bear(&mut self, entity: Entity) {
        self.facts.key_events.extend(KeyEvent::of(Milestone::Born, &entity, self.region, self.now));
        let id = entity.id;
        let party = std::slice::from_ref(&entity);
        if verdict_due(self.edition(), party, Kinds::default(), &self.live_holdings())
            != Verdict::Accept
        {
            self.report(Breach::WrongAdmission, id, "it was spawned beyond its agency's quota");
        }
        let at = entity.motion.from;
        if (entity.born, entity.hops, entity.status) != (self.now, 0, Status::Free)
            || entity.invited.is_some()
            || entity.extras.loan.is_some()
            || !self.bounds.contains(at)
        {
            self.report(Breach::WrongEffect, id, "it was not spawned new, free and in the region");
        }
        if self.live.get(id).is_some() {
            self.report(Breach::Duplicate, id, "it was spawned where it is live already");
        }
        self.set_off(entity, at);
    }

    fn steered(&mut self, before: Entity, motion: Motion, status: Status) -> Effect {
        let Entity { id, speed, motion: old, .. } = before;
        let place = self.starting_point(&before);
        let keeps_leg =
            motion.leg == old.leg && (motion.until == old.until || before.status != Status::Free);
        let may_stand = status == Status::Free || status == before.status;
        if matches!(before.status, Status::Aboard(_)) || !keeps_leg || !may_stand {
            self.report(Breach::WrongEffect, id, "steering changed more than its heading");
        }
        self.set_off(Entity { motion, status, ..before }, place);
        let was_moving = old.velocity != Velocity::default();
        Effect::Steered { id, speed, was_moving, velocity: motion.velocity }
    }

    /// What is driven, steered or carried loses its reported heading.
    fn without_heading(&self, entity: &Entity) -> Option<Entity> {
        let fix = entity.extras.fix.filter(|it| it.heading.is_some())?;
        let mut entity = entity.clone();
        entity.extras.edit(|parts| parts.fix = Some(Fix { heading: None, ..fix }));
        self.edition().plays_format10().then_some(entity)
    }

    /// A rider that has been reported takes its vehicle's altitude as it alights.
    fn at_its_vehicles_altitude(&self, mut rider: Entity) -> Entity {
        if let Some(fix) = rider.extras.fix.filter(|_| self.edition().plays_format11()) {
            let altitude = self.carrier(&rider).extras.fix.and_then(|it| it.altitude);
            rider.extras.edit(|parts| parts.fix = Some(Fix { altitude, ..fix }));
        }
        rider
    }

    fn changed(&mut self, mut before: Entity, after: Entity, guests: Guests) -> Effect {
        if matches!((before.status, after.status), (Status::Aboard(_), Status::Free)) {
            before = self.at_its_vehicles_altitude(before);
        }
        if let Some(turned) = self.without_heading(&before) {
            let Entity { motion, status, .. } = after;
            if after.plan != Plan::Stop || matches!(status, Status::Aboard(_)) {
                before = turned;
            } else if after == (Entity { motion, status, ..turned.clone() }) {
                return self.steered(turned, motion, status);
            }
        }
        let identity = |entity: &Entity| (entity.kind, entity.agency, entity.born, entity.hops);
        if identity(&before) != identity(&after) {
            let message = "its kind, agency, birth or hops were changed, which no command can do";
            self.report(Breach::Seizure, after.id, message);
        }
        if (&before.extras.key, before.extras.fix) != (&after.extras.key, after.extras.fix) {
            self.report(Breach::Seizure, after.id, "a command changed its key or its last report");
        }
        if before.extras.renewed != after.extras.renewed {
            self.report(Breach::Seizure, after.id, "a command renewed its last report");
        }
        if after.lent_to().is_some_and(|by| before.extras.loan.map(Loan::to) != Some(by)) {
            self.report(Breach::Seizure, after.id, "it was borrowed without an offer");
        }
        let is_returned = before.lent_to().is_some() && after.lent_to().is_none();
        if is_returned
            && after.invited != before.invited.filter(|_| !self.edition().plays_format10())
        {
            self.report(Breach::WrongEffect, after.id, "its loan ended with the wrong invitation");
        }
        self.check_growth(Holding::of(&before), &after);
        let course = |entity: &Entity| (entity.motion, entity.status);
        match after.status {
            _ if course(&before) == course(&after) => _ = self.put(after.clone()),
            Status::Aboard(vehicle) => {
                if !self.may_board(&before, vehicle) {
                    let message = format_args!("it cannot board {vehicle}");
                    self.report(Breach::RiderUnaccounted, after.id, message);
                }
                self.put(after.clone());
            }
            _ => self.set_off(after.clone(), self.starting_point(&before)),
        }
        Effect::Changed(Box::new([before, after]), guests)
    }

    pub(super) fn check_growth(&mut self, before: Holding, after: &Entity) {
        let growth = Holding::of(after).bytes.saturating_sub(before.bytes);
        let held = self.live.holding(after.agency).bytes;
        let room = |agency: &Agency| u64::from(agency.quotas.held_bytes_max).saturating_sub(held);
        if growth > self.edition().agencies().get(after.agency.index()).map_or(0, room) {
            self.report(Breach::WrongAdmission, after.id, "it grew beyond its agency's quota");
        }
    }

    fn may_board(&self, rider: &Entity, vehicle: EntityId) -> bool {
        let Some(vehicle) = self.live.get(vehicle) else { return false };
        let (here, there) = (self.place(rider), self.place(vehicle));
        let square = |a: i32, b: i32| (i128::from(a) - i128::from(b)).pow(2);
        let commander = |it: Option<AgencyId>| it.map(|it| self.edition().commander_of(it));
        rider.kind == Kind::Person
            && matches!(vehicle.kind, Kind::Vehicle | Kind::Aircraft)
            && [Some(vehicle.agency), vehicle.lent_to(), vehicle.invited]
                .map(commander)
                .contains(&commander(Some(rider.keeper())))
            && square(here.x, there.x) + square(here.y, there.y) <= BOARDING_REACH_MM.pow(2)
            && self.live.riders(vehicle.id).count() < RIDERS_MAX
    }

    /// Takes the events by which a vehicle's riders are set down: its guests, or all if it is being retired.
    fn unload(&mut self, vehicle: &Entity, rest: &mut Events) -> Guests {
        let (mut unloaded, mut unloaded_own) = (None, None);
        while let Some(Event::Changed(after)) = rest.peek()
            && let Some(rider) = self.live.get(after.id)
            && rider.status == Status::Aboard(vehicle.id)
        {
            let id = rider.id;
            unloaded_own = unloaded_own.or((!self.is_guest(rider, vehicle)).then_some(id));
            if **after != alighted(self.at_its_vehicles_altitude(rider.clone()), after.motion) {
                self.report(Breach::Seizure, id, "it was altered as its vehicle was retired");
            }
            self.set_off((**after).clone(), self.starting_point(vehicle));
            unloaded = Some(id);
            rest.next();
        }
        let is_guest = |id| self.live.get(id).is_some_and(|it| self.is_guest(it, vehicle));
        let has_guests = self.live.riders(vehicle.id).any(is_guest);
        let wronged = match rest.peek() {
            Some(Event::Retired(id)) if *id == vehicle.id => None,
            Some(Event::Changed(after)) if after.id == vehicle.id && !has_guests => unloaded_own,
            _ => unloaded,
        };
        if wronged.is_some() {
            self.report(Breach::Seizure, wronged, "it was put off a vehicle that goes on");
        }
        match (unloaded, unloaded_own) {
            _ if has_guests => Guests::Aboard,
            (Some(_), None) => Guests::SetDown,
            _ => Guests::None,
        }
    }

    fn is_guest(&self, rider: &Entity, vehicle: &Entity) -> bool {
        let commander = |agency| self.edition().commander_of(agency);
        ![vehicle.agency, vehicle.keeper()].map(commander).contains(&commander(rider.keeper()))
    }

    fn retired(&mut self, entity @ &Entity { id, hops, .. }: &Entity) -> Effect {
        let retirement = KeyEvent::of(Milestone::Retired, entity, self.region, self.now);
        self.facts.key_events.extend(retirement);
        let rider = self.live.riders(id).next();
        if rider.is_some() {
            let message = format_args!("it is still aboard {id}, which was retired");
            self.report(Breach::RiderUnaccounted, rider, message);
        }
        let live = self.live.came(id).unwrap_or(self.now)..self.now;
        self.take(id);
        Effect::Retired { id, hops, live }
    }
}
