//! The counts that regions certify, for a grid that is too wide to be worth their entities.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use baton_client::{Client, RegionCounts};
use baton_protocol::*;
use tokio_util::task::AbortOnDropHandle;

use super::{Grid, Headcount, OwnedSquares, playing::count_at};
use crate::{mirror::Ledger, work::blocking};

/// A grid over no more regions and entities is made from those, which may be newer. A map shows so many one by one.
const ENTITIES_REGIONS_MAX: usize = 64;
const ENTITIES_MAX: u64 = 250_000;
/// A larger world is not downloaded in a pause for those who allow older counts. This one takes about 400 MB.
const PLAYED_ENTITIES_MAX: u64 = 4_000_000;
/// A region that gives no counts is asked for so long before it is worth a download.
const CHANCE: Duration = Duration::from_secs(30);
/// A tick is asked for once it is this many old, so that most groups have committed it.
const SETTLING_TICKS: u32 = 4;
/// How long a region that is behind, or whose servers are silent, is waited for.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// It is then asked again this often, and no caller waits for that.
const RETRY: Duration = Duration::from_secs(2);
/// The counts of so many ticks are kept, which is a minute's.
const TICKS_KEPT: usize = 3;

pub type Owned = BTreeMap<RegionId, OwnedSquares>;

#[derive(Clone)]
pub struct Reading {
    /// The tick that was asked for. A region that had not got there has given an earlier one.
    pub tick: Tick,
    by_tick: BTreeMap<Tick, Arc<Owned>>,
    ended: Instant,
}

impl Reading {
    /// About how many are in these regions, to judge by those that have answered.
    fn entities(&self, regions: &[RegionId]) -> Option<u64> {
        let newest = |region| self.by_tick.values().rev().find_map(|it| it.get(region));
        let known = Vec::from_iter(regions.iter().filter_map(newest));
        let entities: u64 = known.iter().map(|it| it.entities).sum();
        (entities * regions.len() as u64).checked_div(known.len() as u64)
    }

    /// Whether a grid over these regions is large enough for squares.
    pub fn serves(&self, regions: &[RegionId]) -> bool {
        regions.len() > ENTITIES_REGIONS_MAX || self.entities(regions) > Some(ENTITIES_MAX)
    }

    /// Whether the regions are downloaded and played on to the tick of a pause, for a caller who allows that age.
    pub fn is_played_on(&self, world: &World, pause: Tick, age_max: Option<Duration>) -> bool {
        self.tick < pause && (age_max < Some(Certified::age_max(world)) || !self.is_vast(world))
    }

    /// Whether the world has, or may have, too many entities to download in a pause.
    fn is_vast(&self, world: &World) -> bool {
        self.entities(&Vec::from_iter(world.region_ids())).is_none_or(|it| it > PLAYED_ENTITIES_MAX)
    }

    /// The best from the tick `oldest` on. If most regions have none so new, it goes back to one that they have.
    pub fn headcount(&self, regions: &[RegionId], oldest: Tick) -> Headcount {
        let has_most = |owned: &Owned| {
            2 * regions.iter().filter(|it| owned.contains_key(it)).count() > regions.len()
        };
        let usual = self.by_tick.iter().rfind(|(_, owned)| has_most(owned));
        let oldest = usual.map_or(Tick(0), |(tick, _)| oldest.min(*tick));
        let young = self.by_tick.range(oldest..);
        Headcount::best(young.map(|(tick, it)| Headcount::of_squares(*tick, it.clone())), regions)
    }
}

/// The whole world's are read once for all callers, and only while there are some.
#[derive(Default)]
pub struct Certified {
    last: Mutex<Option<Reading>>,
    reader: tokio::sync::Mutex<Reader>,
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
        let read = || tokio::spawn(self.clone().read(client.clone(), tick));
        let Some(last) =
            self.last().clone().filter(|it| (oldest.min(tick)..=tick).contains(&it.tick))
        else {
            return read().await.ok();
        };
        if (last.tick < tick || last.ended.elapsed() >= RETRY) && self.reader.try_lock().is_ok() {
            read();
        }
        Some(last)
    }

    async fn read(self: Arc<Self>, client: Arc<Client>, tick: Tick) -> Reading {
        let mut reader = self.reader.lock().await;
        let (world, last) = (client.world().clone(), self.last().clone());
        let mut by_tick = match last {
            Some(last) if last.tick == tick && last.ended.elapsed() < RETRY => return last,
            last => last.map(|it| it.by_tick).unwrap_or_default(),
        };
        reader.ask(&client, tick).await;
        by_tick.retain(|tick, _| reader.counts.contains_key(tick));
        for (tick, counts) in &reader.counts {
            if by_tick.get(tick).is_none_or(|owned| owned.len() < counts.0.len()) {
                let (world, counts) = (world.clone(), counts.clone());
                by_tick.insert(
                    *tick,
                    blocking(move || OwnedSquares::of_each(&world, &counts).into()).await,
                );
            }
        }
        self.last().insert(Reading { tick, by_tick, ended: Instant::now() }).clone()
    }

    fn last(&self) -> MutexGuard<'_, Option<Reading>> {
        self.last.lock().expect("counting does not panic")
    }
}

#[derive(Default)]
struct Reader {
    counts: BTreeMap<Tick, RegionCounts>,
    /// Since when each region has given no counts of any tick, though it was asked.
    silent: BTreeMap<RegionId, Instant>,
    /// For those that have had their [chance](CHANCE). A region has no counts from before the checkpoint with which
    /// its servers started, and makes none in a pause.
    downloads: BTreeMap<(Tick, RegionId), AbortOnDropHandle<SquareCounts>>,
}

impl Reader {
    /// Asks the regions that have not given that tick's counts.
    async fn ask(&mut self, client: &Arc<Client>, tick: Tick) {
        let known = self.counts.get(&tick);
        let is_behind = |region: &RegionId| known.is_none_or(|it| !it.0.contains_key(region));
        let behind = Vec::from_iter(client.world().region_ids().filter(is_behind));
        let mut answers = client.counts(&behind, tick, PATIENCE).await.unwrap_or_default().0;
        self.downloads.retain(|(at, region), _| *at == tick && behind.contains(region));
        for region in behind {
            let counts = match answers.remove(&region) {
                Some(counts) => {
                    self.silent.remove(&region);
                    Some(counts)
                }
                None => self.download(client, region, tick).await,
            };
            if let Some(counts) = counts {
                self.counts.entry(counts.tick).or_default().0.insert(region, counts);
            }
        }
        // After an outage the clock may have gone back.
        self.counts.retain(|at, _| *at <= tick);
        while self.counts.len() > TICKS_KEPT {
            self.counts.pop_first();
        }
    }

    async fn download(
        &mut self,
        client: &Arc<Client>,
        region: RegionId,
        tick: Tick,
    ) -> Option<Arc<SquareCounts>> {
        if self.silent.entry(region).or_insert_with(Instant::now).elapsed() < CHANCE {
            return None;
        }
        let begin = || {
            let world = client.world().clone();
            let count = move |it: &Ledger| RegionCounts::count(&world, &it.mirror, &it.verdicts);
            AbortOnDropHandle::new(tokio::spawn(count_at(client.clone(), (region, tick), count)))
        };
        self.downloads.entry((tick, region)).or_insert_with(begin).is_finished().then_some(())?;
        self.downloads.remove(&(tick, region))?.await.ok().map(Arc::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tick has the first so many regions, each with so many people.
    fn reading(world: &World, ticks: &[(u32, usize)], people: u32) -> Reading {
        let squares =
            |it| (it, OwnedSquares::new(world.region(it).bounds, vec![[people, 0, 0, 0]]));
        let owned = |regions| Arc::new(world.region_ids().take(regions).map(squares).collect());
        let by_tick = ticks.iter().map(|(tick, regions)| (Tick(*tick), owned(*regions))).collect();
        Reading { tick: Tick(801), by_tick, ended: Instant::now() }
    }

    #[test]
    fn a_grid_has_the_newest_tick_that_lacks_the_fewest_regions_and_is_young_enough() {
        let world = testing::Fixture::grid(3, 2, 1).world;
        let regions = Vec::from_iter(world.region_ids());
        for (ticks, oldest, expected) in [
            ([(1, 6), (401, 6), (801, 6)], 0, (801, 0)),
            ([(1, 6), (401, 6), (801, 5)], 0, (401, 0)),
            ([(1, 6), (401, 5), (801, 5)], 2, (801, 1)),
            ([(1, 6), (401, 6), (801, 1)], 800, (401, 0)),
        ] {
            let best = reading(&world, &ticks, 1).headcount(&regions, Tick(oldest));
            assert_eq!((best.tick().0, best.lacks(&regions)), expected, "{ticks:?}");
        }
    }

    #[test]
    fn a_world_is_not_downloaded_in_a_pause_unless_it_is_known_to_be_small_enough() {
        let world = testing::Fixture::grid(3, 2, 1).world;
        let enough = Certified::age_max(&world);
        let ages = [Some(enough), Some(enough - Duration::from_millis(1)), None];
        for (regions, people, is_small) in [(0, 1, false), (1, 700_000, false), (6, 600_000, true)]
        {
            let reading = reading(&world, &[(801, regions)], people);
            let played_on = |pause| ages.map(|age| reading.is_played_on(&world, Tick(pause), age));
            assert_eq!(played_on(802), [is_small, true, true], "{regions} regions of {people}");
            assert_eq!(played_on(801), [false; 3]);
        }
    }
}
