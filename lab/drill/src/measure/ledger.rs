//! When clients came to hold each tick, each release and each verdict.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::Sieges;

/// A block's arrival at a client. Times are microseconds of Unix time, on the client's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Receipt {
    pub first_tick: Tick,
    pub last_tick: Tick,
    pub leader: ServerId,
    pub at_us: i64,
}

/// One attempt to cross a border.
#[derive(Clone, Copy, Debug)]
pub(super) struct Crossing {
    pub from: RegionId,
    pub to: RegionId,
    pub id: EntityId,
    pub reached: Tick,
    pub ending: Ending,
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

/// Releases and verdicts are both in the stream's order, so the nth of one pairs with the nth of
/// the other, whichever a client received first.
#[derive(Default)]
struct Border {
    releases: Vec<ReleaseReceipt>,
    verdicts: Vec<VerdictReceipt>,
}

struct ReleaseReceipt {
    id: EntityId,
    reached: Tick,
    at_us: i64,
}

struct VerdictReceipt {
    accepted: bool,
    at_us: i64,
}

#[derive(Default)]
struct RegionLog {
    receipts: Vec<Receipt>,
    /// H5: who waits for room, to where and since when.
    held: FxHashMap<EntityId, (RegionId, Tick)>,
    abandoned: Vec<Crossing>,
}

pub struct Ledger {
    pub(super) world: Arc<World>,
    regions: Vec<RegionLog>,
    borders: BTreeMap<(RegionId, RegionId), Border>,
    accepted: u64,
    pub sieges: Sieges,
    /// How often a region has ended a tick with one of each agency's budgets used up.
    pub throttled: BTreeMap<AgencyId, u64>,
}

impl Ledger {
    pub fn new(world: Arc<World>) -> Self {
        let regions = world.region_ids().map(|_| RegionLog::default()).collect();
        Self {
            world,
            regions,
            borders: BTreeMap::new(),
            accepted: 0,
            sieges: Sieges::default(),
            throttled: BTreeMap::new(),
        }
    }

    /// Takes each region's verified blocks in order, with the events of all their ticks.
    pub fn enter<'a>(
        &mut self,
        header: &Header,
        events: impl Iterator<Item = &'a Event>,
        at_us: i64,
    ) {
        let &Header { region, first_tick, last_tick, .. } = header;
        let Some(leader) = self.world.edition().server_at(region, header.leader) else { return };
        self.regions[region.index()].receipts.push(Receipt {
            first_tick,
            last_tick,
            leader,
            at_us,
        });
        events.for_each(|event| self.enter_event(region, event, at_us));
    }

    fn enter_event(&mut self, here: RegionId, event: &Event, at_us: i64) {
        let log = &mut self.regions[here.index()];
        match *event {
            Event::Released { to, id, reached, .. } => {
                if log.held.get(&id) == Some(&(to, reached)) {
                    log.held.remove(&id);
                }
                log.note_status(here, id, Status::Free, at_us);
                let border = self.borders.entry((here, to)).or_default();
                border.releases.push(ReleaseReceipt { id, reached, at_us });
            }
            Event::Arrived { from, .. } | Event::Refused { from, .. } => {
                let accepted = matches!(event, Event::Arrived { .. });
                self.accepted += u64::from(accepted);
                let border = self.borders.entry((from, here)).or_default();
                border.verdicts.push(VerdictReceipt { accepted, at_us });
            }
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
        let receipts = self.receipts(region);
        let known = &receipts[..receipts.partition_point(|receipt| receipt.at_us <= at_us)];
        known.last().map_or(self.world.edition().first_led_by(region), |receipt| receipt.leader)
    }

    /// How many crossings that were due by this tick have yet to end.
    pub fn open_by(&self, tick: Tick) -> usize {
        let unjudged = self.borders.values().flat_map(|b| b.releases.iter().skip(b.verdicts.len()));
        let held = self.regions.iter().flat_map(|log| &log.held);
        let open = (unjudged.map(|release| (release.id, release.reached)))
            .chain(held.map(|(id, (_, since))| (*id, *since)));
        open.filter(|(id, due)| *due <= tick && self.sieges.counts_entity(*id, None)).count()
    }

    /// Whether a crossing counts in latencies and among those that are open.
    pub(super) fn counts(&self, crossing: &Crossing) -> bool {
        self.sieges.counts_entity(crossing.id, crossing.ending.at_us())
    }

    pub(super) fn receipts(&self, region: RegionId) -> &[Receipt] {
        &self.regions[region.index()].receipts
    }

    /// When clients learnt of each new leader.
    pub(super) fn leader_changes(&self, region: RegionId) -> impl Iterator<Item = i64> {
        let mut leader = self.leader_at(region, i64::MIN);
        let changes = self.receipts(region).iter();
        changes
            .filter(move |r| std::mem::replace(&mut leader, r.leader) != r.leader)
            .map(|r| r.at_us)
    }

    /// When clients came to hold each tick of a region from 1 on; `None` for ever after the last.
    pub(super) fn ticks(&self, region: RegionId) -> impl Iterator<Item = (Tick, Option<i64>)> {
        let held = self.receipts(region).iter().flat_map(|receipt| {
            (receipt.first_tick.0..=receipt.last_tick.0).map(|n| (Tick(n), Some(receipt.at_us)))
        });
        held.chain((self.newest_tick(region).next().0..).map(|n| (Tick(n), None)))
    }

    pub(super) fn crossings(&self) -> impl Iterator<Item = Crossing> {
        let released = self.borders.iter().flat_map(|(&(from, to), border)| {
            border.releases.iter().enumerate().map(move |(number, release)| {
                let ending = border.verdicts.get(number).map_or(Ending::Open, |verdict| {
                    let at_us = verdict.at_us.max(release.at_us);
                    if verdict.accepted {
                        Ending::Done { at_us }
                    } else {
                        Ending::Refused { at_us }
                    }
                });
                Crossing { from, to, id: release.id, reached: release.reached, ending }
            })
        });
        let unreleased = self.world.region_ids().zip(&self.regions).flat_map(|(from, log)| {
            let open = move |(&id, &(to, reached))| Crossing {
                from,
                to,
                id,
                reached,
                ending: Ending::Open,
            };
            log.held.iter().map(open).chain(log.abandoned.iter().copied())
        });
        released.chain(unreleased)
    }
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
            self.abandoned.push(Crossing {
                from,
                to,
                id,
                reached,
                ending: Ending::Abandoned { at_us },
            });
        }
    }
}
