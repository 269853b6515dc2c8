//! The counts that regions certify every few seconds, for a grid that is too wide to be worth their entities.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use baton_client::{Client, RegionCounts};
use baton_protocol::*;

use super::Grid;
use crate::work::blocking;

/// A grid over no more regions is made from their entities, so that any cells are exact.
const EXACT_REGIONS_MAX: usize = 64;
/// A tick is asked for once it is this many old, so that most groups have committed it.
const SETTLING_TICKS: u32 = 4;
/// How long a region that is behind, or whose servers are silent, is waited for.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// What each region owns in each of its [`Squares`], and at which tick.
pub type Owned = BTreeMap<RegionId, (Tick, Vec<KindCounts>)>;

#[derive(Clone, Default)]
struct Reading {
    /// The tick that was asked for. A region that had not got there has its newest.
    tick: Tick,
    counts: Arc<RegionCounts>,
    owned: Arc<Owned>,
}

/// The whole world's are read once for all callers, and only while there are some.
#[derive(Default)]
pub struct Certified {
    last: Mutex<Reading>,
    reading: tokio::sync::Mutex<()>,
}

impl Certified {
    /// The squares for a grid over these regions, and the regions for which they will not do.
    pub async fn serving(
        self: &Arc<Self>,
        client: &Arc<Client>,
        regions: &[RegionId],
        grid: Grid,
    ) -> (Arc<Owned>, Vec<RegionId>) {
        if regions.len() <= EXACT_REGIONS_MAX || !grid.is_coarse(client.world(), regions) {
            return (Arc::default(), regions.into());
        }
        // The servers may yet answer, and a whole world is too much to download on a guess.
        let Ok(time) = client.confirm_time(regions, PATIENCE).await else {
            return (self.last().owned.clone(), Vec::new());
        };
        let squares = self.counts(client, time.tick).await;
        let is_paused = matches!(time.phase, Phase::Paused { .. });
        let will_do = |region: &RegionId| {
            squares.get(region).is_some_and(|(tick, _)| !is_paused || *tick == time.tick)
        };
        let others = regions.iter().copied().filter(|it| !will_do(it)).collect();
        (squares, others)
    }

    /// A caller who asks steadily gets the last ones at once, while the next are read.
    async fn counts(self: &Arc<Self>, client: &Arc<Client>, time: Tick) -> Arc<Owned> {
        let (tick, last) = (time.minus(SETTLING_TICKS).last_counted(), self.last().clone());
        let read = self.clone().read(client.clone(), tick);
        if last.owned.is_empty() || !(last.tick..=last.tick.plus(COUNT_TICKS)).contains(&tick) {
            return read.await;
        } else if last.tick < tick && self.reading.try_lock().is_ok() {
            tokio::spawn(read);
        }
        last.owned
    }

    async fn read(self: Arc<Self>, client: Arc<Client>, tick: Tick) -> Arc<Owned> {
        let _alone = self.reading.lock().await;
        let last = self.last().clone();
        if (tick..=tick.plus(COUNT_TICKS)).contains(&last.tick) {
            return last.owned;
        }
        let world = client.world().clone();
        let regions = Vec::from_iter(world.region_ids());
        let mut counts = client.counts(&regions, tick, PATIENCE).await.unwrap_or_default();
        // A liar's old counts must not replace newer ones.
        for (region, old) in last.counts.0.iter().filter(|(_, old)| old.tick <= tick) {
            if counts.0.get(region).is_none_or(|new| new.tick < old.tick) {
                counts.0.insert(*region, old.clone());
            }
        }
        let reading = blocking(move || {
            let owned = regions.iter().filter_map(|it| Some((*it, counts.owned_by(&world, *it)?)));
            Reading { tick, owned: Arc::new(owned.collect()), counts: counts.into() }
        });
        let reading = reading.await;
        *self.last() = reading.clone();
        reading.owned
    }

    fn last(&self) -> MutexGuard<'_, Reading> {
        self.last.lock().expect("counting does not panic")
    }
}
