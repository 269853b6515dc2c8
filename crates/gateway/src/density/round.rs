//! One round of a [census](super::Census): any regions that are wanted, all counted at the same tick.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use baton_protocol::{RegionId, Tick, World};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use super::{Count, Counts, Headcount, playing::count_at};
use crate::{
    filter::Filter,
    mirror::{Feed, Mirror, Picture},
    work::heavy,
};

/// A round serves for about ten times as long as it takes to make. These are the lives that it gets for each entity
/// in the mirror, each entity that is downloaded, and each region that is.
const MIRRORED_LIFE: Duration = Duration::from_micros(1);
const DOWNLOADED_LIFE: Duration = Duration::from_micros(100);
const REGION_LIFE: Duration = Duration::from_millis(250);
/// So the next is ready by the time that it is a minute old.
pub const LIFE_MAX: Duration = Duration::from_secs(45);
/// A round that has counted no region for this long is not expected to count more.
const STALL: Duration = Duration::from_secs(5);

/// Its counting ends when it is dropped.
pub struct Round {
    pub tick: Tick,
    pub began: Instant,
    /// Each region that has been wanted, and since when.
    jobs: Mutex<BTreeMap<RegionId, (Instant, AbortOnDropHandle<()>)>>,
    progress: watch::Sender<Progress>,
}

struct Progress {
    counts: Counts,
    life: Duration,
    last: Instant,
}

impl Round {
    pub fn new(tick: Tick) -> Self {
        let began = Instant::now();
        let progress = Progress { counts: Counts::new(), life: Duration::ZERO, last: began };
        Self { tick, began, jobs: Mutex::default(), progress: watch::Sender::new(progress) }
    }

    /// Begins to count those that it has not begun.
    pub fn want(&self, mirror: &Mirror, regions: impl IntoIterator<Item = RegionId>) {
        let (mut jobs, followed) = (self.jobs(), mirror.followed());
        for region in regions {
            let Entry::Vacant(place) = jobs.entry(region) else { continue };
            let feed = followed.binary_search_by_key(&region, |it| it.region()).ok();
            let feed = feed.map(|at| followed[at].clone());
            let (source, tick) = (mirror.source().clone(), self.tick);
            let progress = self.progress.clone();
            let job = tokio::spawn(async move {
                let (count, life) = match mirrored(feed, tick, source.world()).await {
                    Some(count) => (count.clone(), MIRRORED_LIFE * count.dots.len() as u32),
                    None => {
                        let count = count_at(source, (region, tick), Count::new).await;
                        let life = REGION_LIFE + DOWNLOADED_LIFE * count.dots.len() as u32;
                        (count.into(), life)
                    }
                };
                progress.send_modify(|it| {
                    it.counts.insert(region, count);
                    (it.life, it.last) = (it.life + life, Instant::now());
                });
            });
            place.insert((Instant::now(), AbortOnDropHandle::new(job)));
        }
    }

    /// Waits for these regions, each until it has been wanted for so long.
    pub async fn wait_for(&self, regions: &[RegionId], patience: Duration) {
        let mut progress = self.progress.subscribe();
        for region in regions {
            if progress.borrow().counts.contains_key(region) {
                continue;
            }
            let Some(since) = self.jobs().get(region).map(|(since, _)| *since) else { continue };
            let counted = progress.wait_for(|it| it.counts.contains_key(region));
            if since.elapsed() < patience {
                _ = timeout_at(since + patience, counted).await;
            }
        }
    }

    pub fn headcount(&self, regions: &[RegionId]) -> Headcount {
        let all = &self.progress.borrow().counts;
        let counts = regions.iter().filter_map(|it| Some((*it, all.get(it)?.clone())));
        Headcount::of_counts(self.tick, counts.collect())
    }

    pub fn counted(&self) -> usize {
        self.progress.borrow().counts.len()
    }

    fn is_whole(&self) -> bool {
        self.counted() == self.jobs().len()
    }

    /// Whether it has all the regions that it is likely to get.
    pub fn is_over(&self) -> bool {
        self.is_whole() || self.progress.borrow().last.elapsed() >= STALL
    }

    /// The same for some regions, which may have been wanted only lately.
    pub fn has_ended(&self, regions: &[RegionId]) -> bool {
        let has_had_time =
            |region| self.jobs().get(region).is_some_and(|it| it.0.elapsed() >= STALL);
        self.is_over() && regions.iter().all(has_had_time)
    }

    /// Whether it is time for the next.
    pub fn is_spent(&self) -> bool {
        let life = if self.is_whole() { self.progress.borrow().life } else { LIFE_MAX };
        self.is_over() && self.began.elapsed() >= life.min(LIFE_MAX)
    }

    fn jobs(&self) -> MutexGuard<'_, BTreeMap<RegionId, (Instant, AbortOnDropHandle<()>)>> {
        self.jobs.lock().expect("counting does not panic")
    }
}

/// `None` if there is no feed, or it will never show that tick.
async fn mirrored(feed: Option<Arc<Feed>>, tick: Tick, world: &World) -> Option<Arc<Count>> {
    let feed = feed?;
    feed.reach(tick).await;
    let picture = Picture::new(tick, tick, [feed.view(tick).filter(|it| it.tick() == tick)?]);
    let everything = Filter::all(world);
    heavy(move || Count::of_each(&picture, &everything)).await.into_values().next()
}
