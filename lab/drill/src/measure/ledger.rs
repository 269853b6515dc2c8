//! When clients came to hold each tick, each release and each verdict.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::{
    Sieges,
    border::{Border, ReleaseReceipt, VerdictReceipt},
    chains::{ChainVote, Chains},
    closures::{Closures, any_kind},
    turns::{Decided, Turns},
};
use crate::Stage;

/// A block's arrival at a client. Times are microseconds of Unix time, on the client's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Receipt {
    pub first_tick: Tick,
    pub last_tick: Tick,
    pub leader: ServerId,
    pub round: Round,
    /// That of the next block.
    pub edition: EditionId,
    pub at_us: i64,
}

/// One attempt to cross a border.
#[derive(Clone, Copy, Debug)]
pub(super) struct Crossing {
    pub from: RegionId,
    pub to: RegionId,
    pub id: EntityId,
    pub reached: Tick,
    /// `None` while it is held.
    pub released: Option<Tick>,
    /// When a client came to hold that release.
    pub seen_us: Option<i64>,
    /// Since when it has waited because the other side was closed to it, and to which of its kinds.
    pub barred: Option<(Tick, Kinds)>,
    pub ending: Ending,
}

impl Crossing {
    fn unreleased(
        from: RegionId,
        to: RegionId,
        id: EntityId,
        reached: Tick,
        ending: Ending,
    ) -> Self {
        Self { from, to, id, reached, released: None, seen_us: None, barred: None, ending }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    Done { at_us: i64 },
    Refused { at_us: i64 },
    Abandoned { at_us: i64 },
    Open,
}

impl Ending {
    pub(super) fn at_us(self) -> Option<i64> {
        match self {
            Self::Done { at_us } | Self::Refused { at_us } | Self::Abandoned { at_us } => {
                Some(at_us)
            }
            Self::Open => None,
        }
    }
}

/// An entity that a closure has refused, and that has neither got across nor turned away.
#[derive(Clone, Copy)]
struct TurnedBack {
    to: RegionId,
    since: Tick,
    is_released: bool,
}

#[derive(Default)]
struct RegionLog {
    receipts: Vec<Receipt>,
    /// H5: who waits for room, to where and since when.
    held: FxHashMap<EntityId, (RegionId, Tick)>,
    turned_back: FxHashMap<EntityId, TurnedBack>,
    abandoned: Vec<Crossing>,
    closures: Closures,
}

pub struct Ledger {
    pub(super) world: Arc<World>,
    /// The newest that clients have been told of.
    pub schedule: Schedule,
    regions: Vec<RegionLog>,
    borders: BTreeMap<(RegionId, RegionId), Border>,
    pub(super) chains: Chains,
    accepted: u64,
    pub sieges: Sieges,
    /// How often a region has ended a tick with one of each agency's budgets used up.
    pub throttled: BTreeMap<AgencyId, u64>,
}

impl Ledger {
    pub fn new(world: Arc<World>) -> Self {
        let regions = world.region_ids().map(|_| RegionLog::default()).collect();
        Self {
            schedule: Schedule::clone(world.first_schedule()),
            world,
            regions,
            borders: BTreeMap::new(),
            chains: Chains::default(),
            accepted: 0,
            sieges: Sieges::default(),
            throttled: BTreeMap::new(),
        }
    }

    pub fn for_stage(stage: &Stage) -> Self {
        let mut ledger = Self::new(stage.world.clone());
        for closure in &stage.scenario.closures {
            let end_us = stage
                .clock
                .unix_us(stage.clock.world_span(&stage.scenario, closure.at_s, closure.for_s).end);
            let kinds = closure.kinds.iter().copied().collect();
            ledger.plan_reopening(stage.map.region(closure.region), kinds, end_us);
        }
        ledger
    }

    pub(super) fn plan_reopening(&mut self, region: RegionId, kinds: Kinds, at_us: i64) {
        self.regions[region.index()].closures.plan_end(at_us, kinds);
    }

    /// Takes each region's verified blocks in order, with the events of all their ticks.
    pub fn enter(
        &mut self,
        header: &Header,
        by: ChainVote,
        ticks: &[(Tick, Vec<Event>)],
        at_us: i64,
    ) {
        let &Header { region, first_tick, last_tick, .. } = header;
        let edition = header.next_edition();
        let Some(&leader) = self.group_in(edition, region).get(header.leader.index()) else {
            return;
        };
        let before = self.receipts(region).last().map(|receipt| receipt.leader);
        let before = before.unwrap_or_else(|| self.leader_at(region, i64::MIN));
        self.chains.enter(region, by, [before, leader], at_us);
        self.regions[region.index()].receipts.push(Receipt {
            first_tick,
            last_tick,
            leader,
            round: by.round,
            edition,
            at_us,
        });
        for (tick, events) in ticks {
            events.iter().for_each(|event| self.enter_event(region, *tick, event, at_us));
        }
    }

    fn enter_event(&mut self, here: RegionId, tick: Tick, event: &Event, at_us: i64) {
        let log = &mut self.regions[here.index()];
        match *event {
            Event::Released { to, id, reached, motion, .. } => {
                if log.held.get(&id) == Some(&(to, reached)) {
                    log.held.remove(&id);
                }
                let retry = log.turned_back.get(&id).copied().filter(|it| it.to == to);
                log.note_status(here, id, Status::Free, at_us);
                log.turned_back
                    .extend(retry.map(|it| (id, TurnedBack { is_released: true, ..it })));
                let reached = first_reached(&self.world, here, tick, reached, &motion);
                let turned_back = retry.map(|it| it.since);
                let receipt = ReleaseReceipt { id, reached, released: tick, turned_back, at_us };
                self.borders.entry((here, to)).or_default().add_release(receipt);
            }
            Event::Arrived { from, ref entity, ref riders, .. } => {
                self.accepted += 1;
                let accepted = Some(riders.iter().chain([&**entity]).map(|it| it.kind).collect());
                let border = self.borders.entry((from, here)).or_default();
                border.add_verdict(VerdictReceipt { accepted, at_us });
            }
            Event::Refused { from, .. } => {
                let border = self.borders.entry((from, here)).or_default();
                border.add_verdict(VerdictReceipt { accepted: None, at_us });
            }
            Event::Settled { to, id, verdict, .. } => {
                let since = log.turned_back.remove(&id).map_or(tick, |it| it.since);
                if verdict == Verdict::Refuse(Refusal::Closed) {
                    log.turned_back.insert(id, TurnedBack { to, since, is_released: false });
                }
            }
            Event::Closed(kinds) => log.closures.note_change(tick, kinds),
            Event::Waiting { id, status, .. } => log.note_status(here, id, status, at_us),
            Event::Changed(ref entity) => log.note_status(here, entity.id, entity.status, at_us),
            Event::Spawned(ref entity) => self.sieges.note_entity(entity),
            Event::Throttled { agency, .. } => *self.throttled.entry(agency).or_default() += 1,
            Event::Moved { id, .. } | Event::Retired(id) => {
                log.note_status(here, id, Status::Free, at_us);
            }
            _ => {}
        }
    }

    pub fn handoffs_so_far(&self) -> u64 {
        self.accepted
    }

    pub fn newest_tick(&self, region: RegionId) -> Tick {
        self.receipts(region).last().map_or(Tick(0), |receipt| receipt.last_tick)
    }

    /// The newest tick that clients hold of every region.
    pub fn common_tick(&self) -> Tick {
        self.world.region_ids().map(|region| self.newest_tick(region)).min().unwrap_or_default()
    }

    /// Who led the region, as far as clients knew at that time.
    pub fn leader_at(&self, region: RegionId, at_us: i64) -> ServerId {
        let first = self.world.first_edition().first_led_by(region);
        self.newest_at(region, at_us).map_or(first, |receipt| receipt.leader)
    }

    /// The edition that the region had adopted, as far as clients knew at that time.
    pub fn edition_at(&self, region: RegionId, at_us: i64) -> EditionId {
        self.newest_at(region, at_us).map_or(EditionId::FIRST, |receipt| receipt.edition)
    }

    pub(super) fn group_at(&self, region: RegionId, at_us: i64) -> &[ServerId] {
        self.group_in(self.edition_at(region, at_us), region)
    }

    /// A block that adopts an amendment may come before the amendment itself.
    fn group_in(&self, edition: EditionId, region: RegionId) -> &[ServerId] {
        self.world.edition_named(edition).unwrap_or(self.world.edition()).group(region)
    }

    fn newest_at(&self, region: RegionId, at_us: i64) -> Option<&Receipt> {
        let receipts = self.receipts(region);
        receipts[..receipts.partition_point(|receipt| receipt.at_us <= at_us)].last()
    }

    /// How many crossings that were due by this tick have yet to end.
    pub fn open_by(&self, tick: Tick) -> usize {
        let unjudged = self.borders.values().flat_map(Border::unjudged);
        let held = self.regions.iter().flat_map(|log| &log.held);
        let open = (unjudged.map(|release| (release.id, release.reached)))
            .chain(held.map(|(id, (_, since))| (*id, *since)))
            .chain(
                self.world
                    .region_ids()
                    .flat_map(|from| self.turned_back(from))
                    .map(|(id, it)| (id, it.since)),
            );
        open.filter(|(id, due)| *due <= tick && self.sieges.counts_entity(*id, None)).count()
    }

    /// Those whom a closure has refused, and who will get across once it has ended.
    fn turned_back(&self, from: RegionId) -> impl Iterator<Item = (EntityId, TurnedBack)> {
        let all = self.regions[from.index()].turned_back.iter().map(|(id, it)| (*id, *it));
        all.filter(|(_, it)| self.closures(it.to).are_sure_to_end())
    }

    pub(super) fn closures(&self, region: RegionId) -> &Closures {
        &self.regions[region.index()].closures
    }

    /// Whether a crossing counts in latencies and among those that are open.
    pub(super) fn counts(&self, crossing: &Crossing) -> bool {
        self.sieges.counts_entity(crossing.id, crossing.ending.at_us())
    }

    pub(super) fn receipts(&self, region: RegionId) -> &[Receipt] {
        &self.regions[region.index()].receipts
    }

    pub(super) fn turns(&self, region: RegionId) -> Turns {
        let decided = |&Receipt { round, leader, at_us, .. }| Decided { round, leader, at_us };
        Turns::of(self.leader_at(region, i64::MIN), self.receipts(region).iter().map(decided))
    }

    /// When clients came to hold each tick of a region from 1 on; `None` for ever after the last.
    pub(super) fn ticks(&self, region: RegionId) -> impl Iterator<Item = (Tick, Option<i64>)> {
        let held = self.receipts(region).iter().flat_map(|receipt| {
            (receipt.first_tick.0..=receipt.last_tick.0).map(|n| (Tick(n), Some(receipt.at_us)))
        });
        held.chain((self.newest_tick(region).next().0..).map(|n| (Tick(n), None)))
    }

    pub(super) fn crossings(&self) -> impl Iterator<Item = Crossing> {
        let released = self.borders.iter().flat_map(move |(&(from, to), border)| {
            border.all().map(move |(release, verdict)| self.released(from, to, release, verdict))
        });
        released.chain(self.world.region_ids().flat_map(|from| self.unreleased(from)))
    }

    fn released(
        &self,
        from: RegionId,
        to: RegionId,
        release: ReleaseReceipt,
        verdict: Option<VerdictReceipt>,
    ) -> Crossing {
        let ReleaseReceipt { id, reached, released, turned_back, at_us } = release;
        let ending = verdict.map_or(Ending::Open, |verdict| {
            let at_us = verdict.at_us.max(at_us);
            verdict.accepted.map_or(Ending::Refused { at_us }, |_| Ending::Done { at_us })
        });
        let kinds = verdict.and_then(|verdict| verdict.accepted);
        // A source that knows of a closure may hold an entity without asking.
        let was_held_for = |kinds: &Kinds| {
            reached < released && self.closures(to).barred(*kinds, reached, released)
        };
        let barred = match turned_back {
            Some(since) => Some((since, kinds.unwrap_or_else(any_kind))),
            None => kinds.filter(was_held_for).map(|kinds| (reached, kinds)),
        };
        Crossing {
            from,
            to,
            id,
            reached,
            released: Some(released),
            seen_us: Some(at_us),
            barred,
            ending,
        }
    }

    fn unreleased(&self, from: RegionId) -> impl Iterator<Item = Crossing> {
        let log = &self.regions[from.index()];
        let open = move |id, to, reached| Crossing {
            barred: log.turned_back.get(&id).map(|it| (it.since, any_kind())),
            ..Crossing::unreleased(from, to, id, reached, Ending::Open)
        };
        let held = log.held.iter().map(move |(id, (to, reached))| open(*id, *to, *reached));
        let resting = (self.turned_back(from))
            .filter(|(id, it)| !it.is_released && !log.held.contains_key(id))
            .map(move |(id, it)| open(id, it.to, it.since));
        held.chain(resting).chain(log.abandoned.iter().copied())
    }
}

/// The tick in which an entity that is released in tick `now` first reaches the border. The region's
/// word is taken only for a tick that is past. That it is released ahead, its own motion must show.
fn first_reached(world: &World, region: RegionId, now: Tick, said: Tick, motion: &Motion) -> Tick {
    let bounds = world.regions()[region.index()].bounds;
    let is_inside = |tick| bounds.contains(motion.position(tick, world.tick_hz()));
    let is_ahead = said >= now && is_inside(now) && !is_inside(now.next());
    if is_ahead { now.next() } else { said.min(now) }
}

impl RegionLog {
    /// A held entity that no longer waits for the same crossing has abandoned it.
    fn note_status(&mut self, from: RegionId, id: EntityId, status: Status, at_us: i64) {
        let (before, now) = match status {
            Status::Held { to, reached } => {
                (self.held.insert(id, (to, reached)), Some((to, reached)))
            }
            _ => (self.held.remove(&id), None),
        };
        if let Some((to, reached)) = before.filter(|_| before != now) {
            let ending = Ending::Abandoned { at_us };
            self.abandoned.push(Crossing::unreleased(from, to, id, reached, ending));
        }
        if matches!(status, Status::Free | Status::Aboard(_)) {
            self.turned_back.remove(&id);
        }
    }
}
