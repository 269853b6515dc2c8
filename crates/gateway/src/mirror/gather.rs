//! Waiting for regions to reach a tick, and making a picture of them: exact, or as good as can be had.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_client::{Error, Present, RegionLists};
use baton_protocol::{RegionId, Schedule, Tick};
use futures_util::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, timeout, timeout_at};

use super::{Feed, Mirror, Picture, View, lists::Lists};
use crate::{
    error::{Code, Result},
    filter::Filter,
    work::heavy,
};

/// How long a reader that can show a region as stale waits for one that is late. It is enough for a
/// change of leader, and too short for the map to look frozen.
pub const PATIENCE: Duration = Duration::from_millis(500);
/// The most regions that are followed at once for one reader's verdicts. Any others are stale.
const JUDGES_MAX: usize = 512;

/// The tick that was due [`PATIENCE`] before this one. A region that has not reached it is not waited for.
/// It cannot be asked to come closer: its blocks may take that long to reach us.
pub fn nearly(schedule: &Schedule, tick: Tick) -> Tick {
    schedule.tick_at(schedule.due_us(tick) - PATIENCE.as_micros() as i64)
}

/// The tick of a snapshot.
#[derive(Clone, Copy)]
pub enum At {
    /// The mirror goes on following the regions, for the next reader.
    Now(Tick),
    /// Now, but the regions are too many to follow.
    Once(Tick),
    Past(Tick),
}

impl At {
    fn tick(self) -> Tick {
        let (Self::Now(tick) | Self::Once(tick) | Self::Past(tick)) = self;
        tick
    }

    /// The views that have come keep their sheets from forgetting. That is free only in feeds of the past.
    fn wait(self, patience: Duration) -> Wait {
        if matches!(self, Self::Now(_)) { Wait::InAll(patience) } else { Wait::ForEach(patience) }
    }

    /// The region's feed of the present, if that is what is read.
    fn feed(self, mirror: &Mirror, region: RegionId) -> Option<Arc<Feed>> {
        match self {
            Self::Now(tick) => Some(mirror.follow(region, tick)),
            Self::Once(tick) => Some(mirror.visit(region, tick)),
            Self::Past(_) => None,
        }
    }
}

/// How long a reader of "now" waits for regions that it can show as stale.
#[derive(Clone, Copy)]
pub struct Patience<'a> {
    /// It says which regions are [`nearly`] there, and so are waited for.
    pub schedule: &'a Schedule,
    /// One that is loading is waited for until it has been so for this long, which another reader may have used up.
    pub load_time: Duration,
}

impl Mirror {
    /// How long a reader waits for these judges to load. A sound one may be large, and gets the whole `timeout`. But if
    /// one does not answer a roll call, the reader must call that stale anyway.
    pub async fn load_time_of<F: Future<Output = Result<Present, Error>>>(
        &self,
        mut judges: Vec<RegionId>,
        timeout: Duration,
        roll_call: impl FnOnce(&[RegionId]) -> F,
    ) -> Duration {
        if !judges.is_empty() {
            let feeds = self.followed().into_iter();
            let done = feeds.filter(|it| it.tick().is_some() || it.began().elapsed() >= timeout);
            let done = BTreeSet::from_iter(done.map(|feed| feed.region()));
            judges.retain(|it| !done.contains(it));
        }
        match judges.is_empty() || roll_call(&judges).await.is_ok_and(|it| it.unheard.is_empty()) {
            true => timeout,
            false => PATIENCE,
        }
    }
}

/// By source, the newest release whose verdict is needed.
type Awaited = BTreeMap<RegionId, u64>;

impl Picture {
    /// H6: every region of the filter at `tick`, with the neighbours' verdicts on whatever passes it and is
    /// crossing. It fails, naming the regions that it hangs on, after `patience`.
    pub async fn exact(
        mirror: &Mirror,
        filter: &Filter,
        at: At,
        patience: Duration,
    ) -> Result<Self> {
        let tick = at.tick();
        // They are held to the end, or a later reader would load again those that have come, ahead of the rest.
        let feeds = Vec::from_iter(filter.regions.iter().filter_map(|it| at.feed(mirror, *it)));
        let loads = feeds.iter().filter(|feed| !feed.follows());
        let began = loads.map(|feed| feed.began()).fold(Instant::now(), Instant::min);
        let picture =
            Self::new(tick, tick, views(mirror, &filter.regions, at, at.wait(patience)).await?);
        if !matches!(at, At::Now(_)) {
            mirror.uptake.note(filter.regions.len(), began);
        }
        picture.decided(mirror, filter, at, patience).await
    }

    /// Adds the verdicts on whatever passes the filter and is crossing, or fails as [`Self::exact`] does.
    pub async fn decided(
        self,
        mirror: &Mirror,
        filter: &Filter,
        at: At,
        patience: Duration,
    ) -> Result<Self> {
        let mut awaited = BTreeMap::<_, Awaited>::new();
        for released in self.undecided(filter) {
            let region = released.seen.region;
            if !mirror.source.world().neighbours(region).contains(&released.to) {
                return Err(Error::Inconsistent { region, tick: released.at }.into());
            }
            let newest = awaited.entry(released.to).or_default().entry(region).or_default();
            *newest = released.number.max(*newest);
        }
        let verdicts = awaited
            .into_iter()
            .map(|(to, numbers)| (to, await_view(mirror, to, at, Some(numbers))));
        Ok(self.with(all(mirror, verdicts.collect(), at.wait(patience)).await?))
    }

    /// These regions alone, all at `tick`.
    pub async fn of_past(
        mirror: &Mirror,
        regions: &[RegionId],
        tick: Tick,
        patience: Duration,
    ) -> Result<Self> {
        Ok(Self::new(
            tick,
            tick,
            views(mirror, regions, At::Past(tick), Wait::ForEach(patience)).await?,
        ))
    }

    /// The regions at the tick of a roll call, but for those that are late. The mirror goes on following them.
    pub async fn latest(
        mirror: &Mirror,
        regions: &[RegionId],
        now: &Present,
        patience: Patience<'_>,
    ) -> Self {
        Self::near(mirror, regions, now.tick, patience).await.with_unheard(&now.unheard)
    }

    /// Adds the [judges](Self::judges_wanted) that a reader needs, as far as they keep up.
    pub async fn judged(self, mirror: &Mirror, filter: &Filter, patience: Patience<'_>) -> Self {
        let mut judges = self.judges_wanted(filter);
        judges.truncate(JUDGES_MAX);
        let judges = Self::near(mirror, &judges, self.tick(), patience).await;
        self.and(judges)
    }

    /// Has these lists in place of any before. None is after its tick.
    pub async fn listing(self, mirror: &Mirror, lists: RegionLists) -> Self {
        let world = mirror.world().clone();
        heavy(move || self.with_lists(Lists::new(&world, lists))).await
    }

    async fn near(
        mirror: &Mirror,
        regions: &[RegionId],
        tick: Tick,
        Patience { schedule, load_time }: Patience<'_>,
    ) -> Self {
        let _followed = Vec::from_iter(regions.iter().map(|it| mirror.follow(*it, tick)));
        let view = async |region| {
            let loaded_by = mirror.open(region, tick).ok()?.feed()?.began() + load_time;
            let (feed, view) = timeout_at(loaded_by, mirror.load(region, tick)).await.ok()?.ok()?;
            // One that has just loaded is behind for that reason, and is catching up.
            let is_new = view.tick() >= feed.first() && feed.began().elapsed() < load_time;
            if view.tick() < tick && (is_new || view.tick() >= nearly(schedule, tick)) {
                _ = timeout(PATIENCE, feed.reach(tick)).await;
                return feed.view(tick);
            }
            Some(view)
        };
        let views = join_all(regions.iter().copied().map(view)).await;
        let missing = regions.iter().zip(&views).filter(|(_, view)| view.is_none());
        let asked_at = missing.filter_map(|(region, _)| mirror.open(*region, tick).ok()?.feed());
        let since = asked_at.map(|feed| feed.first()).fold(tick, Tick::min);
        Self::new(tick, since, views.into_iter().flatten())
    }
}

async fn views(mirror: &Mirror, regions: &[RegionId], at: At, wait: Wait) -> Result<Vec<View>> {
    all(mirror, regions.iter().map(|it| (*it, await_view(mirror, *it, at, None))).collect(), wait)
        .await
}

/// The region at the tick, or at an earlier one by which it has given the verdicts that are `awaited`.
async fn await_view(
    mirror: &Mirror,
    region: RegionId,
    at: At,
    awaited: Option<Awaited>,
) -> Result<View> {
    let tick = at.tick();
    let will_do = |view: &View| {
        let has_all = |all: &Awaited| all.iter().all(|it| view.verdicts().has_judged(*it.0, *it.1));
        view.tick() == tick || awaited.as_ref().is_some_and(has_all)
    };
    loop {
        let _present = at.feed(mirror, region);
        let (feed, mut view) = mirror.load(region, tick).await?;
        loop {
            if will_do(&view) {
                return Ok(view);
            }
            feed.reach(view.tick().next()).await;
            let Some(newer) = feed.view(tick).filter(|it| it.tick() > view.tick()) else { break };
            view = newer;
        }
        // An older feed may have failed only because it was cut off for longer than blocks are kept.
        if feed.first() == tick || feed.failure().is_none() {
            return Err(feed.failure().unwrap_or(Error::TimedOut(vec![region])).into());
        }
    }
}

/// Follows the regions, and waits for those that are loading. Returns whether there were any.
pub async fn preload(
    mirror: &Mirror,
    regions: &[RegionId],
    now: Tick,
    patience: Duration,
) -> Result<bool> {
    let feeds = regions.iter().map(|region| mirror.follow(*region, now));
    let loads = feeds.filter(|feed| feed.tick().is_none()).map(|feed| {
        (feed.region(), async move {
            feed.reach(Tick(0)).await;
            Ok(feed)
        })
    });
    Ok(!all(mirror, loads.collect(), Wait::ForEach(patience)).await?.is_empty())
}

#[derive(Clone, Copy)]
enum Wait {
    InAll(Duration),
    /// A whole world takes long to load, so only a time in which no region comes counts.
    ForEach(Duration),
}

async fn all<T>(
    mirror: &Mirror,
    regions: BTreeMap<RegionId, impl Future<Output = Result<T>>>,
    wait: Wait,
) -> Result<Vec<T>> {
    let (mut missing, mut all) = (BTreeSet::from_iter(regions.keys().copied()), Vec::new());
    let coming = regions.into_iter().map(|(region, it)| it.map(move |result| (region, result)));
    let (mut coming, began) = (FuturesUnordered::from_iter(coming), Instant::now());
    let deadline = || match wait {
        Wait::InAll(time) => began + time,
        Wait::ForEach(time) => Instant::now() + time,
    };
    while let Ok(Some((region, result))) = timeout_at(deadline(), coming.next()).await {
        missing.remove(&region);
        all.push(result?);
    }
    if missing.is_empty() {
        return Ok(all);
    }
    let late = Error::TimedOut(missing.into_iter().collect());
    Err(match mirror.starved() {
        0 => late.into(),
        _ => Code::Unavailable.because(format!("the gateway is short of memory, and {late}")),
    })
}
