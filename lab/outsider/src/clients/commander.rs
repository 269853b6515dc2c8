//! Commands of every kind, good and bad, sent on schedule whether or not answers come.

use std::time::Duration;

use baton_client::{Answer, Error, Failure, Issued, Reply};
use baton_protocol::*;
use rand::{RngExt, seq::IndexedRandom};

use super::Board;
use crate::{
    process::{eventually, sleep_ms},
    record::{Fact, Sender},
    stage::{COMMANDERS, Dice, Stage, point_in},
};

const COMMANDS_PER_TURN: usize = 4;
const TURN_MS: u64 = 20;

/// The last commander shares its entities with the first, and its commands expire within an outage.
pub fn command(stage: &Stage, board: &Board, n: usize) {
    let agency = COMMANDERS[n % COMMANDERS.len()];
    let client = stage.client(agency, |options| {
        if n == COMMANDERS.len() {
            options.validity_ticks = 30;
        }
    });
    let mut orders = Orders::new(stage, agency, stage.dice(&format!("commander {n}")));
    let mut pending = Vec::new();
    while board.is_loading() {
        for _ in 0..COMMANDS_PER_TURN {
            // An error here is the client pushing back, and then nothing was sent.
            let Ok((issued, reply)) = client.send(orders.draw()) else { break };
            let (id, command) = (issued.id, issued.command.clone());
            stage.note(Fact::Sent { id, command, by: Sender::Client });
            pending.push((issued, reply));
        }
        sleep_ms(TURN_MS);
        collect(&mut pending, &mut orders);
    }
    eventually(|| {
        collect(&mut pending, &mut orders);
        pending.is_empty()
    });
}

fn collect(pending: &mut Vec<(Issued, Reply<Answer, Failure>)>, orders: &mut Orders) {
    pending.retain(|(issued, reply)| match reply.wait_for(Duration::ZERO) {
        Ok(answer) => {
            let (result, tick) = (answer.result, answer.tick);
            let commit = answer.block.commit().clone();
            orders.stage.note(Fact::Answered { id: issued.id, result, tick, commit });
            if let Ok(Some(id)) = result {
                orders.learn(&issued.command.order, id);
            }
            false
        }
        Err(error) => matches!(error, Failure::Unknown(Error::TimedOut(_))),
    });
}

struct Orders<'a> {
    stage: &'a Stage,
    dice: Dice,
    hot: Vec<EntityId>,
    /// The newest last. Retired ones stay, to be commanded in vain.
    ours: Vec<EntityId>,
    people: Vec<EntityId>,
    vehicles: Vec<EntityId>,
    /// Pairs of a rider and its vehicle.
    aboard: Vec<(EntityId, EntityId)>,
}

impl<'a> Orders<'a> {
    fn new(stage: &'a Stage, agency: AgencyId, dice: Dice) -> Self {
        let hot = stage.hot(agency);
        let ids = |wanted: &dyn Fn(&Entity) -> bool| {
            stage.entities.iter().filter(|entity| wanted(entity)).map(|e| e.id).collect()
        };
        let ours = ids(&|entity| entity.agency == agency && !hot.contains(&entity.id));
        let people = ids(&|entity| entity.agency == agency && entity.kind == Kind::Person);
        let vehicles = ids(&|entity| entity.kind == Kind::Vehicle);
        Self { stage, dice, hot, ours, people, vehicles, aboard: Vec::new() }
    }

    fn learn(&mut self, order: &Order, id: EntityId) {
        match order {
            Order::Spawn(_) => self.ours.push(id),
            Order::Entity(_, Action::Board { vehicle }) => self.aboard.push((id, *vehicle)),
            _ => {}
        }
    }

    fn draw(&mut self) -> Order {
        let dice = &mut self.dice;
        let mut any = |ids: &[EntityId]| *ids.choose(dice).expect("none is empty");
        let (hot, ours) = (any(&self.hot), any(&self.ours));
        let (person, vehicle) = (any(&self.people), any(&self.vehicles));
        let (rider, carrier) = self.aboard.choose(dice).copied().unwrap_or((person, ours));
        let newest = self.ours[self.ours.len() - 1];
        let region = RegionId(dice.random_range(0..self.stage.world.regions().len() as u16));
        let set = Action::Set(dice.random::<[u8; 12]>()[..].into());
        let steer =
            Action::Steer(Velocity { x: dice.random_range(1..99), y: dice.random_range(-99..99) });
        let speed = dice.random_range(2_000..40_000);
        match dice.random_range(0..200) {
            0..60 => Order::Entity(hot, set),
            60..66 => Order::Entity(hot, steer),
            66..96 => Order::Entity(ours, set),
            96..130 => Order::Entity(ours, steer),
            130..150 => Order::Entity(ours, Action::Drive { speed, plan: self.plan() }),
            150..170 => Order::Entity(person, Action::Board { vehicle }),
            170..173 => Order::Entity(rider, Action::Alight),
            173..177 => Order::Entity(rider, set),
            177..182 => Order::Entity(newest, set),
            182..186 => self.spawn(speed),
            186..188 => Order::Entity(ours, Action::Retire),
            188 if self.ours.contains(&carrier) => Order::Entity(carrier, Action::Retire),
            188..192 => {
                let closed = [Kind::Aircraft].into_iter().filter(|_| dice.random_bool(0.4));
                Order::Close { region, kinds: closed.collect() }
            }
            192 | 193 => Order::Entity(vehicle, set),
            194 | 195 => {
                let guest = crate::stage::COMMANDERS.choose(&mut self.dice).copied();
                Order::Entity(vehicle, Action::Invite(guest))
            }
            196 | 197 => Order::Entity(EntityId::new(region, u32::MAX - speed), set),
            198 => Order::Entity(ours, Action::Steer(Velocity::default())),
            _ => Order::Entity(ours, Action::Drive { speed: SPEED_MAX + 1, plan: Plan::Stop }),
        }
    }

    fn point(&mut self) -> Point {
        point_in(self.stage.world.bounds(), &mut self.dice)
    }

    fn spawn(&mut self, speed: u32) -> Order {
        let kind = Kind::ALL[self.dice.random_range(0..4)];
        let attributes = self.dice.random::<[u8; 24]>()[..].into();
        Order::Spawn(Box::new(Spawn {
            kind,
            at: self.point(),
            speed,
            plan: self.plan(),
            attributes,
            label: Default::default(),
        }))
    }

    fn plan(&mut self) -> Plan {
        match self.dice.random_range(0..8) {
            0 => Plan::Stop,
            1 => Plan::Coast(Velocity { x: 3, y: self.dice.random_range(-9..9) }),
            2 => Plan::Goto(self.point()),
            3 => Plan::Route(vec![self.point(), self.point(), self.point()].into()),
            4 => Plan::Patrol(self.point(), self.point()),
            5 => Plan::Orbit { centre: self.point(), radius: 50_000 },
            _ => Plan::Wander { turn_ticks: 60 },
        }
    }
}
