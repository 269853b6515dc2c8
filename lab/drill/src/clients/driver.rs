//! The clients that put the load on one part of the map, and time it: commanders, feeders, observers and watchers.

use std::{
    num::NonZero,
    sync::{atomic::Ordering::Relaxed, mpsc::Sender},
    thread::{self, JoinHandle},
};

use anyhow::Result;
use baton_audit::WatcherId;
use baton_protocol::{RegionId, World};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Tally, ThreadContext,
    commander::{self, Remit},
    dealer::Dealer,
    feeder, join,
    observer::{self, Arrival},
    watcher,
};
use crate::{Stage, traffic};

/// An observer verifies a tick's blocks one after another, and that time is counted in the
/// latencies of the report. This many regions have some twenty signers, whose signatures take about
/// a millisecond.
const REGIONS_PER_OBSERVER: usize = 24;
/// This is large so that there are few commanders. In each tick a server checks one signature for
/// each agency of each commander.
const REGIONS_PER_COMMANDER: usize = 512;
/// At this rate a commander's thread is idle for most of each tick.
const COMMANDS_PER_S_EACH: f64 = 10_000.0;

/// One of `count` equal parts of the map.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Part {
    pub number: u16,
    pub count: u16,
}

impl Part {
    pub const WHOLE: Self = Self { number: 0, count: 1 };

    /// In order of their groups. Regions with the same group touch, and have the same signers, whose
    /// signatures are checked once. So a driver talks to few servers, and a server to few drivers.
    pub fn regions(self, world: &World) -> Vec<RegionId> {
        let mut regions: Vec<_> = world.region_ids().collect();
        regions.sort_by_key(|region| world.edition().group(*region));
        let edge = |number: usize| number * regions.len() / usize::from(self.count);
        let number = usize::from(self.number);
        regions[edge(number)..edge(number + 1)].to_vec()
    }
}

/// Threads that run until the context closes.
#[derive(Default)]
pub(super) struct Driver {
    /// Feeders are among them.
    pub commanders: Vec<JoinHandle<Result<Tally>>>,
    pub readers: Vec<JoinHandle<Result<()>>>,
}

impl Driver {
    /// It commands and reports the entities that start in its part, wherever they go.
    pub fn start(context: &ThreadContext, part: Part, blocks: &Sender<Arrival>) -> Result<Self> {
        let stage = context.stage();
        let mut regions = part.regions(&stage.world);
        let mut driver = Self::default();
        for shard in shards(&regions, REGIONS_PER_OBSERVER) {
            let blocks = blocks.clone();
            driver
                .readers
                .push(context.spawn("observer", |context| observer::run(context, shard, blocks))?);
        }
        regions.sort();
        let mut dealer = Dealer::default();
        for remit in remits(stage, &regions) {
            context.shared.busy_commanders.fetch_add(1, Relaxed);
            let hand = dealer.seat(remit.clone());
            driver
                .commanders
                .push(context.spawn("commander", |context| commander::run(context, remit, hand))?);
        }
        for feed in 0..stage.scenario.feeds.len() {
            let homes = regions.clone();
            context.shared.busy_commanders.fetch_add(1, Relaxed);
            let feed = move |context: &_| feeder::run(context, feed, &homes);
            driver.commanders.push(context.spawn("feeder", feed)?);
        }
        driver.readers.push(context.spawn("dealer", |context| {
            dealer.run(context);
            Ok(())
        })?);
        for (watch, id) in traffic::watches(stage).into_iter().zip(0..) {
            if watch.regions.first().is_some_and(|centre| regions.contains(centre)) {
                driver.watch(context, WatcherId(id), watch.into())?;
            }
        }
        Ok(driver)
    }

    pub fn watch(
        &mut self,
        context: &ThreadContext,
        id: WatcherId,
        duty: watcher::Duty,
    ) -> Result<()> {
        self.readers
            .push(context.spawn("watcher", move |context| watcher::run(context, id, duty))?);
        Ok(())
    }

    /// Returns the commanders' tally, and why any client gave up.
    pub fn join(self) -> (Tally, Vec<anyhow::Error>) {
        let (mut tally, mut failures) = (Tally::default(), Vec::new());
        for commander in self.commanders {
            match join(commander) {
                Ok(more) => tally.add(more),
                Err(failure) => failures.push(failure),
            }
        }
        failures.extend(self.readers.into_iter().filter_map(|reader| join(reader).err()));
        (tally, failures)
    }
}

/// Divides the commands among commanders: first by region, and then by agency if each would still
/// be too busy. Dividing by agency adds no signatures for a server to check, whereas dividing the
/// map more finely would.
fn remits(stage: &Stage, regions: &[RegionId]) -> Vec<Remit> {
    if traffic::Traffic::new(stage).next_due().is_none() {
        return Vec::new();
    }
    let places = shards(regions, REGIONS_PER_COMMANDER);
    let share = regions.len() as f64 / stage.world.regions().len() as f64;
    let per_s: f64 = stage.scenario.commands.iter().map(|flow| share * flow.per_s).sum();
    let wanted = (per_s / places.len() as f64 / COMMANDS_PER_S_EACH).ceil() as usize;
    let lanes =
        wanted.min(threads_max() / places.len()).clamp(1, stage.world.edition().agencies().len());
    let divide =
        |homes: Vec<_>| (0..lanes).map(move |lane| Remit { homes: homes.clone(), lane, lanes });
    places.into_iter().flat_map(divide).collect()
}

/// Equal shares of about `each` regions, or larger ones on a small machine.
fn shards(regions: &[RegionId], each: usize) -> Vec<Vec<RegionId>> {
    let count = regions.len().div_ceil(each).min(threads_max());
    regions.chunks(regions.len().div_ceil(count)).map(<[_]>::to_vec).collect()
}

/// Of one kind of client: half of the cores.
fn threads_max() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get).div_ceil(2)
}
