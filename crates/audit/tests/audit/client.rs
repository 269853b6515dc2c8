//! Sends random commands of every kind, follows entities over borders, and repeats itself.

use std::collections::BTreeMap;

use baton_audit::*;
use baton_protocol::*;
use baton_region::Region;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const CLIENT: ClientId = ClientId(7);

#[derive(Default)]
pub struct Client {
    /// It gives its commands in turn under this many more client ids, each with its own dedup counters.
    pub aliases: u64,
    entities: Vec<(EntityId, AgencyId, Kind)>,
    /// It has ordered these retired.
    doomed: Vec<EntityId>,
    /// Each command, with the region in which it was made. Some are resent after their answer.
    unanswered: BTreeMap<CommandId, (RegionId, Command)>,
    answered: Vec<(CommandId, (RegionId, Command))>,
    offered: u64,
    /// The newest tick that it has seen.
    now: Tick,
}

fn point(rng: &mut ChaCha8Rng, Rect { min, max }: Rect) -> Point {
    Point { x: rng.random_range(min.x..max.x), y: rng.random_range(min.y..max.y) }
}

fn heading(rng: &mut ChaCha8Rng) -> Velocity {
    let most = *[1, 5, 1_000, i32::MAX].choose(rng).unwrap();
    let sign = if rng.random() { 1 } else { -1 };
    Velocity { x: sign * rng.random_range(1..=most), y: rng.random_range(-most..=most) }
}

pub fn random_spawn(rng: &mut ChaCha8Rng, bounds: Rect, world: Rect) -> Spawn {
    let plan = match rng.random_range(0..10) {
        0 => Plan::Stop,
        1 | 2 => Plan::Coast(heading(rng)),
        3 => Plan::Goto(point(rng, world)),
        4 => Plan::Route(vec![point(rng, world), point(rng, world), point(rng, world)].into()),
        5 => Plan::Patrol(point(rng, world), point(rng, world)),
        6 => Plan::Orbit { centre: point(rng, world), radius: rng.random_range(0..80_000) },
        _ => Plan::Wander { turn_ticks: 15 },
    };
    Spawn {
        kind: *[Kind::Person, Kind::Person, Kind::Vehicle, Kind::Aircraft].choose(rng).unwrap(),
        at: point(rng, bounds),
        speed: *[0, 1_500, 40_000, 90_000, 90_000, 900_000].choose(rng).unwrap(),
        plan,
        attributes: Attributes::from(&rng.random::<[u8; 4]>()[..]),
        label: Default::default(),
    }
}

impl Client {
    pub fn learn(&mut self, entity: &Entity) {
        self.entities.push((entity.id, entity.agency, entity.kind));
    }

    pub fn offer(
        &mut self,
        rng: &mut ChaCha8Rng,
        world: &World,
        (here, region): (RegionId, &Region),
        entries: &mut Vec<Entry>,
    ) {
        let near = |id: &EntityId| region.locate(*id).is_some() && !self.doomed.contains(id);
        let near: Vec<_> = self.entities.iter().filter(|(id, ..)| near(id)).collect();
        let Some(&&(id, agency, _)) = near.choose(rng) else { return };
        let spawn = random_spawn(rng, world.region(here).bounds, world.bounds());
        let act = |action| Order::Entity(id, action);
        let (agency, order, intent) = match rng.random_range(0..40) {
            0 => (AgencyId(3), act(Action::Retire), Intent::Bad(Flaw::WrongAgency)),
            1 => (agency, act(Action::Steer(Velocity::default())), Intent::Bad(Flaw::Malformed)),
            2 => {
                let order = Order::Entity(EntityId::new(here, 9_999), Action::Retire);
                (agency, order, Intent::Bad(Flaw::UnknownEntity))
            }
            3 => {
                let kinds = Kind::ALL.into_iter().filter(|_| rng.random_ratio(1, 5)).collect();
                (AgencyId(0), Order::Close { region: here, kinds }, Intent::Good)
            }
            4 => (agency, act(Action::Retire), Intent::Good),
            5 => (agency, Order::Spawn(Box::new(spawn)), Intent::Doubtful),
            6..10 => (agency, act(Action::Set(spawn.attributes)), Intent::Good),
            10..14 => (
                agency,
                act(Action::Board { vehicle: near.choose(rng).unwrap().0 }),
                Intent::Doubtful,
            ),
            14..17 => (agency, act(Action::Alight), Intent::Doubtful),
            17 => (
                agency,
                act(Action::Invite(Some(AgencyId(rng.random_range(0..2))))),
                Intent::Doubtful,
            ),
            18..24 => (
                agency,
                act(Action::Drive { speed: spawn.speed, plan: spawn.plan }),
                Intent::Doubtful,
            ),
            _ => (agency, act(Action::Steer(heading(rng))), Intent::Doubtful),
        };
        if intent == Intent::Good && order == act(Action::Retire) {
            self.doomed.push(id);
        }
        // Nothing orders the commands of different clients, so a retirement may overtake any.
        let is_unordered = self.aliases > 0 && intent == Intent::Good;
        let intent = if is_unordered { Intent::Doubtful } else { intent };
        self.offered += 1;
        let (number, valid_from) = (self.offered, self.now.next());
        let command =
            Command { number, after: None, valid_from, valid_until: valid_from.plus(1_000), order };
        let client = ClientId(CLIENT.0 + number % (self.aliases + 1));
        let id = CommandId { agency, client, number };
        entries.push(Entry::Offered { id, command: command.clone(), intent });
        self.unanswered.insert(id, (here, command));
    }

    pub fn send(
        &self,
        rng: &mut ChaCha8Rng,
        (here, region): (RegionId, &Region),
        tick: Tick,
    ) -> Vec<Hashed<Commands>> {
        let again = self.answered.choose(rng).map(|(id, sent)| (id, sent));
        let mut previous = BTreeMap::new();
        let mut sent = Vec::new();
        for (id, (origin, command)) in self.unanswered.iter().chain(again) {
            let (after, located) = match command.order {
                Order::Entity(target, _) => (
                    previous.insert((id.agency, id.client, target), id.number),
                    region.locate(target).is_some(),
                ),
                _ => (None, false),
            };
            if (located || *origin == here) && rng.random_ratio(2, 3) {
                let after = after.filter(|after| *after < id.number);
                let list = vec![Command { after, ..command.clone() }];
                let (agency, client) = (id.agency, id.client);
                sent.push(Hashed::new(Commands { region: here, agency, client, tick, list }));
            }
        }
        sent
    }

    pub fn read(&mut self, block: &CertifiedBlock, entries: &mut Vec<Entry>) {
        for (tick, events) in block.ticks().unwrap() {
            self.now = self.now.max(tick);
            for event in events {
                match event {
                    Event::Spawned(entity) => self.learn(&entity),
                    Event::Answered { command: id, outcome } => {
                        let fate = match outcome {
                            Outcome::Applied(_) => {
                                Fate::Applied { region: block.header().region, tick }
                            }
                            Outcome::Rejected(why) => Fate::Rejected(why),
                            Outcome::TryAgain(_) => continue,
                        };
                        if let Some(sent) = self.unanswered.remove(&id) {
                            entries.push(Entry::Told { id, fate });
                            self.answered.push((id, sent));
                        }
                    }
                    _ => {}
                }
            }
        }
    }
}
