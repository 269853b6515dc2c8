//! Every region's events applied from genesis, all regions a tick at a time, by `lab/spec/region.md`.

mod budgets;
mod commands;
mod credit;
mod handoffs;
mod wakes;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};

use baton_protocol::{
    AgencyId, Budget, COMMANDS_LIFETIME_TICKS, Checkpoint, ClientId, Command, CommandId, Entity,
    EntityId, Event, Kind, Kinds, Motion, Point, RIDERS_MAX, RegionId, Status, Tick, World,
    encoded_len,
};
use rustc_hash::FxHashMap;

use self::{
    budgets::{Loans, Spending},
    handoffs::Border,
};
use super::{
    chains::Chains,
    proof::{Domain, hash_bytes},
};
use crate::{
    promise::{Promise, Verdict},
    record::{Fact, RunRecord, Seen, Sender},
};

pub struct Replay<'a> {
    world: &'a World,
    pub tick: Tick,
    pub regions: Vec<Region>,
    /// By source and destination.
    borders: BTreeMap<(RegionId, RegionId), Border>,
    /// Who commands each entity that exists, or once did.
    born: FxHashMap<EntityId, AgencyId>,
    pub retired: FxHashMap<EntityId, RegionId>,
    /// The ticks of release and acceptance of each entity's handoffs.
    pub handoffs: FxHashMap<EntityId, Vec<(Tick, Tick)>>,

    sent: FxHashMap<CommandId, (&'a Command, Sender)>,
    /// Each agency that was told to flood or attack, with the ticks that may hold what it signed meanwhile.
    rogues: Vec<(AgencyId, RangeInclusive<Tick>)>,
    /// Each agency that was told to bloat, with the first tick that may hold its spawns.
    bloaters: Vec<(AgencyId, Tick)>,
    spending: BTreeMap<(RegionId, AgencyId), Spending>,
    /// By the first region of the patch.
    loans: BTreeMap<(RegionId, AgencyId), Loans>,
    pub applied: FxHashMap<CommandId, (RegionId, Tick)>,
    /// The number of the last command that each client has had applied to each entity.
    last_applied: FxHashMap<(ClientId, EntityId), u64>,
    /// What the gateway's commands did, by the sequence number that they carried, in hex.
    pub gateway_effects: BTreeMap<String, (EntityId, RegionId, Tick)>,
}

#[derive(Default)]
pub struct Region {
    pub live: BTreeMap<EntityId, Entity>,
    closed: Kinds,
    /// The agencies that end this tick with no budget for motion, so that their entities may wait.
    throttled: Vec<AgencyId>,
    /// The queue of each refused entity that has asked again in this tick.
    retried: Vec<Queue>,
    /// The queue that goes with each release that this tick has settled as accepted.
    let_in: Vec<Queue>,
    /// Whose command was answered last in this tick.
    last_answered: Option<(AgencyId, ClientId)>,
    /// When each entity last came in, or came back from a refusal.
    entered: BTreeMap<EntityId, Tick>,
}

/// Refused entities wait in one queue for each border, agency and kind.
type Queue = (RegionId, AgencyId, Kind);

/// An entity under its owner by H6.
pub struct Owned<'a> {
    pub region: RegionId,
    pub entity: &'a Entity,
    pub position: Point,
    pub crossing_to: Option<RegionId>,
    /// Some region still holds a frozen copy of it.
    pub unsettled: bool,
}

pub type Owners<'a> = FxHashMap<EntityId, Owned<'a>>;

/// What is left of one region's events in one tick.
type Events<'a> = VecDeque<&'a Event>;

impl Owned<'_> {
    pub fn seen(&self) -> Seen {
        let Self { region, position, crossing_to, .. } = *self;
        Seen { region, entity: self.entity.clone(), position, crossing_to }
    }
}

impl<'a> Replay<'a> {
    pub fn new(record: &'a RunRecord, verdict: &mut Verdict) -> Self {
        let mut regions = Vec::new();
        for (plan, bytes) in record.world.regions().iter().zip(&record.genesis) {
            let named = hash_bytes(Domain::Checkpoint, bytes) == plan.genesis.hash.0;
            verdict.require(Promise::Checkpoint, named, || "a genesis is false".to_owned());
            let residents =
                borsh::from_slice::<Checkpoint>(bytes).into_iter().flat_map(|c| c.residents);
            let live = residents.map(|resident| (resident.entity.id, resident.entity)).collect();
            regions.push(Region { live, ..Region::default() });
        }
        let born = regions.iter().flat_map(|r| r.live.values()).map(|e| (e.id, e.agency)).collect();
        let sent = record.entries.iter().filter_map(|entry| match &entry.fact {
            Fact::Sent { id, command, by } => Some((*id, (command, *by))),
            _ => None,
        });
        Self {
            world: &record.world,
            tick: Tick(0),
            regions,
            borders: BTreeMap::new(),
            born,
            retired: FxHashMap::default(),
            handoffs: FxHashMap::default(),
            sent: sent.collect(),
            rogues: rogues(record),
            bloaters: bloaters(record),
            spending: BTreeMap::new(),
            loans: BTreeMap::new(),
            applied: FxHashMap::default(),
            last_applied: FxHashMap::default(),
            gateway_effects: BTreeMap::new(),
        }
    }

    pub fn agency_of(&self, id: EntityId) -> Option<AgencyId> {
        self.born.get(&id).copied()
    }

    fn is_rogue(&self, agency: AgencyId) -> bool {
        self.rogues.iter().any(|(rogue, ticks)| *rogue == agency && ticks.contains(&self.tick))
    }

    fn has_bloated(&self, agency: AgencyId) -> bool {
        self.bloaters.iter().any(|(rogue, first)| *rogue == agency && *first <= self.tick)
    }

    pub fn advance(&mut self, tick: Tick, chains: &Chains, verdict: &mut Verdict) {
        self.tick = tick;
        for ((_, agency), spending) in &mut self.spending {
            let per_s = self.world.edition().agency(*agency).quotas.command_bytes_per_s;
            spending.begin_tick(per_s.div_ceil(self.world.tick_hz()));
        }
        for here in self.world.region_ids() {
            let mut events: Events = chains.events(here, tick).iter().collect();
            let throttled = events.iter().filter_map(|event| match event {
                Event::Throttled { agency, budget: Budget::Motion } => Some(*agency),
                _ => None,
            });
            self.regions[here.index()].throttled = throttled.collect();
            self.regions[here.index()].retried.clear();
            self.regions[here.index()].let_in.clear();
            self.regions[here.index()].last_answered = None;
            while let Some(event) = events.pop_front() {
                let mut step = Step { replay: self, here, event, verdict };
                step.take(&mut events);
            }
        }
        self.judge_sleepers(verdict);
        self.judge_queues(verdict);
        self.borders.values_mut().for_each(|border| border.end_tick(self.world));
    }

    /// P1: H6 gives every entity that has been born and not retired exactly one owner.
    pub fn owners(&self, verdict: &mut Verdict) -> Owners<'_> {
        let tick = self.tick;
        let live = self.world.region_ids().zip(&self.regions).flat_map(|(region, state)| {
            state.live.values().map(move |entity| {
                let position = self.position(region, entity);
                Owned { region, entity, position, crossing_to: None, unsettled: false }
            })
        });
        let mut owners = Owners::with_capacity_and_hasher(self.born.len(), Default::default());
        for owned in live.chain(self.in_flight()) {
            let (id, region) = (owned.entity.id, owned.region);
            let exists = self.born.contains_key(&id) && !self.retired.contains_key(&id);
            let other = owners.insert(id, owned).map(|other| other.region);
            verdict.require(Promise::OneOwner, exists && other.is_none(), || {
                format!(
                    "at tick {tick} region {region} owns {id}; exists: {exists}; also: {other:?}"
                )
            });
        }
        for id in self.born.keys().filter(|id| !owners.contains_key(id)) {
            verdict.require(Promise::OneOwner, self.retired.contains_key(id), || {
                format!("at tick {tick} nobody owns {id}")
            });
        }
        verdict.cases(Promise::OneOwner, owners.len() as u64);
        for id in self.unsettled() {
            owners.entry(id).and_modify(|owned| owned.unsettled = true);
        }
        owners
    }

    /// Where a live entity is now.
    fn position(&self, region: RegionId, entity: &Entity) -> Point {
        let carrier = match entity.status {
            Status::Aboard(id) => self.regions[region.index()].live.get(&id).unwrap_or(entity),
            _ => entity,
        };
        let waits = carrier.status != Status::Free;
        let at = if waits { carrier.motion.from } else { self.along(&carrier.motion, self.tick) };
        self.world.region(region).bounds.clamp(at)
    }

    fn along(&self, motion: &Motion, tick: Tick) -> Point {
        let ticks = i64::from(tick.0.min(motion.until.0).saturating_sub(motion.since.0));
        let axis = |from: i32, speed: i32| {
            (i64::from(from) + i64::from(speed) * ticks / i64::from(self.world.tick_hz())) as i32
        };
        Point {
            x: axis(motion.from.x, motion.velocity.x),
            y: axis(motion.from.y, motion.velocity.y),
        }
    }
}

fn rogues(record: &RunRecord) -> Vec<(AgencyId, RangeInclusive<Tick>)> {
    let (world, mut rogues) = (&record.world, Vec::new());
    for entry in &record.entries {
        let (agencies, since_us, until_us, overhang) = match &entry.fact {
            Fact::Lie { servers, floods: true, since_us, until_us, .. } => {
                let agencies = servers.iter().map(|s| world.edition().agency_of(*s));
                (agencies.collect(), since_us, until_us, COMMANDS_LIFETIME_TICKS)
            }
            // An attacker postdates its lists, and leaves its budget in debt.
            Fact::Attack { rogues, since_us, until_us, .. } => {
                (rogues.clone(), since_us, until_us, 3 * COMMANDS_LIFETIME_TICKS)
            }
            _ => continue,
        };
        // A region that is behind puts what it is sent now into the ticks that it missed.
        let first = world.first_schedule().tick_at(*since_us).minus(COMMANDS_LIFETIME_TICKS);
        let ticks = first..=world.first_schedule().tick_at(*until_us).plus(overhang);
        rogues.extend(agencies.into_iter().map(|agency| (agency, ticks.clone())));
    }
    rogues
}

fn bloaters(record: &RunRecord) -> Vec<(AgencyId, Tick)> {
    let mut bloaters = Vec::new();
    for entry in &record.entries {
        if let Fact::Attack { how, rogues, since_us, .. } = &entry.fact
            && how == "bloat"
        {
            let first =
                record.world.first_schedule().tick_at(*since_us).minus(COMMANDS_LIFETIME_TICKS);
            bloaters.extend(rogues.iter().map(|rogue| (*rogue, first)));
        }
    }
    bloaters
}

/// A handoff may be followed by a count of its records, which a client cannot check.
fn pass_over_records(rest: &mut Events) {
    while matches!(rest.front(), Some(Event::Carried { .. })) {
        rest.pop_front();
    }
}

/// The judging of one event, with those that it causes.
struct Step<'s, 'a> {
    replay: &'s mut Replay<'a>,
    here: RegionId,
    event: &'s Event,
    verdict: &'s mut Verdict,
}

impl Step<'_, '_> {
    fn take(&mut self, rest: &mut Events) {
        match *self.event {
            Event::Moved { id, motion } => self.wake(id, motion),
            Event::Waiting { id, motion, status: Status::Held { to, reached } } => {
                self.hold(id, motion, to, reached);
            }
            Event::Released { to, number, id, reached, motion } => {
                self.release(to, number, id, reached, motion);
                pass_over_records(rest);
            }
            Event::Arrived { from, number, ref entity, ref riders } => {
                self.arrive(from, number, entity, riders);
                pass_over_records(rest);
            }
            Event::Refused { from, number, id, reason } => self.refuse(from, number, id, reason),
            Event::Settled { to, number, id, verdict } => {
                self.settle(to, number, id, verdict, rest)
            }
            Event::Answered { command, outcome } => {
                // No command causes more events than the retirement of a full vehicle.
                let next: Vec<_> = rest.iter().take(RIDERS_MAX + 1).copied().collect();
                let before = rest.len();
                self.answer(command, outcome, rest);
                let caused = next.into_iter().take(before - rest.len());
                self.charge(command, outcome, caused.map(encoded_len).sum());
            }
            Event::Lent { agency, budget, bytes } => self.lend(agency, budget, bytes),
            Event::Throttled { agency, budget } => self.throttle(agency, budget),
            Event::Unacknowledged { by, refusals } => self.list_refusals(by, refusals),
            _ => self.case(Promise::Caused, false, "nothing caused it"),
        }
    }

    fn case(&mut self, promise: Promise, held: bool, problem: &str) {
        self.verdict.cases(promise, 1);
        self.require(promise, held, problem);
    }

    fn require(&mut self, promise: Promise, held: bool, problem: &str) {
        let (here, tick, event) = (self.here, self.replay.tick, self.event);
        self.verdict
            .require(promise, held, || format!("region {here}, tick {tick}: {problem}: {event:?}"));
    }

    fn region(&self) -> &Region {
        &self.replay.regions[self.here.index()]
    }

    fn region_mut(&mut self) -> &mut Region {
        &mut self.replay.regions[self.here.index()]
    }

    fn live(&mut self, id: EntityId) -> Option<Entity> {
        let entity = self.region().live.get(&id).cloned();
        self.require(Promise::Caused, entity.is_some(), "it is not live here");
        entity
    }

    fn riders_of(&self, vehicle: EntityId) -> Vec<Entity> {
        let aboard = |entity: &&Entity| entity.status == Status::Aboard(vehicle);
        self.region().live.values().filter(aboard).cloned().collect()
    }

    fn head_count(&self, agency: AgencyId) -> usize {
        self.region().live.values().filter(|entity| entity.agency == agency).count()
    }

    fn is_outside(&self, entity: &Entity) -> bool {
        let at = self.replay.along(&entity.motion, self.replay.tick);
        entity.status == Status::Free && !self.replay.world.region(self.here).bounds.contains(at)
    }

    /// Puts an entity in place of its former self, which must have stood at the same spot.
    fn replace(&mut self, entity: Entity) {
        let place = |entity| self.replay.position(self.here, entity);
        let stays = self.region().live.get(&entity.id).map(place) == Some(place(&entity));
        let velocity = entity.motion.velocity;
        let speed = f64::from(velocity.x).hypot(velocity.y.into());
        let boards = matches!(entity.status, Status::Aboard(_));
        self.case(Promise::Caused, stays || boards, "it teleported");
        self.require(Promise::Caused, speed <= f64::from(entity.speed) + 3.0, "it is too fast");
        self.region_mut().live.insert(entity.id, entity);
    }

    /// It turns by itself only when its motion has run out, or at the world's edge.
    fn wake(&mut self, id: EntityId, motion: Motion) {
        let Some(entity) = self.live(id) else { return };
        let at = self.replay.along(&entity.motion, self.replay.tick);
        let due =
            entity.motion.until <= self.replay.tick || !self.replay.world.bounds().contains(at);
        self.require(
            Promise::Caused,
            due && entity.status == Status::Free,
            "it was not due to turn",
        );
        self.replace(Entity { motion, status: Status::Free, ..entity });
    }
}
