//! One region's entities, rebuilt from its certified events. Each event is checked against
//! `lab/spec/region.md`, as far as that region's own history can tell. Whatever needs a neighbour's
//! history or a client's records is passed out as [`Facts`].
//!
//! An event that breaks a rule is reported and then applied all the same, where it can be, so that
//! one forgery does not hide the next.

mod answers;
mod borders;
mod budgets;
mod held;
mod index;
mod motion;
mod pace;
mod population;
mod refusals;
mod reports;
mod shapes;

use std::{
    collections::BTreeMap,
    fmt::Display,
    hash::{Hash as _, Hasher},
    iter::{self, Peekable},
    sync::Arc,
    vec,
};

use baton_protocol::*;
use rustc_hash::{FxHashMap, FxHasher};

use self::{
    borders::{Border, take_records},
    budgets::MotionBudget,
    population::Population,
    shapes::KeptShapes,
};
use crate::{
    Breach, HandoffCounts, Owned,
    crossings::{Judgement, Step},
    digest::{Digest, Digests},
    effect::Answer,
    keys::KeyEvent,
    log::{Log, Site},
    owned::velocity,
};

/// The rest of a tick's events.
type Events = Peekable<vec::IntoIter<Event>>;

#[derive(Default)]
pub struct Facts {
    /// The region's own releases and settlements.
    pub steps: Vec<Step>,
    pub judgements: Vec<Judgement>,
    pub answers: Vec<Answer>,
    pub key_events: Vec<KeyEvent>,
    /// How many position reports were applied.
    pub reports: u64,
}

/// A region's state after a tick, small enough to keep for every recent one.
#[derive(Clone, Copy)]
pub struct Summary {
    pub live: Digest,
    pub frozen: Digest,
    pub closed: Kinds,
    pub shapes: u64,
    pub next_serial: u32,
    /// A hash of where each border's streams stand.
    pub borders: u64,
}

pub struct Replay {
    world: Arc<World>,
    region: RegionId,
    bounds: Rect,
    now: Tick,
    /// That of the block which is being replayed.
    edition: EditionId,
    /// The first tick that was replayed by the rules of format 10.
    format10_from: Tick,
    live: Population,
    frozen: Digest,
    /// Refused entities whose ids were live here when they came back.
    set_aside: Vec<Entity>,
    closed: Kinds,
    shapes: KeptShapes,
    next_serial: u32,
    /// The ids that agencies have reserved and not used.
    reserved: BTreeMap<EntityId, AgencyId>,
    /// The keys whose `revives_from` is yet to come.
    pub barred: BTreeMap<(AgencyId, KeyDigest), Tick>,
    /// In order of neighbour.
    borders: Vec<Border>,
    /// By agency.
    budgets: Vec<MotionBudget>,
    claims_max: u32,
    handoffs: HandoffCounts,
    /// Those that have been taken out in the last tick, each with its place and velocity then, if anyone wants to know.
    leavers: Option<FxHashMap<EntityId, (Entity, Point, Velocity)>>,
    /// Those of the block's ticks so far.
    index_roots: Vec<Hash>,
    pub facts: Facts,
    pub log: Log,
}

impl Replay {
    /// The checkpoint's region must be one of the world's.
    pub fn new(world: Arc<World>, checkpoint: Checkpoint, digests: Digests) -> Self {
        let region = checkpoint.region;
        let reserved = checkpoint.appendix.keys.vacancies.iter();
        let reserved = reserved.filter(|(_, it)| matches!(it, Vacancy::Reserved { .. }));
        let now = checkpoint.header.as_ref().map_or(world.first_tick(), |header| header.last_tick);
        let named = checkpoint.header.as_ref().map_or(EditionId::FIRST, |it| it.next_terms());
        let mut replay = Self {
            edition: named.min(world.edition().id()),
            format10_from: Tick::NEVER,
            region,
            bounds: world.region(region).bounds,
            now,
            live: Population::new(checkpoint.residents.len(), digests),
            frozen: Digest::default(),
            set_aside: checkpoint.set_aside.into_iter().map(|copy| copy.entity).collect(),
            closed: checkpoint.closed,
            shapes: KeptShapes::new(checkpoint.appendix.shapes),
            next_serial: checkpoint.next_serial,
            reserved: reserved.map(|&((agency, id), _)| (id, agency)).collect(),
            barred: checkpoint
                .appendix
                .keys
                .bindings
                .iter()
                .map(|(key, it)| (*key, it.revives_from()))
                .filter(|(_, tick)| *tick > now)
                .collect(),
            borders: world.neighbours(region).iter().copied().map(Border::new).collect(),
            budgets: Vec::new(),
            claims_max: budgets::claims_max(&world, region),
            handoffs: HandoffCounts::default(),
            leavers: None,
            index_roots: Vec::new(),
            facts: Facts::default(),
            log: Log::default(),
            world,
        };
        let live_since = checkpoint.live_since.into_iter().chain(iter::repeat(replay.now));
        for (Resident { entity, .. }, came) in checkpoint.residents.into_iter().zip(live_since) {
            let id = entity.id;
            replay.admit(entity);
            replay.live.backdate(id, came);
        }
        checkpoint.borders.iter().for_each(|border| replay.restore_border(border));
        replay.open_budgets(&checkpoint.accounts);
        replay.set_aside.iter().for_each(|entity| replay.live.index.count(entity, 1));
        replay.begin_index();
        replay
    }

    /// Goes on by the terms of the next block, which has been verified.
    pub fn follow(&mut self, edition: EditionId) {
        // Blocks without ticks may have taken several, one after another.
        while self.edition != edition {
            let before = self.edition;
            self.edition = edition.min(before.next());
            self.reopen_budgets(before);
        }
    }

    pub fn edition(&self) -> &Edition {
        self.world.edition_named(self.edition).expect("the block has been verified")
    }

    /// What each of the edition's agencies has live here.
    fn live_holdings(&self) -> Vec<Holding> {
        self.edition().agency_ids().map(|agency| self.live.holding(agency)).collect()
    }

    pub fn now(&self) -> Tick {
        self.now
    }

    pub fn live(&self) -> impl Iterator<Item = &Entity> {
        self.live.slots().map(|slot| &slot.entity)
    }

    pub fn find(&self, id: EntityId) -> Option<&Entity> {
        self.live.get(id)
    }

    /// A live entity, with its place.
    pub fn listed<'a>(&'a self, entity: &'a Entity) -> Owned<'a> {
        let Entity { motion, status, .. } = *self.carrier(entity);
        let velocity = velocity(&motion, self.now, status == Status::Free);
        let position = self.bounds.clamp(self.place(entity));
        self.owned(entity, position, velocity)
    }

    pub fn owned<'a>(&self, entity: &'a Entity, position: Point, velocity: Velocity) -> Owned<'a> {
        let commander = self.edition().commander_of(entity.keeper());
        Owned { owner: self.region, entity, commander, position, velocity, is_set_aside: false }
    }

    /// For ticks that an earlier replay has counted.
    pub fn drop_counts(&mut self) {
        self.handoffs = HandoffCounts::default();
        self.facts.answers.clear();
        self.facts.reports = 0;
    }

    pub fn set_aside(&self) -> &[Entity] {
        &self.set_aside
    }

    pub fn shapes(&self) -> &Shapes {
        &self.shapes.all
    }

    pub fn summary(&self) -> Summary {
        let mut hasher = FxHasher::default();
        self.borders.iter().for_each(|border| border.standing().hash(&mut hasher));
        Summary {
            live: self.live.digest(),
            frozen: self.frozen,
            closed: self.closed,
            shapes: self.shapes.digest,
            next_serial: self.next_serial,
            borders: hasher.finish(),
        }
    }

    pub fn tick(&mut self, events: Vec<Event>) {
        self.now = self.now.next();
        self.leavers.iter_mut().for_each(FxHashMap::clear);
        self.barred.retain(|_, tick| *tick > self.now);
        if self.edition().plays_format10() {
            self.format10_from = self.format10_from.min(self.now);
        }
        // Most entities are in no cache. In a loop of their own, many are fetched at once.
        for event in &events {
            if let Event::Moved { id, .. }
            | Event::Released { id, .. }
            | Event::Reported(Reported { id, .. }) = event
            {
                self.live.warm(*id);
            }
        }
        let mut events = events.into_iter().peekable();
        self.refill_budgets(&mut events);
        while let Some(event) = events.next() {
            self.apply(event, &mut events);
        }
        self.end_tick_at_borders();
        self.end_tick_for_budgets();
        self.live.index.end_tick(self.now);
    }

    /// The same, and from now on it notes each entity that a tick releases or retires.
    pub fn tick_with_leavers(&mut self, events: Vec<Event>) {
        self.leavers.get_or_insert_default();
        self.tick(events);
    }

    /// An entity as it left in the last tick.
    pub fn leaver(&self, id: EntityId) -> Option<Owned<'_>> {
        let (entity, position, velocity) = self.leavers.as_ref()?.get(&id)?;
        Some(self.owned(entity, *position, *velocity))
    }

    /// An entity as it is, or else as it left in the last tick.
    pub fn last_seen(&self, id: EntityId) -> Option<Owned<'_>> {
        self.find(id).map(|it| self.listed(it)).or_else(|| self.leaver(id))
    }

    /// Ends the replay, and makes the checks that would otherwise wait for each entity's next
    /// event.
    pub fn finish(&mut self) -> HandoffCounts {
        for slot in self.live.slots() {
            if let Some(lapse) = self.lapse(slot, self.now) {
                lapse.report(self.region, &mut self.log);
            }
        }
        HandoffCounts { held_at_end: self.live.held_in_all(), ..self.handoffs }
    }

    /// Applies an event. Those that a command caused do not come here, but are taken with its
    /// `Answered`.
    fn apply(&mut self, event: Event, rest: &mut Events) {
        match event {
            Event::Moved { id, motion } => self.woke(id, motion),
            Event::Waiting { id, motion, status } => self.held(id, motion, status),
            Event::Released { to, number, id, reached, motion } => {
                self.released(to, number, id, reached, motion, take_records(rest));
            }
            Event::Arrived { from, number, entity, riders } => {
                self.arrived(from, number, *entity, riders, take_records(rest));
            }
            Event::Refused { from, number, id, reason } => self.refused(from, number, id, reason),
            Event::Settled { to, number, id, verdict } => {
                self.settled(to, number, id, verdict, rest);
            }
            Event::Restored(entity) => self.restored(*entity),
            Event::Answered { command, outcome } => self.answered(command, outcome, rest),
            Event::BorderSevered(neighbour) => self.sever_border(neighbour),
            Event::Throttled { agency, budget: Budget::Motion } => self.throttled(agency),
            // This cannot be checked. It depends on the size of the commands, which a block does
            // not show to clients.
            Event::Throttled { budget: Budget::Commands, .. } => {}
            Event::Unacknowledged { by, refusals } => self.unacknowledged(by, refusals),
            Event::Lent { agency, .. } => {
                let message = format_args!("agency {agency} was lent budget out of turn");
                self.report(Breach::WrongHold, None, message);
            }
            Event::Carried { .. } => {
                self.report(Breach::WrongRelease, None, "records were carried by no handoff");
            }
            Event::Reported(reported) => self.reported_unasked(&reported),
            Event::HadKey { id, .. } => {
                self.report(Breach::WrongEffect, id, "it has not just been retired with that key");
            }
            Event::Replied { .. } | Event::Renewed { .. } | Event::Barred { .. } => {
                self.report(Breach::WrongEffect, None, "a row of no bulletin was answered");
            }
            Event::Changed(entity) => {
                self.report(Breach::Seizure, entity.id, "it was changed with no command");
                self.put(*entity);
            }
            Event::Spawned(entity) => {
                self.report(Breach::Seizure, entity.id, "it was spawned with no command");
                self.spawn(*entity);
            }
            Event::Retired(id) => {
                self.report(Breach::Vanished, id, "it was retired with no command");
                self.take(id);
            }
            Event::Uploaded(_) => {
                self.report(Breach::WrongEffect, None, "an upload was kept with no command");
            }
            Event::Revised(owner, change) => {
                self.report(Breach::Seizure, None, "shapes were changed with no command");
                self.revise(owner, &change);
            }
            Event::Closed(kinds) => {
                self.report(Breach::Seizure, None, "the closure was changed with no command");
                self.closed = kinds;
            }
        }
    }

    /// The live entity that an event names.
    fn subject(&mut self, id: EntityId) -> Option<Entity> {
        let entity = self.live.get(id).cloned();
        if entity.is_none() {
            self.report(Breach::Seizure, id, "the region acts on it, and it is not live there");
        }
        entity
    }

    /// Puts an entity in that was not here.
    fn admit(&mut self, entity: Entity) {
        let id = entity.id;
        if self.put(entity) {
            self.report(Breach::Duplicate, id, "it was live in that region already");
        }
    }

    /// Stores an entity, and returns whether that replaced an earlier state of it.
    fn put(&mut self, entity: Entity) -> bool {
        let earlier = self.live.put(entity, self.now);
        earlier.inspect(|slot| self.check_stayed(slot)).is_some()
    }

    fn take(&mut self, id: EntityId) -> Option<Entity> {
        let entity = self.live.take(id).inspect(|slot| self.check_stayed(slot))?.entity;
        if self.leavers.is_some() {
            // A vehicle that is released is taken out before its riders.
            let vehicle =
                if let Status::Aboard(id) = entity.status { self.last_seen(id) } else { None };
            let Owned { position, velocity, .. } = vehicle.unwrap_or_else(|| self.listed(&entity));
            self.leavers.get_or_insert_default().insert(id, (entity.clone(), position, velocity));
        }
        Some(entity)
    }

    fn report(&mut self, kind: Breach, id: impl Into<Option<EntityId>>, message: impl Display) {
        self.log.report(kind, Site::at(self.region, self.now).of(id), message);
    }
}
