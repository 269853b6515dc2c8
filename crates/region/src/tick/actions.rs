//! What commands do to entities.

use baton_protocol::*;

use super::Execution;
use crate::{
    motion::{Offset, heads_out},
    population::Slot,
    ranges,
};

const BOARDING_REACH_MM: u32 = 100_000;

impl Execution<'_> {
    pub(super) fn spawn(&mut self, id: EntityId, agency: AgencyId, spawn: &Spawn, extras: Extras) {
        let entity = self.start_plan(Entity {
            id,
            kind: spawn.kind,
            agency,
            invited: None,
            born: self.now,
            hops: 0,
            speed: spawn.speed,
            plan: spawn.plan.clone(),
            motion: Motion::still(spawn.at, self.now),
            status: Status::Free,
            attributes: spawn.attributes.clone(),
            extras,
        });
        self.state.population.add(Resident::from(entity.clone()).into(), self.now);
        self.events.push(&Event::Spawned(Box::new(entity)));
    }

    pub(super) fn is_possible(&self, slot: Slot, action: &Action) -> bool {
        let entity = self.entity(slot);
        let aboard = matches!(entity.status, Status::Aboard(_));
        match action {
            Action::Set(_) | Action::Label(_) | Action::Retire | Action::RetireSeen { .. } => true,
            Action::Alight => aboard,
            Action::Invite(_) | Action::SetDown => ranges::takes_riders(entity),
            Action::Offer(to) => *to != entity.agency,
            Action::Accept => entity.offered_to().is_some(),
            Action::Recall => entity.extras.loan.is_some(),
            Action::Steer(_) | Action::Drive { .. } => !aboard,
            Action::Board { vehicle } => !aboard && self.can_board(entity, *vehicle),
        }
    }

    fn can_board(&self, rider: &Entity, vehicle: EntityId) -> bool {
        let Some(slot) = self.state.population.find(vehicle) else { return false };
        let vehicle = self.entity(slot);
        let gap = Offset::between(self.position(rider), self.position(vehicle));
        let is_invited = vehicle.invited.is_some_and(|it| self.is_kept_by(rider, it));
        ranges::can_ride(rider, vehicle)
            && (is_invited || !self.is_guest(rider, vehicle))
            && gap.is_within(BOARDING_REACH_MM)
            && self.state.population.riders(vehicle.id).count() < RIDERS_MAX
    }

    /// Applies an action, which must be in range and possible.
    pub(super) fn act(&mut self, by: AgencyId, slot: Slot, action: &Action) {
        let entity = self.entity(slot);
        let changed = match action {
            Action::Steer(heading) => return self.steer(slot, *heading),
            Action::Retire | Action::RetireSeen { .. } => return self.retire(by, slot),
            Action::Set(attributes) => Entity { attributes: attributes.clone(), ..entity.clone() },
            Action::Label(change) => {
                Entity { extras: entity.extras.relabelled(change), ..entity.clone() }
            }
            Action::Drive { speed, plan } => {
                self.start_plan(Entity { speed: *speed, plan: plan.clone(), ..self.halted(entity) })
            }
            Action::Alight => self.alighted(entity),
            Action::Invite(agency) => Entity { invited: *agency, ..entity.clone() },
            Action::Offer(to) => self.returned(entity).with_loan(Some(Loan::Offered(*to))),
            Action::Accept => entity.clone().with_loan(entity.offered_to().map(Loan::Accepted)),
            Action::Recall => self.returned(entity),
            Action::SetDown => return self.set_guests_down(slot),
            Action::Board { vehicle } => Entity {
                motion: Motion::still(self.bounds.clamp(self.position(entity)), self.now),
                status: Status::Aboard(*vehicle),
                ..entity.clone()
            },
        };
        self.change(slot, changed);
    }

    /// An entity that is driven, steered or carried no longer faces as it was reported, even once it
    /// stands. `None` if it has no heading to lose.
    fn without_heading(&self, entity: &Entity) -> Option<Entity> {
        entity.extras.fix?.heading.filter(|_| self.edition.plays_format10())?;
        let mut entity = entity.clone();
        entity.extras.edit(|parts| parts.fix.iter_mut().for_each(|fix| fix.heading = None));
        Some(entity)
    }

    /// The entity with no loan, and with no invitation that a borrower may have made.
    fn returned(&self, entity: &Entity) -> Entity {
        let is_withdrawn = entity.lent_to().is_some() && self.edition.plays_format10();
        Entity {
            invited: entity.invited.filter(|_| !is_withdrawn),
            ..entity.clone().with_loan(None)
        }
    }

    fn change(&mut self, slot: Slot, entity: Entity) {
        let is_moved = entity.plan != Plan::Stop || matches!(entity.status, Status::Aboard(_));
        let entity = is_moved.then(|| self.without_heading(&entity)).flatten().unwrap_or(entity);
        self.state.population.replace(slot, entity.clone());
        self.events.push(&Event::Changed(Box::new(entity)));
    }

    /// The entity free and still where it is now, with nothing to do.
    fn halted(&self, entity: &Entity) -> Entity {
        let motion = Motion::still(self.starting_point(entity), self.now);
        Entity { plan: Plan::Stop, motion, status: Status::Free, ..entity.clone() }
    }

    /// A rider that has left its vehicle. If it has been reported, it is now at the vehicle's altitude.
    fn alighted(&self, rider: &Entity) -> Entity {
        let mut alighted = self.halted(rider);
        if let (Status::Aboard(vehicle), Some(fix)) = (rider.status, rider.extras.fix)
            && self.edition.plays_format11()
        {
            let vehicle = self.entity(self.state.population.slot_of(vehicle));
            let altitude = vehicle.extras.fix.and_then(|it| it.altitude);
            alighted.extras.edit(|parts| parts.fix = Some(Fix { altitude, ..fix }));
        }
        alighted
    }

    fn start_plan(&self, still: Entity) -> Entity {
        Entity { motion: self.next_motion(&still, still.motion.from), ..still }
    }

    fn steer(&mut self, slot: Slot, heading: Velocity) {
        let entity = self.entity(slot);
        let Entity { mut motion, status, speed, .. } = *entity;
        if motion.velocity != Velocity::default() {
            motion.velocity = Offset::from(heading).at_speed(speed);
        }
        let waits = status != Status::Free && heads_out(motion.velocity, motion.from, self.bounds);
        let (motion, status) = if waits {
            let since = if self.keeps_time(entity) { self.now } else { motion.since };
            (Motion { since, ..motion }, status)
        } else {
            let (from, since) = (self.starting_point(entity), motion.since.max(self.now));
            // A wait at a border has used up none of the leg.
            let has_waited = status != Status::Free && self.edition.plays_format12();
            let waited = if has_waited { self.now.since(motion.since) } else { 0 };
            let until = self.resumed(entity, waited).until;
            (Motion { from, since, until, ..motion }, Status::Free)
        };
        let leaves_its_report = entity.plan == Plan::Stop && motion.velocity != Velocity::default();
        if leaves_its_report && let Some(turned) = self.without_heading(entity) {
            self.change(slot, Entity { motion, status, ..turned });
        } else if waits {
            self.set_waiting(slot, motion, status);
        } else {
            self.set_moving(slot, motion);
        }
    }

    fn set_guests_down(&mut self, slot: Slot) {
        let vehicle = Entity { invited: None, ..self.entity(slot).clone() };
        for rider in self.rider_slots(vehicle.id) {
            if self.is_guest(self.entity(rider), &vehicle) {
                self.change(rider, self.alighted(self.entity(rider)));
            }
        }
        self.change(slot, vehicle);
    }

    fn retire(&mut self, by: AgencyId, slot: Slot) {
        let id = self.entity(slot).id;
        self.state.accounts.charge_record(by);
        for rider in self.rider_slots(id) {
            self.change(rider, self.alighted(self.entity(rider)));
        }
        self.state.population.remove(slot);
        self.state.retired.insert(id, self.now.plus(COMMAND_LIFETIME_TICKS_MAX));
        self.events.push(&Event::Retired(id));
    }

    /// In order of id.
    pub(super) fn rider_slots(&self, vehicle: EntityId) -> Vec<Slot> {
        let population = &self.state.population;
        population.riders(vehicle).map(|rider| population.slot_of(rider)).collect()
    }
}
