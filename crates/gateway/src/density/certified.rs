//! The counts that regions certify, for a grid that is too wide to be worth their entities.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use baton_client::{Client, RegionCounts};
use baton_protocol::*;

use super::{Grid, OwnedSquares};
use crate::work::blocking;

/// A grid over no more regions and entities is made from those, which may be newer. A map shows so many one by one.
const ENTITIES_REGIONS_MAX: usize = 64;
const ENTITIES_MAX: u64 = 250_000;
/// A region that has given no counts is asked for so long before it is worth a download.
const CHANCE: Duration = Duration::from_secs(30);
/// A tick is asked for once it is this many old, so that most groups have committed it.
const SETTLING_TICKS: u32 = 4;
/// How long a region that is behind, or whose servers are silent, is waited for.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// It is then asked again this often, and no caller waits for that.
const RETRY: Duration = Duration::from_secs(2);

pub type Owned = BTreeMap<RegionId, OwnedSquares>;

#[derive(Clone)]
pub struct Reading {
    /// The tick that was asked for. A region that had not got there has its newest.
    pub tick: Tick,
    pub owned: Arc<Owned>,
    /// Whether any region that has given no counts has had its [chance](CHANCE).
    pub is_final: bool,
    counts: Arc<RegionCounts>,
    /// Since when counts have been asked for with no break.
    began: Instant,
    ended: Instant,
}

impl Reading {
    /// Whether these regions have too many entities to download, to judge by those that have answered.
    pub fn are_populous(&self, regions: &[RegionId]) -> bool {
        let known = Vec::from_iter(regions.iter().filter_map(|it| self.owned.get(it)));
        let entities: u64 = known.iter().map(|it| it.entities).sum();
        match known.len() as u64 {
            0 => regions.len() > ENTITIES_REGIONS_MAX,
            known => entities * regions.len() as u64 / known > ENTITIES_MAX,
        }
    }

    /// Whether a grid over these regions is large enough for squares.
    pub fn serves(&self, regions: &[RegionId]) -> bool {
        regions.len() > ENTITIES_REGIONS_MAX || self.are_populous(regions)
    }
}

/// The whole world's are read once for all callers, and only while there are some.
#[derive(Default)]
pub struct Certified {
    last: Mutex<Option<Reading>>,
    reading: tokio::sync::Mutex<()>,
}

impl Certified {
    /// Whether the world is large enough for squares, and they give the grid's cells exactly.
    pub fn suits(world: &World, regions: &[RegionId], grid: Grid) -> bool {
        world.edition().plays_format11()
            && world.region_ids().count() > ENTITIES_REGIONS_MAX
            && grid.is_made_of_squares(world, regions)
    }

    /// The most by which the squares of a region that keeps up are old, in exercise time.
    pub fn age_max(world: &World) -> Duration {
        Duration::from_secs((world.count_ticks() + SETTLING_TICKS).into()) / world.tick_hz()
    }

    /// The last that were counted by the tick `now`, if any were. While those are read, earlier ones from the tick
    /// `oldest` on will do.
    pub async fn last_by(
        self: &Arc<Self>,
        client: &Arc<Client>,
        [oldest, now]: [Tick; 2],
    ) -> Option<Reading> {
        let world = client.world();
        let tick = world.last_counted(now.minus(SETTLING_TICKS)).or(world.last_counted(now))?;
        let read = self.clone().read(client.clone(), tick);
        let Some(last) =
            self.last().clone().filter(|it| (oldest.min(tick)..=tick).contains(&it.tick))
        else {
            return Some(read.await);
        };
        if (last.tick < tick || last.ended.elapsed() >= RETRY) && self.reading.try_lock().is_ok() {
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
        let began = match last {
            Some(last)
                if last.tick == tick && (behind.is_empty() || last.ended.elapsed() < RETRY) =>
            {
                return last;
            }
            Some(last) if last.ended.elapsed() < CHANCE => last.began,
            _ => Instant::now(),
        };
        let is_final = began.elapsed() >= CHANCE;
        // A liar's old counts must not replace newer ones.
        for (region, new) in client.counts(&behind, tick, PATIENCE).await.unwrap_or_default().0 {
            if counts.0.get(&region).is_none_or(|old| old.tick < new.tick) {
                counts.0.insert(region, new);
            }
        }
        let reading = blocking(move || {
            let owned = world.region_ids().filter_map(|it| {
                Some((it, OwnedSquares::new(world.region(it).bounds, counts.owned_by(&world, it)?)))
            });
            let owned = Arc::new(owned.collect());
            Reading { tick, owned, is_final, counts: counts.into(), began, ended: Instant::now() }
        });
        let reading = reading.await;
        self.last().insert(reading).clone()
    }

    fn last(&self) -> MutexGuard<'_, Option<Reading>> {
        self.last.lock().expect("counting does not panic")
    }
}
