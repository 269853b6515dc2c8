//! Counting a recording's regions. Those that would cost too much to load are counted from their checkpoints,
//! and are played on from there, a few at a time, to a tick at which a viewer rests.

use std::{
    collections::{BTreeMap, VecDeque},
    future::ready,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use baton_client::Error;
use baton_protocol::{Kinds, RegionId, Tick};
use futures_util::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    future::{BoxFuture, Shared, join_all},
    stream::FuturesUnordered,
};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{Replay, source::unreadable};
use crate::{
    api::{self, Health},
    density::{Count, Headcount},
    error::Result,
    mirror::{Ledger, Mirror, Picture, Source},
    work::{Threads, blocking, heavy},
};

/// So many regions are loaded for a survey, however long that takes.
const LOADED_MAX: usize = 16;
/// So many are loaded if they have few entities, and are exact as soon as that is done.
const SPARSE_REGIONS_MAX: usize = 256;
const SPARSE_ENTITIES_MAX: usize = 100_000;
/// How long a survey waits for checkpoints, and then for closures. What is read is kept for the next.
const COUNT_TIME: Duration = Duration::from_secs(1);
/// A region keeps so many counts, even if nobody has wanted them for `IDLE`.
const IDLE_MAX: usize = 4;
const IDLE: Duration = Duration::from_secs(20);
/// A viewer who rests needs three of each region, at eight bytes for each entity.
pub(super) const COUNTS_MAX: usize = 96;
/// Viewers who play ask for a new tick each time, and must not push out those who rest.
const ASKED_MAX: usize = 4_096;
static COUNTERS: Threads = Threads::at_most(8);

/// Some regions at one tick, and others at their last checkpoints. One that is in neither is being counted.
pub struct Survey {
    pub picture: Picture,
    pub counts: BTreeMap<RegionId, Arc<Count>>,
}

type Counting = Shared<BoxFuture<'static, Result<Arc<Count>, Error>>>;

#[derive(Default)]
pub struct Counts {
    by_region: Mutex<BTreeMap<RegionId, Recent<Counting>>>,
    first_asked: Mutex<Recent<Instant>>,
}

/// By tick, in the order of when each was last wanted.
pub(super) type Recent<T> = VecDeque<(Tick, Instant, T)>;

pub(super) fn recall<T: Clone>(
    known: &mut Recent<T>,
    at: Tick,
    most: usize,
    make: impl FnOnce() -> T,
) -> T {
    let place = known.iter().position(|(tick, ..)| *tick == at);
    let value = place.and_then(|it| known.remove(it)).map_or_else(make, |(.., it)| it);
    known.push_back((at, Instant::now(), value.clone()));
    let idle = known.partition_point(|(_, wanted, _)| wanted.elapsed() > IDLE);
    let kept = (known.len() - idle).clamp(IDLE_MAX, most);
    known.drain(..known.len().saturating_sub(kept));
    value
}

impl Counts {
    /// A viewer who plays has moved on before a large world could be counted at any one tick.
    fn is_rested_at(&self, tick: Tick) -> bool {
        let mut asked = self.first_asked.lock().expect("counting does not panic");
        recall(&mut asked, tick, ASKED_MAX, Instant::now).elapsed() >= COUNT_TIME
    }
}

impl Replay {
    pub(crate) async fn survey(
        self: &Arc<Self>,
        mirror: &Mirror,
        (regions, tick): (&[RegionId], Tick),
        patience: Duration,
    ) -> Result<Survey> {
        let is_exact = |it: &RegionId| regions.len() <= LOADED_MAX || mirror.has(*it, tick);
        let recorded = self.recorded(regions, tick)?;
        let (exact, others): (Vec<_>, Vec<_>) = recorded.iter().copied().partition(is_exact);
        let (counts, picture) = tokio::try_join!(
            self.counts(others, tick),
            Picture::of_past(mirror, &exact, tick, patience)
        )?;
        let rough = Survey { picture, counts };
        let entities: Option<usize> = recorded.iter().map(|it| Some(counted(&rough, *it)?.1)).sum();
        if !rough.counts.is_empty()
            && regions.len() <= SPARSE_REGIONS_MAX
            && entities.is_some_and(|count| count <= SPARSE_ENTITIES_MAX)
            && let Ok(Ok(picture)) =
                timeout(COUNT_TIME, Picture::of_past(mirror, &recorded, tick, patience)).await
        {
            return Ok(Survey { picture, counts: BTreeMap::new() });
        }
        Ok(rough)
    }

    /// What a grid is made from. Until all its regions have been counted at the tick, it has one of the last two
    /// multiples of the time between checkpoints, which a viewer who plays can keep up with.
    pub(crate) async fn headcount(
        self: &Arc<Self>,
        mirror: &Mirror,
        (regions, tick): (&[RegionId], Tick),
        patience: Duration,
    ) -> Result<Headcount> {
        let Survey { picture, counts } = self.survey(mirror, (regions, tick), patience).await?;
        let mut best = Headcount::of_picture(picture, counts, true);
        let recorded = self.recorded(regions, tick)?;
        let period = self.world().limits().checkpoint_ticks;
        let last = tick.minus(tick.0 % period);
        for at in [last, last.minus(period)].map(|it| it.max(self.ticks.start)) {
            if best.lacks(&recorded) > 0 {
                best = Headcount::best([best, self.all_at(&recorded, at).await], &recorded);
            }
        }
        Ok(best)
    }

    /// Those of the regions that have the tick, and can be counted in time.
    async fn all_at(self: &Arc<Self>, regions: &[RegionId], at: Tick) -> Headcount {
        let recorded = regions.iter().filter(|it| self.archive.run(**it, at).is_some());
        let counting = recorded.map(|it| self.counting(*it, at).map(|count| (*it, count)));
        let counted = FuturesUnordered::from_iter(counting).take_until(sleep(COUNT_TIME));
        let counts = counted.filter_map(|(region, count)| ready(count.ok().map(|it| (region, it))));
        Headcount::of_counts(at, counts.collect().await)
    }

    async fn counts(
        self: &Arc<Self>,
        regions: Vec<RegionId>,
        tick: Tick,
    ) -> Result<BTreeMap<RegionId, Arc<Count>>> {
        let (replay, is_rested_at) = (self.clone(), self.counts.is_rested_at(tick));
        let begin = move |region| {
            let at = replay.archive.state_tick(region, tick).map_err(unreadable)?;
            let exact = is_rested_at.then(|| replay.counting(region, tick));
            let exact = exact.filter(|it| matches!(it.clone().now_or_never(), Some(Ok(_))));
            let counting =
                timeout(COUNT_TIME, exact.unwrap_or_else(|| replay.counting(region, at)));
            Ok(counting.map(move |count| count.ok().map(|count| Ok((region, count?)))))
        };
        let begun: Result<Vec<_>> =
            blocking(move || regions.into_iter().map(begin).collect()).await;
        join_all(begun?).await.into_iter().flatten().collect()
    }

    fn counting(self: &Arc<Self>, region: RegionId, at: Tick) -> Counting {
        let mut all = self.counts.by_region.lock().expect("counting does not panic");
        recall(all.entry(region).or_default(), at, COUNTS_MAX, || {
            let task = AbortOnDropHandle::new(tokio::spawn(self.clone().count(region, at)));
            task.map(|ended| ended.unwrap_or(Err(Error::Stopped))).boxed().shared()
        })
    }

    async fn count(self: Arc<Self>, region: RegionId, at: Tick) -> Result<Arc<Count>, Error> {
        let _turn = COUNTERS.turn().await;
        // A region's first checkpoint may be from before the tick with which the replay begins.
        let checkpoint = self.checkpoint(region, None, at.max(self.ticks.start), u64::MAX).await?;
        let count = move || {
            let mut ledger = Ledger::new(self.world(), checkpoint);
            if ledger.tick() < at {
                let mut blocks = self.blocks_after(region, ledger.tick())?;
                while ledger.tick() < at
                    && let Some(block) = blocks.next()
                {
                    ledger.apply_until(&*block?, at)?;
                }
            }
            Ok(Count::new(&ledger).into())
        };
        heavy(count).await
    }

    /// What each of the counted regions is closed to at `tick`, as far as that can be read in time.
    async fn closures(
        self: &Arc<Self>,
        counts: &BTreeMap<RegionId, Arc<Count>>,
        tick: Tick,
    ) -> Result<BTreeMap<RegionId, Kinds>> {
        let mut reading = Vec::new();
        for (region, count) in counts {
            let closed = self.clone().closed_at(*region, count, tick).map_ok(|it| (*region, it));
            reading.push(closed);
        }
        let read = FuturesUnordered::from_iter(reading).take_until(sleep(COUNT_TIME));
        Ok(read.try_collect().await?)
    }

    /// What is known without reading any region.
    pub(crate) fn bare_status(&self, tick: Tick) -> api::Status {
        let region = |region: RegionId| {
            let health = self.archive.run(region, tick).map_or(Health::Unreachable, |_| Health::Ok);
            api::RegionStatus {
                region: region.0.into(),
                health: health.into(),
                ..Default::default()
            }
        };
        let api::Time { tick_due, unix_ms, clock, .. } = self.time(tick);
        let (regions, evidence) =
            (self.world().region_ids().map(region).collect(), self.evidence.clone());
        api::Status { tick_due, unix_ms, clock, regions, evidence, ..Default::default() }
    }

    pub(crate) async fn status(
        self: &Arc<Self>,
        mirror: &Mirror,
        tick: Tick,
        patience: Duration,
    ) -> Result<api::Status> {
        let regions = Vec::from_iter(self.world().region_ids());
        let recorded = self.recorded(&regions, tick).unwrap_or_default();
        let survey = self.survey(mirror, (&recorded, tick), patience).await?;
        let closures = self.closures(&survey.counts, tick).await?;
        let mut status = self.bare_status(tick);
        for region in recorded {
            let loaded = survey.picture.view(region).map(|view| view.closed());
            let closed = loaded.or(closures.get(&region).copied());
            let told = &mut status.regions[region.index()];
            let Some(((tick, entities), closed)) = counted(&survey, region).zip(closed) else {
                told.set_health(Health::Unknown);
                continue;
            };
            (told.tick, told.entities) = (Some(tick.0), Some(entities as u64));
            told.closed = closed.iter().map(|kind| api::Kind::from(kind).into()).collect();
        }
        Ok(status)
    }
}

/// The tick at which the region was counted, and its live entities.
fn counted(Survey { picture, counts }: &Survey, region: RegionId) -> Option<(Tick, usize)> {
    let earlier = || counts.get(&region).map(|it| (it.tick, it.live));
    picture.view(region).map(|it| (it.tick(), it.population())).or_else(earlier)
}
