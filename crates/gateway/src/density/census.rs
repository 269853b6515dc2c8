//! A running world's counts, for a grid that needs each entity's place.
//!
//! Following a region costs every event in it. So one that the mirror lacks is counted from its certified
//! checkpoints, which costs one download a minute.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use baton_client::{Client, Error};
use baton_protocol::*;
use tokio::{sync::Semaphore, time::timeout};

use super::{Count, Counts};
use crate::{
    Gateway,
    filter::Filter,
    mirror::{CHECKPOINT_TIME, Ledger},
    work::blocking,
    world_clock::WorldClock,
};

const IDLE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(5);
/// So many regions are played on to a pause at once. All of a large world's would put the gateway behind.
static PLAYERS: Semaphore = Semaphore::const_new(8);
/// A region that keeps a player waiting for this long gives up its turn.
const PLAY_PATIENCE: Duration = Duration::from_secs(30);

/// The mirror's counts serve for this long for each entity in them. Making them again after half of that
/// takes about a tenth of a core.
const LIFE_FOR_EACH: Duration = Duration::from_micros(2);

/// The counts of the regions that the mirror follows anyway.
#[derive(Clone)]
struct Mirrored {
    began: Instant,
    life: Duration,
    counts: Arc<Counts>,
}

#[derive(Default)]
pub struct Census {
    mirrored: Mutex<Option<Mirrored>>,
    recounting: tokio::sync::Mutex<()>,
    /// Of each other region that is wanted: at its newest checkpoint, or at the tick at which the clock is paused.
    others: Mutex<BTreeMap<RegionId, Entry>>,
}

struct Entry {
    wanted: Instant,
    count: Option<Arc<Count>>,
}

impl Census {
    /// The newest counts that it has of these regions. It goes on counting them for a while. Those that are
    /// from the mirror are shared by all readers, and at most `age_max` old.
    pub async fn counts(
        self: &Arc<Self>,
        (gateway, client): (&Arc<Gateway>, &Arc<Client>),
        regions: &[RegionId],
        age_max: Duration,
    ) -> Counts {
        let mirrored = self.count_mirror(gateway, client, age_max).await;
        let others = regions.iter().copied().filter(|it| !mirrored.contains_key(it));
        let mut counts = self.want(client, others);
        counts.extend(regions.iter().filter_map(|it| Some((*it, mirrored.get(it)?.clone()))));
        counts
    }

    /// Counts that are half way through their life are made again, and nobody waits for that.
    async fn count_mirror(
        self: &Arc<Self>,
        gateway: &Arc<Gateway>,
        client: &Arc<Client>,
        age_max: Duration,
    ) -> Arc<Counts> {
        let wanted = Instant::now();
        let recount = || self.clone().recount((wanted, age_max), gateway.clone(), client.clone());
        let Some(last) = self.last(age_max).filter(|it| wanted < it.began + it.life) else {
            return recount().await;
        };
        if wanted >= last.began + last.life / 2 && self.recounting.try_lock().is_ok() {
            tokio::spawn(recount());
        }
        last.counts
    }

    async fn recount(
        self: Arc<Self>,
        (wanted, age_max): (Instant, Duration),
        gateway: Arc<Gateway>,
        client: Arc<Client>,
    ) -> Arc<Counts> {
        let _alone = self.recounting.lock().await;
        if let Some(last) = self.last(age_max).filter(|it| wanted < it.began + it.life / 2) {
            return last.counts;
        }
        let (began, everything) = (Instant::now(), Filter::all(gateway.world()));
        let picture = gateway.as_it_stands(&everything, &client.beat()).await;
        let mut counts = blocking(move || Count::of_each(&picture, &everything)).await;
        counts.values_mut().filter_map(Arc::get_mut).for_each(|count| count.is_current = false);
        let counts = Arc::new(counts);
        let entities: usize = counts.values().map(|count| count.dots.len()).sum();
        let new = Mirrored { began, life: LIFE_FOR_EACH * entities as u32, counts: counts.clone() };
        *self.mirrored.lock().expect("counting does not panic") = Some(new);
        counts
    }

    fn last(&self, age_max: Duration) -> Option<Mirrored> {
        let last = self.mirrored.lock().expect("counting does not panic").clone()?;
        Some(Mirrored { life: last.life.min(age_max), ..last })
    }

    /// The same for regions that the mirror lacks.
    pub fn want(
        self: &Arc<Self>,
        client: &Arc<Client>,
        regions: impl Iterator<Item = RegionId>,
    ) -> Counts {
        let (mut entries, wanted, mut counts) = (self.entries(), Instant::now(), BTreeMap::new());
        for region in regions {
            let start = || {
                tokio::spawn(self.clone().keep_counting(client.clone(), region));
                Entry { wanted, count: None }
            };
            let entry = entries.entry(region).or_insert_with(start);
            entry.wanted = wanted;
            counts.extend(entry.count.clone().map(|count| (region, count)));
        }
        counts
    }

    async fn keep_counting(self: Arc<Self>, client: Arc<Client>, region: RegionId) {
        let world = client.world();
        let Limits { checkpoint_ticks, checkpoint_delay_ticks, .. } = *world.limits();
        let mut next = Tick(0);
        let mut counted = None;
        while !self.forget_if_idle(region) {
            let time = client.time();
            let is_paused = time.is_confirmed() && matches!(time.phase, Phase::Paused { .. });
            if is_paused && counted.is_some_and(|tick| tick < time.tick) {
                if let Ok(count) = count_at(&client, region, time.tick).await {
                    counted = Some(self.keep(region, count));
                }
            } else if time.tick >= next
                && let Ok(checkpoint) =
                    client.checkpoint(region, Tick::NEVER, CHECKPOINT_TIME).await
            {
                let world = world.clone();
                let count = blocking(move || Count::new(&Ledger::new(&world, checkpoint))).await;
                next = count.tick.plus(checkpoint_ticks).plus(checkpoint_delay_ticks);
                if counted.is_none_or(|tick| tick < count.tick) {
                    counted = Some(self.keep(region, count));
                }
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    fn keep(&self, region: RegionId, count: Count) -> Tick {
        let tick = count.tick;
        self.entries().entry(region).and_modify(|entry| entry.count = Some(count.into()));
        tick
    }

    fn forget_if_idle(&self, region: RegionId) -> bool {
        let is_idle = |_: &RegionId, entry: &mut Entry| entry.wanted.elapsed() > IDLE;
        self.entries().extract_if(region..=region, is_idle).count() > 0
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<RegionId, Entry>> {
        self.others.lock().expect("counting does not panic")
    }
}

/// No checkpoint comes in a pause, so the region is played on from its last one.
async fn count_at(client: &Client, region: RegionId, tick: Tick) -> Result<Count, Error> {
    let _turn = PLAYERS.acquire().await;
    let (world, checkpoint) =
        (client.world().clone(), client.checkpoint(region, tick, PLAY_PATIENCE).await?);
    let mut ledger = blocking(move || Ledger::new(&world, checkpoint)).await;
    let blocks = client.subscribe(region, Some(ledger.tick().next()))?;
    while ledger.tick() < tick {
        let block = timeout(PLAY_PATIENCE, blocks.next_async()).await;
        let block = block.map_err(|_| Error::TimedOut(vec![region]))??;
        ledger.apply_until(&block, tick)?;
    }
    Ok(blocking(move || Count::new(&ledger)).await)
}
