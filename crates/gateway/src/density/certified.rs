//! The counts that regions certify, for a grid that is too wide to be worth their entities.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use baton_client::{Client, RegionCounts};
use baton_protocol::*;

use super::Grid;
use crate::work::blocking;

/// A grid over no more regions is made from their entities, which may be newer.
const ENTITIES_REGIONS_MAX: usize = 64;
/// A tick is asked for once it is this many old, so that most groups have committed it.
const SETTLING_TICKS: u32 = 4;
/// How long a region that is behind, or whose servers are silent, is waited for.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// It is then asked again this often, and no caller waits for that.
const RETRY: Duration = Duration::from_secs(2);

/// What each region owns in each of its [`Squares`], and at which tick.
pub type Owned = BTreeMap<RegionId, (Tick, Vec<KindCounts>)>;

#[derive(Clone)]
pub struct Reading {
    /// The tick that was asked for. A region that had not got there has its newest.
    pub tick: Tick,
    pub owned: Arc<Owned>,
    /// Whether any region that has given no counts has had its chance, at two ticks.
    pub is_final: bool,
    counts: Arc<RegionCounts>,
    ended: Instant,
}

/// The whole world's are read once for all callers, and only while there are some.
#[derive(Default)]
pub struct Certified {
    last: Mutex<Option<Reading>>,
    reading: tokio::sync::Mutex<()>,
}

impl Certified {
    /// Whether the grid is wide enough for squares, and they give its cells exactly.
    pub fn suits(world: &World, regions: &[RegionId], grid: Grid) -> bool {
        world.edition().plays_format11()
            && regions.len() > ENTITIES_REGIONS_MAX
            && grid.is_made_of_squares(world, regions)
    }

    /// The most by which the squares of a region that keeps up are old, in exercise time.
    pub fn age_max(world: &World) -> Duration {
        Duration::from_secs((world.count_ticks() + SETTLING_TICKS).into()) / world.tick_hz()
    }

    /// The last that were counted by the tick `now`, if any were.
    pub async fn last_by(self: &Arc<Self>, client: &Arc<Client>, now: Tick) -> Option<Reading> {
        let world = client.world();
        let tick = world.last_counted(now.minus(SETTLING_TICKS)).or(world.last_counted(now))?;
        let read = self.clone().read(client.clone(), tick);
        let Some(last) = self.last().clone().filter(|it| it.tick == tick) else {
            return Some(read.await);
        };
        if last.ended.elapsed() >= RETRY && self.reading.try_lock().is_ok() {
            tokio::spawn(read);
        }
        Some(last)
    }

    async fn read(self: Arc<Self>, client: Arc<Client>, tick: Tick) -> Reading {
        let _alone = self.reading.lock().await;
        let (world, last) = (client.world().clone(), self.last().clone());
        let mut counts =
            last.as_ref().map(|it| RegionCounts::clone(&it.counts)).unwrap_or_default();
        counts.0.retain(|_, old| old.tick <= tick);
        let is_behind = |it: &RegionId| counts.0.get(it).is_none_or(|old| old.tick < tick);
        let behind = Vec::from_iter(world.region_ids().filter(is_behind));
        let is_final = match last {
            Some(last) if last.tick != tick => last.tick.plus(world.count_ticks()) == tick,
            Some(last) if behind.is_empty() || last.ended.elapsed() < RETRY => return last,
            last => last.is_some_and(|it| it.is_final),
        };
        // A liar's old counts must not replace newer ones.
        for (region, new) in client.counts(&behind, tick, PATIENCE).await.unwrap_or_default().0 {
            if counts.0.get(&region).is_none_or(|old| old.tick < new.tick) {
                counts.0.insert(region, new);
            }
        }
        let reading = blocking(move || {
            let owned =
                world.region_ids().filter_map(|it| Some((it, counts.owned_by(&world, it)?)));
            let owned = Arc::new(owned.collect());
            Reading { tick, owned, is_final, counts: counts.into(), ended: Instant::now() }
        });
        let reading = reading.await;
        self.last().insert(reading).clone()
    }

    fn last(&self) -> MutexGuard<'_, Option<Reading>> {
        self.last.lock().expect("counting does not panic")
    }
}
